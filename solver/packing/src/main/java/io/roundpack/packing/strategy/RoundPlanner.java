package io.roundpack.packing.strategy;

import com.google.protobuf.ByteString;
import io.roundpack.packing.hints.Heuristic;
import io.roundpack.packing.hints.Heuristic.Method;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/** Divides the slots of one round between the root bound, the packing tree and the heuristics. */
public final class RoundPlanner {
    /** Budgets are in units of {@link #computeBudgetUnit}. */
    private static final double FIRST_BUDGET = 0.3;

    private static final int ROOT_LP_BUDGET = 1;
    private static final int DIVE_BUDGET = 3;
    /** Failed staged dives lengthen the rounds up to this limit; a killed task restarts from zero. */
    private static final long MAX_GROWN_BUDGET = 6 * WorkBudget.UNITS_PER_SECOND;

    /** The packing tree solves so few types faster than the heuristics start. */
    private static final int MAX_TINY_TYPE_COUNT = 40;
    /** With more types, a node of the packing tree is too slow for more than a token share of the slots. */
    private static final int MAX_SMALL_TYPE_COUNT = 260;
    /** With more types, one task cannot finish a dive. */
    private static final int MAX_DIVE_TYPE_COUNT = 2000;

    private final PackingNode root;
    private final SearchState state;
    private final SearchHints hints;
    private final FrontierSummary frontier;
    private final RoundLimits limits;
    private final List<ByteString> heuristics = new ArrayList<>();
    private int mainTreeSlotCount;
    private int boundTreeSlotCount;

    public RoundPlanner(
            PackingNode root, SearchState state, SearchHints hints, FrontierSummary frontier, RoundLimits limits) {
        this.root = root;
        this.state = state;
        this.hints = hints;
        this.frontier = frontier;
        this.limits = limits;
    }

    public RoundRequest planWithoutHeuristics() {
        addPackingTreeSlots(limits.slotCount());
        return buildRequest(limits.suggestedBudget());
    }

    public RoundRequest planWithHeuristics() {
        // The work of the LP and of its dives depends on the types more than on their copies.
        long budgetUnit = computeBudgetUnit(Math.min(root.countItems(), 3 * root.getTypeCount()));
        if (RootLp.isUsable(hints.getRootLp())) {
            long budget = DIVE_BUDGET * budgetUnit;
            return planSearch(Math.max(
                    budget, Math.min(MAX_GROWN_BUDGET, budget * (1 + hints.getStagedDiveCount() / 2))));
        }
        // Most nights are easy, so the first rounds use few workers unless launches cost more than that saves.
        int slotCount = hasSlowLaunches()
                ? limits.slotCount()
                : Math.min(limits.slotCount(), 2 << Math.min(6, 2 * (limits.round() - 1)));
        if (root.getTypeCount() <= MAX_TINY_TYPE_COUNT
                && root.countItems() <= 2 * MAX_TINY_TYPE_COUNT
                && slotCount > 1) {
            addPackingTreeSlots(1);
        }
        if (limits.round() == 1 && slotCount <= 2) {
            while (countUsedSlots() < slotCount) {
                addHeuristic(Method.LOCAL_SEARCH);
            }
            return buildRequest((long) (FIRST_BUDGET * computeBudgetUnit(root.countItems())));
        }
        fillSlots(SlotMix.ROOT_LP, slotCount, Math.max(0, limits.round() - 2));
        return buildRequest(ROOT_LP_BUDGET * budgetUnit);
    }

