package io.roundpack.packing.hosts;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import com.google.common.collect.Lists;
import com.google.common.collect.MapMaker;
import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.HostTypeArgument;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.SumCut;
import io.roundpack.search.WorkBudget;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a bound from cuts, by branch and bound over the counts of the host types. See docs/design/host-types.md. */
public final class HostCountSearch {
    /** The nodes of one tree, times the size of their LP. With many types, only the root is tried. */
    private static final int MAX_TREE_SIZE = 100_000;

    private static final int MAX_NODE_COUNT = 200;
    /** With costs, splits gain a part of a host on most inputs, so they get a larger tree. */
    private static final int COST_TREE_FACTOR = 10;

    /** A search for the highest cost tries many such trees, which share this work. */
    private static final long MAX_COST_SPLIT_WORK = WorkBudget.UNITS_PER_SECOND / 8;

    private static final int MAX_TESTED_CUT_COUNT = 16;
    /** In hosts. Of more cuts, the LP below the root of such a tree drops those that the root's solution exceeds by this much. */
    private static final double MAX_ROW_SURPLUS = 1.5;

    private static final double FIRST_STEP_SHARE = 0.25;
    private static final double MIN_FRACTION = 1e-6;
    private static final int THRESHOLD_WORK = 60;

    private final AvailableHosts hosts;
    private final HostSupply supply;
    private final List<HostCut> cuts;
    private final WorkBudget budget;
    private final long splitEndWork;

    /** Each tree tests the same cuts. The keys are compared by identity, and those of the trees' sums are soon unreachable. */
    private final Map<List<BigInteger>, int[]> rankings =
            new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

    /** The sum of the cuts by the duals of the root's LP, which is the same for every bound that needs no added host. */
    private @Nullable Sum rootSum;

    /** A cut, as the sum of {@link #cuts} times {@code multipliers}, which are by their index. */
    private record Sum(Map<Integer, Long> multipliers, BigInteger total, List<BigInteger> thresholds) {}

    /** Uses the free cuts of {@code node} and {@code priceCuts}, which must belong to it. */
    public HostCountSearch(PackingNode node, List<HostCut> priceCuts, WorkBudget budget) {
        hosts = node.getHosts();
        supply = hosts.getSupply();
        // Free cuts come first, so that a price cut is used only where they do not suffice.
        cuts = Stream.concat(node.getHosts().getFreeCuts().stream(), priceCuts.stream())
                .toList();
        this.budget = budget;
        splitEndWork = supply.hasCosts() ? budget.getUsed() + MAX_COST_SPLIT_WORK : Long.MAX_VALUE;
    }

    /** Returns about the fractional objective that the free cuts of {@code node} need. */
    public static double estimateVolume(PackingNode node) {
        AvailableHosts hosts = node.getHosts();
        CountRanges ranges = new CountRanges(hosts.getSupply(), 0);
        Arrays.setAll(ranges.minCounts, hosts::getMinCount);
        Arrays.setAll(ranges.maxCounts, hosts::getMaxCount);
        ranges.maxCounts[UNLIMITED_TYPE] = Math.min(hosts.getMaxCount(UNLIMITED_TYPE), node.countItems());
        if (hosts.getFreeCuts().isEmpty()) {
            return hosts.sumMinCosts();
        }
        double[] counts = new HostCountLp(hosts, hosts.getFreeCuts(), ranges, new WorkBudget(Long.MAX_VALUE)).counts;
        return IntStream.range(0, counts.length)
                .mapToDouble(hostType -> counts[hostType] * hosts.getSupply().getCost(hostType))
                .reduce(0, Double::sum);
    }

