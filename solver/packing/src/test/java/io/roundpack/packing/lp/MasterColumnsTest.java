package io.roundpack.packing.lp;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.Pattern;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MasterColumnsTest {
    private final Random random = new Random(1);

    @Test
    void equalPatternsShareOneColumn() {
        MasterColumns columns = new MasterColumns();
        for (int refill = 0; refill < 2; refill++) {
            columns.replaceColumns(List.of());
            Map<Pattern, Double> expected = new LinkedHashMap<>();
            for (int count = 0; count < 5000; count++) {
                Pattern pattern = Pattern.of(random.ints(3, 0, 20).toArray());
                assertThat(columns.add(pattern, 1)).isEqualTo(!expected.containsKey(pattern));
                expected.merge(pattern, 1.0, Double::sum);
            }
            assertThat(IntStream.range(0, columns.size())
                            .mapToObj(columns::getPattern)
                            .toList())
                    .isEqualTo(List.copyOf(expected.keySet()));
            expected.forEach((pattern, value) ->
                    assertThat(columns.values[columns.getIndex(pattern)]).isEqualTo(value));
        }
    }

    @Test
    void topScoresAreThoseOfAStableSort() {
        for (int trial = 0; trial < 2000; trial++) {
            double[] scores = random.ints(random.nextInt(40), 0, 1 + random.nextInt(50))
                    .asDoubleStream()
                    .toArray();
            int count = random.nextInt(scores.length + 2);
            assertThat(TopScores.selectIndexes(scores, count).stream().boxed().toList())
                    .isEqualTo(IntStream.range(0, scores.length)
                            .boxed()
                            .sorted(Comparator.comparingDouble(index -> -scores[index]))
                            .limit(count)
                            .sorted()
                            .toList());
        }
    }
}
