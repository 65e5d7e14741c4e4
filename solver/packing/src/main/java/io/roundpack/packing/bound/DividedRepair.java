package io.roundpack.packing.bound;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.count.SubtreeRepair;
import io.roundpack.packing.hints.CountNodePath;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.hosts.HostCountSearch;
import io.roundpack.packing.hosts.PriceCuts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ThresholdClaim;
import io.roundpack.search.Step;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One part of the repair of count trees that are too large for a task. All parts of a round split the open nodes in the same way,
 * and each then repairs its share of them. The least price of any part holds for the shares of all.
 */
public final class DividedRepair {
    /** The estimates are rough, so the splitting goes on until a part could hold this many of the largest node. */
    private static final int NODES_PER_PART = 16;

    private static final int PATH_WORK = 2000;
    private static final double SPLIT_SIZE_RATIO = 0.4;
    private static final double MAX_SPLIT_SHARE = 0.3;
    private static final int LOAD_WORK_PER_TYPE = 1000;

    private static final Comparator<CountNodePath> DEPTH_FIRST_ORDER = Comparator.comparingInt(
                    CountNodePath::getClaimIndex)
            .thenComparing(
                    CountNodePath::getChildIndexesList,
                    Comparators.lexicographical(Comparator.<Integer>naturalOrder()));

    private final PackingNode root;
    private final DividedRepairRecord record;
    private final int partCount;
    private final Consumer<Pattern> violatedPatterns;
    private final Map<Integer, LoadedClaim> claims = new HashMap<>();

    /** Each claim has a copy of the prices, so another claim's repairs reach it only in the next round. */
    private record LoadedClaim(PriceVector prices, SubtreeRepair repair, Consumer<Pattern> violatedPatterns) {}

    public DividedRepair(
            PackingNode root, DividedRepairRecord record, int partCount, Consumer<Pattern> violatedPatterns) {
        this.root = root;
        this.record = record;
        this.partCount = partCount;
        this.violatedPatterns = violatedPatterns;
    }

    /** Returns the prices, the open nodes and the work of one part. All parts must have the same {@code budget} left. */
    public DividedRepairRecord repairPart(int partIndex, WorkBudget budget) {
        List<CountNodePath> nodes =
                record.getOpenNodesList().stream().sorted(DEPTH_FIRST_ORDER).toList();
        WorkBudget splitBudget = budget.createSlice((long) (MAX_SPLIT_SHARE * (double) budget.getRemaining()));
        // A tree with leading positions starts with enough nodes, and their sizes are known.
        if (partCount > 1 && record.getDiscountPerWork() == 0) {
            nodes = splitNodes(nodes, splitBudget);
        }
        long initialWork = budget.getUsed();
        DividedRepairRecord.Builder result = partIndex == 0 ? record.toBuilder() : DividedRepairRecord.newBuilder();
        result.clearOpenNodes()
                .addAllOpenNodes(repairNodes(selectShare(nodes, partIndex), 0, 0, budget))
                .setWork(budget.getUsed() - initialWork + (partIndex == 0 ? splitBudget.getUsed() : 0));
        long[] prices = Longs.toArray(record.getCut().getPricesList());
        for (LoadedClaim claim : claims.values()) {
            Arrays.setAll(
                    prices,
                    type -> claim.prices.node.getCount(type) > 0
                            ? Math.min(prices[type], claim.prices.getPrice(type))
                            : prices[type]);
        }
        result.getCutBuilder().clearPrices().addAllPrices(Longs.asList(prices));
        return result.build();
    }

    /** Most of a count tree lies below a few of its nodes, so each pass splits only the largest ones. */
    private List<CountNodePath> splitNodes(List<CountNodePath> initialNodes, WorkBudget budget) {
        List<CountNodePath> nodes = initialNodes;
        while (!nodes.isEmpty() && !budget.isExhausted()) {
            double totalSize = 0;
            double maxSize = 0;
            for (CountNodePath node : nodes) {
                totalSize += node.getEstimatedSize();
                maxSize = Math.max(maxSize, node.getEstimatedSize());
            }
            if (maxSize * NODES_PER_PART * partCount < totalSize) {
                break;
            }
            // Roots have no estimate, and the first pass only evaluates them.
            nodes = maxSize == 0
                    ? repairNodes(nodes, 0, Double.POSITIVE_INFINITY, budget)
                    : repairNodes(nodes, SPLIT_SIZE_RATIO * maxSize, SPLIT_SIZE_RATIO * maxSize, budget);
        }
        return nodes;
    }

    /** Deals the nodes by descending size, and returns those of one part in depth-first order. */
    private List<CountNodePath> selectShare(List<CountNodePath> nodes, int partIndex) {
        List<CountNodePath> ranking = nodes.stream()
                .sorted(Comparator.comparingDouble(node -> -node.getEstimatedSize()))
                .toList();
        return IntStream.iterate(partIndex, rank -> rank < ranking.size(), rank -> rank + partCount)
                .mapToObj(ranking::get)
                .sorted(DEPTH_FIRST_ORDER)
                .toList();
    }