    /** Returns the certificate of the highest bound found above {@code lowerBound}, at most {@code maxBound}. */
    public Optional<BoundCertificate> findHighestBound(int lowerBound, int maxBound) {
        Optional<BoundCertificate> best = Optional.empty();
        int bound = lowerBound;
        for (int limit = maxBound; bound < limit; ) {
            int middle = limit - (limit - bound) / 2;
            Optional<BoundCertificate> certificate = proveBound(middle, 1);
            if (certificate.isPresent()) {
                best = certificate;
                bound = middle;
            } else {
                limit = middle - 1;
            }
        }
        // Splits gain a fraction of a host, which is many units of a cost.
        int step = (int) Math.ceil(FIRST_STEP_SHARE * supply.getMeanCost());
        for (int limit = maxBound; bound < limit; ) {
            int next = bound + Math.min(step, limit - bound);
            Optional<BoundCertificate> certificate = proveBound(next);
            if (certificate.isPresent()) {
                best = certificate;
                bound = next;
            } else {
                limit = next - 1;
                step = Math.max(1, (next - bound) / 2);
            }
        }
        return best;
    }

    /** Returns a certificate for {@code bound}, if the cuts imply it within a small tree. */
    public Optional<BoundCertificate> proveBound(int bound) {
        int lpSize = (1 + cuts.size()) * supply.getTypeCount();
        return proveBound(
                bound,
                Ints.constrainToRange(
                        (supply.hasCosts() ? COST_TREE_FACTOR : 1) * MAX_TREE_SIZE / lpSize, 1, MAX_NODE_COUNT));
    }

    /** Returns a certificate for {@code bound}, if the sum of the cuts times {@code multipliers} implies it. */
    Optional<BoundCertificate> proveBySum(int bound, long[] multipliers) {
        Tree tree = new Tree(bound - 1, 1);
        return tree.createCertificate(tree.closeBySum(addCuts(multipliers)));
    }

    private Optional<BoundCertificate> proveBound(int bound, int maxNodeCount) {
        Tree tree = new Tree(bound - 1, maxNodeCount);
        return tree.createCertificate(bound <= supply.getMinHostCount() || tree.refuteNode());
    }

    private Sum addCuts(long[] multipliers) {
        Map<Integer, Long> positive = new TreeMap<>();
        BigInteger total = BigInteger.ZERO;
        BigInteger[] thresholds = new BigInteger[supply.getTypeCount()];
        Arrays.fill(thresholds, BigInteger.ZERO);
        for (int index = 0; index < multipliers.length; index++) {
            if (multipliers[index] > 0) {
                HostCut cut = cuts.get(index);
                BigInteger multiplier = BigInteger.valueOf(multipliers[index]);
                positive.put(index, multipliers[index]);
                total = total.add(multiplier.multiply(cut.total()));
                Arrays.setAll(
                        thresholds,
                        hostType -> thresholds[hostType].add(
                                multiplier.multiply(cut.thresholds().get(hostType))));
            }
        }
        return new Sum(positive, total, List.of(thresholds));
    }

    /** The attempt to show that no counts with a cost of at most {@link #maxObjective} satisfy all cuts. */
    private final class Tree {
        final HostTypeArgument.Builder argument = HostTypeArgument.newBuilder();
        private final Map<HostTypeCut, Integer> indexByCut = new HashMap<>();
        private final int maxObjective;
        private final CountRanges ranges;
        private int remainingNodeCount;
        /** The indexes of the cuts that the LP has. */
        private List<Integer> rowCuts = IntStream.range(0, cuts.size()).boxed().toList();

        Tree(int maxObjective, int maxNodeCount) {
            this.maxObjective = maxObjective;
            remainingNodeCount = maxNodeCount;
            ranges = new CountRanges(supply, maxObjective);
        }

        Optional<BoundCertificate> createCertificate(boolean isRefuted) {
            return isRefuted
                    ? Optional.of(BoundCertificate.newBuilder()
                            .setBound(maxObjective + 1)
                            .setHostTypes(argument)
                            .build())
                    : Optional.empty();
        }

