package io.roundpack.packing.beam;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatternSampleTest {
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @Test
    void keepsEachOfTheHighestPatternsOnce() {
        PatternSample sample = new PatternSample(10, 0, budget);
        int[] types = IntStream.range(0, 200).map(index -> index / 2).toArray();
        new SeededRandom(1).shuffle(types, types.length);

        for (int type : types) {
            sample.add(Pattern.of(type), type / 100.0);
        }

        assertThat(sample.getPatterns())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(90, 100).mapToObj(Pattern::of).toList());
        assertThat(sample.getMinDualValue()).isBetween(0.8, 0.9);
    }

    @Test
    void rejectsPatternsUpToTheMinimumDualValue() {
        PatternSample sample = new PatternSample(10, 0.5, budget);

        sample.add(Pattern.of(1), 0.5);
        sample.add(Pattern.of(2), 0.6);

        assertThat(sample.getPatterns()).containsExactly(Pattern.of(2));
    }
}
