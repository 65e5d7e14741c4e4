package io.roundpack.planning;

import static com.google.common.collect.MoreCollectors.onlyElement;

import io.roundpack.engine.RoundReport;
import io.roundpack.migration.MovePolicy;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.MoveSummary.TradeOff;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.records.ledger.RefinementRecord;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** How much of the search for few moves has run. The value of migration_phase in result.json. */
public enum MigrationPhase {
    COMPLETE,
    /** A round is missing, was shortened, or lost some of its tasks. */
    INCOMPLETE,
    /** No task completed. The moves come from a very short search in the command itself. */
    NOT_RUN;

    /** A complete phase accepts such a gap after its opening, too. */
    private static final int MIN_UNSEARCHED_GAP = 10;

    /** A plan whose gap is at most this share of the VMs needs no further search. */
    private static final double SMALL_GAP_SHARE = 0.1;
    /** From this share on, a plan needs one if no task has searched or if it moves most VMs. A successful repair stays below it. */
    private static final double LARGE_GAP_SHARE = 0.25;

    /** A row with one more host, or up to this multiple of the objective, is an alternative to a plan. */
    private static final double MAX_ALTERNATIVE_OBJECTIVE_RATIO = 1.05;
    /** An alternative that saves this share of the moves shows that they may be needless. */
    private static final double MIN_SAVED_MOVE_SHARE = 0.5;

    /**
     * Returns whether the delivered plan may move many VMs needlessly. A search that ends before it has repaired the current
     * placement delivers the incumbent, which can move nearly every VM. Only a complete phase or a limit on the number of
     * moves accepts such a plan. Why the run stopped is irrelevant, and so is a window, which limits only the duration.
     */
    public boolean needsSearch(MoveSummary moves, int vmCount) {
        return moves.limits().maxMoves().isEmpty()
                && moves.tradeOffs().stream().anyMatch(row -> row.delivered() && needsSearch(moves, row, vmCount));
    }

    private boolean needsSearch(MoveSummary moves, TradeOff row, int vmCount) {
        int moveGap = row.moveCount() - row.lowerBound();
        if (this == COMPLETE || moveGap < MIN_UNSEARCHED_GAP || moveGap <= SMALL_GAP_SHARE * vmCount) {
            return false;
        }
        boolean hasLargeGap = moveGap >= LARGE_GAP_SHARE * vmCount;
        return (hasLargeGap && (this == NOT_RUN || row.moveCount() > vmCount / 2)) || hasCheapAlternative(moves, row);
    }

    /** A price of moves has already weighed the rows against each other. */
    private static boolean hasCheapAlternative(MoveSummary moves, TradeOff row) {
        MovePolicy policy = moves.limits().policy();
        return !policy.fewestMoves()
                && policy.powerOffPrice().isEmpty()
                && moves.tradeOffs().stream()
                        .filter(other -> other.objective() > row.objective())
                        .filter(other -> other.objective() <= MAX_ALTERNATIVE_OBJECTIVE_RATIO * row.objective()
                                || other.hostCount() == row.hostCount() + 1)
                        .anyMatch(other -> other.moveCount() <= (1 - MIN_SAVED_MOVE_SHARE) * row.moveCount());
    }

    /** Returns the best row with fewer moves than the delivered plan that would need no further search. */
    public static Optional<TradeOff> findSearchedRow(MoveSummary moves, int vmCount) {
        TradeOff delivered =
                moves.tradeOffs().stream().filter(TradeOff::delivered).collect(onlyElement());
        return moves.tradeOffs().stream()
                .filter(row -> row.objective() > delivered.objective() && row.moveCount() < delivered.moveCount())
                .filter(row -> !INCOMPLETE.needsSearch(moves, row, vmCount))
                .findFirst();
    }

    /** Returns the VMs to which the shares of this class refer: those that have a host, and are not pinned to it. */
    public static int countMovableVms(Workload workload) {
        int[] pinnedHosts = workload.computePinnedItemHosts();
        List<Vm> vms = workload.getVms();
        return (int) IntStream.range(0, vms.size())
                .filter(index -> vms.get(index).currentHost() != null
                        && pinnedHosts[workload.getItemOfVm(index)] == Workload.NO_HOST)
                .count();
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
