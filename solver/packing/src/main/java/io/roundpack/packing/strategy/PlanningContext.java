package io.roundpack.packing.strategy;

import com.google.common.primitives.Longs;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.WorkBudget;

/** The committed state from which a round is planned, and what follows from it for every kind of task. */
public record PlanningContext(
        PackingNode root,
        SolverParameters parameters,
        SearchState state,
        SearchHints hints,
        FrontierSummary frontier,
        RoundLimits limits) {
    /** Provers that keep failing run in only two of this many rounds. */
    public static final int RETRY_PERIOD = 8;

    /** Heuristic pricing leaves the LP estimate too high by its last change plus this many hosts, up to the maximum. */
    private static final double MIN_ESTIMATE_ERROR = 0.02;

    private static final double MAX_ESTIMATE_ERROR = 0.35;

    private static final double MIN_GAP_SHARE = 0.15;

    /** An estimate that rose in its last round may rise by this many times as much again. */
    private static final double REMAINING_RISE_RATIO = 4;

    /** From this number of items per host on, the opening's local search often ends the run, so shards do not precede it. */
    private static final double MIN_DENSE_PATTERN_SIZE = 14;

    /** From these sizes on, an untuned pricing tree takes seconds. */
    private static final int MIN_LARGE_TYPE_COUNT = 150;

    private static final int MIN_LARGE_DIMENSION_COUNT = 3;
    private static final int MIN_LARGE_PATTERN_SIZE = 4;

    /** Returns whether an instance with identical hosts has too many patterns for plain nodes to close quickly. */
    public static boolean hasManyPatterns(PackingNode root, int hostCount) {
        return !root.hasHostTypes()
                && root.getTypeCount() >= MIN_LARGE_TYPE_COUNT
                && root.getDimensionCount() >= MIN_LARGE_DIMENSION_COUNT
                && root.countItems() >= MIN_LARGE_PATTERN_SIZE * hostCount;
    }

    public boolean hasManyPatterns() {
        return hasManyPatterns(root, getHostCount());
    }

    /** Returns whether {@code root} is too large for the LP of one task, so that the search runs on shards. */
    public static boolean isRegion(PackingNode root, SolverParameters parameters) {
        return root.countItems() >= parameters.getMinRegionItemCount();
    }

    /** Returns whether {@code root} is large enough for shards. They run first, and their placement and prices start the root LP. */
    public static boolean usesShards(PackingNode root, SolverParameters parameters) {
        return root.countItems() >= parameters.getMinShardedItemCount();
    }

    /** Returns whether shards set the length and the width of this round. */
    public boolean isShardedRound() {
        return isRegion(root, parameters)
                || (usesShards(root, parameters)
                        && !hints.hasRootLp()
                        && (getPhase() != Phase.OPENING || getPatternSize() < MIN_DENSE_PATTERN_SIZE));
    }

    public Phase getPhase() {
        return hints.getPhase();
    }

    public int getHostCount() {
        return state.incumbent().objective();
    }

    /** Returns what one host adds to the objective, on average. */
    public double getMeanCost() {
        return root.getHosts().getSupply().getMeanCost();
    }

    /** Returns whether the LP estimate promises {@code bound} or, with costs, enough more to close a part of the gap. */
    public boolean promisesBound(int bound) {
        return promisesBound(getLpEstimate(), bound);
    }

    private boolean promisesBound(double lpEstimate, int bound) {
        double minGain = root.getHosts().getSupply().hasCosts() ? MIN_GAP_SHARE * (getHostCount() - bound) : 0;
        return lpEstimate - minGain > bound - 1;
    }

    public double getLpEstimate() {
        return hints.getRootLp().getObjective();
    }

    /** Returns the last change of the LP estimate. */
    public double getLpDrift() {
        return Math.abs(getLpEstimate() - hints.getRootLp().getPreviousObjective());
    }

    /** Returns whether the LP estimate promises {@code bound}, or may still rise that far because its master lags. */
    public boolean mayPromiseBound(int bound) {
        double rise = Math.max(0, getLpEstimate() - hints.getRootLp().getPreviousObjective());
        return promisesBound(getLpEstimate() + REMAINING_RISE_RATIO * rise, bound);
    }

    /** Returns the mean number of VMs per host. */
    public double getPatternSize() {
        return root.countItems() * getMeanCost() / getHostCount();
    }

    /** Returns whether the LP estimate promises more than the claimed bound. */
    public boolean mayImproveBound() {
        return promisesBound(getClaimedBound() + 1);
    }

    /** Returns the proven bound, or that of the root's present certificate if it is higher. */
    public int getClaimedBound() {
        return Math.max(state.lowerBound(), hints.getProof().getCertificate().getBound());
    }

    /** Returns whether a better placement may exist. An LP estimate that excludes one is doubted once its proof fails. */
    public boolean mayImproveIncumbent() {
        double error = 0;
        if (hints.getSearchRoundCount() > 0 && !hints.hasProof()) {
            // An estimate that has stopped falling is nearly exact.
            error = Math.min(MAX_ESTIMATE_ERROR * getMeanCost(), MIN_ESTIMATE_ERROR * getMeanCost() + getLpDrift());
        }
        return getPhase() == Phase.SEARCH && getLpEstimate() - error <= getHostCount() - 1;
    }

    /** Returns whether the provers may run. They need not wait for a tree that one task will close. */
    public boolean needsProposal() {
        RootProof proof = hints.getProof();
        boolean isClosing = proof.hasOpenRoundCount()
                && proof.getOpenRoundCount() == 0
                && proof.getWork() < scaleBudget(parameters.getMinBudget());
        return (getPhase() == Phase.SEARCH || getPhase() == Phase.RELAXATION) && (!hints.hasProof() || isClosing);
    }

    public boolean hasOpenRootTree() {
        return hints.getProof().hasOpenRoundCount();
    }

    public boolean isRetryRound() {
        return limits.round() % RETRY_PERIOD < 2;
    }

    /** Returns the work units of all slots within {@code horizon_seconds}. */
    public double getHorizonWork() {
        return parameters.getHorizonSeconds() * WorkBudget.UNITS_PER_SECOND * limits.slotCount();
    }

    /** Returns the work units per slot, unless a kind needs more. Heuristics limit the engine's, since their results wait. */
    long getRoundBudget() {
        if (isShardedRound()) {
            return Math.max(1, limits.minBudget());
        }
        long budget = switch (getPhase()) {
            case OPENING -> Budgets.scaleLpBudget(root, parameters.getOpeningBudget());
            case RELAXATION, SEARCH ->
                Math.max(
                        // The LP that shards have started needs fewer iterations.
                        usesShards(root, parameters)
                                ? scaleBudget(parameters.getMinBudget())
                                : Budgets.scaleLpBudget(root, parameters.getMinBudget()),
                        Math.min(scaleBudget(parameters.getMaxBudget()), limits.suggestedBudget()));
            case PROOF, UNRECOGNIZED -> limits.suggestedBudget();
        };
        return Longs.max(1, budget, limits.minBudget());
    }

    /** Returns whether launches cost more than narrow rounds save. */
    boolean hasSlowLaunches() {
        return limits.minBudget() > parameters.getMaxBudget() / 2 * WorkBudget.UNITS_PER_SECOND;
    }

    /** Returns whether the run saves no slots, because of its options or because they cost less than launches. */
    public boolean usesAllSlots() {
        return hasSlowLaunches() || parameters.getUseAllWorkers();
    }

    /** Returns {@code slotCount}, but at most the {@code usefulCount} of a kind that gains little from more. */
    public int limitSlots(int slotCount, int usefulCount) {
        return usesAllSlots() ? slotCount : Math.min(slotCount, usefulCount);
    }

    /**
     * Returns the slots by which a prover sizes its trees. A larger cluster could search a tree of early prices, but a few
     * narrow rounds give prices whose tree is hundreds of times smaller.
     */
    public int getProverSlotCount() {
        return SpeculativeWidth.countEarnedSlots(this);
    }

    /** Converts a budget of {@link SolverParameters} to work units. */
    public long scaleBudget(double budget) {
        return Budgets.scaleBudget(root, budget);
    }
}