        /** Appends the steps of the current node, and returns whether they close it. */
        boolean refuteNode() {
            if (ranges.isEmpty()) {
                return addLeaf(0);
            }
            boolean isRoot = argument.getStepsCount() == 0;
            // The sum of the LP subsumes each cut but for rounding errors, and costs far less than a test of many.
            for (HostCut cut : isRoot || cuts.size() <= MAX_TESTED_CUT_COUNT ? cuts : List.<HostCut>of()) {
                if (isViolated(cut.total(), cut.thresholds())) {
                    return addLeaf(addCut(cut.definition()));
                }
            }
            // If every host may be used, the counts at their maximum satisfy all cuts.
            if (cuts.isEmpty() || ranges.allowsAllHosts()) {
                return false;
            }
            if (--remainingNodeCount <= 0 && isRoot && rootSum != null) {
                return closeBySum(rootSum);
            }
            HostCountLp lp = new HostCountLp(hosts, Lists.transform(rowCuts, cuts::get), ranges, budget);
            long[] multipliers = new long[cuts.size()];
            for (int row = 0; row < rowCuts.size(); row++) {
                multipliers[rowCuts.get(row)] = lp.multipliers[row];
            }
            if (isRoot && supply.hasCosts() && cuts.size() > MAX_TESTED_CUT_COUNT) {
                rowCuts = rowCuts.stream()
                        .filter(row -> lp.surpluses[row] < MAX_ROW_SURPLUS)
                        .toList();
            }
            Sum sum = addCuts(multipliers);
            rootSum = isRoot ? sum : rootSum;
            return closeBySum(sum)
                    || (remainingNodeCount > 0 && budget.getUsed() < splitEndWork && splitNode(lp.counts));
        }

        private boolean closeBySum(Sum sum) {
            if (!isViolated(sum.total(), sum.thresholds())) {
                return false;
            }
            SumCut.Builder definition = SumCut.newBuilder();
            sum.multipliers()
                    .forEach((index, multiplier) -> definition
                            .addCuts(addCut(cuts.get(index).definition()))
                            .addMultipliers(multiplier));
            return addLeaf(addCut(HostTypeCut.newBuilder().setSum(definition).build()));
        }

        /** Types of one cost can stand in for each other, so it splits on a fractional class before any of {@code counts}. */
        private boolean splitNode(double[] counts) {
            double[] classCounts = new double[counts.length];
            for (int hostType = 1; hostType < counts.length && supply.hasCosts(); hostType++) {
                classCounts[ranges.classByType[hostType]] += counts[hostType];
            }
            boolean byCost = findSplit(classCounts, ranges.minClassCounts, ranges.maxClassCounts) >= 0;
            double[] values = byCost ? classCounts : counts;
            int[] minCounts = byCost ? ranges.minClassCounts : ranges.minCounts;
            int[] maxCounts = byCost ? ranges.maxClassCounts : ranges.maxCounts;
            int selected = findSplit(values, minCounts, maxCounts);
            if (selected < 0) {
                return false;
            }
            int count = (int) values[selected];
            argument.addStepsBuilder()
                    .getSplitBuilder()
                    .setHostType(selected)
                    .setCount(count)
                    .setByCost(byCost);
            return refuteChild(maxCounts, selected, count) && refuteChild(minCounts, selected, count + 1);
        }

        /** Returns the index of the most fractional of {@code counts} that is inside its range, or -1. */
        private static int findSplit(double[] counts, int[] minCounts, int[] maxCounts) {
            int selected = -1;
            double maxFraction = MIN_FRACTION;
            for (int index = 0; index < counts.length; index++) {
                double fraction = Math.abs(counts[index] - Math.rint(counts[index]));
                if (fraction > maxFraction && counts[index] > minCounts[index] && counts[index] < maxCounts[index]) {
                    maxFraction = fraction;
                    selected = index;
                }
            }
            return selected;
        }

        private boolean refuteChild(int[] bounds, int hostType, int childBound) {
            int parentBound = bounds[hostType];
            bounds[hostType] = childBound;
            boolean isRefuted = refuteNode();
            bounds[hostType] = parentBound;
            return isRefuted;
        }

        private boolean isViolated(BigInteger total, List<BigInteger> thresholds) {
            budget.charge((long) THRESHOLD_WORK * thresholds.size());
            return ranges.computeMaxSum(thresholds, rankings.computeIfAbsent(thresholds, ranges::rankTypes))
                            .compareTo(total)
                    < 0;
        }

        private int addCut(HostTypeCut definition) {
            return indexByCut.computeIfAbsent(
                    definition, key -> argument.addCuts(key).getCutsCount() - 1);
        }

        private boolean addLeaf(int cutIndex) {
            argument.addStepsBuilder().setCut(cutIndex);
            return true;
        }
    }
}
