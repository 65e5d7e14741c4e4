package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacktrackingDiveTest {
    @ParameterizedTest
    @CsvSource({"3, 2, 2", "40, 1, 3", "300, 5, 3", "200, 7, 4", "200, 3, 12"})
    void reachesABoundNearTheLpValueAndReturnsEarly(int itemCount, int dimensionCount, int patternSize) {
        SolvedInstance solved =
                new SolvedInstance(RandomInstances.create(itemCount, itemCount, dimensionCount, 1000, patternSize));
        // At three items per host, the optimum can be half a host above the LP value.
        int bound = (int) Math.ceil(solved.solution.computeObjective(solved.root) + 0.5);
        Incumbent incumbent = solved.createFirstFitIncumbent(bound);
        WorkBudget budget = new WorkBudget(2 * WorkBudget.UNITS_PER_SECOND);

        BacktrackingDive.searchPlacement(solved.root, solved.solution, incumbent, new SeededRandom(1), budget);

        solved.assertFeasible(incumbent);
        assertThat(incumbent.getHostCount()).isLessThanOrEqualTo(bound);
        assertThat(budget.isExhausted()).isFalse();
    }
}
