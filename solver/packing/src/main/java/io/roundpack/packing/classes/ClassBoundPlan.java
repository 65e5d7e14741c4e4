package io.roundpack.packing.classes;

import com.google.common.primitives.Longs;
import io.roundpack.packing.hints.ClassBoundInput;
import io.roundpack.packing.hints.ClassBoundRecord;
import io.roundpack.packing.hints.ClassRepairPart;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.search.WorkBudget;

/**
 * The tasks of {@link ClassBoundTasks} in one round. After the opening, some refine the classes or improve their LP, while others
 * repair the prices of an earlier LP. See journal/class-bound.md.
 */
final class ClassBoundPlan {
    private static final int MAX_OPENING_TASK_COUNT = 32;
    private static final int MAX_LP_TASK_COUNT = 16;
    private static final int MAX_PART_COUNT = 64;
    private static final long OPENING_WORK_PER_ITEM = 150_000;
    private static final long MAX_OPENING_WORK = 3 * WorkBudget.UNITS_PER_SECOND;
    static final long LP_WORK_PER_CLASS = 200_000;

    /** Several times the usual work of a tree, since its parts are uneven. */
    private static final long REPAIR_WORK_PER_CLASS = 2_500_000;

    private static final int GROWTH_FACTOR = 2;
    private static final int FAST_GROWTH_FACTOR = 8;
    private static final double FAST_GAIN_RATIO = 2.5;

    /** The limit on the classes, and so on the round's length, rises by this many with each refinement. */
    private static final int CLASSES_PER_GENERATION = 8000;

    private static final int MAX_CLASS_COUNT = 48_000;

    /** See {@link #hasRoughPricing}. A tree must then fit one task, which gets several times its work. */
    private static final double ROUGH_LOSS_SHARE = 0.0009;

    private static final int MAX_ROUGH_CLASS_COUNT = 12_000;
    private static final double PROVER_WORK_RATIO = 2.5;
    private static final double MAX_PROVER_WORK = 10.0 * WorkBudget.UNITS_PER_SECOND;

    /** The trees must close, and be checked, on the run's slots. */
    private static final int MAX_CLASSES_PER_SLOT = 4000;

    /** A repair gives up at most this share of the LP estimate, times the factor for each failure. */
    private static final double MAX_SLACK = 0.0006;

    private static final double SLACK_FACTOR = 3;
    private static final double[] SLACK_RATIOS = {1, 2, 0.5};
    private static final double MAX_TREE_SHARE = 0.7;

    /** It also gives up at most this share of what the estimate exceeds the bound by. */
    private static final double SHORTFALL_SHARE = 0.25;

    /** The classes are refined once a repair has come within this share of the slack of their LP estimate. */
    private static final double SETTLED_SLACK_SHARE = 0.5;

    private static final int MAX_STALLED_REPAIR_COUNT = 8;
    private static final int MAX_STALLED_REFINEMENT_COUNT = 5;
    private static final int MAX_FAILED_REPAIR_COUNT = 3;

    /** No affordable refinement lifts an LP that is below this share of the bound. */
    private static final double MIN_OBJECTIVE_SHARE = 0.96;

    /** With more items on a host, the rounding loses more than prices gain. */
    private static final double MAX_PATTERN_SIZE = 64;

    private final PlanningContext context;
    private final ClassBoundRecord state;
    private final int claimedBound;
    private final int classCount;
    private final double objective;

    ClassBoundPlan(PlanningContext context) {
        this.context = context;
        state = context.hints().getClassBound();
        claimedBound = ClassBoundTasks.getClaimedBound(context.state().lowerBound(), context.hints());
        classCount = state.getLp().getWarmStart().getPricesCount();
        objective = state.getLp().getObjective();
    }

    boolean hasWork() {
        return claimedBound < context.getHostCount()
                && context.getPatternSize() <= MAX_PATTERN_SIZE
                && (!state.hasLp() || needsRepair() || mayRefine());
    }

    long getMinBudget() {
        if (!state.hasLp()) {
            return Math.min(
                    MAX_OPENING_WORK, OPENING_WORK_PER_ITEM * context.root().countItems());
        }
        if (objective <= claimedBound) {
            // An LP that promises nothing must not slow the other kinds.
            return 0;
        }
        long lpWork = LP_WORK_PER_CLASS * (needsRefinement() ? selectClassCount(0) : classCount);
        return hasRoughPricing() && !needsRefinement()
                ? Math.max(
                        lpWork, (long) Math.min(MAX_PROVER_WORK, PROVER_WORK_RATIO * state.getTreeWork() * classCount))
                : lpWork;
    }

    /**
     * Returns whether the heuristic pricing misses many patterns. Each part of a divided repair would then find the same overpriced
     * classes again, so tasks repair whole trees instead.
     */
    private boolean hasRoughPricing() {
        return state.getFirstRepairLoss() > ROUGH_LOSS_SHARE * objective;
    }

