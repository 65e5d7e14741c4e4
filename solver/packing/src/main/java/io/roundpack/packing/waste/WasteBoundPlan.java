package io.roundpack.packing.waste;

import com.google.common.primitives.Longs;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.hints.ClassRepairPart;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.WasteBoundInput;
import io.roundpack.packing.hints.WasteBoundRecord;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.search.WorkBudget;

/**
 * The tasks of {@link WasteBoundTasks} in one round. Rounds of the LP alternate with repairs, each of which has smaller discounts
 * and a larger tree than the last, as far as the run's slots can check that tree.
 */
final class WasteBoundPlan {
    private static final int MAX_LP_TASK_COUNT = 8;
    private static final int MAX_PART_COUNT = 64;

    /** The least work of a task. */
    private static final long TASK_WORK_PER_OUTLIER = 300_000;

    private static final long TASK_WORK_PER_TYPE = 10_000;
    private static final long MAX_TASK_WORK = 3 * WorkBudget.UNITS_PER_SECOND;

    /** Of one LP task in all the rounds before the first repair. Each later one waits for that much more. */
    private static final long LP_WORK_PER_OUTLIER = 550_000;

    private static final long MAX_LP_WORK_FACTOR = 4;
    private static final double MAX_DRIFT_SHARE = 0.0003;

    /** In hosts. Dividing it by the factor makes the work of a repair about twice as large. */
    private static final double FIRST_DISCOUNT_PER_WORK = 6e-9;

    private static final double DISCOUNT_FACTOR = 3;
    private static final double MIN_DISCOUNT_PER_WORK = 1e-10;

    /** From the third repair on, the discounts fall only while the last one took less, for each slot of the run. */
    private static final long MAX_REPAIR_WORK_PER_SLOT = WorkBudget.UNITS_PER_SECOND;

    private static final long MAX_REFINED_REPAIR_WORK = 30 * WorkBudget.UNITS_PER_SECOND;

    /** The guessed work of the first repair, and the most that a part's share of that is of its budget. */
    private static final long REPAIR_WORK_PER_OUTLIER = 2_000_000;

    private static final double MAX_BUDGET_SHARE = 0.25;

    /** A repair is abandoned beyond these limits. */
    private static final long MAX_REPAIR_WORK = 200 * WorkBudget.UNITS_PER_SECOND;

    private static final int MAX_OPEN_NODE_COUNT = 10_000;
    private static final int MAX_FAILED_REPAIR_COUNT = 2;

    /** A smaller gain, relative to the bound, is not worth another repair. */
    private static final double MIN_GAIN_SHARE = 0.0001;

    private final PlanningContext context;
    private final WasteBoundRecord state;
    private final int outlierCount;

    WasteBoundPlan(PlanningContext context, int outlierCount) {
        this.context = context;
        this.outlierCount = outlierCount;
        state = context.hints().getWasteBound();
    }

    static boolean isTooLarge(DividedRepairRecord repair) {
        return repair.getWork() > MAX_REPAIR_WORK
                || repair.getOpenNodesCount() > MAX_OPEN_NODE_COUNT
                || DividedRepair.isTooDeep(repair);
    }

    boolean hasWork() {
        int claimedBound = ClassBoundTasks.getClaimedBound(context.state().lowerBound(), context.hints());
        if (outlierCount == 0 || claimedBound >= context.getHostCount()) {
            return false;
        }
        if (!state.hasLp() || state.hasRepair()) {
            return true;
        }
        return isRelevantGain(state.getLp().getObjective(), claimedBound)
                && state.getFailedRepairCount() < MAX_FAILED_REPAIR_COUNT
                && state.getRepairWork() <= MAX_REPAIR_WORK;
    }

    static boolean isRelevantGain(double newBound, int claimedBound) {
        return newBound > (1 + MIN_GAIN_SHARE) * claimedBound;
    }

    private double selectDiscountPerWork() {
        if (state.getRepairCount() == 0) {
            return FIRST_DISCOUNT_PER_WORK;
        }
        long maxRepairWork = Math.min(
                MAX_REFINED_REPAIR_WORK,
                MAX_REPAIR_WORK_PER_SLOT * context.limits().slotCount());
        return state.getRepairCount() == 1 || state.getRepairWork() <= maxRepairWork
                ? Math.max(MIN_DISCOUNT_PER_WORK, state.getDiscountPerWork() / DISCOUNT_FACTOR)
                : state.getDiscountPerWork();
    }

    long getMinBudget() {
        return Math.min(
                MAX_TASK_WORK,
                Math.max(
                        TASK_WORK_PER_OUTLIER * outlierCount,
                        TASK_WORK_PER_TYPE * context.root().getTypeCount()));
    }

    /** The prices of an LP that still drifts have many counterexamples, whose repair leaves a low bound with a large tree. */
    private boolean needsLpRound() {
        long work = state.getLp().getWork();
        long minWork = LP_WORK_PER_OUTLIER * outlierCount * (1 + state.getRepairCount());
        return work < minWork
                || (work < MAX_LP_WORK_FACTOR * minWork
                        && state.getLp().getDrift()
                                > MAX_DRIFT_SHARE * state.getLp().getObjective());
    }

    void addTasks(int slotCount, RoundDraft round) {
        if (!state.hasRepair() && needsLpRound()) {
            addTasks(WasteBoundInput.newBuilder(), Math.min(slotCount, MAX_LP_TASK_COUNT), round);
            return;
        }
        long repairWork = Math.max(REPAIR_WORK_PER_OUTLIER * outlierCount, 2 * state.getRepairWork());
        int partCount = (int) Longs.min(
                slotCount,
                MAX_PART_COUNT,
                state.hasRepair() ? state.getRepair().getRepair().getOpenNodesCount() : Long.MAX_VALUE,
                1 + (long) (repairWork / (MAX_BUDGET_SHARE * round.getMaxTaskBudget())));
        double discountPerWork = selectDiscountPerWork();
        for (int index = 0; index < partCount; index++) {
            addTasks(
                    WasteBoundInput.newBuilder()
                            .setDiscountPerWork(discountPerWork)
                            .setRepair(
                                    ClassRepairPart.newBuilder().setIndex(index).setCount(partCount)),
                    1,
                    round);
        }
    }

    private static void addTasks(WasteBoundInput.Builder input, int count, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setWasteBound(input), count);
    }
}
