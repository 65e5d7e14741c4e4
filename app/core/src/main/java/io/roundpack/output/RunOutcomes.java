package io.roundpack.output;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.model.Outcome;
import io.roundpack.model.UnplannedAction;
import io.roundpack.output.RunResult.Answer;
import java.util.Arrays;
import java.util.Optional;

/** The condition of each {@link Outcome} for one run. */
final class RunOutcomes {
    private RunOutcomes() {}

    static Outcome selectOutcome(RunResult result) {
        return Arrays.stream(Outcome.values())
                .filter(outcome -> meetsCondition(result, outcome))
                .findFirst()
                .orElseThrow();
    }

    /** Computes {@link RunResult#searchMissing}. The tasks of the migration phase are no search for fewer hosts. */
    static boolean isSearchMissing(OutputDirectory directory) {
        long previousTaskCount = 0;
        for (RoundReport round : directory.getRoundLog().getReports()) {
            if (round.totalCompleteTaskCount() > previousTaskCount
                    && !round.refinement().getOwnRound()) {
                return false;
            }
            previousTaskCount = round.totalCompleteTaskCount();
        }
        return directory.getRunFile().getMaxRound() > 0;
    }

    private static boolean meetsCondition(RunResult result, Outcome outcome) {
        Optional<Answer> answer = result.getAnswer();
        StopReason reason = result.stop().reason();
        return switch (outcome) {
            case FAILED -> reason == StopReason.FAILED;
            case CANCELLED -> result.stop().isRemoteCancellation();
            // A stored result of a release before 0.3.0 has only the stop reason.
            case NOT_SEARCHED ->
                (result.searchMissing() || reason == StopReason.DEADLINE_WITHOUT_SEARCH)
                        && !result.lastRound().isOptimal()
                        && result.getPlannedSizeAnswer().orElse(Answer.UNKNOWN) == Answer.UNKNOWN;
            case MOVES_NOT_SEARCHED -> result.moveSearchMissing();
            case MAX_MOVES_EXCEEDED ->
                result.moves().stream()
                        .flatMapToInt(moves -> moves.limits().maxMoves().stream())
                        .anyMatch(maxMoves -> result.plan().listMigrations().size() > maxMoves);
            case MAX_GAP_EXCEEDED -> result.getGap() > result.maxGap().orElse(Integer.MAX_VALUE);
            case MAX_HOSTS_INSUFFICIENT -> answer.equals(Optional.of(Answer.NO));
            case MAX_HOSTS_UNKNOWN -> answer.equals(Optional.of(Answer.UNKNOWN));
            case HOSTS_MISSING -> !result.plan().listMissingHosts().isEmpty();
            case STORAGE_MISSING ->
                result.plan().listUnplannedActions().stream().anyMatch(UnplannedAction::lacksTarget);
            case RELOCATION_REQUIRED ->
                result.plan().listUnplannedActions().stream().anyMatch(UnplannedAction::precedesMoves);
            case CLUSTERS_REFUSED -> false;
            case EXECUTABLE -> true;
        };
    }
}
