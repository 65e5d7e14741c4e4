package io.roundpack.packing.waste;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutlierTreesTest {
    private static final long CAPACITY = 1000;

    /** The LP has had one iteration, so its prices have many counterexamples. */
    @Test
    void noPatternExceedsTheThresholdHoweverTheRepairIsDivided() {
        List<Pattern> counterexamples = new ArrayList<>();
        int continuedCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            PackingNode root = createRoot(random.nextInt(80), 1 + random.nextInt(120), random);
            DividedRepairRecord record = draftRepair(root, 1, StrictMath.pow(10, -6 - seed % 5));
            for (int round = 0; record.getOpenNodesCount() > 0; round++) {
                record = runRound(
                        root, record, 1 + random.nextInt(4), random.nextInt(300_000) + 300_000, counterexamples);
                continuedCount += round == 1 ? 1 : 0;
            }

            assertThat(findMaxDualValue(root, record.getCut().getPricesList(), new int[0]))
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(record.getCut().getClaims(0).getThreshold());
        }
        assertThat(counterexamples).hasSizeGreaterThan(100);
        assertThat(continuedCount).isGreaterThan(10);
    }

    @Test
    void theTreeOfRepairedPricesClosesAboveTheVolumeBound() {
        PackingNode root = createRoot(100, 300, new Random(1));
        DividedRepairRecord record = draftRepair(root, 100_000_000, 1e-9);
        record = runRound(root, record, 3, Long.MAX_VALUE, new ArrayList<>());

        BoundCertificate certificate = OutlierTrees.createCertificate(root, record, 0, Integer.MAX_VALUE)
                .orElseThrow();

        assertThat(certificate.getBound()).isGreaterThan((int) root.computeVolumes()[0] + 10);
        assertThat(certificate.getPrices().getCountBranching().getLeadingCount())
                .isGreaterThan(32);
        assertThat(isRefuted(root, certificate)).isFalse();
    }

    @Test
    void theTreeFindsAnOverpricedOutlierAtEveryLeadingPosition() {
        PackingNode root = createRoot(40, 100, new Random(2));
        DividedRepairRecord record =
                runRound(root, draftRepair(root, 30_000_000, 1e-9), 1, Long.MAX_VALUE, new ArrayList<>());
        BoundCertificate certificate = OutlierTrees.createCertificate(root, record, 0, Integer.MAX_VALUE)
                .orElseThrow();
        int leadingCount = certificate.getPrices().getCountBranching().getLeadingCount();

        assertThat(leadingCount).isGreaterThan(16);
        for (int type : certificate.getPrices().getOrderList().subList(0, leadingCount)) {
            BoundCertificate.Builder overpriced = certificate.toBuilder();
            overpriced
                    .getPricesBuilder()
                    .setPrices(type, 2 * record.getCut().getClaims(0).getThreshold());

            assertThat(isRefuted(root, overpriced.build())).as("type %d", type).isTrue();
        }
    }

    /** Dimension 0 is binding. Every tenth item equals the one before. */
    private static PackingNode createRoot(int outlierCount, int otherCount, Random random) {
        long[][] demands = new long[outlierCount + otherCount][];
        for (int item = 0; item < demands.length; item++) {
            demands[item] = new long[] {random.nextLong(280, 700), random.nextLong(10, 400), random.nextLong(10, 400)};
            if (item < outlierCount) {
                demands[item][0] = random.nextLong(100, 400);
                demands[item][1 + item % 2] = random.nextLong(860, CAPACITY);
            }
            demands[item] = item % 10 == 9 ? demands[item - 1] : demands[item];
        }
        return new RootTypes(new Instance(new long[] {CAPACITY, CAPACITY, CAPACITY}, demands)).getNode();
    }

    private static DividedRepairRecord draftRepair(PackingNode root, long lpWork, double discountPerWork) {
        Outliers outliers = new Outliers(root);
        WarmStart solution = WasteLp.createCold(outliers);
        if (outliers.types.length > 0) {
            solution = WasteLp.improveSolution(outliers, solution, new SeededRandom(1), new WorkBudget(lpWork));
        }
        return OutlierTrees.draftRepair(outliers, solution, discountPerWork, new WorkBudget(Long.MAX_VALUE));
    }

    private static DividedRepairRecord runRound(
            PackingNode root, DividedRepairRecord record, int partCount, long work, List<Pattern> counterexamples) {
        return IntStream.range(0, partCount)
                .mapToObj(index -> new DividedRepair(root, record, partCount, counterexamples::add)
                        .repairPart(index, new WorkBudget(work)))
                .reduce(DividedRepair::combineParts)
                .orElseThrow();
    }

    /** Searches the tree in many short steps. */
    static boolean isRefuted(PackingNode root, BoundCertificate certificate) {
        CountTree tree = new CountTree(root, certificate);
        Deque<Subtree> open = new ArrayDeque<>(List.of(CountTree.ROOT_CHILDREN));
        while (!open.isEmpty()) {
            if (!(tree.search(open.pop(), new WorkBudget(300_000), pattern -> {})
                    instanceof BoundTreeResult.Searched searched)) {
                return true;
            }
            open.addAll(searched.open());
        }
        return false;
    }

    /** Enumerates the feasible patterns that extend the ascending {@code types}. */
    static long findMaxDualValue(PackingNode root, List<Long> prices, int[] types) {
        long maxValue = IntStream.of(types).mapToLong(prices::get).sum();
        for (int type = types.length == 0 ? 0 : types[types.length - 1]; type < root.getTypeCount(); type++) {
            int[] extended = Arrays.copyOf(types, types.length + 1);
            extended[types.length] = type;
            if (root.isFeasible(Pattern.of(extended))) {
                maxValue = Math.max(maxValue, findMaxDualValue(root, prices, extended));
            }
        }
        return maxValue;
    }
}
