package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LpRoundingTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void reachesTheRoundedUpLpValueOfACatalogAndReturnsEarly(long seed) {
        SolvedInstance solved = SolvedInstance.createCatalog(seed, 400);
        Incumbent incumbent = solved.createFirstFitIncumbent(1);
        assertThat(incumbent.getHostCount()).isGreaterThan(solved.computeRoundedUpLpValue());
        WorkBudget budget = new WorkBudget(WorkBudget.UNITS_PER_SECOND);

        LpRounding.searchPlacement(solved.root, solved.solution, incumbent, new SeededRandom(1), budget);

        solved.assertFeasible(incumbent);
        assertThat(incumbent.getHostCount()).isEqualTo(solved.computeRoundedUpLpValue());
        assertThat(budget.getUsed()).isLessThan(WorkBudget.UNITS_PER_SECOND / 20);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0.001", "3, 0.3", "4, 5"})
    void arbitraryPricesWithoutColumnsStillGiveAFeasiblePlacement(long seed, double price) {
        SolvedInstance solved = new SolvedInstance(RandomInstances.create(seed, 60, 3, 1000, 4));
        double[] prices = new double[solved.root.getTypeCount()];
        Arrays.fill(prices, price);
        Incumbent incumbent = solved.createFirstFitIncumbent(1);

        LpRounding.searchPlacement(
                solved.root,
                new WarmStart(List.of(), prices),
                incumbent,
                new SeededRandom(1),
                new WorkBudget(20_000_000));

        solved.assertFeasible(incumbent);
    }
}