    /** Returns the nodes that stay open, among them all below {@code minSize} and the children of those below {@code minSplitSize}. */
    private List<CountNodePath> repairNodes(
            List<CountNodePath> nodes, double minSize, double minSplitSize, WorkBudget budget) {
        List<CountNodePath> open = new ArrayList<>();
        for (CountNodePath node : nodes) {
            if (node.getEstimatedSize() < minSize || budget.isExhausted()) {
                open.add(node);
                continue;
            }
            budget.charge(PATH_WORK);
            LoadedClaim claim = claims.computeIfAbsent(node.getClaimIndex(), index -> loadClaim(index, budget));
            List<Step> path = IntStream.range(0, node.getBranchingsCount())
                    .mapToObj(depth -> new Step(node.getBranchings(depth), 2, node.getChildIndexes(depth)))
                    .toList();
            for (SubtreeRepair.OpenNode openNode :
                    claim.repair.repairSubtree(path, minSplitSize, budget, claim.violatedPatterns)) {
                open.add(encodeNode(node.getClaimIndex(), openNode));
            }
        }
        return open;
    }

    public static CountNodePath encodeNode(int claimIndex, SubtreeRepair.OpenNode node) {
        CountNodePath.Builder path =
                CountNodePath.newBuilder().setClaimIndex(claimIndex).setEstimatedSize((float) node.estimatedSize());
        node.path().forEach(step -> path.addBranchings(step.branching()).addChildIndexes(step.childIndex()));
        return path.build();
    }

    private LoadedClaim loadClaim(int claimIndex, WorkBudget budget) {
        ThresholdClaim claim = record.getCut().getClaims(claimIndex);
        List<Integer> hostTypes = claim.getHostTypesList();
        PriceVector prices = PriceCuts.restrictPrices(
                root.hasHostTypes() ? root.createEnvelope(hostTypes) : root,
                Longs.toArray(record.getCut().getPricesList()));
        budget.charge((long) LOAD_WORK_PER_TYPE * root.getTypeCount());
        SubtreeRepair repair = new SubtreeRepair(
                new Knapsack(prices, Ints.toArray(claim.getTree().getOrderList())),
                claim.getTree().getCountBranching(),
                new SubtreeRepair.Goal(
                        claim.getThreshold(), record.getHostValues(claimIndex), record.getDiscounts(claimIndex)),
                partCount);
        if (record.getDiscountPerWork() > 0) {
            repair.useLeadingDiscounts(record.getDiscountPerWork());
        }
        return new LoadedClaim(prices, repair, PriceCuts.forwardPatterns(root, hostTypes, violatedPatterns));
    }

    /** Combines the results of two parts, or of two sets of them. */
    public static DividedRepairRecord combineParts(DividedRepairRecord first, DividedRepairRecord second) {
        DividedRepairRecord.Builder combined =
                first.toBuilder().mergeFrom(second).setWork(first.getWork() + second.getWork());
        combined.getCutBuilder().clearPrices();
        for (int type = 0; type < first.getCut().getPricesCount(); type++) {
            combined.getCutBuilder()
                    .addPrices(Math.min(
                            first.getCut().getPrices(type), second.getCut().getPrices(type)));
        }
        return combined.build();
    }

    /** Returns whether the trees are known to be too deep for the frontier. */
    public static boolean isTooDeep(DividedRepairRecord record) {
        return record.getOpenNodesList().stream()
                .anyMatch(node -> node.getBranchingsCount() >= SubtreeRepair.MAX_DEPTH);
    }

    /** Returns the certificate of the present prices, if its bound is above {@code lowerBound}. It is true once no node is open. */
    public static Optional<BoundCertificate> createCertificate(
            PackingNode root, DividedRepairRecord record, int lowerBound, int maxBound) {
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        long[] priceArray = Longs.toArray(record.getCut().getPricesList());
        PriceVector prices = new PriceVector(root, priceArray);
        if (prices.computeTotal() == 0) {
            return Optional.empty();
        }
        List<ThresholdClaim> claims = record.getCut().getClaimsList();
        if (root.hasHostTypes()) {
            return new HostCountSearch(root, List.of(PriceCuts.createCut(root, priceArray, claims)), budget)
                    .findHighestBound(lowerBound, maxBound);
        }
        int bound = Math.min(maxBound, prices.computeBound(claims.get(0).getThreshold()));
        return bound > Math.max(1, lowerBound)
                ? Optional.of(CountRepair.createCertificate(
                        prices, bound, claims.get(0).getTree(), budget))
                : Optional.empty();
    }
}
