package io.roundpack.packing.strategy;

import io.roundpack.packing.dive.StagedDive;
import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.hints.Findings;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.lp.WarmStartRecords;
import java.util.Comparator;
import java.util.List;

/** Carries the staged dive from one round to the next. */
final class DiveProgress {
    /** The estimate of a checkpoint may be too high by this many hosts, more so while its patterns are too many to sample. */
    private static final double MIN_ESTIMATE_ERROR = 0.04;

    private static final double ESTIMATE_ERROR_PER_ITEM = 0.0005;
    /** An estimate this far above the root LP and the previous estimate means that the sample covers too few items. */
    private static final double DIVERGED_EXCESS = 3;

    private static final int MAX_SAMPLING_ROUND_COUNT = 2;

    private static final int POOLED_PATTERNS_PER_ITEM = 80;

    private DiveProgress() {}

    /** Failed dives make the later ones more thorough. */
    static StagedDive.Options selectOptions(SearchHints hints) {
        return new StagedDive.Options(
                !hints.getBeamDiverged(), Math.min(MAX_SAMPLING_ROUND_COUNT, 1 + hints.getStagedDiveCount() / 2));
    }

    /** Pools the patterns of a sampling round, and otherwise keeps the best checkpoint. {@code findings} must not be empty. */
    static DiveCheckpoint combineCheckpoints(List<Findings> findings) {
        List<DiveCheckpoint> checkpoints =
                findings.stream().map(Findings::getCheckpoint).toList();
        if (checkpoints.stream().allMatch(checkpoint -> checkpoint.getSamplingRoundCount() > 0)) {
            return poolPatterns(
                    checkpoints,
                    findings.stream().map(Findings::getCheckpointWeight).toList());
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
    static void advanceCheckpoint(SearchHints.Builder hints, DiveCheckpoint reached, int hostCount) {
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
