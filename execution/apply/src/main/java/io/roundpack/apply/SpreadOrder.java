package io.roundpack.apply;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.roundpack.apply.MoveQueue.Batch;
import io.roundpack.apply.MoveQueue.State;
import io.roundpack.model.FailureDomain;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets a VM enter a failure domain only after the other members of its spread groups have left it, for one pass over a queue. The
 * plan's dependencies do not ensure that, and a departure may fail. See journal/apply-spread-groups.md.
 */
final class SpreadOrder {
    private final HostClusterState state;
    private final MoveQueue queue;
    private final Map<Batch, Set<Batch>> departuresByBatch = new HashMap<>();

    SpreadOrder(HostClusterState state, MoveQueue queue) {
        this.state = state;
        this.queue = queue;
    }

    /** Returns whether {@code batch} has to await a departure. It awaits none that in turn awaits it, as in a swap. */
    boolean awaitsDeparture(Batch batch) {
        return getDepartures(batch).stream()
                .anyMatch(departure -> !Iterables.contains(
                        Traverser.forGraph(this::listAwaitedBatches).breadthFirst(departure), batch));
    }

    /** Returns the longest estimate of the departures that have to follow {@code batch} if it does not await them. */
    Duration estimateDepartures(Batch batch) {
        return getDepartures(batch).stream()
                .flatMap(departure -> departure.moves.stream())
                .map(PlannedMove::estimate)
                .reduce(Duration.ZERO, Comparators::max);
    }

    private Iterable<Batch> listAwaitedBatches(Batch batch) {
        return batch.moves.stream().anyMatch(move -> queue.getState(move) == State.PENDING)
                ? Iterables.concat(batch.dependencies, getDepartures(batch))
                : List.of();
    }

    /** Returns the open batches that take a member out of the domain which {@code batch} enters. */
    private Set<Batch> getDepartures(Batch batch) {
        return departuresByBatch.computeIfAbsent(batch, unused -> {
            Set<Batch> departures = new LinkedHashSet<>();
            for (PlannedMove move : batch.moves) {
                state.listRows(move.action().vmId()).stream()
                        .filter(VmRow::isRunning)
                        .forEach(row -> addDepartures(row, move, departures));
            }
            return departures;
        });
    }

    private void addDepartures(VmRow row, PlannedMove arrival, Set<Batch> departures) {
        for (String group : row.spreadGroups) {
            FailureDomain domain =
                    state.workload.getFailureDomain(arrival.action().toHost());
            state.getSpreadGroup(group).stream()
                    .filter(other -> !other.equals(row) && other.isRunning())
                    .filter(other -> state.listHosts(other).stream().anyMatch(host -> isInDomain(host, domain)))
                    .flatMap(other -> queue.listMovesOfVm(other.id).stream()
                            .filter(move -> queue.getState(move).isOpen()
                                    && !isInDomain(move.action().toHost(), domain))
                            .limit(1))
                    .map(queue::getBatch)
                    .forEach(departures::add);
        }
    }

    private boolean isInDomain(String host, FailureDomain domain) {
        return state.workload.getFailureDomain(host).equals(domain);
    }
}
