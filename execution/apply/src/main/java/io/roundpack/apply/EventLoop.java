package io.roundpack.apply;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.roundpack.apply.HostClusterExecution.Phase;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs all clusters in one thread, in cycles: take the returns of the driver, read one inventory, let each cluster decide, sync the
 * journal, and only then call the driver. So each decision follows an inventory that began after every return that it counts on.
 */
final class EventLoop {
    private static final int MAX_INVENTORY_ATTEMPTS = 6;
    /** Reading this many rows takes a few milliseconds, which is what one move may cost. */
    private static final int ROWS_PER_REUSE = 100;

    /** Makes events durable. */
    interface EventStore {
        void appendEvents(List<ApplyEvent> events) throws IOException;
    }

    private final List<HostClusterExecution> clusters;
    private final Platform platform;
    private final Replanner replanner;
    private final OptionalInt maxMoves;
    private final Duration pollInterval;

    /** What other threads leave for this one. */
    private final BlockingQueue<Runnable> messages = new LinkedBlockingQueue<>();

    private final ExecutorService executor = Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("apply-%d").build());
    private final Map<HostClusterExecution, Integer> inventoryFailureCounts = new HashMap<>();
    private final CountDownLatch cancellation = new CountDownLatch(1);

    /** How many further moves may start on the last inventory, and until which {@link System#nanoTime}. */
    private int reuseCount;

    private long reuseEndNanos;

    /** {@code maxMoves} limits the moves of all clusters and all their plans. */
    EventLoop(
            List<HostClusterExecution> clusters,
            Platform platform,
            Replanner replanner,
            OptionalInt maxMoves,
            Duration pollInterval) {
        this.clusters = clusters;
        this.platform = platform;
        this.replanner = replanner;
        this.maxMoves = maxMoves;
        this.pollInterval = pollInterval;
    }

    void cancel() {
        cancellation.countDown();
        replanner.cancel();
        messages.add(() -> {});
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
            executor.shutdownNow();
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
        while (reuseCount > 0 && reuseEndNanos - System.nanoTime() > 0 && !isCancelled()) {
            int startedCount = clusters.stream()
                    .mapToInt(HostClusterExecution::startWaitingMoves)
                    .sum();
            reuseCount -= startedCount;
            if (startedCount > 0 || clusters.stream().noneMatch(HostClusterExecution::hasWaitingMoves)) {
                return startedCount > 0;
            }
            // The return of a host's change frees no slot, and must not end the reuse.
            runMessages(messages.poll(reuseEndNanos - System.nanoTime(), NANOSECONDS));
        }
        return false;
    }

    private void advanceClusters(ApplyListener listener) throws InterruptedException {
        List<HostClusterExecution> activeClusters =
                clusters.stream().filter(HostClusterExecution::needsInventory).toList();
        if (!activeClusters.isEmpty()) {
            Instant time = Instant.now();
            long startNanos = System.nanoTime();
            reuseCount = 0;
            try {
                Platform.Inventory inventory = platform.readInventory();
                for (HostClusterExecution cluster : activeClusters) {
                    try {
                        cluster.advance(inventory, time, isCancelled());
                        inventoryFailureCounts.remove(cluster);
                    } catch (BadInputException e) {
                        recordFailure(List.of(cluster), e, listener);
                    }
                }
                if (inventoryFailureCounts.isEmpty()) {
                    reuseCount = inventory.workloads().stream()
                                    .mapToInt(workload -> workload.getVms().size())
                                    .sum()
                            / ROWS_PER_REUSE;
                    reuseEndNanos = 2 * System.nanoTime() - startNanos;
                }
            } catch (IOException | BadInputException e) {
                recordFailure(activeClusters, e, listener);
            }
        }
        clusters.forEach(HostClusterExecution::advanceWithoutInventory);
    }

    /** A refusal of the first inventory is due to the setup. A later one may be due to a state that passes. */
    private void recordFailure(List<HostClusterExecution> failedClusters, Exception failure, ApplyListener listener) {
        String message = String.valueOf(failure.getMessage());
        boolean isRepeated = false;
        for (HostClusterExecution cluster : failedClusters) {
            int failureCount = inventoryFailureCounts.merge(cluster, 1, Integer::sum);
            if (failureCount >= MAX_INVENTORY_ATTEMPTS
                    || isCancelled()
                    || (failure instanceof BadInputException && !cluster.hasBegun())) {
                inventoryFailureCounts.remove(cluster);
                cluster.abandonInventory(message);
            } else {
                isRepeated = true;
                if (failure instanceof BadInputException && failureCount > 1) {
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
            int committedCount = clusters.stream()
                    .mapToInt(HostClusterExecution::countCommittedMoves)
                    .sum();
            OptionalInt remainingMoves = maxMoves.stream()
                    .map(limit -> Math.max(0, limit - committedCount))
                    .findFirst();
            Optional<Duration> remainingTime = cluster.getRemainingTime();
            cluster.createReplanInput()
                    .ifPresent(workload -> executor.execute(() -> {
                        try {
                            Replanner.NumberedResult result =
                                    replanner.solveWorkload(workload, cluster.bound, remainingMoves, remainingTime);
                            messages.add(() -> cluster.adoptPlan(result, isCancelled()));
                        } catch (IOException | InterruptedException | RuntimeException | Error e) {
                            messages.add(() -> cluster.rejectPlan(e));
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
        executor.execute(() -> {
            try {
                platform.performAction(attempt.action, attempt.timeout);
                messages.add(() -> cluster.recordReturn(attempt, null));
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
                messages.add(() -> cluster.recordReturn(attempt, e));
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
                failureCount > 0
                        ? messages.poll()
                        : clusters.stream().anyMatch(HostClusterExecution::needsPolling)
                                ? messages.poll(pollInterval.toNanos(), NANOSECONDS)
                                : messages.take());
    }

    /** Runs {@code first} and all further messages that have arrived. */
    private void runMessages(@Nullable Runnable first) {
        List<Runnable> received = new ArrayList<>();
        Optional.ofNullable(first).ifPresent(received::add);
        messages.drainTo(received);
        received.forEach(Runnable::run);
    }
}
