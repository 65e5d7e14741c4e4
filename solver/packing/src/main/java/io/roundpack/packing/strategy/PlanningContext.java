package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;

/** The committed state from which a round is planned, and what follows from it for every kind of task. */
public record PlanningContext(
        PackingNode root,
        SolverParameters parameters,
        SearchState state,
        SearchHints hints,
        FrontierSummary frontier,
        RoundLimits limits) {
    public Phase getPhase() {
        return hints.getPhase();
    }

    public int getHostCount() {
        return state.incumbent().objective();
    }

    public double getLpEstimate() {
        return hints.getRootLp().getObjective();
    }

    /** Returns the last change of the LP estimate. */
    public double getLpDrift() {
        return Math.abs(getLpEstimate() - hints.getRootLp().getPreviousObjective());
    }

    /** Returns the mean number of VMs per host. */
    public double getPatternSize() {
        return (double) root.countItems() / getHostCount();
    }

    /** Returns whether the LP estimate less {@code error} rounds up to the incumbent, so that only the proof is missing. */
    private boolean isLpBoundTight(double error) {
        return getLpEstimate() - error > getHostCount() - 1;
    }

    /** Returns whether the LP estimate promises more than the claimed bound. */
    public boolean isBoundShort() {
        return getLpEstimate() > getClaimedBound();
    }

    /** Returns the proven bound, or that of the root's present certificate if it is higher. */
    public int getClaimedBound() {
        return Math.max(state.lowerBound(), hints.getProof().getCertificate().getBound());
    }

    /** Returns whether a better placement may exist. An LP estimate that excludes one is doubted once its proof fails. */
    public boolean isPlacementShort() {
        double error = 0;
        if (hints.getSearchRoundCount() > 0 && !hints.hasProof()) {
            // An estimate that has stopped falling is nearly exact.
            error = Math.min(parameters.getMaxEstimateError(), parameters.getMinEstimateError() + getLpDrift());
        }
        return getPhase() == Phase.SEARCH && !isLpBoundTight(error);
    }

    public boolean isRetryRound() {
        return limits.round() % Math.max(1, parameters.getRetryPeriod()) < 2;
    }

    /** Converts a budget of {@link SolverParameters} to work units. */
    public long scaleBudget(double budget) {
        return Budgets.scaleBudget(root, budget);
    }
}
