package io.roundpack.packing.strategy;

import com.google.common.primitives.Doubles;
import io.roundpack.search.WorkBudget;

/**
 * The slots of the kinds of task that are not {@linkplain TaskKind#isWithinReach within reach}. They follow the work that the
 * run has done, and not the size of its cluster. See journal/slow-proofs.md.
 */
final class SpeculativeWidth {
    /** A run on up to this many slots always uses them all. */
    private static final int MIN_SLOT_COUNT = 8;
    /** A round may take this many times the work of all rounds before it. */
    private static final double WORK_GROWTH = 1.5;
    /** With the LP estimate this many hosts below a better placement, long searches often find one. */
    private static final double PROMISING_SLACK = 0.25;
    /** The share of the stalled work that a search without such slack may take, at 1,000 VMs. */
    private static final double MIN_STALLED_WORK_SHARE = 0.125;

    private SpeculativeWidth() {}

    static int countSlots(PlanningContext context) {
        return Math.min(countEarnedSlots(context), countNarrowedSlots(context));
    }

    /** Returns the slots that the work so far justifies, whether or not the search has stalled. */
    static int countEarnedSlots(PlanningContext context) {
        int slotCount = context.limits().slotCount();
        if (context.hasSlowLaunches()
                || context.isRegion()
                || context.parameters().getUseAllWorkers()) {
            return slotCount;
        }
        double earnedCount = WORK_GROWTH * context.hints().getTotalWork() / context.getRoundBudget();
        return (int) Math.min(slotCount, Math.max(MIN_SLOT_COUNT, earnedCount));
    }

    /** Returns whether the stalled work has cost the search some of the run's slots. */
    static boolean hasStalled(PlanningContext context) {
        return countNarrowedSlots(context) < context.limits().slotCount();
    }

    /**
     * The longer a search has failed, the less likely its next work unit succeeds. So its width falls with the square of its
     * stalled work, and reaches the minimum when that equals the work of as many slots for the horizon, or a share of it.
     */
    private static int countNarrowedSlots(PlanningContext context) {
        double maxStalledWork = computeStalledWorkShare(context)
                * MIN_SLOT_COUNT
                * context.parameters().getHorizonSeconds()
                * WorkBudget.UNITS_PER_SECOND;
        double ratio = Math.max(1, maxStalledWork / (1 + context.hints().getStalledWork()));
        return (int) Math.min(context.limits().slotCount(), MIN_SLOT_COUNT * ratio * ratio);
    }

    private static double computeStalledWorkShare(PlanningContext context) {
        double slack = (context.getHostCount() - 1 - context.getLpEstimate()) / context.getMeanCost();
        double size = Math.max(1, (double) context.scaleBudget(1) / WorkBudget.UNITS_PER_SECOND);
        return Doubles.constrainToRange(slack / PROMISING_SLACK, Math.min(1, size * MIN_STALLED_WORK_SHARE), 1);
    }
}
