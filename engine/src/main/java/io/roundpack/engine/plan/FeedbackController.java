package io.roundpack.engine.plan;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.roundpack.engine.proto.PlanFeedback;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.search.RoundRequest;

/** Adapts the round length and the task width to what the tasks of one round reported. */
public final class FeedbackController {
    private static final int MIN_TASK_WIDTH = 16;
    private static final int MAX_TASK_WIDTH = 256;
    private static final int MIN_MAIN_NODES_PER_ROUND = 4;
    private static final int SHRINK_FACTOR = 4;

    private final PlanningOptions options;
    private final PlanFeedback previous;
    private final RoundPlan plan;
    private final Usage mainUsage = new Usage();
    private final Usage boundUsage = new Usage();
    private int completeTaskCount;
    private long coverByteCount;

    /** Totals over the complete tasks of one kind of tree. */
    private static final class Usage {
        private long budget;
        private long workUnits;
        private long nodeCount;
        private long taskCount;
        private long subtreeCount;

        int adaptWidth(int width) {
            if (taskCount == 0) {
                return width;
            }
            double usedShare = (double) workUnits / budget;
            if (usedShare < 0.8 && subtreeCount >= taskCount * width) {
                return Math.min(MAX_TASK_WIDTH, 2 * width);
            }
            return usedShare > 0.97 ? Math.max(MIN_TASK_WIDTH, width * 7 / 8) : width;
        }
    }

    public FeedbackController(PlanningOptions options, PlanFeedback previous, RoundPlan plan) {
        this.options = options;
        this.previous = previous;
        this.plan = plan;
    }

    public static PlanFeedback createInitialFeedback(PlanningOptions options) {
        return PlanFeedback.newBuilder()
                .setSuggestedBudget(constrainBudget(options, 0))
                .setMainTaskWidth(MIN_TASK_WIDTH)
                .setBoundTaskWidth(MIN_TASK_WIDTH)
                .build();
    }

    /** Returns the greatest budget that the next round may have. */
    public static long getBudgetLimit(PlanningOptions options, PlanFeedback feedback) {
        return feedback.getBudgetCap() == 0
                ? options.budgetLimit()
                : Math.min(options.budgetLimit(), feedback.getBudgetCap());
    }

    public void recordTask(RoundPlan.PlannedTask task, TaskResult result) {
        completeTaskCount++;
        if (task.inputIndexes().isEmpty()) {
            return;
        }
        Usage usage = plan.getSubtrees(task).get(0).treeId() == OpenRange.MAIN_TREE_ID ? mainUsage : boundUsage;
        usage.budget += task.budget();
        usage.workUnits += Math.min(task.budget(), result.getWorkUnits());
        usage.nodeCount += result.getNodeCount();
        usage.taskCount++;
        coverByteCount += result.getCovers().getSerializedSize();
        usage.subtreeCount += task.inputIndexes().size();
    }

    /** Returns the feedback for the next round; {@code boundsMoved} if this one changed the incumbent or the bound. */
    public PlanFeedback computeFeedback(boolean boundsMoved) {
        PlanFeedback.Builder next = previous.toBuilder()
                .setMainTaskWidth(mainUsage.adaptWidth(previous.getMainTaskWidth()))
                .setBoundTaskWidth(boundUsage.adaptWidth(previous.getBoundTaskWidth()))
                .setBudgetCap(computeBudgetCap());
        long budget = boundsMoved || isStarved()
                ? previous.getSuggestedBudget() / SHRINK_FACTOR
                : LongMath.saturatedMultiply(previous.getSuggestedBudget(), 2);
        if (coverByteCount > 0) {
            next.setCoverBytesPerTask((int) (coverByteCount / (mainUsage.taskCount + boundUsage.taskCount)));
        }
        if (mainUsage.taskCount > 0) {
            next.setMainNodeCost(mainUsage.workUnits / Math.max(mainUsage.nodeCount, mainUsage.taskCount));
            budget = Math.max(budget, MIN_MAIN_NODES_PER_ROUND * next.getMainNodeCost());
        }
        return next.setSuggestedBudget(constrainBudget(options, budget)).build();
    }

    /** Returns whether the trees had too few large subtrees to keep half of the requested slots busy. */
    private boolean isStarved() {
        RoundRequest request = plan.request();
        int treeSlotCount = request.mainTreeSlotCount() + request.boundTreeSlotCount();
        double idleSlotCount = treeSlotCount - (double) (mainUsage.workUnits + boundUsage.workUnits) / request.budget();
        return 2 * idleSlotCount > treeSlotCount + request.heuristics().size();
    }

    private long computeBudgetCap() {
        if (2 * completeTaskCount < plan.tasks().size()) {
            long floor = Math.max(1, options.minBudget() / (SHRINK_FACTOR * SHRINK_FACTOR));
            return Math.max(floor, plan.request().budget() / SHRINK_FACTOR);
        }
        return previous.getBudgetCap() > options.maxBudget() ? 0 : 2 * previous.getBudgetCap();
    }

    private static long constrainBudget(PlanningOptions options, long budget) {
        return options.isEnabled(PlanningOptions.Policy.ADAPTIVE_ROUND_LENGTH)
                ? Longs.constrainToRange(budget, options.minBudget(), options.maxBudget())
                : options.maxBudget();
    }
}