    void addTasks(int slotCount, RoundDraft round) {
        if (!state.hasLp()) {
            addTasks(ClassBoundInput.newBuilder(), Math.min(slotCount, MAX_OPENING_TASK_COUNT), round);
            return;
        }
        if (needsRepair() && !state.hasRepair() && !needsRefinement() && fitsTree(round.getMaxTaskBudget())) {
            for (int index = 0; index < Math.min(slotCount, MAX_LP_TASK_COUNT); index++) {
                addTasks(
                        ClassBoundInput.newBuilder().setSlack(MAX_SLACK * SLACK_RATIOS[index % SLACK_RATIOS.length]),
                        1,
                        round);
            }
            return;
        }
        int lpTaskCount = countLpTasks(slotCount);
        addTasks(
                ClassBoundInput.newBuilder()
                        .setClassCount(needsRefinement() ? selectClassCount(round.getMaxTaskBudget()) : 0),
                lpTaskCount,
                round);
        long usefulPartCount =
                state.hasRepair() ? MAX_PART_COUNT : 1 + REPAIR_WORK_PER_CLASS * classCount / round.getMaxTaskBudget();
        // The LP of classes that have just grown is rough, and its repair would delay that of the next one.
        boolean awaitsLp = !state.hasRepair()
                && (state.getHasGrown() || hasRoughPricing())
                && needsRefinement()
                && lpTaskCount > 0;
        int partCount = needsRepair() && !awaitsLp
                ? (int) Longs.min(slotCount - lpTaskCount, usefulPartCount, MAX_PART_COUNT)
                : 0;
        ClassRepairPart.Builder part = ClassRepairPart.newBuilder()
                .setCount(partCount)
                .setTarget(selectTarget())
                .setSeed(context.limits().round());
        for (int index = 0; index < partCount; index++) {
            addTasks(ClassBoundInput.newBuilder().setRepair(part.setIndex(index)), 1, round);
        }
    }

    private void addTasks(ClassBoundInput.Builder input, int count, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setClassBound(input.setClaimedBound(claimedBound)), count);
    }

    /** A task that repairs whole trees passes their counterexamples to its LP at once. */
    private boolean fitsTree(long taskBudget) {
        return hasRoughPricing() || state.getTreeWork() * classCount < MAX_TREE_SHARE * (double) taskBudget;
    }

    private int countLpTasks(int slotCount) {
        if (!needsRepair()) {
            return objective > claimedBound ? Math.min(slotCount, MAX_LP_TASK_COUNT) : 1;
        }
        if (slotCount == 1) {
            return state.hasRepair() || !state.getHasRepairStarted() ? 0 : 1;
        }
        return Math.min(MAX_LP_TASK_COUNT, (slotCount + 2) / 3);
    }

    private boolean needsRepair() {
        return state.hasRepair()
                || (objective > claimedBound
                        && state.getFailedRepairCount() < MAX_FAILED_REPAIR_COUNT
                        && state.getStalledRepairCount() < MAX_STALLED_REPAIR_COUNT);
    }

    private boolean mayRefine() {
        return !state.getLp().getIsExact()
                && objective > MIN_OBJECTIVE_SHARE * claimedBound
                && state.getFailedRepairCount() == 0
                && state.getStalledRepairCount() < MAX_STALLED_REPAIR_COUNT
                && state.getStalledRefinementCount() < MAX_STALLED_REFINEMENT_COUNT;
    }

    private boolean needsRefinement() {
        if (!mayRefine()) {
            return false;
        }
        if (!needsRepair()) {
            // Finer classes have no lower LP, so this one has not converged.
            return state.getRefinementGain() >= 0 || state.getIsPolished();
        }
        // Less than one host cannot be told from the error of the estimate.
        double settledLoss = Math.max(context.getMeanCost(), SETTLED_SLACK_SHARE * MAX_SLACK * objective);
        return computeGainRatio() >= 1 || (state.getHasSettled() && state.getRepairLoss() < settledLoss);
    }

    /** Returns the gain of the last refinement, relative to what the first repair of new classes will lose. */
    private double computeGainRatio() {
        double loss = state.getFirstRepairLoss() > 0 ? state.getFirstRepairLoss() : state.getRepairLoss();
        return state.getRefinementGain() / Math.max(loss, MAX_SLACK * objective);
    }

    /** @param taskBudget 0 if the round may be as long as the classes need */
    private int selectClassCount(long taskBudget) {
        if (state.getHasGrown() && !state.getIsPolished()) {
            // New classes gain as much again once their prices have reassigned the items.
            return classCount;
        }
        long maxCount = Longs.min(
                (long) classCount * (computeGainRatio() >= FAST_GAIN_RATIO ? FAST_GROWTH_FACTOR : GROWTH_FACTOR),
                taskBudget > 0
                        ? taskBudget / LP_WORK_PER_CLASS
                        : CLASSES_PER_GENERATION * (state.getLp().getGeneration() + 2L),
                MAX_CLASSES_PER_SLOT * (context.limits().slotCount() + 1L),
                hasRoughPricing() ? MAX_ROUGH_CLASS_COUNT : MAX_CLASS_COUNT);
        return (int) Math.max(classCount, maxCount);
    }

    private int selectTarget() {
        double reachable = Math.min(objective, context.getHostCount());
        double shortfall = Math.min(MAX_SLACK * reachable, SHORTFALL_SHARE * (reachable - claimedBound))
                * StrictMath.pow(SLACK_FACTOR, state.getFailedRepairCount());
        return Math.max(claimedBound + 1, (int) Math.ceil(reachable) - (int) shortfall);
    }
}
