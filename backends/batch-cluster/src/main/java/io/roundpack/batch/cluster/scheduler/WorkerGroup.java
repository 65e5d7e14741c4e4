package io.roundpack.batch.cluster.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** The workers of one code version, with an index of the idle ones. */
final class WorkerGroup {
    /** A worker without a speed sample has not compiled the task code yet. */
    private static final double COLD_START_FACTOR = 1.5;

    /** The sort key is a copy, because a worker's state changes while it is in the index. */
    private record IdleEntry(boolean failing, double slowdown, WorkerState worker) implements Comparable<IdleEntry> {
        @Override
        public int compareTo(IdleEntry other) {
            if (failing != other.failing) {
                return Boolean.compare(failing, other.failing);
            }
            return slowdown != other.slowdown
                    ? Double.compare(slowdown, other.slowdown)
                    : Long.compare(worker.id, other.worker.id);
        }
    }

    private final boolean speedAware;
    private final Set<WorkerState> workers = new LinkedHashSet<>();
    private final Map<WorkerState, IdleEntry> idleEntries = new HashMap<>();
    private final NavigableSet<IdleEntry> idleIndex = new TreeSet<>();

    private int availableSlotCount;
    private double medianSlowdown = 1;
    private double initialSlowdown = 1;

    WorkerGroup(boolean speedAware) {
        this.speedAware = speedAware;
    }

    void addWorker(WorkerState worker) {
        workers.add(worker);
        availableSlotCount += worker.registration.getSlotCount();
        reindexWorker(worker);
    }

    void removeWorker(WorkerState worker) {
        workers.remove(worker);
        reindexWorker(worker);
    }

    /** Must follow every change to the attempts, health or failure count of {@code worker}. */
    void reindexWorker(WorkerState worker) {
        IdleEntry oldEntry = idleEntries.remove(worker);
        if (oldEntry != null) {
            idleIndex.remove(oldEntry);
        }
        if (worker.hasIdleSlot()) {
            IdleEntry entry =
                    new IdleEntry(worker.consecutiveFailureCount > 0, speedAware ? worker.getSlowdown() : 1, worker);
            idleEntries.put(worker, entry);
            idleIndex.add(entry);
        }
    }

    /** Recomputes the slot count and the median slowdown, which may be stale between calls. */
    void refreshStatistics() {
        availableSlotCount = workers.stream()
                .filter(WorkerState::isAvailable)
                .mapToInt(worker -> worker.registration.getSlotCount())
                .sum();
        double[] slowdowns = workers.stream()
                .filter(WorkerState::hasSpeedSample)
                .mapToDouble(WorkerState::getSlowdown)
                .sorted()
                .toArray();
        if (slowdowns.length > 0) {
            medianSlowdown = slowdowns[(slowdowns.length - 1) / 2];
            initialSlowdown = COLD_START_FACTOR * medianSlowdown;
            workers.stream().filter(worker -> !worker.hasSpeedSample()).forEach(this::reindexWorker);
        }
    }

    /** Returns the best workers with an idle slot: those whose last attempt did not fail, fastest first. */
    List<WorkerState> getIdleWorkers(int maxCount) {
        List<WorkerState> idleWorkers = new ArrayList<>(maxCount);
        for (Iterator<IdleEntry> entries = idleIndex.iterator(); entries.hasNext() && idleWorkers.size() < maxCount; ) {
            idleWorkers.add(entries.next().worker());
        }
        return idleWorkers;
    }

    /** As {@link #getIdleWorkers}, with at most one worker of each machine. */
    List<WorkerState> getIdleWorkersOfDistinctMachines(int maxCount) {
        Set<String> machineIds = new HashSet<>();
        return idleIndex.stream()
                .map(IdleEntry::worker)
                .filter(worker -> machineIds.add(worker.getMachineId()))
                .limit(maxCount)
                .toList();
    }

    /** Returns the machines that have an available worker, up to {@code maxCount}. */
    List<String> listMachines(int maxCount) {
        return workers.stream()
                .filter(WorkerState::isAvailable)
                .map(WorkerState::getMachineId)
                .distinct()
                .limit(maxCount)
                .toList();
    }

    List<String> listWorkerNames(String machineId) {
        return workers.stream()
                .filter(worker -> worker.getMachineId().equals(machineId))
                .map(worker -> worker.registration.getName())
                .toList();
    }

    boolean hasIdleWorker() {
        return !idleIndex.isEmpty();
    }

    /** Counts the available workers whose last attempt did not fail, up to {@code maxCount}. */
    long countHealthyWorkers(int maxCount) {
        return workers.stream()
                .filter(worker -> worker.isAvailable() && worker.consecutiveFailureCount == 0)
                .limit(maxCount)
                .count();
    }

    /** Returns whether there are healthy workers that registered before {@code timeNanos}, and all of them are busy. */
    boolean hasOnlyBusyWorkersBefore(long timeNanos) {
        List<WorkerState> earlierWorkers = workers.stream()
                .takeWhile(worker -> worker.registrationNanos < timeNanos)
                .filter(worker -> worker.isAvailable() && worker.consecutiveFailureCount == 0)
                .toList();
        return !earlierWorkers.isEmpty() && earlierWorkers.stream().noneMatch(WorkerState::hasIdleSlot);
    }

    boolean isMostlyHealthy() {
        return 2 * countHealthyWorkers(workers.size()) >= workers.size();
    }

    int getAvailableSlotCount() {
        return availableSlotCount;
    }

    double getMedianSlowdown() {
        return medianSlowdown;
    }

    double getInitialSlowdown() {
        return initialSlowdown;
    }
}
