package io.roundpack.packing.lp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PatternEnumerator;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ColumnGenerationTest {
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @Property(tries = 200, seed = "1")
    void simplexSolutionIsPrimalAndDualFeasibleWithEqualObjectives(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 7) int dimensionCount) {
        PackingNode node = new RootTypes(RandomInstances.create(seed, 14, dimensionCount, 30, 3)).getNode();
        ColumnGeneration lp = solveOnAllPatterns(node);
        double[] prices = lp.copyPrices();
        double[] coverage = new double[prices.length];
        double hostCount = 0;
        for (WarmStart.Column column : lp.createSnapshot(100_000).getColumns()) {
            int[] types = column.pattern().toArray();
            Arrays.stream(types).forEach(type -> coverage[type] += column.value());
            hostCount += column.value();
            assertThat(Arrays.stream(types).mapToDouble(type -> prices[type]).sum())
                    .isLessThan(1 + 1e-7);
        }
        for (int type = 0; type < prices.length; type++) {
            assertThat(prices[type]).isGreaterThan(-1e-7);
            assertThat(coverage[type]).isGreaterThan(node.getCount(type) - 1e-5);
        }
        assertThat(lp.getObjective()).isCloseTo(hostCount, within(1e-4));
    }

    @Property(tries = 60, seed = "2")
    void heuristicColumnsAreFeasibleAndApproachTheLpValue(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 7) int dimensionCount, @ForAll boolean hasHugeValues) {
        long capacity = hasHugeValues ? Long.MAX_VALUE : 30;
        PackingNode node = new RootTypes(RandomInstances.create(seed, 16, dimensionCount, capacity, 3)).getNode();
        ColumnGeneration lp = new ColumnGeneration(node, WarmStart.createCold(node), new SeededRandom(seed));
        for (int iteration = 0; iteration < 300; iteration++) {
            lp.runIteration(0.05, 10, budget);
        }
        assertThat(lp.createSnapshot(100).getColumns()).allMatch(column -> node.isFeasible(column.pattern()));
        assertThat(lp.getObjective()).isCloseTo(solveOnAllPatterns(node).getObjective(), within(0.05));
    }

    private ColumnGeneration solveOnAllPatterns(PackingNode node) {
        List<Pattern> patterns = new ArrayList<>();
        assertThat(PatternEnumerator.enumeratePatterns(
                        node, new double[node.getTypeCount()], 0, 100_000, budget, patterns::add))
                .isTrue();
        ColumnGeneration lp = new ColumnGeneration(node, WarmStart.createCold(node), new SeededRandom(0));
        patterns.forEach(lp::addColumn);
        lp.solveMasterExactly(budget);
        return lp;
    }
}
