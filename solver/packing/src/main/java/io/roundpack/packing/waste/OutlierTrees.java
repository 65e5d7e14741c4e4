package io.roundpack.packing.waste;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.count.SubtreeRepair.OpenNode;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.CountRow;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.Step;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Builds the count trees whose leading positions are the outliers. One LP closes the node of the patterns without any. */
final class OutlierTrees {
    /** Above the rounding errors of that LP, in units of price. */
    private static final long THRESHOLD_MARGIN = 200;

    /** A range of up to this many outliers has no row, so they are split off one by one. */
    private static final int MAX_CHAIN_LENGTH = 8;

    /** The parts of a repair share nodes of up to this many outliers. */
    private static final int MAX_NODE_SIZE = 32;

    /** Few items fit beside an outlier, so smaller classes would hold at most one of them. */
    private static final int MIN_CLASS_SIZE = 32;

    /** The usual work of the subtree of an outlier, for each type of the instance. */
    private static final double SUBTREE_WORK_PER_TYPE = 30;

    private static final int COLUMN_WORK = 200;

    private OutlierTrees() {}

    /**
     * Starts the repair of the prices of {@code solution}. An outlier whose price is not worth its subtree gets its volume price.
     *
     * @param discountPerWork the price in hosts that the bound gives up to save a unit of work
     */
    static DividedRepairRecord draftRepair(
            Outliers outliers, WarmStart solution, double discountPerWork, WorkBudget budget) {
        return draftRepair(outliers, solution, PriceArgument.getDefaultInstance(), discountPerWork, budget);
    }

    /** Likewise, and the tree also branches on the weighted rows of {@code unitRows}. */
    static DividedRepairRecord draftRepair(
            Outliers outliers, WarmStart solution, PriceArgument unitRows, double discountPerWork, WorkBudget budget) {
        PackingNode root = outliers.node;
        double[] lpPrices = solution.copyPrices();
        double minGain = discountPerWork * SUBTREE_WORK_PER_TYPE * root.getTypeCount();
        IntPredicate isLeading = type -> outliers.contains(type)
                && (lpPrices[type] - outliers.getVolumePrice(type)) * root.getCount(type) > minGain;
        long[] rounded = new long[lpPrices.length];
        Arrays.setAll(rounded, type -> (long) (HOST_DUAL_VALUE
                * (isLeading.test(type) ? lpPrices[type] : Math.min(lpPrices[type], outliers.getVolumePrice(type)))));
        PriceVector prices = new PriceVector(root, rounded);
        solution.getColumns().forEach(column -> prices.repairPrices(column.pattern(), HOST_DUAL_VALUE));
        budget.charge((long) COLUMN_WORK * solution.getColumns().size());
        DividedRepairRecord.Builder repair = DividedRepairRecord.newBuilder()
                .addHostValues(HOST_DUAL_VALUE)
                .addDiscounts(0)
                .setDiscountPerWork(discountPerWork);
        PriceArgument.Builder tree = repair.getCutBuilder()
                .addAllPrices(Longs.asList(rounded))
                .addClaimsBuilder()
                .addHostTypes(HostSupply.UNLIMITED_TYPE)
                .setThreshold(HOST_DUAL_VALUE + THRESHOLD_MARGIN)
                .getTreeBuilder();
        Arrays.stream(outliers.types)
                .filter(type -> isLeading.test(type) && prices.getPrice(type) > 0)
                .forEach(tree::addOrder);
        addLeadingRows(tree).forEach(node -> repair.addOpenNodes(DividedRepair.encodeNode(0, node)));
        addOtherTypes(prices, tree, budget);
        addUnitRows(unitRows, root.getTypeCount(), tree);
        return repair.build();
    }

    /** Makes the order so far the leading positions, and returns nodes that cover the root. */
    private static List<OpenNode> addLeadingRows(PriceArgument.Builder tree) {
        int leadingCount = tree.getOrderCount();
        CountBranching.Builder branching = tree.getCountBranchingBuilder()
                .setLeadingCount(leadingCount)
                .setMaxGroupRowCount(CountTree.MAX_GROUP_ROW_COUNT);
        if (leadingCount == 0) {
            return List.of(new OpenNode(List.of(), 1));
        }
        branching.addRowsBuilder().setEnd(leadingCount);
        return ImmutableList.<OpenNode>builder()
                .addAll(bisectRange(0, leadingCount, List.of(CountTree.createRowStep(0, true)), branching))
                .add(new OpenNode(List.of(CountTree.createRowStep(0, false)), 1))
                .build();
    }

