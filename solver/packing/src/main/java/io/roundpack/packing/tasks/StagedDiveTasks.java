package io.roundpack.packing.tasks;

import io.roundpack.packing.dive.StagedDive;
import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.List;

/** One dive that all tasks share, carried from one round to the next. */
final class StagedDiveTasks implements TaskKind {
    /** The estimate of a checkpoint may be too high by this many hosts, more so while its patterns are too many to sample. */
    private static final double MIN_ESTIMATE_ERROR = 0.04;

    private static final double ESTIMATE_ERROR_PER_ITEM = 0.0005;
    /** An estimate this far above the root LP and the previous estimate means that the sample covers too few items. */
    private static final double DIVERGED_EXCESS = 3;

    private static final int MAX_SAMPLING_ROUND_COUNT = 2;

    private static final int POOLED_PATTERNS_PER_ITEM = 80;

    @Override
    public String getName() {
        return "staged_dive";
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return context.scaleBudget(3);
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setStagedDive(NoInput.getDefaultInstance()), slotCount);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        SearchHints hints = task.getHints();
        task.summary
                .setCheckpointWeight(1)
                .setCheckpoint(StagedDive.advanceCheckpoint(
                                task.root,
                                task.getRootStart(),
                                hints.getCheckpoint(),
                                selectOptions(hints),
                                task.incumbent,
                                task.random,
                                budget)
                        .orElse(DiveCheckpoint.getDefaultInstance()));
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        List<TaskSummary> dives =
                summaries.stream().filter(TaskSummary::hasCheckpoint).toList();
        if (!dives.isEmpty()) {
            combined.setCheckpoint(combineCheckpoints(dives))
                    .setCheckpointWeight(dives.stream()
                            .mapToInt(TaskSummary::getCheckpointWeight)
                            .sum());
        }
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasCheckpoint()) {
            advanceCheckpoint(
                    conclusion.hints,
                    summary.getCheckpoint(),
                    conclusion.state.incumbent().objective());
        }
    }

    /** Failed dives make the later ones more thorough. */
    private static StagedDive.Options selectOptions(SearchHints hints) {
        return new StagedDive.Options(
                !hints.getBeamDiverged(), Math.min(MAX_SAMPLING_ROUND_COUNT, 1 + hints.getStagedDiveCount() / 2));
    }

    /** Pools the patterns of a sampling round, and otherwise keeps the best checkpoint. {@code summaries} must not be empty. */
    private static DiveCheckpoint combineCheckpoints(List<TaskSummary> summaries) {
        List<DiveCheckpoint> checkpoints =
                summaries.stream().map(TaskSummary::getCheckpoint).toList();
        if (checkpoints.stream().allMatch(checkpoint -> checkpoint.getSamplingRoundCount() > 0)) {
            return poolPatterns(
                    checkpoints,
                    summaries.stream().map(TaskSummary::getCheckpointWeight).toList());
        }
        return checkpoints.stream()
                .min(Comparator.comparing((DiveCheckpoint checkpoint) -> !checkpoint.hasFixedHosts())
                        .thenComparingDouble(DiveCheckpoint::getEstimate))
                .orElseThrow();
    }

    private static DiveCheckpoint poolPatterns(List<DiveCheckpoint> checkpoints, List<Integer> weights) {
        DiveCheckpoint first = checkpoints.get(0);
        return first.toBuilder()
                .setWarmStart(WarmStartRecords.averageRecords(
                        checkpoints.stream().map(DiveCheckpoint::getWarmStart).toList(),
                        weights,
                        POOLED_PATTERNS_PER_ITEM * first.getWarmStart().getPricesCount()))
                .build();
    }

    /** Continues the staged dive from {@code reached}, or restarts it if it has ended or cannot improve the incumbent. */
    private static void advanceCheckpoint(SearchHints.Builder hints, DiveCheckpoint reached, int hostCount) {
        DiveCheckpoint previous = hints.getCheckpoint();
        double expected = Math.max(hints.getRootLp().getObjective(), previous.getEstimate());
        boolean hasDiverged = reached.getTemperature() > 0 && !(reached.getEstimate() < expected + DIVERGED_EXCESS);
        double error = Math.min(
                1,
                MIN_ESTIMATE_ERROR
                        + ESTIMATE_ERROR_PER_ITEM * reached.getWarmStart().getPricesCount());
        if (!hasDiverged && reached.getSamplingRoundCount() > 0) {
            hints.setCheckpoint(
                    previous.getTemperature() > 0 ? poolPatterns(List.of(reached, previous), List.of(1, 0)) : reached);
        } else if (!hasDiverged && reached.hasFixedHosts() && reached.getEstimate() - error < hostCount - 1) {
            hints.setCheckpoint(reached);
        } else if (!hasDiverged || previous.getTemperature() > 0) {
            hints.clearCheckpoint().setStagedDiveCount(hints.getStagedDiveCount() + 1);
        }
        hints.setBeamDiverged(hasDiverged || hints.getBeamDiverged());
    }
}
