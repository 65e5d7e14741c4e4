package io.roundpack.apply;

import io.roundpack.drivers.Action.Migration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Selects the moves that join an affinity group on the host of one of its members. It reads only the inventory and the history, so
 * it does not depend on which plan or process has split the group. See journal/apply.md.
 */
record AffinityRepair(HostClusterState state, History history, MoveCheck check) {
    /** Returns the members of each group of which a move has started. */
    List<List<VmRow>> listAffectedGroups() {
        return state.listAffinityGroups().stream()
                .filter(members -> members.stream().anyMatch(row -> history.plannedTargets.containsKey(row.id)))
                .toList();
    }

    /**
     * Returns moves that may start together, or none. No member may be migrating. A host that keeps its headroom and the spread
     * groups is preferred, and then one that needs no move of an abandoned VM. A host on which a move has failed comes last.
     */
    List<PlannedMove> selectMoves(List<VmRow> members) {
        List<List<PlannedMove>> candidates = members.stream()
                .map(row -> Objects.requireNonNull(row.host))
                .distinct()
                .map(host -> listMoves(members, host))
                .filter(moves ->
                        !moves.isEmpty() && moves.stream().allMatch(move -> history.allowsRepair(move.action())))
                .sorted(Comparator.<List<PlannedMove>>comparingLong(this::countAbandonedVms)
                        .thenComparing(moves -> !hasPlannedTarget(moves))
                        .thenComparingInt(List::size))
                .toList();
        return findFeasibleMoves(candidates.stream()
                        .filter(moves -> !history.faultyArrivals.containsKey(
                                moves.get(0).action().toHost()))
                        .toList())
                .or(() -> findFeasibleMoves(candidates))
                .orElse(List.of());
    }

    private static List<PlannedMove> listMoves(List<VmRow> members, String target) {
        return members.stream()
                .filter(row -> !target.equals(row.host))
                .map(row -> PlannedMove.createRepair(new Migration(row.id, Objects.requireNonNull(row.host), target)))
                .toList();
    }

    private long countAbandonedVms(List<PlannedMove> moves) {
        return moves.stream()
                .filter(move -> history.isAbandoned(move.action().vmId()))
                .count();
    }

    private boolean hasPlannedTarget(List<PlannedMove> moves) {
        return moves.stream()
                .map(PlannedMove::action)
                .anyMatch(move -> move.toHost().equals(history.plannedTargets.get(move.vmId())));
    }

    private Optional<List<PlannedMove>> findFeasibleMoves(List<List<PlannedMove>> candidates) {
        return findFeasibleMoves(candidates, /* isFinal= */ true)
                .or(() -> findFeasibleMoves(candidates, /* isFinal= */ false));
    }

    private Optional<List<PlannedMove>> findFeasibleMoves(List<List<PlannedMove>> candidates, boolean isFinal) {
        return candidates.stream()
                .filter(moves -> check.findObstacle(moves, move -> isFinal).isEmpty())
                .findFirst();
    }
}
