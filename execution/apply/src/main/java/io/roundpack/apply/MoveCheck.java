package io.roundpack.apply;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.Iterables;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.FailureDomain;
import io.roundpack.model.Host;
import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Decides whether moves may start in the present state. The rules on order of docs/planning.md are checked without the plan.
 * Headroom and spread groups apply only to where VMs end, for which it takes the moves that are still open.
 */
record MoveCheck(HostClusterState state, History history, MoveQueue queue) {
    /** Returns why {@code moves}, which start together, must not start. */
    Optional<String> findObstacle(List<PlannedMove> moves) {
        return findObstacle(moves, move -> queue.findFinalHost(move.vmId()).equals(Optional.of(move.toHost())));
    }

    /** Checks headroom and spread groups for the moves that match {@code isFinalMove}. */
    Optional<String> findObstacle(List<PlannedMove> moves, Predicate<Migration> isFinalMove) {
        List<VmRow> rows = new ArrayList<>();
        for (PlannedMove move : moves) {
            Optional<String> obstacle = checkVm(move).or(() -> checkHosts(move));
            if (obstacle.isPresent()) {
                return obstacle;
            }
            rows.add(state.listRows(move.action().vmId()).get(0));
        }
        for (int index = 0; index < moves.size(); index++) {
            PlannedMove move = moves.get(index);
            VmRow row = rows.get(index);
            String target = move.action().toHost();
            boolean isFinal = isFinalMove.test(move.action());
            Optional<String> obstacle = checkAntiAffinity(row, target)
                    .or(() -> checkCapacity(rows, target, /* isFinal= */ false))
                    .or(() -> move.isRepair() ? Optional.empty() : checkAffinity(row, rows, target))
                    .or(() -> isFinal ? checkCapacity(rows, target, /* isFinal= */ true) : Optional.empty())
                    .or(() -> isFinal ? checkSpread(row, target) : Optional.empty())
                    .or(() -> isFinal && !row.mayEndOn(target)
                            ? Optional.of("A member of a group of VM " + quoteText(row.id) + " rules out its target.")
                            : Optional.empty());
            if (obstacle.isPresent()) {
                return obstacle;
            }
        }
        return Optional.empty();
    }

    private Optional<String> checkVm(PlannedMove move) {
        Migration action = move.action();
        String name = "VM " + quoteText(action.vmId());
        List<VmRow> rows = state.listRows(action.vmId());
        if (rows.size() != 1) {
            return Optional.of(name + " has " + rows.size() + " rows in the inventory.");
        }
        VmRow row = rows.get(0);
        if (!action.fromHost().equals(row.host)) {
            return Optional.of(name + " is on " + quoteText(String.valueOf(row.host)) + ".");
        } else if (state.findMove(row.id).isPresent()) {
            return Optional.of(name + " may be migrating already.");
        } else if (row.isPinned) {
            return Optional.of(name + " is pinned.");
        } else if (move.isStopped() ? !row.isStopped() : !row.isPlaced()) {
            return Optional.of(name + " has another state than in the plan.");
        } else if (!row.mayRunOn(action.toHost())) {
            return Optional.of("The labels, the allowed hosts or the size of " + name + " rule out its target.");
        }
        return Optional.empty();
    }

    private Optional<String> checkHosts(PlannedMove plannedMove) {
        Migration move = plannedMove.action();
        String target = move.toHost();
        Host.State sourceState = state.getHostState(move.fromHost());
        if (state.getHostState(target) != Host.State.ON || !history.allowsTarget(target) || state.isChanging(target)) {
            return Optional.of("Host " + quoteText(target) + " is not on and enabled.");
        } else if (plannedMove.isStopped() && sourceState != Host.State.ON && sourceState != Host.State.MAINTENANCE) {
            // A running VM is placed only on a connected host, which is still unavailable if excluded rows fill it.
            return Optional.of("Host " + quoteText(move.fromHost()) + " is off or disconnected.");
        } else if (history.faultyArrivals.containsKey(target) && !joinsFaultyArrivals(plannedMove)) {
            return Optional.of("An earlier move has failed after its VM had reached " + quoteText(target) + ".");
        } else if (state.hasUncertainLoad(target)) {
            return Optional.of("Host " + quoteText(target) + " has a migration of a VM that the inventory lacks.");
        }
        return Optional.empty();
    }

    /** Returns whether each VM whose move to the target has failed runs there unpinned, and is in the group that {@code move} joins. */
    private boolean joinsFaultyArrivals(PlannedMove move) {
        String target = move.action().toHost();
        String group = state.listRows(move.action().vmId()).get(0).affinityGroup;
        return move.isRepair()
                && group != null
                && history.faultyArrivals.get(target).stream()
                        .allMatch(arrival -> state.getAffinityGroup(group).stream()
                                .anyMatch(row -> row.id.equals(arrival.move().vmId())
                                        && target.equals(row.host)
                                        && !row.isPinned));
    }

