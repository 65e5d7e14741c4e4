package io.roundpack.packing.count;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CountTreeTest {
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @Property(tries = 6000, seed = "1")
    void isRefutedExactlyIfBruteForceFindsACounterexampleUnderAnyBudget(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        PriceVector prices = PriceVector.roundPrices(knapsack.node, knapsack.prices);
        long bestDualValue = findBestDualValue(knapsack, prices);
        Assume.that(bestDualValue > 0);
        // The highest true bound, or the lowest false one.
        int bound = prices.computeBound(bestDualValue) + random.nextInt(2);
        Assume.that(bound >= 2);
        BoundCertificate certificate = CountRepair.createCertificate(prices, bound, budget);

        long sliceWork = 1L << random.nextInt(20);
        // With -1, no ancestor is evaluated.
        long maxPathWork = random.nextInt(2) == 0 ? Long.MAX_VALUE : (1L << random.nextInt(16)) - 2;

        boolean isClosed = searchInSlices(knapsack.node, certificate, sliceWork, maxPathWork, pattern -> {
            assertThat(knapsack.patterns).contains(pattern);
            assertThat(prices.computeDualValue(pattern)).isGreaterThan(prices.computeThreshold(bound));
        });

        assertThat(isClosed).isEqualTo(knapsack.isProvenBy(certificate));
    }

    /** A threshold of one unit below the best pattern leaves no room for a rounding error. */
    @Property(tries = 3000, seed = "1")
    void repairLeavesNoPatternAboveTheThreshold(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        PriceVector prices = PriceVector.roundPrices(knapsack.node, knapsack.prices);
        long bestDualValue = findBestDualValue(knapsack, prices);
        Assume.that(bestDualValue > 1);
        long threshold = random.nextInt(2) == 0 ? bestDualValue - 1 : bestDualValue * 3 / 4;

        assertThat(new CountRepair(prices, budget).repairPrices(threshold, HOST_DUAL_VALUE / 10, budget, pattern -> {}))
                .isTrue();

        assertThat(knapsack.patterns).allMatch(pattern -> prices.computeDualValue(pattern) <= threshold);
    }

    @Test
    void catalogueSizesThatCannotFillAHostNeedFewNodes() {
        // Every size is just above a multiple of 20, so a host holds 49 such units and the volume bound is too low.
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[1000][];
        Arrays.setAll(demands, item ->
                new long[] {2000L * (1 + item % 4) + random.nextInt(10) + 1, random.nextInt(1000)});
        PackingNode node = new RootTypes(new Instance(new long[] {100_000, 1_000_000}, demands)).getNode();
        double[] units = new double[node.getTypeCount()];
        Arrays.setAll(units, type -> Math.floor(node.getDemand(type, 0) / 2000.0) / 49);
        BoundCertificate certificate = CountRepair.createCertificate(PriceVector.roundPrices(node, units), 52, budget);

        BoundTreeResult result = new CountTree(node, certificate).search(Subtree.ROOT, budget, pattern -> {});

        assertThat(VolumeBound.createCertificate(node).getBound()).isEqualTo(51);
        assertThat(result).isInstanceOf(BoundTreeResult.Searched.class);
        assertThat(result.nodeCount()).isLessThan(20);
    }

    @Test
    void commonDivisorBelowEverySizeNeedsFewNodes() {
        // The sizes are 3, 4, 5, 7 and 11 times 1,000, so a host holds 43 thousands. No size is a unit of the others.
        SeededRandom random = new SeededRandom(1);
        long[] sizes = {3000, 4000, 5000, 7000, 11_000};
        long[][] demands = new long[280][];
        Arrays.setAll(demands, item -> new long[] {sizes[item % sizes.length], random.nextInt(1000)});
        PackingNode node = new RootTypes(new Instance(new long[] {43_900, 1_000_000}, demands)).getNode();
        double[] units = new double[node.getTypeCount()];
        Arrays.setAll(units, type -> node.getDemand(type, 0) / 43_000.0);
        BoundCertificate certificate = CountRepair.createCertificate(PriceVector.roundPrices(node, units), 40, budget);

        BoundTreeResult result = new CountTree(node, certificate).search(Subtree.ROOT, budget, pattern -> {});

        assertThat(VolumeBound.createCertificate(node).getBound()).isEqualTo(39);
        assertThat(result).isInstanceOf(BoundTreeResult.Searched.class);
        assertThat(result.nodeCount()).isLessThan(10);
    }

    @Test
    void overheadsAndOutliersNeedFewNodes() {
        // A host holds 45 units with their overheads. An outlier fills the second dimension, and so a host.
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[2000][];
        double[] prices = new double[demands.length];
        for (int item = 0; item < demands.length; item++) {
            int unitCount = 1 << item % 5;
            boolean isOutlier = item % 101 == 0;
            demands[item] = new long[] {2175L * unitCount + 110, isOutlier ? 99_000 - item : 5000 + item * 3L};
            // A few types are cheaper than their cluster, by less than a unit.
            prices[item] = isOutlier ? 1 : (unitCount - (random.nextInt(50) == 0 ? 0.6 : 0)) / 45;
        }
        PackingNode node = new RootTypes(new Instance(new long[] {100_000, 100_000}, demands)).getNode();
        PriceVector priceVector = PriceVector.roundPrices(node, prices);
        int bound = priceVector.computeBound(HOST_DUAL_VALUE + HOST_DUAL_VALUE / 10_000);
        BoundCertificate certificate = CountRepair.createCertificate(priceVector, bound, budget);

        BoundTreeResult result = new CountTree(node, certificate).search(Subtree.ROOT, budget, pattern -> {});

        assertThat(result).isInstanceOf(BoundTreeResult.Searched.class);
        assertThat(result.nodeCount()).isLessThan(100);
        assertThat(certificate.getPrices().getOrderList().subList(0, 20)).allMatch(type -> prices[type] == 1);
    }

    /** Returns whether the tree closes when each search has {@code sliceWork} and a new searcher. */
    private static boolean searchInSlices(
            PackingNode node,
            BoundCertificate certificate,
            long sliceWork,
            long maxPathWork,
            Consumer<Pattern> counterexamples) {
        Deque<Subtree> open = new ArrayDeque<>(List.of(CountTree.ROOT_CHILDREN));
        while (!open.isEmpty()) {
            BoundTreeResult result = new CountTree(node, certificate)
                    .search(
                            open.pop(),
                            maxPathWork,
                            CountSearch.MAX_DESCENT,
                            new WorkBudget(sliceWork),
                            counterexamples);
            if (!(result instanceof BoundTreeResult.Searched searched)) {
                return false;
            }
            searched.open().forEach(open::push);
        }
        return true;
    }

    private static long findBestDualValue(RandomKnapsack knapsack, PriceVector prices) {
        return knapsack.patterns.stream()
                .mapToLong(prices::computeDualValue)
                .max()
                .orElseThrow();
    }
}
