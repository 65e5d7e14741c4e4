package io.roundpack.packing.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PatternEnumeratorTest {
    @Property(tries = 4000, seed = "1")
    void reportsTheBestPatternsThatBruteForceFinds(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        double minDualValue =
                knapsack.computeDualValue(knapsack.patterns.get(random.nextInt(knapsack.patterns.size())));
        int maxCount = random.nextInt(2) == 0 ? Integer.MAX_VALUE : random.nextInt(10);
        List<Double> expectedDualValues = knapsack.patterns.stream()
                .map(knapsack::computeDualValue)
                .filter(dualValue -> dualValue >= minDualValue)
                .sorted(Comparator.reverseOrder())
                .toList();

        List<Pattern> reported = new ArrayList<>();
        boolean isComplete = PatternEnumerator.enumeratePatterns(
                knapsack.node, knapsack.prices, minDualValue, maxCount, new WorkBudget(Long.MAX_VALUE), reported::add);

        assertThat(isComplete).isEqualTo(expectedDualValues.size() <= maxCount);
        assertThat(reported).allMatch(knapsack.node::isFeasible);
        assertThat(reported.stream().distinct().map(knapsack::computeDualValue).toList())
                .hasSameSizeAs(reported)
                .isEqualTo(expectedDualValues.subList(0, Math.min(maxCount, expectedDualValues.size())));
    }

    @Property(tries = 500, seed = "1")
    void neverClaimsCompletenessForAnInterruptedSearch(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        List<Pattern> reported = new ArrayList<>();
        WorkBudget budget = new WorkBudget(random.nextInt(20_000));

        if (PatternEnumerator.enumeratePatterns(
                knapsack.node, knapsack.prices, 0, Integer.MAX_VALUE, budget, reported::add)) {
            assertThat(reported).hasSameSizeAs(knapsack.patterns);
        } else {
            assertThat(budget.isExhausted()).isTrue();
        }
    }
}
