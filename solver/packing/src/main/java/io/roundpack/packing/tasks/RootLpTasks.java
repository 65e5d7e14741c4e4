package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.hints.WarmStartRecord;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.stream.Stream;

/**
 * Column generation at the root, spread over tasks and rounds. Each task continues from the shared warm start with its
 * own seed, and the merge averages the solutions and unites the columns.
 */
final class RootLpTasks implements TaskKind {
    private static final int SHARED_COLUMNS_PER_TYPE = 6;

    /** The merge keeps the columns of about this many tasks. */
    private static final int USEFUL_SLOT_COUNT = 8;

    private static final long MIN_DIVIDED_WORK_PER_TYPE = 1_200_000;

    /** The part of a task's budget that is left for rounding. */
    private static final double ROUNDING_SHARE = 0.1;

    @Override
    public String getName() {
        return "root_lp";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addDividedTasks(
                TaskInput.newBuilder().setRootLp(NoInput.getDefaultInstance()),
                context.limitSlots(slotCount, USEFUL_SLOT_COUNT),
                MIN_DIVIDED_WORK_PER_TYPE * context.root().getTypeCount());
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        RootLpSolver solver = new RootLpSolver(task);
        solver.improveSolution(budget.createSlice((long) ((1 - ROUNDING_SHARE) * budget.getRemaining())));
        solver.roundSolution(budget);
        solver.reportSolution();
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        List<TaskSummary> solved =
                summaries.stream().filter(TaskSummary::hasRootLp).toList();
        if (!solved.isEmpty()) {
            List<Integer> weights =
                    solved.stream().map(TaskSummary::getRootLpWeight).toList();
            combined.setRootLp(averageSolutions(
                            root, solved.stream().map(TaskSummary::getRootLp).toList(), weights))
                    .setRootLpWeight(
                            weights.stream().mapToInt(Integer::intValue).sum());
        }
        combined.setColumns(WarmStartRecords.toPatternList(summaries.stream()
                .flatMap(summary -> WarmStartRecords.toPatterns(summary.getColumns()).stream())
                .distinct()
                .limit(TaskContext.MAX_REPORTED_COLUMN_COUNT)
                .toList()));
    }

    private static RootLpRecord averageSolutions(PackingNode root, List<RootLpRecord> lps, List<Integer> weights) {
        if (lps.size() == 1) {
            return lps.get(0);
        }
        WarmStartRecord mean = WarmStartRecords.averageRecords(
                lps.stream().map(RootLpRecord::getWarmStart).toList(),
                weights,
                SHARED_COLUMNS_PER_TYPE * root.getTypeCount());
        return RootLpRecord.newBuilder()
                .setWarmStart(mean)
                .setIterationCount(lps.stream()
                        .mapToInt(RootLpRecord::getIterationCount)
                        .max()
                        .orElseThrow())
                .setObjective(WarmStartRecords.toWarmStart(mean).computeObjective(root))
                .build();
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasRootLp()) {
            conclusion.hints.setRootLp(summary.getRootLp().toBuilder()
                    .setPreviousObjective(conclusion.hints.getRootLp().getObjective()));
        }
        if (summary.getColumns().getSizesCount() > 0) {
            // The warm start would soon drop them for the many patterns of equal dual value, and the prices would then
            // violate them again.
            conclusion.hints.setViolatedPatterns(WarmStartRecords.toPatternList(
                    Stream.of(summary.getColumns(), conclusion.hints.getViolatedPatterns())
                            .flatMap(patterns -> WarmStartRecords.toPatterns(patterns).stream())
                            .distinct()
                            .limit(TaskContext.MAX_REPORTED_COLUMN_COUNT)
                            .toList()));
        }
    }
}