    /** A stopped VM blocks no running one, because its groups apply when it starts. */
    private Optional<String> checkAntiAffinity(VmRow row, String target) {
        return row.antiAffinityGroups.isEmpty()
                ? Optional.empty()
                : state.getOccupants(target).stream()
                        .filter(other -> !other.equals(row)
                                && other.isRunning()
                                && !Collections.disjoint(row.antiAffinityGroups, other.antiAffinityGroups))
                        .findFirst()
                        .map(other -> "Host " + quoteText(target) + " has VM " + quoteText(other.id)
                                + " of the same anti_affinity_group.");
    }

    private Optional<String> checkAffinity(VmRow row, List<VmRow> movingRows, String target) {
        return row.affinityGroup == null || !row.isPlaced()
                ? Optional.empty()
                : state.getAffinityGroup(row.affinityGroup).stream()
                        .filter(other ->
                                state.getOccupants(String.valueOf(row.host)).contains(other)
                                        && !movingRows.contains(other)
                                        && !state.listHosts(other).contains(target))
                        .findFirst()
                        .map(other -> "VM " + quoteText(other.id) + " of the same affinity_group would stay behind.");
    }

    private Optional<String> checkCapacity(List<VmRow> arrivals, String target, boolean isFinal) {
        List<VmRow> occupants = state.getOccupants(target).stream()
                .filter(other -> !arrivals.contains(other)
                        && (!isFinal || listFinalHosts(other).contains(target)))
                .toList();
        List<Resource> resources = state.workload.getHostResources(target);
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            if (sumDemands(arrivals, dimension).signum() > 0
                    && exceedsCapacity(Iterables.concat(arrivals, occupants), resource, dimension, isFinal)) {
                return Optional.of("Host " + quoteText(target) + " has too little " + resource.formatName()
                        + (isFinal ? " beside its headroom." : "."));
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code host} is above its usable capacity, or has a VM that a rule on hosts or groups excludes there. */
    static boolean violatesRule(HostClusterState state, String host) {
        List<VmRow> rows = listPlacedVms(state, host);
        List<String> groups =
                rows.stream().flatMap(row -> row.antiAffinityGroups.stream()).toList();
        return Set.copyOf(groups).size() < groups.size()
                || rows.stream().anyMatch(row -> !row.mayEndOn(host) || state.isSplit(row))
                || isOverloaded(state, host);
    }

    /** Returns whether {@code host} is above its usable capacity. */
    static boolean isOverloaded(HostClusterState state, String host) {
        return isOverloaded(state, host, listPlacedVms(state, host));
    }

    /** Returns whether {@code rows} exceed the usable capacity of {@code host}. */
    static boolean isOverloaded(HostClusterState state, String host, List<VmRow> rows) {
        List<Resource> resources = state.workload.getHostResources(host);
        return IntStream.range(0, resources.size())
                .anyMatch(dimension -> exceedsCapacity(rows, resources.get(dimension), dimension, /* isFinal= */ true));
    }

    private static List<VmRow> listPlacedVms(HostClusterState state, String host) {
        return state.getOccupants(host).stream().filter(VmRow::isPlaced).toList();
    }

    private static boolean exceedsCapacity(Iterable<VmRow> rows, Resource resource, int dimension, boolean isFinal) {
        BigDecimal limit = isFinal ? resource.computeUsableQuantity() : resource.computeLimitQuantity();
        return sumDemands(rows, dimension)
                        .compareTo(limit.max(BigDecimal.ZERO).multiply(new BigDecimal(resource.scale())))
                > 0;
    }

    private static BigDecimal sumDemands(Iterable<VmRow> rows, int dimension) {
        BigDecimal sum = BigDecimal.ZERO;
        for (VmRow row : rows) {
            sum = sum.add(row.getScaledDemand(dimension));
        }
        return sum;
    }

    private Optional<String> checkSpread(VmRow row, String target) {
        FailureDomain domain = state.workload.getFailureDomain(target);
        return row.spreadGroups.stream()
                .flatMap(group -> state.getSpreadGroup(group).stream())
                .filter(other -> !other.id.equals(row.id)
                        && other.isRunning()
                        && listFinalHosts(other).stream()
                                .anyMatch(host ->
                                        state.workload.getFailureDomain(host).equals(domain)))
                .findFirst()
                .map(other -> "VM " + quoteText(other.id) + " of the same spread_group ends in the failure_domain of "
                        + quoteText(target) + ".");
    }

    private List<String> listFinalHosts(VmRow row) {
        return queue.findFinalHost(row.id).map(List::of).orElseGet(() -> state.listHosts(row));
    }
}