    private RoundRequest planSearch(long heuristicBudget) {
        int hostCount = state.incumbent().objective();
        int slotCount = limits.slotCount();
        int round = hints.getSearchRoundCount();
        RootLpRecord lp = hints.getRootLp();
        int claimedBound = frontier.boundTrees().stream()
                .filter(tree -> tree.nodePath().isEmpty())
                .mapToInt(BoundTree::bound)
                .max()
                .orElse(0);
        boolean isLpBoundTight = lp.getObjective() > hostCount - 1;
        double boundShare = 0.5;
        if (claimedBound >= hostCount) {
            boundShare = 1;
        } else if (isLpBoundTight) {
            boundShare = 0.8;
        }
        BoundStrategy.Demand demand =
                new BoundStrategy(root).planRound(state, hints, frontier, limits, heuristicBudget);
        int boundSlotCount = SlotMix.countSlots(boundShare, slotCount, round);
        demand.heuristics().stream()
                .limit(boundSlotCount)
                .forEach(prover -> heuristics.add(
                        Heuristic.newBuilder().setBound(prover).build().toByteString()));
        long budget = heuristics.isEmpty() ? heuristicBudget : Math.max(heuristicBudget, demand.minBudget());
        if (isLpBoundTight && round == 0 && !heuristics.isEmpty() && !hasSlowLaunches()) {
            // The provers probably suffice, and the round then need not wait for any heuristic.
            return buildRequest(budget);
        }
        if (claimedBound > 0) {
            boundTreeSlotCount = Math.min(demand.treeSlotCount(), boundSlotCount - heuristics.size());
        } else {
            double treeShare = root.getTypeCount() <= MAX_SMALL_TYPE_COUNT
                    ? 0.7
                    : Math.min(0.1, 2.0 * round / root.getTypeCount());
            // A multiple of the round gives a phase that is independent of the bound's.
            addPackingTreeSlots(SlotMix.countSlots(treeShare, slotCount - countUsedSlots(), 4 * round));
        }
        if (boundShare == 1) {
            return buildRequest(limits.suggestedBudget());
        }
        fillSlots(SlotMix.forPatternSize((double) root.countItems() / hostCount), slotCount, 11 * round);
        return buildRequest(budget);
    }

    private boolean hasSlowLaunches() {
        return limits.minBudget() > DIVE_BUDGET * WorkBudget.UNITS_PER_SECOND;
    }

    /** Returns one second at 1,000 VMs. */
    private static long computeBudgetUnit(int itemCount) {
        double size = itemCount / 1000.0;
        return (long) (WorkBudget.UNITS_PER_SECOND * Math.min(size, StrictMath.pow(size, 0.6)));
    }

    /** Gives up to {@code slotCount} slots to the packing tree and the pricing trees of its nodes. */
    private void addPackingTreeSlots(int slotCount) {
        boolean hasBoundTrees = !frontier.boundTrees().isEmpty();
        int mainShare = hasBoundTrees ? SlotMix.countSlots(0.5, slotCount, 7 * limits.round()) : slotCount;
        mainTreeSlotCount = (int) Math.min(frontier.mainSubtreeCount(), mainShare);
        boundTreeSlotCount = hasBoundTrees ? slotCount - mainTreeSlotCount : 0;
    }

    private void fillSlots(SlotMix mix, int slotCount, int round) {
        int freeSlotCount = slotCount - countUsedSlots();
        for (int slot = 0; slot < freeSlotCount; slot++) {
            Method method = mix.selectMethod(slot, freeSlotCount, round);
            addHeuristic(
                    method == Method.BACKTRACKING_DIVE && root.getTypeCount() > MAX_DIVE_TYPE_COUNT
                            ? Method.ROOT_LP
                            : method);
        }
    }

    private void addHeuristic(Method method) {
        heuristics.add(Heuristic.newBuilder().setMethod(method).build().toByteString());
    }

    private int countUsedSlots() {
        return heuristics.size() + mainTreeSlotCount + boundTreeSlotCount;
    }

    private RoundRequest buildRequest(long budget) {
        long slotBudget = Math.max(limits.minBudget(), budget);
        return new RoundRequest(
                slotBudget,
                heuristics.stream()
                        .map(input -> new HeuristicTask("heuristic", input, slotBudget))
                        .toList(),
                mainTreeSlotCount,
                boundTreeSlotCount);
    }
}
