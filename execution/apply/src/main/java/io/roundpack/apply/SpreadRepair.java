package io.roundpack.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.FailureDomain;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Selects the moves that separate the members of a spread group which an incomplete plan has left in one failure domain. */
record SpreadRepair(HostClusterState state, History history, MoveQueue queue, MoveCheck check) {
    /** Returns the running members of each group and domain that has several, of which apply has moved one there. */
    List<List<VmRow>> listConflicts() {
        return state.listSpreadGroups().stream()
                .filter(members -> members.stream().anyMatch(this::hasArrived))
                .flatMap(members -> Multimaps.asMap(Multimaps.index(
                                members.stream().filter(VmRow::isRunning).toList(),
                                row -> getDomain(requireNonNull(row.host))))
                        .values()
                        .stream())
                .filter(members -> members.size() > 1 && members.stream().anyMatch(this::hasArrived))
                .toList();
    }

    private boolean hasArrived(VmRow row) {
        return requireNonNull(row.host).equals(history.arrivalHosts.get(row.id));
    }

    /**
     * Returns the moves of one of {@code members} and its affinity group to a host that meets every rule, or none. It prefers a VM that
     * is not abandoned, then its planned target, and then a host that runs VMs, which stays on anyway.
     */
    List<PlannedMove> selectMoves(List<VmRow> members) {
        record Candidate(VmRow row, String target) {}
        return members.stream()
                .filter(row -> row.isPlaced() && !state.isSplit(row))
                .flatMap(row -> state.workload.getCurrentHostNames().stream().map(host -> new Candidate(row, host)))
                .sorted(Comparator.<Candidate, Boolean>comparing(candidate -> history.isAbandoned(candidate.row.id))
                        .thenComparing(candidate -> !isPlannedTarget(candidate.row, candidate.target))
                        .thenComparing(candidate -> state.isIdle(candidate.target)))
                .flatMap(candidate -> findMoves(candidate.row, candidate.target).stream())
                .findFirst()
                .orElse(List.of());
    }

    private boolean isPlannedTarget(VmRow row, String host) {
        return queue.listMovesOfVm(row.id).stream()
                .anyMatch(move -> move.action().toHost().equals(host));
    }

    private Optional<List<PlannedMove>> findMoves(VmRow row, String target) {
        List<VmRow> rows = row.affinityGroup == null ? List.of(row) : state.getAffinityGroup(row.affinityGroup);
        List<PlannedMove> moves = rows.stream()
                .map(other -> PlannedMove.createRepair(new Migration(other.id, requireNonNull(other.host), target)))
                .toList();
        return rows.stream().allMatch(other -> isDomainFree(other, getDomain(target)))
                        && !history.faultyArrivals.containsKey(target)
                        && moves.stream().allMatch(move -> history.allowsRepair(move.action()))
                        && check.findObstacle(moves, move -> true).isEmpty()
                ? Optional.of(moves)
                : Optional.empty();
    }

    /** {@link MoveCheck} counts on the open moves, which do not start after a stop. */
    private boolean isDomainFree(VmRow row, FailureDomain domain) {
        return row.spreadGroups.stream()
                .flatMap(group -> state.getSpreadGroup(group).stream())
                .filter(VmRow::isRunning)
                .flatMap(member -> state.listHosts(member).stream())
                .noneMatch(host -> getDomain(host).equals(domain));
    }

    private FailureDomain getDomain(String host) {
        return state.workload.getFailureDomain(host);
    }
}
