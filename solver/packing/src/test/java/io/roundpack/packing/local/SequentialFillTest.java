package io.roundpack.packing.local;

import static io.roundpack.packing.local.PlantedInstance.assertFeasiblePlacement;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SequentialFillTest {
    private static final int CAPACITY = 1_000_000;

    @Property(tries = 200, seed = "1")
    void placesEveryCopyOnceWithAnyBudgetAndTarget(
            @ForAll long seed,
            @ForAll boolean hugeQuantities,
            @ForAll @IntRange(min = 1, max = 60) int itemCount,
            @ForAll @IntRange(min = 1, max = 8) int dimensionCount,
            @ForAll @IntRange(min = 1, max = 30) int targetHostCount,
            @ForAll @IntRange(max = 1_000_000) int work) {
        PackingNode node = new RootTypes(RandomInstances.create(
                        seed, itemCount, dimensionCount, hugeQuantities ? Long.MAX_VALUE : 16, 5))
                .getNode();

        assertFeasiblePlacement(
                node, SequentialFill.packItems(node, targetHostCount, new SeededRandom(seed), new WorkBudget(work)));
    }

    @Test
    void placesItemsWithoutDemandsOnOneHost() {
        PackingNode node = new RootTypes(new Instance(new long[] {10, 10}, new long[5][2])).getNode();

        assertThat(SequentialFill.packItems(node, 1, new SeededRandom(1), new WorkBudget(100_000)))
                .containsExactly(Pattern.of(0, 0, 0, 0, 0));
    }

    /** At equal weights, the hosts would waste more of the first dimension than its slack. */
    @Test
    void wastesEachDimensionInProportionToItsSlack() {
        int hostCount = 100;
        double[] utilizations = {0.9985, 0.985, 0.98, 0.975, 0.97};
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[16 * hostCount][utilizations.length];
        for (int dimension = 0; dimension < utilizations.length; dimension++) {
            double[] sizes = new double[demands.length];
            Arrays.setAll(sizes, item -> 0.1 + random.nextDouble());
            double scale = utilizations[dimension]
                    * hostCount
                    * CAPACITY
                    / Arrays.stream(sizes).sum();
            for (int item = 0; item < sizes.length; item++) {
                demands[item][dimension] = (long) (scale * sizes[item]);
            }
        }
        long[] capacities = new long[utilizations.length];
        Arrays.fill(capacities, CAPACITY);
        PackingNode node = new RootTypes(new Instance(capacities, demands)).getNode();
        WorkBudget budget = new WorkBudget(150_000_000);

        List<Pattern> hosts = SequentialFill.packItems(node, hostCount, random, budget);

        assertFeasiblePlacement(node, hosts);
        long firstLoad = hosts.subList(0, hostCount - 20).stream()
                .flatMapToInt(host -> Arrays.stream(host.toArray()))
                .mapToLong(type -> node.getDemand(type, 0))
                .sum();
        assertThat((double) firstLoad / CAPACITY / (hostCount - 20)).isGreaterThan(utilizations[0]);
        assertThat(hosts).hasSizeLessThanOrEqualTo(hostCount + 1);
        assertThat(budget.getUsed()).isLessThan(152_000_000);
    }
}
