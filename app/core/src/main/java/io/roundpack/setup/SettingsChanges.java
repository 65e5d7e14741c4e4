package io.roundpack.setup;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.StopReason;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.output.proto.SettingsChange;
import io.roundpack.service.proto.RunMetadata;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Derives and applies what a resume changes of a run's deadline and limits. */
public final class SettingsChanges {
    private SettingsChanges() {}

    /** Returns a change without a resume id. It is the default instance if the resume changes nothing. */
    static SettingsChange createChange(
            DirectoryStatus status, SolveSettings options, Optional<Long> deadlineUnixMillis) {
        SettingsChange.Builder change = SettingsChange.newBuilder();
        RunFile stored = status.runFile();
        StopReason reason = options.keepsReachedLimits()
                ? null
                : status.stop().map(Stop::reason).orElse(null);
        // A resume that was killed before it wrote a result may have raised the limit.
        if (reason == StopReason.MAX_ROUNDS && status.lastRound().orElseThrow().round() >= stored.getMaxRound()) {
            change.setReachedMaxRound(stored.getMaxRound());
        }
        if (reason == StopReason.MAX_WORKER_SECONDS
                && hasReachedWorkerLimit(stored, status.lastRound().orElseThrow())) {
            change.setReachedMaxWorkerSeconds(stored.getMaxWorkerSeconds());
        }
        deadlineUnixMillis.ifPresent(change::setDeadlineUnixMillis);
        options.maxRounds().ifPresent(change::setMaxRound);
        options.maxWorkerSeconds()
                .ifPresent(seconds -> change.setMaxWorkerSeconds(seconds)
                        .setWorkerLimitCommitCount(status.lastRound()
                                .map(round -> round.round() + 1)
                                .orElse(0)));
        return change.build();
    }

    /** A search stops early by its reserve for the migration phase, so the worker time alone does not show which limit it met. */
    private static boolean hasReachedWorkerLimit(RunFile stored, RoundReport lastRound) {
        boolean ranUnderLimit = lastRound.round() >= stored.getWorkerLimitCommitCount()
                && stored.getUnsentChangesList().stream().noneMatch(SettingsChange::hasMaxWorkerSeconds);
        return ranUnderLimit
                || !RunLimits.NONE
                        .withMaxWorkerSeconds(stored.getMaxWorkerSeconds())
                        .hasWorkerTime(lastRound.totalWorkerTime().toNanos());
    }

    public static RunMetadata applyChanges(RunMetadata limits, List<SettingsChange> changes) {
        RunMetadata.Builder changed = limits.toBuilder();
        for (SettingsChange change : changes) {
            if (change.hasMaxRound()) {
                changed.setMaxRound(change.getMaxRound());
            } else if (change.hasReachedMaxRound() && change.getReachedMaxRound() == changed.getMaxRound()) {
                changed.setMaxRound(Integer.MAX_VALUE);
            }
            if (change.hasMaxWorkerSeconds()) {
                changed.setMaxWorkerSeconds(change.getMaxWorkerSeconds());
            } else if (change.hasReachedMaxWorkerSeconds()
                    && change.getReachedMaxWorkerSeconds() == changed.getMaxWorkerSeconds()) {
                changed.clearMaxWorkerSeconds();
            }
        }
        return changed.build();
    }

    /** Sets the limits of {@code runFile} to {@code limits} after {@code changes}, and its deadline to their last one. */
    public static RunFile.Builder applyChanges(
            RunFile.Builder runFile, RunMetadata limits, List<SettingsChange> changes) {
        RunMetadata changed = applyChanges(limits, changes);
        changes.stream()
                .filter(SettingsChange::hasDeadlineUnixMillis)
                .forEachOrdered(change -> runFile.setDeadlineUnixMillis(change.getDeadlineUnixMillis()));
        changes.stream()
                .filter(SettingsChange::hasMaxWorkerSeconds)
                .forEachOrdered(change -> runFile.setWorkerLimitCommitCount(change.getWorkerLimitCommitCount()));
        return runFile.setMaxRound(changed.getMaxRound()).setMaxWorkerSeconds(changed.getMaxWorkerSeconds());
    }

    /** Such a deadline would end the run at once, which the command that gave it did not ask for. */
    static void removeExpiredDeadlines(RunFile.Builder runFile, long nowUnixMillis) {
        runFile.getUnsentChangesBuilderList().stream()
                .filter(change -> change.getDeadlineUnixMillis() <= nowUnixMillis)
                .forEach(SettingsChange.Builder::clearDeadlineUnixMillis);
    }

    /** For a command whose search has reached its end. The next one may start within the reserve before the deadline. */
    public static void discardUnsentDeadlines(OutputDirectory directory) throws IOException {
        RunFile.Builder runFile = directory.getRunFile().toBuilder();
        if (changesDeadline(runFile.getUnsentChangesList())) {
            removeExpiredDeadlines(runFile, Long.MAX_VALUE);
            directory.writeRunFile(runFile.build());
        }
    }

    public static boolean changesDeadline(List<SettingsChange> changes) {
        return changes.stream().anyMatch(SettingsChange::hasDeadlineUnixMillis);
    }
}
