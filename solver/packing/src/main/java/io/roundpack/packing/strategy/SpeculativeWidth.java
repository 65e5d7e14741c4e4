package io.roundpack.packing.strategy;

import com.google.common.primitives.Doubles;
import io.roundpack.search.WorkBudget;

/**
 * The slots of the kinds of task that are not {@linkplain TaskKind#isWithinReach within reach}. They follow the work that the
 * run has done, and not the size of its cluster. See journal/slow-proofs.md.
 */
final class SpeculativeWidth {
    /** The width of a search that has done little work so far, and of a promising one that has stalled. */
    private static final int BASE_SLOT_COUNT = 8;

    private static final int MIN_SLOT_COUNT = 2;
    /** A round may take this many times the work of all rounds before it. */
    private static final double WORK_GROWTH = 1.5;
    /** With the LP estimate this many hosts from a better placement, long searches often decide the instance. */
    private static final double PROMISING_DISTANCE = 0.25;
    /** The share of the stalled work that a search without such a distance may take, at 1,000 VMs. */
    private static final double MIN_STALLED_WORK_SHARE = 1.0 / 32;

    /** Lowers that share where the nodes of the packing tree take seconds, so that only a few levels can close it. */
    private static final double MANY_PATTERNS_SHARE_FACTOR = 0.25;

    /** From this work on, the width grows with the square root of the work, since rounds build on each other. */
    private static final double BASE_WORK_SECONDS = 20;
    /** At 1,000 VMs. More slots end a stalled search where these do. */
    private static final int MAX_SLOT_COUNT = 32;

    private SpeculativeWidth() {}

    static int countSlots(PlanningContext context) {
        return Math.min(countEarnedSlots(context), countNarrowedSlots(context));
    }

    /** Returns the slots that the work so far justifies, whether or not the search has stalled. */
    static int countEarnedSlots(PlanningContext context) {
        int slotCount = context.limits().slotCount();
        if (context.usesAllSlots() || context.isShardedRound()) {
            return slotCount;
        }
        double work = (double) context.hints().getTotalWork();
        double earnedCount = Doubles.min(
                WORK_GROWTH * work / context.getRoundBudget(),
                BASE_SLOT_COUNT * Math.sqrt(work / (BASE_WORK_SECONDS * WorkBudget.UNITS_PER_SECOND)),
                MAX_SLOT_COUNT * computeSize(context));
        return (int) Math.min(slotCount, Math.max(BASE_SLOT_COUNT, earnedCount));
    }

    /** Returns whether the stalled work has cost the search some of the run's slots. */
    static boolean hasStalled(PlanningContext context) {
        return countNarrowedSlots(context) < context.limits().slotCount();
    }

    /**
     * The longer a search has failed, the less likely its next work unit succeeds. So its width falls with the square of its
     * stalled work. It is the base width when that equals the work of as many slots for the horizon, or a share of it.
     */
    private static int countNarrowedSlots(PlanningContext context) {
        double share = computeStalledWorkShare(context);
        double baseWork = BASE_SLOT_COUNT * context.parameters().getHorizonSeconds() * WorkBudget.UNITS_PER_SECOND;
        double ratio = share * baseWork / (1 + context.hints().getStalledWork());
        double slotCount = Math.max(
                needsDeepBranching(context) ? 1 : MIN_SLOT_COUNT, BASE_SLOT_COUNT * Math.max(share, ratio * ratio));
        return (int) Math.min(context.limits().slotCount(), Math.round(slotCount));
    }

    /** Next to an integer, placements are rare below it and proofs are large above it. */
    private static double computeStalledWorkShare(PlanningContext context) {
        double distance = Math.abs(context.getHostCount() - 1 - context.getLpEstimate()) / context.getMeanCost();
        double ratio = distance / PROMISING_DISTANCE;
        double minShare = computeSize(context) * MIN_STALLED_WORK_SHARE;
        if (needsDeepBranching(context)) {
            ratio *= Math.sqrt(ratio);
            minShare *= MANY_PATTERNS_SHARE_FACTOR;
        }
        return Doubles.constrainToRange(ratio * ratio, Math.min(1, minShare), 1);
    }

    /** Returns whether only a rare placement or a packing tree of slow nodes can close the gap. Better prices cannot. */
    private static boolean needsDeepBranching(PlanningContext context) {
        return context.hasManyPatterns() && context.getLpEstimate() <= context.getHostCount() - 1;
    }

    /** Returns the length of the instance's rounds relative to those at 1,000 VMs, at least 1. */
    private static double computeSize(PlanningContext context) {
        return Math.max(1, (double) context.scaleBudget(1) / WorkBudget.UNITS_PER_SECOND);
    }
}