    /** Lists the first half of the range at {@code path} before those of its halves, and returns nodes that cover the range. */
    private static List<OpenNode> bisectRange(int start, int end, List<Step> path, CountBranching.Builder branching) {
        List<OpenNode> nodes = new ArrayList<>();
        if (end - start > MAX_CHAIN_LENGTH) {
            int middle = (start + end) >>> 1;
            int row = branching.getRowsCount();
            branching.addRowsBuilder().setStart(start).setEnd(middle);
            nodes.addAll(bisectRange(start, middle, extendPath(path, row, true), branching));
            nodes.addAll(bisectRange(middle, end, extendPath(path, row, false), branching));
        }
        // Equal sizes make the parts take turns, which balances them: neighbors cost about the same.
        return end - start > MAX_NODE_SIZE ? nodes : List.of(new OpenNode(path, MAX_NODE_SIZE));
    }

    private static List<Step> extendPath(List<Step> path, int row, boolean holdsRow) {
        return ImmutableList.<Step>builder()
                .addAll(path)
                .add(CountTree.createRowStep(row, holdsRow))
                .build();
    }

    /** Appends the other priced types, with their size classes. */
    private static void addOtherTypes(PriceVector prices, PriceArgument.Builder tree, WorkBudget budget) {
        int leadingCount = tree.getOrderCount();
        PriceVector otherPrices = prices.copy();
        tree.getOrderList().forEach(type -> otherPrices.lowerPrice(type, prices.getPrice(type)));
        if (otherPrices.computeTotal() == 0) {
            return;
        }
        PriceArgument others =
                CountRepair.createCertificate(otherPrices, 0, budget).getPrices();
        tree.addAllOrder(others.getOrderList());
        others.getCountBranching().getRowsList().stream()
                .filter(row -> row.getWeightsCount() == 0 && row.getEnd() - row.getStart() >= MIN_CLASS_SIZE)
                .forEach(row -> tree.getCountBranchingBuilder()
                        .addRowsBuilder()
                        .setStart(leadingCount + row.getStart())
                        .setEnd(leadingCount + row.getEnd()));
    }

    private static void addUnitRows(PriceArgument unitRows, int typeCount, PriceArgument.Builder tree) {
        for (CountRow row : unitRows.getCountBranching().getRowsList()) {
            int[] weights = listWeights(unitRows, row, typeCount);
            tree.getCountBranchingBuilder()
                    .addRowsBuilder()
                    .setEnd(tree.getOrderCount())
                    .addAllWeights(Lists.transform(tree.getOrderList(), type -> weights[type]));
        }
    }

    /** Returns by type the weights of a weighted {@code row} of {@code tree}. */
    static int[] listWeights(PriceArgument tree, CountRow row, int typeCount) {
        int[] weights = new int[typeCount];
        for (int index = 0; index < row.getWeightsCount(); index++) {
            weights[tree.getOrder(row.getStart() + index)] = row.getWeights(index);
        }
        return weights;
    }

    /** Returns the certificate of the prices of {@code repair}, if its bound is above {@code lowerBound}. It is true once no node is open. */
    static Optional<BoundCertificate> createCertificate(
            PackingNode root, DividedRepairRecord repair, int lowerBound, int maxBound) {
        PriceVector prices = new PriceVector(root, Longs.toArray(repair.getCut().getPricesList()));
        int bound = Math.min(
                maxBound, prices.computeBound(repair.getCut().getClaims(0).getThreshold()));
        if (bound <= Math.max(1, lowerBound)) {
            return Optional.empty();
        }
        PriceArgument.Builder argument = removeUnpricedTypes(
                        repair.getCut().getClaims(0).getTree(), prices)
                .addAllPrices(repair.getCut().getPricesList());
        return Optional.of(BoundCertificate.newBuilder()
                .setBound(bound)
                .setPrices(argument)
                .build());
    }

    /** A certificate's order has no type whose price the repair has lowered to 0. */
    private static PriceArgument.Builder removeUnpricedTypes(PriceArgument tree, PriceVector prices) {
        PriceArgument.Builder kept = PriceArgument.newBuilder();
        int[] newPositions = new int[tree.getOrderCount() + 1];
        for (int position = 0; position < tree.getOrderCount(); position++) {
            if (prices.getPrice(tree.getOrder(position)) > 0) {
                kept.addOrder(tree.getOrder(position));
            }
            newPositions[position + 1] = kept.getOrderCount();
        }
        CountBranching branching = tree.getCountBranching();
        kept.setCountBranching(branching.toBuilder()
                .setLeadingCount(newPositions[branching.getLeadingCount()])
                .clearRows()
                .addAllRows(branching.getRowsList().stream()
                        .map(row -> CountRow.newBuilder()
                                .setStart(newPositions[row.getStart()])
                                .setEnd(newPositions[row.getEnd()])
                                .addAllWeights(IntStream.range(0, row.getWeightsCount())
                                        .filter(index -> prices.getPrice(tree.getOrder(row.getStart() + index)) > 0)
                                        .mapToObj(row::getWeights)
                                        .toList())
                                .build())
                        .filter(row -> row.getStart() < row.getEnd())
                        .toList()));
        return kept;
    }
}
