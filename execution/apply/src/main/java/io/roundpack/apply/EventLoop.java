package io.roundpack.apply;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.roundpack.apply.HostClusterExecution.Phase;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/**
 * Runs all clusters in one thread, in cycles: take the returns of the driver, read one inventory, let each cluster decide, sync the
 * journal, and only then call the driver. So each decision follows an inventory that began after every return that it counts on.
 */
final class EventLoop {
    private static final int MAX_INVENTORY_ATTEMPTS = 6;
    private static final int MAX_STALE_READS = 3;
    /** Reading this many rows takes a few milliseconds, which is what one move may cost. */
    private static final int ROWS_PER_REUSE = 100;

    /** Makes events durable. */
    interface EventStore {
        void appendEvents(List<ApplyEvent> events) throws IOException;
    }

    private final List<HostClusterExecution> clusters;
    /** Those that have not started, because {@link #maxActiveCount} others are executing. */
    private final Set<HostClusterExecution> queuedClusters;

    private final int maxActiveCount;
    private final Platform platform;
    private final Replanner replanner;
    private final OptionalInt maxMoves;
    private final Duration pollInterval;

    private final Scheduler scheduler;
    private final InventoryAge inventoryAge;

    private final Map<HostClusterExecution, Integer> inventoryFailureCounts = new HashMap<>();
    private final CountDownLatch cancellation = new CountDownLatch(1);

    /** How many further moves may start on the last inventory, and until when. */
    private int reuseCount;

    private boolean hasReadInventory;
    private Instant reuseEnd = Instant.MIN;
    /** That of the last inventory. */
    private InventoryAge.Validity validity = new InventoryAge.Validity(Instant.MAX, Instant.MIN);

    /** {@code maxMoves} limits the moves of all clusters and all their plans. */
    EventLoop(
            List<HostClusterExecution> clusters,
            Platform platform,
            Replanner replanner,
            OptionalInt maxMoves,
            ApplyOptions options,
            Scheduler scheduler) {
        this.clusters = clusters;
        queuedClusters = new LinkedHashSet<>(clusters);
        maxActiveCount = options.maxActiveClusterCount;
        this.platform = platform;
        this.replanner = replanner;
        this.maxMoves = maxMoves;
        this.scheduler = scheduler;
        pollInterval = options.pollInterval;
        inventoryAge = new InventoryAge(options.selectTimeout(Duration.ZERO));
    }

    void cancel() {
        cancellation.countDown();
        replanner.cancel();
        scheduler.wakeLoop();
    }

    private boolean isCancelled() {
        return cancellation.getCount() == 0;
    }

    /** Returns once every cluster has ended. An exception leaves the running actions to the next apply, as a kill does. */
    void runClusters(EventStore store, ApplyListener listener) throws IOException, InterruptedException {
        try {
            publishEvents(store, listener);
            while (!hasEnded()) {
                if (!reuseInventory()) {
                    advanceClusters(listener);
                    startReplan();
                }
                publishEvents(store, listener);
                if (!hasEnded()) {
                    awaitMessages();
                    publishEvents(store, listener);
                }
            }
        } finally {
            replanner.cancel();
            scheduler.stopTasks();
        }
    }

    boolean hasEnded() {
        return clusters.stream().allMatch(cluster -> cluster.getPhase() == Phase.ENDED);
    }

    /**
     * Returns whether moves have started on the last inventory. That happens only while moves end faster than a large inventory is
     * read, and at most doubles the age that an inventory has anyway.
     */
    private boolean reuseInventory() throws InterruptedException {
        while (reuseCount > 0
                && validity.contains(scheduler.instant())
                && scheduler.instant().isBefore(reuseEnd)
                && !isCancelled()) {
            int startedCount = clusters.stream()
                    .mapToInt(HostClusterExecution::startWaitingMoves)
                    .sum();
            reuseCount -= startedCount;
            if (startedCount > 0 || clusters.stream().noneMatch(HostClusterExecution::hasWaitingMoves)) {
                return startedCount > 0;
            }
            // The return of a host's change frees no slot, and must not end the reuse.
            runMessages(Optional.of(Duration.between(scheduler.instant(), reuseEnd)));
        }
        return false;
    }

