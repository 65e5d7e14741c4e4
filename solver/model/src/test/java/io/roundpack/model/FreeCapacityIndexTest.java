package io.roundpack.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreeCapacityIndexTest {
    private static final long CAPACITY = 1000;

    @Test
    void candidatesIncludeEveryHostWithRoomAndFewOthers() {
        long fittingCount = 0;
        long candidateCount = 0;
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            int dimensionCount = 1 + random.nextInt(4);
            long[] capacities = new long[dimensionCount];
            Arrays.fill(capacities, CAPACITY);
            long[][] demands = createVectors(1 + random.nextInt(200), dimensionCount, random);
            long[][] freeCapacities = createVectors(1 + random.nextInt(200), dimensionCount, random);
            FreeCapacityIndex index = new FreeCapacityIndex(new Instance(capacities, demands), freeCapacities);

            for (long[] demand : demands) {
                FreeCapacityIndex.Filter filter = index.createFilter(demand);
                int[] candidates = IntStream.iterate(
                                filter.findPreviousHost(freeCapacities.length - 1),
                                host -> host >= 0,
                                host -> filter.findPreviousHost(host - 1))
                        .toArray();
                int[] expected = IntStream.iterate(freeCapacities.length - 1, host -> host >= 0, host -> host - 1)
                        .filter(host -> hasRoom(freeCapacities[host], demand))
                        .toArray();

                assertThat(IntStream.of(candidates)
                                .filter(host -> hasRoom(freeCapacities[host], demand))
                                .toArray())
                        .as("seed %d", seed)
                        .isEqualTo(expected);
                fittingCount += expected.length;
                candidateCount += candidates.length;
            }
        }
        assertThat(candidateCount).isLessThan(fittingCount * 5 / 4);
    }

    /** The values are multiples of 10, so many demands equal a free capacity. */
    private static long[][] createVectors(int count, int dimensionCount, Random random) {
        return IntStream.range(0, count)
                .mapToObj(index -> random.longs(dimensionCount, 0, CAPACITY / 10 + 1)
                        .map(value -> 10 * value)
                        .toArray())
                .toArray(long[][]::new);
    }

    private static boolean hasRoom(long[] freeCapacities, long[] demands) {
        return IntStream.range(0, demands.length)
                .allMatch(dimension -> demands[dimension] <= freeCapacities[dimension]);
    }
}
