package io.roundpack.planning;

import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.MoveSummary.TradeOff;
import io.roundpack.records.ledger.RefinementRecord;
import java.util.List;
import java.util.function.Predicate;

/** How much of the search for few moves has run. The value of migration_phase in result.json. */
public enum MigrationPhase {
    COMPLETE,
    /** A round is missing, was shortened, or lost some of its tasks. */
    INCOMPLETE,
    /** No task completed. The moves come from a very short search in the command itself. */
    NOT_RUN;

    /** A complete phase accepts such a gap after its opening, too. */
    private static final int MIN_UNSEARCHED_GAP = 10;

    /**
     * Returns whether this phase may have left most of the moves to be saved. A search that ends before it has repaired
     * the current placement delivers the incumbent, which moves nearly every VM.
     *
     * @param moveGap the moves of the plan less their lower bound
     */
    public boolean needsSearch(int moveGap, int vmCount) {
        return moveGap >= MIN_UNSEARCHED_GAP && (this == NOT_RUN || (this == INCOMPLETE && moveGap > vmCount / 2));
    }

    /**
     * Returns whether a run that has stopped for {@code reason} delivers its plan as executable even if that {@link
     * #needsSearch}. On a working backend, a repaired placement always is. At a limit, so is the best plan of the phase's
     * tasks, even of shortened ones: the run has used its time, and the load of a cluster must not decide the outcome.
     */
    public static boolean acceptsPlan(StopReason reason, RoundReport lastRound, int moveGap, int vmCount) {
        boolean isRepaired = !INCOMPLETE.needsSearch(moveGap, vmCount);
        return switch (reason) {
            case DEADLINE, DEADLINE_WITHOUT_SEARCH, MAX_WORKER_SECONDS ->
                isRepaired || lastRound.findRefinementObjective().isPresent();
            case DETACHED -> isRepaired;
            default -> false;
        };
    }

    /**
     * Returns the alternatives to the plan of {@code moves}, best first. There are none unless that plan {@link #needsSearch}.
     */
    public List<TradeOff> listSearchedRows(MoveSummary moves, int vmCount) {
        Predicate<TradeOff> isSearched = row -> !needsSearch(row.moveCount() - row.lowerBound(), vmCount);
        return moves.limits().limitsPlans()
                        || moves.tradeOffs().stream()
                                .filter(TradeOff::delivered)
                                .anyMatch(isSearched)
                ? List.of()
                : moves.tradeOffs().stream().filter(isSearched).toList();
    }

    /** Returns the state after the last of {@code rounds}, which start with round 0. */
    public static MigrationPhase fromRounds(List<RoundReport> rounds) {
        RefinementRecord last = rounds.get(rounds.size() - 1).refinement();
        // A small gap also ends a phase whose rounds were all shortened.
        if (!last.getFinished() || last.getCompletedRoundCount() == 0) {
            return last.getContent().getSize() == 0 ? NOT_RUN : INCOMPLETE;
        }
        // The count restarts with each incumbent. A round that does not raise it is repeated.
        for (int index = rounds.size() - 1; rounds.get(index).refinement().getCompletedRoundCount() > 0; index--) {
            if (rounds.get(index).isCountedPartialRound(rounds.get(index - 1))) {
                return INCOMPLETE;
            }
        }
        return COMPLETE;
    }
}