    private void advanceClusters(ApplyListener listener) throws InterruptedException {
        listStartableClusters().forEach(queuedClusters::remove);
        List<HostClusterExecution> activeClusters = clusters.stream()
                .filter(cluster -> cluster.needsInventory() && !queuedClusters.contains(cluster))
                .toList();
        if (!activeClusters.isEmpty()) {
            reuseCount = 0;
            try {
                Platform.Inventory inventory = readFreshInventory();
                hasReadInventory = true;
                inventoryFailureCounts.keySet().removeAll(queuedClusters);
                Instant time = validity.start();
                for (HostClusterExecution cluster : activeClusters) {
                    try {
                        cluster.advance(inventory, time, isCancelled());
                        inventoryFailureCounts.remove(cluster);
                    } catch (BadInputException e) {
                        recordFailure(List.of(cluster), e, /* isDueToSetup= */ true, listener);
                    }
                }
                if (inventoryFailureCounts.isEmpty()) {
                    reuseCount = inventory.workloads().stream()
                                    .mapToInt(workload -> workload.getVms().size())
                                    .sum()
                            / ROWS_PER_REUSE;
                    Instant now = scheduler.instant();
                    reuseEnd = now.plus(Duration.between(time, now));
                }
            } catch (IOException | BadInputException e) {
                recordFailure(
                        hasReadInventory
                                ? activeClusters
                                : clusters.stream()
                                        .filter(HostClusterExecution::needsInventory)
                                        .toList(),
                        e,
                        e instanceof BadInputException && !hasReadInventory,
                        listener);
            }
        }
        clusters.forEach(HostClusterExecution::advanceWithoutInventory);
    }

    /** Returns the queued clusters for which there is room, and those that must not wait. */
    private List<HostClusterExecution> listStartableClusters() {
        queuedClusters.removeIf(cluster -> cluster.getPhase() == Phase.ENDED);
        long activeCount = clusters.stream()
                        .filter(cluster -> cluster.getPhase() != Phase.ENDED)
                        .count()
                - queuedClusters.size();
        List<HostClusterExecution> startable = new ArrayList<>();
        for (HostClusterExecution cluster : queuedClusters) {
            if (activeCount + startable.size() < maxActiveCount || isCancelled() || !cluster.mayStartLater()) {
                startable.add(cluster);
            }
        }
        return startable;
    }

    private Platform.Inventory readFreshInventory() throws IOException, InterruptedException {
        for (int readCount = 0; readCount < MAX_STALE_READS; readCount++) {
            Instant start = scheduler.instant();
            InventoryAge.Validity newValidity = inventoryAge.createValidity(start);
            Platform.Inventory inventory = platform.readInventory();
            if (inventoryAge.acceptRead(Duration.between(start, scheduler.instant()))) {
                validity = newValidity;
                return inventory;
            }
        }
        throw new IOException(MAX_STALE_READS + " inventories in a row were out of date once they were read.");
    }

    /** A refusal of the first inventory is due to the setup. A later one may be due to a state that passes. */
    private void recordFailure(
            List<HostClusterExecution> failedClusters,
            Exception failure,
            boolean isDueToSetup,
            ApplyListener listener) {
        String message = String.valueOf(failure.getMessage());
        boolean isRepeated = false;
        for (HostClusterExecution cluster : failedClusters) {
            int failureCount = inventoryFailureCounts.merge(cluster, 1, Integer::sum);
            if (failureCount >= MAX_INVENTORY_ATTEMPTS || isCancelled() || (isDueToSetup && !cluster.hasBegun())) {
                inventoryFailureCounts.remove(cluster);
                cluster.abandonInventory(message);
            } else {
                isRepeated = true;
                if (failureCount > 1) {
                    cluster.undoDisabling();
                }
            }
        }
        if (isRepeated) {
            listener.onWarning("The inventory cannot be used, and is read again. " + message);
        }
    }

