package io.roundpack.packing.node;

import static io.roundpack.packing.node.DimensionSelector.MIN_DIMENSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DimensionSelectorTest {
    @Test
    void keepsTheFeasibilityOfEverySubset() {
        Random random = new Random(1);
        int droppedCount = 0;
        for (int trial = 0; trial < 2000; trial++) {
            // The large factor makes the products exceed 64 bits.
            long factor = trial % 2 == 0 ? 1 : (1L << 57) - 1;
            List<long[]> demands = drawVectors(random, 1 + random.nextInt(5), 4, factor);
            List<long[]> capacities = drawVectors(random, 1 + random.nextInt(3), 16, factor);
            int[] selected = DimensionSelector.selectDimensions(demands, capacities);
            droppedCount += MIN_DIMENSION_COUNT - selected.length;
            for (long[] host : capacities) {
                for (int mask = 0; mask < 1 << demands.size(); mask++) {
                    assertThat(fitsHost(demands, mask, host, Arrays.stream(selected)))
                            .isEqualTo(fitsHost(demands, mask, host, IntStream.range(0, host.length)));
                }
            }
        }
        assertThat(droppedCount).isGreaterThan(10_000);
    }

    @Test
    void keepsTheFirstOfEqualSamples() {
        long[] demands = new long[MIN_DIMENSION_COUNT];
        long[] capacities = new long[MIN_DIMENSION_COUNT];
        Arrays.fill(demands, 2);
        Arrays.fill(capacities, 10);

        assertThat(DimensionSelector.selectDimensions(List.of(demands), List.of(capacities)))
                .containsExactly(0);
    }

    private static List<long[]> drawVectors(Random random, int count, int limit, long factor) {
        return Stream.generate(() -> random.longs(MIN_DIMENSION_COUNT, 0, limit)
                        .map(value -> value * factor)
                        .toArray())
                .limit(count)
                .toList();
    }

    private static boolean fitsHost(List<long[]> demands, int mask, long[] host, IntStream dimensions) {
        return dimensions.allMatch(dimension -> IntStream.range(0, demands.size())
                        .mapToLong(item -> (mask >> item & 1) * demands.get(item)[dimension])
                        .sum()
                <= host[dimension]);
    }
}
