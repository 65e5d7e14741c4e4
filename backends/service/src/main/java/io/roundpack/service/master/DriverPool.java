package io.roundpack.service.master;

import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The drivers of one leader's open runs, queued or admitted. No method blocks, and none costs time for each run. */
final class DriverPool {
    /** The interval of {@link #handleTick}. */
    static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** How long a large run that is queued after its deadline waits for the memory to get round 0. */
    private static final long LATE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    /** While more runs than this are being closed, the leader is behind, and an admission would make them late. */
    private static final int MAX_CLOSING_COUNT = 128;

    private final DriverContext context;
    /** Written under this lock. The frequent queries do not take it, because in a burst their threads would form a convoy at it. */
    private final Map<String, HostedDriver> drivers = new ConcurrentHashMap<>();

    private final AdmissionQueue<HostedDriver> queue;
    private final ClosingQueue<HostedDriver> closingQueue;
    private boolean stopped;
    private volatile long closingNanos;

    /** @param maxByteCount the memory for the admitted drivers. The runs that are about to be closed get half as much again */
    DriverPool(DriverContext context, long maxByteCount) {
        this.context = context;
        queue = new AdmissionQueue<>(maxByteCount, HostedDriver::getTeam);
        closingQueue = new ClosingQueue<>(maxByteCount / 2);
    }

    /**
     * Queues {@code run} if it is open and has no driver.
     *
     * @param suspected whether the run may be what stopped the previous leader
     */
    synchronized void addRun(RunInfo run, boolean suspected) {
        if (!stopped && run.isOpen() && !drivers.containsKey(run.runId())) {
            HostedDriver driver = new HostedDriver(context, this, run, suspected);
            drivers.put(run.runId(), driver);
            addToQueue(driver);
            admitDrivers();
        }
    }

    Optional<HostedDriver> findDriver(String runId) {
        return Optional.ofNullable(drivers.get(runId));
    }

    boolean isQueued(String runId) {
        return findDriver(runId)
                .filter(driver -> !driver.isWaitingForJob() && isQueued(driver))
                .isPresent();
    }

    private synchronized boolean isQueued(HostedDriver driver) {
        return queue.isQueued(driver) || closingQueue.isQueued(driver);
    }

    Optional<IOException> findLastError(String runId) {
        return findDriver(runId).flatMap(HostedDriver::findLastError);
    }

    int countRuns() {
        return drivers.size();
    }

    synchronized int countQueuedRuns() {
        return queue.countQueuedDrivers() + closingQueue.countQueuedDrivers();
    }

    /** Ends the queued runs that are near their deadlines, and admits runs for the workers and the memory that they need. */
    synchronized void handleTick() {
        long nowNanos = context.ticker().read();
        for (HostedDriver driver : queue.takeTimedOutImprovements(nowNanos)) {
            driver.clearJobRank();
            addToQueue(driver);
        }
        admitDrivers();
        for (HostedDriver driver : queue.takeExpiredDrivers(nowNanos)) {
            driver.markExpired();
            addToClosingQueue(driver, nowNanos);
        }
        closingQueue.takeTimedOutDrivers(nowNanos).forEach(HostedDriver::startClosing);
        admitDrivers();
        queue.takeOutrankedDrivers(context.host().getWorkerCount())
                .forEach(driver -> context.host().withdrawJob(driver.getRunId()));
    }

    /** Lets a queued run commit round 0 without an admission, because the caller is about to cancel it. */
    synchronized void requestInitialRound(String runId) {
        findDriver(runId)
                .filter(driver -> queue.isQueued(driver) && driver.getCommitCount() == 0)
                .ifPresent(driver -> {
                    queue.removeDriver(driver);
                    addToClosingQueue(driver, context.ticker().read());
                    admitDrivers();
                });
    }

    /** Stops all drivers for good, and leaves their runs open. */
    synchronized void stopDrivers() {
        stopped = true;
        List.copyOf(drivers.values()).forEach(HostedDriver::requestStop);
    }

    /** See {@link AdmissionQueue#getClosingNanos}. */
    long getClosingNanos() {
        return closingNanos;
    }

    /** Returns whether {@code driver} may decode its problem. Otherwise it must be queued again. */
    synchronized boolean reserveMemory(HostedDriver driver) {
        return queue.reserveMemory(driver, driver.getByteCount());
    }

    /** Records that {@code driver} has loaded its run or committed a round, and now holds {@code byteCount} bytes. */
    synchronized void recordStep(HostedDriver driver, long byteCount) {
        queue.updateDriver(driver, driver.getRank(), byteCount);
        admitDrivers();
    }

    /** As {@link #recordStep}. Returns false if {@code driver} must yield to a queued run, or has no admission to search. */
    synchronized boolean recordJob(HostedDriver driver, long byteCount) {
        recordStep(driver, byteCount);
        return queue.isAdmitted(driver)
                && !queue.shouldYield(
                        driver, driver.getCommitCount(), context.host().getWorkerCount());
    }

    /** Takes the admission of {@code driver}, which holds no state, and queues it again after {@code delay}. */
    synchronized void requeueDriver(HostedDriver driver, Duration delay) {
        releaseMemory(driver);
        context.executor().accept(delay, () -> {
            synchronized (this) {
                if (driver.equals(drivers.get(driver.getRunId()))) {
                    addToQueue(driver);
                    admitDrivers();
                }
            }
        });
    }

    /** Lets the run get another driver. {@link #releaseMemory} must follow. */
    synchronized void removeDriver(HostedDriver driver) {
        drivers.remove(driver.getRunId(), driver);
    }

    /** Removes {@code driver}, which holds no state, from the queues, and takes its admission. */
    synchronized void releaseMemory(HostedDriver driver) {
        queue.removeDriver(driver);
        closingQueue.removeDriver(driver);
        admitDrivers();
    }

    private void addToClosingQueue(HostedDriver driver, long nowNanos) {
        long deadlineNanos = driver.getDeadlineNanos();
        closingQueue.addDriver(
                driver,
                driver.getByteCount(),
                nowNanos < deadlineNanos ? deadlineNanos : nowNanos + LATE_TIMEOUT_NANOS);
    }

    private void addToQueue(HostedDriver driver) {
        queue.addDriver(
                driver,
                driver.getRank(),
                driver.getCommitCount(),
                driver.getByteCount(),
                driver.getDeadlineNanos(),
                context.ticker().read());
    }

    private void admitDrivers() {
        if (!stopped) {
            closingQueue.admitDrivers().forEach(HostedDriver::startDriver);
            if (closingQueue.countStartedDrivers() <= MAX_CLOSING_COUNT) {
                queue.admitDrivers(
                                context.host().getWorkerCount(),
                                context.ticker().read())
                        .forEach(HostedDriver::startDriver);
            }
            queue.takeBlockedImprovements(context.host().getWorkerCount())
                    .forEach(driver -> context.host().withdrawJob(driver.getRunId()));
            closingNanos = queue.getClosingNanos();
        }
    }
}
