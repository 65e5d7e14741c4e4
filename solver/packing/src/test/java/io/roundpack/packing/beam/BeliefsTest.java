package io.roundpack.packing.beam;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On a graph without cycles belief propagation is exact, so it must agree with an enumeration of the covers. */
class BeliefsTest {
    private static final double[] PRICES = {0.5, 0.45, 0.3, 0.4, 0.35, 0.6, 0.5};
    private static final int ALL_ITEMS = (1 << PRICES.length) - 1;

    private final PatternGraph graph = new PatternGraph(
            List.of(
                    Pattern.of(0, 1),
                    Pattern.of(1, 2, 3),
                    Pattern.of(3, 4),
                    Pattern.of(4, 5),
                    Pattern.of(2, 6),
                    Pattern.of(0),
                    Pattern.of(2),
                    Pattern.of(3),
                    Pattern.of(5),
                    Pattern.of(6)),
            PRICES,
            0.5);
    private final Beliefs.Workspace workspace = new Beliefs.Workspace(graph);
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @Test
    void logWeightIsThatOfAllCovers() {
        Beliefs beliefs = propagateUntilConverged(new Beliefs(graph));

        assertThat(beliefs.computeLogWeight(budget)).isCloseTo(Math.log(sumCoverWeights(ALL_ITEMS)), within(1e-3));
    }

    @Test
    void fixingAPatternLeavesTheCoversOfTheOtherItems() {
        Beliefs parent = propagateUntilConverged(new Beliefs(graph));
        double parentLogWeight = parent.computeLogWeight(budget);

        for (int pattern = 0; pattern < graph.weights.length; pattern++) {
            Beliefs child = propagateUntilConverged(parent.fixPattern(pattern, workspace, budget));

            assertThat(child.computeLogWeight(budget))
                    .as("pattern %s", graph.patterns.get(pattern))
                    .isCloseTo(Math.log(sumCoverWeights(ALL_ITEMS & ~toItemMask(pattern))), within(1e-2));
        }
        assertThat(parent.computeLogWeight(budget)).isEqualTo(parentLogWeight);
    }

    @Test
    void oddsAreThoseOfTheCoversThatUseAPattern() {
        propagateUntilConverged(new Beliefs(graph));

        assertThat(workspace.activeCount).isEqualTo(graph.weights.length);
        for (int index = 0; index < workspace.activeCount; index++) {
            int pattern = workspace.activePatterns[index];
            double expected = graph.weights[pattern]
                    * sumCoverWeights(ALL_ITEMS & ~toItemMask(pattern))
                    / sumCoverWeights(ALL_ITEMS);
            double odds = workspace.activeOdds[index];
            assertThat(odds / (1 + odds)).isCloseTo(expected, within(1e-3));
        }
    }

    private Beliefs propagateUntilConverged(Beliefs beliefs) {
        for (int count = 0; count < 50; count++) {
            beliefs.propagateMessages(2, 1, workspace, budget);
        }
        return beliefs;
    }

    /** Branches on the lowest item of {@code itemMask}, which is either deferred or in one pattern. */
    private double sumCoverWeights(int itemMask) {
        if (itemMask == 0) {
            return 1;
        }
        int lowestItem = Integer.lowestOneBit(itemMask);
        double total = Beliefs.DEFERRAL_WEIGHT * sumCoverWeights(itemMask - lowestItem);
        for (int pattern = 0; pattern < graph.weights.length; pattern++) {
            int patternMask = toItemMask(pattern);
            if ((patternMask & lowestItem) != 0 && (patternMask & ~itemMask) == 0) {
                total += graph.weights[pattern] * sumCoverWeights(itemMask - patternMask);
            }
        }
        return total;
    }

    private int toItemMask(int pattern) {
        return Arrays.stream(graph.patterns.get(pattern).toArray())
                .map(item -> 1 << item)
                .sum();
    }
}
