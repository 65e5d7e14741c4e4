package io.roundpack.engine.plan;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import io.roundpack.engine.proto.PlanFeedback;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.search.RoundRequest;

/**
 * Adapts the round length and the number of subtrees per task to what the tasks of one round reported. The constants
 * come from journal/round-length.md and journal/partitioning.md.
 */
public final class FeedbackController {
    private static final int MIN_TASK_WIDTH = 4;
    private static final int MAX_TASK_WIDTH = 16;
    /** Tasks that use less of their budget than this need more subtrees; those above the second share need fewer. */
    private static final double LOW_USED_SHARE = 0.7;

    private static final double HIGH_USED_SHARE = 0.85;
    /** Below this share of the round's budget, workers idle until the longest task ends. */
    private static final double TARGET_BUSY_SHARE = 0.55;

    private static final int SHRINK_FACTOR = 4;
    private static final double TREE_GROWTH_FACTOR = 3;
    /** A heuristic's result waits for the end of its round, whereas a finished tree ends the round early. */
    private static final double HEURISTIC_GROWTH_FACTOR = 1.5;
    /** Scarce work shortens rounds only to this multiple of the least budget, below which overhead dominates. */
    private static final int SCARCE_WORK_BUDGET_FACTOR = 4;

    private static final int MIN_MAIN_NODES_PER_ROUND = 4;

    private final PlanningOptions options;
    private final PlanFeedback previous;
    private final RoundSchedule schedule;
    private final Usage mainUsage = new Usage();
    private final Usage boundUsage = new Usage();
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
            // During ramp-up the window is mostly empty, and a larger one would not help.
            if (usedShare < LOW_USED_SHARE && 4 * subtreeCount >= taskCount * width) {
                return Math.min(MAX_TASK_WIDTH, 2 * width);
            }
            return usedShare > HIGH_USED_SHARE ? Math.max(MIN_TASK_WIDTH, width * 7 / 8) : width;
        }
    }

    public FeedbackController(PlanningOptions options, PlanFeedback previous, RoundSchedule schedule) {
        this.options = options;
        this.previous = previous;
        this.schedule = schedule;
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

    /** Records a complete task that searched the tree {@code treeId}. */
    public void recordTreeTask(
            int treeId, RoundSchedule.ScheduledTask task, TaskResult result, int taskCoverByteCount) {
        Usage usage = treeId == OpenRange.MAIN_TREE_ID ? mainUsage : boundUsage;
        usage.budget += task.budget();
        usage.workUnits += Math.min(task.budget(), result.getWorkUnits());
        usage.nodeCount += result.getNodeCount();
        usage.taskCount++;
        usage.subtreeCount += task.inputIndexes().size();
        coverByteCount += taskCoverByteCount;
    }

    /** Returns the feedback for the next round; {@code boundsMoved} if this one changed the incumbent or the bound. */
    public PlanFeedback computeFeedback(int completeTaskCount, boolean boundsMoved) {
        PlanFeedback.Builder next = previous.toBuilder()
                .setMainTaskWidth(mainUsage.adaptWidth(previous.getMainTaskWidth()))
                .setBoundTaskWidth(boundUsage.adaptWidth(previous.getBoundTaskWidth()))
                .setBudgetCap(computeBudgetCap(completeTaskCount));
        if (coverByteCount > 0) {
            next.setCoverBytesPerTask((int) (coverByteCount / (mainUsage.taskCount + boundUsage.taskCount)));
        }
        if (mainUsage.taskCount > 0) {
            next.setMainNodeCost(Math.max(1, mainUsage.workUnits / Math.max(mainUsage.nodeCount, mainUsage.taskCount)));
        }
        long budget = boundsMoved ? previous.getSuggestedBudget() / SHRINK_FACTOR : adaptBudget();
        if (2 * schedule.request().mainTreeSlotCount() >= schedule.request().countSlots()) {
            budget = Math.max(budget, MIN_MAIN_NODES_PER_ROUND * next.getMainNodeCost());
        }
        return next.setSuggestedBudget(constrainBudget(options, budget)).build();
    }

    /** Lengthens the round unless the trees had too few large subtrees to keep the requested slots busy. */
    private long adaptBudget() {
        RoundRequest request = schedule.request();
        double slotCount = request.countSlots();
        double heuristicShare = request.countHeuristicSlots() / slotCount;
        double busyShare = heuristicShare + (mainUsage.workUnits + boundUsage.workUnits) / slotCount / request.budget();
        double factor = Doubles.constrainToRange(
                busyShare * busyShare / (TARGET_BUSY_SHARE * TARGET_BUSY_SHARE),
                1.0 / SHRINK_FACTOR,
                heuristicShare * HEURISTIC_GROWTH_FACTOR + (1 - heuristicShare) * TREE_GROWTH_FACTOR);
        long budget = previous.getSuggestedBudget();
        return Math.max(
                (long) (factor * budget), Math.min(2 * budget, SCARCE_WORK_BUDGET_FACTOR * options.minBudget()));
    }

    private long computeBudgetCap(int completeTaskCount) {
        if (2 * completeTaskCount < schedule.tasks().size()) {
            long floor = Math.max(1, options.minBudget() / (SHRINK_FACTOR * SHRINK_FACTOR));
            return Math.max(floor, schedule.request().getLength() / SHRINK_FACTOR);
        }
        return previous.getBudgetCap() > options.maxBudget() ? 0 : 2 * previous.getBudgetCap();
    }

    private static long constrainBudget(PlanningOptions options, long budget) {
        return options.isEnabled(PlanningOptions.Policy.ADAPTIVE_ROUND_LENGTH)
                ? Longs.constrainToRange(budget, options.minBudget(), options.maxBudget())
                : options.maxBudget();
    }
}
