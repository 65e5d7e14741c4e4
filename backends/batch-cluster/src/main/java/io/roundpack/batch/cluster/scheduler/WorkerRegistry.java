package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.protocol.Registration;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerHealth;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The connected workers with their leases and health. */
final class WorkerRegistry {
    private static final long UNRESPONSIVE_NANOS = 3 * Protocol.HEARTBEAT_INTERVAL.toNanos();
    private static final long MASTER_HEARTBEAT_NANOS = 2 * Protocol.HEARTBEAT_INTERVAL.toNanos();
    private static final long EXCLUSION_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int EXCLUSION_FAILURE_COUNT = 3;

    final PeerTree peerTree = new PeerTree();

    private final boolean speedAware;
    private final Map<WorkerLink, WorkerState> workers = new LinkedHashMap<>();
    private final Map<String, WorkerGroup> groups = new LinkedHashMap<>();
    private long nextWorkerId;

    private long masterListHash;

    WorkerRegistry(SchedulerOptions options) {
        speedAware = options.isEnabled(Feature.SPEED_AWARE_DISPATCH);
    }

    WorkerGroup getGroup(String codeVersion) {
        return groups.computeIfAbsent(codeVersion, unused -> new WorkerGroup(speedAware));
    }

    Map<String, Integer> countAvailableSlots() {
        return groups.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Map.Entry::getKey, group -> group.getValue().getAvailableSlotCount()));
    }

    Collection<WorkerState> getWorkers() {
        return workers.values();
    }

    @Nullable
    WorkerState findWorker(WorkerLink link) {
        return workers.get(link);
    }

    WorkerState addWorker(WorkerLink link, Registration registration, long nowNanos) {
        WorkerGroup group = getGroup(registration.getCodeVersion());
        WorkerState worker = new WorkerState(nextWorkerId++, registration, link, group, nowNanos);
        workers.put(link, worker);
        group.addWorker(worker);
        peerTree.addWorker(worker);
        return worker;
    }

    void removeWorker(WorkerState worker) {
        worker.connected = false;
        workers.remove(worker.link);
        worker.group.removeWorker(worker);
        peerTree.removeWorker(worker);
        worker.link.closeSession();
    }

    /** Counts a failed attempt. If most workers fail, the tasks are at fault and no worker is excluded. */
    void recordFailure(WorkerState worker, long nowNanos) {
        worker.consecutiveFailureCount++;
        if (worker.consecutiveFailureCount >= EXCLUSION_FAILURE_COUNT && worker.group.isMostlyHealthy()) {
            worker.exclusionEndNanos = nowNanos + EXCLUSION_NANOS;
            updateHealth(worker, nowNanos);
        }
    }

    void renewLease(WorkerState worker, long nowNanos) {
        worker.lastMessageNanos = nowNanos;
        updateHealth(worker, nowNanos);
    }

    void announceMasters(long hash) {
        if (hash != masterListHash) {
            masterListHash = hash;
            workers.values().forEach(this::sendHeartbeat);
        }
    }

    private void sendHeartbeat(WorkerState worker) {
        worker.sendMessage(
                masterListHash == 0
                        ? MasterMessage.newBuilder()
                        : MasterMessage.newBuilder().setMasterListHash(masterListHash));
    }

    /** Updates each worker's health, sends the heartbeats that are due, and returns the workers whose lease expired. */
    List<WorkerState> checkLeases(long nowNanos) {
        for (WorkerState worker : workers.values()) {
            updateHealth(worker, nowNanos);
            if (nowNanos - worker.lastHeartbeatSentNanos >= MASTER_HEARTBEAT_NANOS) {
                worker.lastHeartbeatSentNanos = nowNanos;
                sendHeartbeat(worker);
            }
        }
        groups.values().forEach(WorkerGroup::refreshStatistics);
        return workers.values().stream()
                .filter(worker -> nowNanos - worker.lastMessageNanos > Protocol.LEASE_TIMEOUT.toNanos())
                .toList();
    }

    private static void updateHealth(WorkerState worker, long nowNanos) {
        WorkerHealth health = WorkerHealth.AVAILABLE;
        if (nowNanos - worker.lastMessageNanos > UNRESPONSIVE_NANOS) {
            health = WorkerHealth.UNRESPONSIVE;
        } else if (nowNanos < worker.exclusionEndNanos) {
            health = WorkerHealth.EXCLUDED;
        }
        if (health != worker.health) {
            worker.health = health;
            worker.group.reindexWorker(worker);
        }
    }
}
