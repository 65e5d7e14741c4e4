package io.roundpack.output;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.model.Outcome;
import io.roundpack.output.RunResult.Answer;
import io.roundpack.output.proto.RunFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The condition of each {@link Outcome} for one run. */
public final class RunOutcomes {
    private RunOutcomes() {}

    static Outcome selectOutcome(RunResult result) {
        return Arrays.stream(Outcome.values())
                .filter(outcome -> meetsCondition(result, outcome))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether no task of the search for fewer hosts has completed. Those of the migration phase do not count. */
    public static boolean isSearchMissing(List<RoundReport> rounds) {
        return IntStream.range(1, rounds.size())
                .noneMatch(index -> rounds.get(index).hasSearchResult(rounds.get(index - 1)));
    }

    /** Returns whether the run's options ask for no further search for fewer hosts. */
    public static boolean isSearchWaived(RunFile runFile, List<RoundReport> rounds) throws IOException {
        int hostCount = rounds.get(rounds.size() - 1).incumbentObjective();
        return !allowsSearchRound(runFile, rounds)
                || PlanningOptions.parseFrom(runFile.getDefinition().getSpec().getPlanningOptions())
                        .objectiveTarget()
                        .stream()
                        .anyMatch(target -> hostCount <= target);
    }

    /** Returns whether the limit on rounds has left one for the search. Those of the migration phase also count toward it. */
    private static boolean allowsSearchRound(RunFile runFile, List<RoundReport> rounds) {
        return rounds.size() <= runFile.getMaxRound()
                || rounds.subList(1, runFile.getMaxRound() + 1).stream()
                        .anyMatch(round -> !round.refinement().getOwnRound());
    }

    /** Returns whether no search ran although it had to decide whether the usable hosts suffice, and the best plan exceeds them with {@code hostCount}. */
    public static boolean isUsableHostSearchMissing(RunFile runFile, List<RoundReport> rounds, int hostCount)
            throws IOException {
        int lowerBound = rounds.get(rounds.size() - 1).lowerBound();
        return allowsSearchRound(runFile, rounds)
                && isSearchMissing(rounds)
                && PlanningOptions.parseFrom(runFile.getDefinition().getSpec().getPlanningOptions())
                        .secondObjectiveTarget()
                        .stream()
                        .anyMatch(target -> lowerBound <= target && target < hostCount);
    }

    public static boolean meetsCondition(RunResult result, Outcome outcome) {
        Optional<Answer> answer = result.getAnswer();
        StopReason reason = result.stop().reason();
        return switch (outcome) {
            case FAILED -> reason == StopReason.FAILED;
            case CANCELLED -> result.stop().isRemoteCancellation();
            case NOT_SEARCHED ->
                result.usableHostSearchMissing()
                        || (result.searchMissing()
                                && !result.lastRound().isOptimal()
                                && result.getPlannedSizeAnswer().orElse(Answer.UNKNOWN) == Answer.UNKNOWN);
            case MOVES_NOT_SEARCHED -> result.moveSearchMissing();
            case MAX_MOVES_EXCEEDED ->
                result.moves().stream()
                        .flatMapToInt(moves -> moves.limits().maxMoves().stream())
                        .anyMatch(maxMoves -> result.plan().countLimitedMoves() > maxMoves);
            case WINDOW_EXCEEDED ->
                result.moves()
                        .filter(moves -> moves.exceedsWindow(result.plan()))
                        .isPresent();
            case MAX_GAP_EXCEEDED -> result.getGap() > result.maxGap().orElse(Integer.MAX_VALUE);
            case MAX_HOSTS_INSUFFICIENT -> answer.equals(Optional.of(Answer.NO));
            case MAX_HOSTS_UNKNOWN -> answer.equals(Optional.of(Answer.UNKNOWN));
            case HOSTS_MISSING, STORAGE_MISSING, RELOCATION_REQUIRED ->
                result.plan().getRelocationOutcome() == outcome;
            case INPUT_OUTDATED -> !result.inputDefect().isEmpty();
            case CLUSTERS_REFUSED -> false;
            case EXECUTABLE -> true;
        };
    }
}