    /** Only one runs at a time, so that it gets all cores and the clusters cannot spend the same moves. */
    private void startReplan() {
        for (HostClusterExecution cluster : clusters) {
            if (cluster.getPhase() != Phase.NEEDS_PLAN
                    || inventoryFailureCounts.containsKey(cluster)
                    || clusters.stream().anyMatch(other -> other.getPhase() == Phase.PLANNING)) {
                continue;
            }
            int committedCount = cluster.countSpentMoves()
                    + clusters.stream()
                            .filter(other -> !other.equals(cluster))
                            .mapToInt(HostClusterExecution::countCommittedMoves)
                            .sum();
            int remainingMoves = Math.max(
                    0, Math.min(cluster.countRemainingMoves(), maxMoves.orElse(Integer.MAX_VALUE) - committedCount));
            Optional<Duration> remainingTime = cluster.getRemainingTime();
            cluster.createReplanInput()
                    .ifPresent(workload -> scheduler.submitTask(() -> {
                        try {
                            Replanner.NumberedResult result =
                                    replanner.solveWorkload(workload, cluster.bound, remainingMoves, remainingTime);
                            return () -> cluster.adoptPlan(result, isCancelled());
                        } catch (IOException | InterruptedException | RuntimeException | Error e) {
                            return () -> cluster.rejectPlan(e);
                        }
                    }));
        }
    }

    private void publishEvents(EventStore store, ApplyListener listener) throws IOException {
        List<List<ApplyEvent>> eventsByCluster =
                clusters.stream().map(HostClusterExecution::takeEvents).toList();
        List<ApplyEvent> events = eventsByCluster.stream().flatMap(List::stream).toList();
        if (events.isEmpty()) {
            return;
        }
        for (ApplyEvent event : events) {
            if (event.kind() == ApplyEvent.Kind.STARTED) {
                platform.prepareAction(requireNonNull(event.action()));
            }
        }
        store.appendEvents(events);
        // Before the listener, which may be slow, so that the inventory is still fresh.
        for (int index = 0; index < clusters.size(); index++) {
            HostClusterExecution cluster = clusters.get(index);
            eventsByCluster.get(index).stream()
                    .filter(event -> event.kind() == ApplyEvent.Kind.STARTED)
                    .forEach(event -> startAttempt(cluster, cluster.getAttempt(requireNonNull(event.action()))));
        }
        for (int index = 0; index < clusters.size(); index++) {
            MoveQueue queue = clusters.get(index).getQueue();
            eventsByCluster
                    .get(index)
                    .forEach(event -> listener.onEvent(event, queue.countEndedMoves(), queue.countMoves()));
        }
    }

    private void startAttempt(HostClusterExecution cluster, Attempt attempt) {
        InventoryAge.Validity callValidity = validity;
        scheduler.submitTask(() -> {
            if (attempt.needsInventory() && !callValidity.contains(scheduler.instant())) {
                return () -> {
                    reuseCount = 0;
                    inventoryAge.adaptLimit(Duration.between(callValidity.start(), scheduler.instant()));
                    cluster.withdrawAttempt(attempt);
                };
            }
            try {
                platform.performAction(attempt.action, attempt.timeout);
                return () -> cluster.recordReturn(attempt, null);
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
                return () -> cluster.recordReturn(attempt, e);
            }
        });
    }

    private void awaitMessages() throws InterruptedException {
        int failureCount = inventoryFailureCounts.values().stream().reduce(0, Math::max);
        if (failureCount > 0) {
            // The returns of many moves must not use up the attempts within a short outage.
            var unused = cancellation.await(pollInterval.toNanos() << failureCount, NANOSECONDS);
        }
        runMessages(
                failureCount > 0 || !listStartableClusters().isEmpty()
                        ? Optional.of(Duration.ZERO)
                        : Stream.concat(
                                        clusters.stream()
                                                .filter(HostClusterExecution::needsPolling)
                                                .map(cluster -> pollInterval),
                                        queuedClusters.stream().flatMap(cluster -> cluster.getMaxStartDelay().stream()))
                                .min(Comparator.naturalOrder()));
    }

    private void runMessages(Optional<Duration> timeout) throws InterruptedException {
        scheduler.awaitMessages(timeout).forEach(Runnable::run);
    }
}
