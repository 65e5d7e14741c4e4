package io.roundpack.deadline;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.roundpack.engine.TimeForecast;
import io.roundpack.runtime.CpuContention;
import io.roundpack.runtime.RunThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a finished result of a recent round in memory while the search runs, and measures how long it takes. If the result of
 * the last round is late, the staged one replaces it. It has no thread between its stagings. Thread-safe.
 */
public final class ResultStager<T> implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultStager.class);
    /** Stagings are at least this part of the remaining time apart, so a long run has about ten. */
    private static final int PAUSE_DIVISOR = 4;

    private final StagingSchedule schedule;
    private final StagingGroup group;
    private final Source<T> source;

    // Guarded by this.
    private final List<Future<?>> stagings = new ArrayList<>();
    private @Nullable T staged;
    private boolean lacksSearch = true;
    private Duration stagingTime = Duration.ZERO;
    /** The number of the staging that built {@link #staged}. The first has number 1. */
    private int stagedNumber;

    private int runningCount;
    private @Nullable Deadline firstStart;
    private Deadline nextStart;
    private Future<?> timer = CompletableFuture.completedFuture(null);
    private boolean isOutdated;
    private boolean hasOvertimeStaging;
    private boolean hasSearchEnded;
    private boolean isStopped;
    private boolean isClosed;

    /** Builds a result that needs only to be written. It writes no file, since it may be abandoned. */
    public interface Builder<T> {
        T buildResult() throws IOException;
    }

    /** Builds the result of the latest round, on a thread of the group. */
    public interface Source<T> extends Builder<T> {
        /** Returns what the result of the latest round will take, if {@code result} has taken {@code time}. */
        default Duration predictTime(T result, Duration time) {
            return time;
        }

        default boolean lacksSearch(T result) {
            return false;
        }
    }

    public ResultStager(StagingSchedule schedule, StagingGroup group, Source<T> source) {
        this.schedule = schedule;
        this.group = group;
        this.source = source;
        nextStart = schedule.getStagingStart();
    }

    /** Call it when there is a first round, and after each one that changes the result. */
    public synchronized void markOutdated() {
        isOutdated = true;
        recordTime();
        scheduleStaging();
    }

    public synchronized RunDeadlines getDeadlines() {
        return schedule.createDeadlines(forecastOutput());
    }

    /** As {@link #getDeadlines}, with the overtime of a run whose staged result lacks a search. */
    public synchronized RunDeadlines getExtendedDeadlines() {
        return schedule.createExtendedDeadlines(forecastOutput());
    }

    public synchronized TimeForecast forecastTime(double slowdown) {
        OutputForecast forecast = forecastOutput();
        Duration regularTime =
                RunDeadlines.getRemainingTime(schedule.createDeadlines(forecast).search());
        Duration extendedTime = RunDeadlines.getRemainingTime(
                schedule.createExtendedDeadlines(forecast).search());
        return new TimeForecast(
                regularTime,
                Optional.of(Comparators.max(Duration.ZERO, extendedTime.minus(regularTime)))
                        .filter(overtime -> forecast.lacksSearch()),
                slowdown);
    }

    public synchronized boolean hasStagedResult(Predicate<T> condition) {
        return staged != null && condition.test(staged);
    }

    /** Stages the latest round at once, and waits for that until the end of the search. */
    public synchronized void awaitLatestStaging() throws InterruptedException {
        if (isOutdated && !isStopped) {
            startStaging();
        }
        waitUntil(
                () -> isStopped || (stagedNumber == stagings.size() && !group.hasUnmeasuredRun()),
                () -> getExtendedDeadlines().search());
    }

    /** Waits for the first staging, if it or another of the group is queued or running. Returns nothing otherwise, or if it fails. */
    public synchronized Optional<T> awaitFirstStaging() throws InterruptedException {
        if (stagings.isEmpty() || !group.hasUnmeasuredRun()) {
            return Optional.empty();
        }
        while (staged == null && !isStopped) {
            wait();
        }
        return Optional.ofNullable(staged);
    }

    /** Waits while the first stagings of the group need the cores of the search: see {@link StagingSchedule#precedesSearch}. */
    public synchronized void awaitCores() throws InterruptedException {
        Duration elapsedTime =
                firstStart == null ? Duration.ZERO : Duration.ofNanos(-firstStart.timeRemaining(NANOSECONDS));
        if (schedule.precedesSearch(elapsedTime)) {
            waitUntil(
                    () -> isStopped || (staged != null && !group.hasUnmeasuredRun()),
                    () -> getExtendedDeadlines().search());
        }
    }

    /**
     * Returns the result of {@code finalBuilder}, or the staged one if only that is complete at the time of publication.
     *
     * @param canReplace whether a staged result is still true at that time
     */
    public T selectResult(Builder<T> finalBuilder, Predicate<T> canReplace) throws IOException, InterruptedException {
        FutureTask<T> task = new FutureTask<>(finalBuilder::buildResult) {
            @Override
            protected void done() {
                synchronized (ResultStager.this) {
                    ResultStager.this.notifyAll();
                }
            }
        };
        RunThreads.EXECUTOR.execute(task);
        try {
            Optional<T> replacement = awaitReplacement(task).filter(canReplace);
            if (replacement.isPresent() && !task.isDone()) {
                LOGGER.warn("The result of the last round is late, so the staged one is published");
                return replacement.get();
            }
            return task.get();
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(cause);
        } finally {
            close();
            task.cancel(true);
        }
    }

    /** Returns the staged result once it is due, unless {@code task} ends first. A result that is late anyway should be that of the last round. */
    private synchronized Optional<T> awaitReplacement(Future<T> task) throws InterruptedException {
        hasSearchEnded = true;
        waitUntil(task::isDone, () -> schedule.getPublication(forecastOutput()));
        Deadline deadline = schedule.estimated().result();
        waitUntil(() -> task.isDone() || staged != null, () -> deadline);
        return Optional.ofNullable(staged).filter(result -> !task.isDone() && !deadline.isExpired());
    }

    /** Starts no further staging, and interrupts those that are running. */
    @Override
    public synchronized void close() {
        isClosed = true;
        isStopped = true;
        timer.cancel(false);
        stagings.forEach(staging -> staging.cancel(true));
        group.removeRun(this);
        notifyAll();
    }

    private OutputForecast forecastOutput() {
        return group.forecastOutput(this, lacksSearch);
    }

    private void recordTime() {
        if (staged != null && !isClosed) {
            group.recordTime(this, source.predictTime(staged, stagingTime));
        }
    }

    /** Starts a staging if one is due, and otherwise checks again later. */
    private synchronized void scheduleStaging() {
        timer.cancel(false);
        Optional<Deadline> start = isOutdated && !isStopped ? selectStart() : Optional.empty();
        if (start.filter(Deadline::isExpired).isPresent()) {
            startStaging();
        } else if (start.isPresent()) {
            CompletableFuture<Boolean> timeout = new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, RunDeadlines.computePollNanos(start.get()), NANOSECONDS);
            var unused = timeout.thenRunAsync(this::scheduleStaging, RunThreads.EXECUTOR);
            timer = timeout;
        }
    }

    private void startStaging() {
        isOutdated = false;
        runningCount++;
        firstStart = stagings.isEmpty() ? getNow() : firstStart;
        hasOvertimeStaging |= !stagings.isEmpty() && getDeadlines().search().isExpired();
        int number = stagings.size() + 1;
        stagings.add(group.submitStaging(this, () -> stageResult(number)));
    }

    /** Returns nothing while the result of the last round needs the cores, or a running staging decides. */
    private Optional<Deadline> selectStart() {
        if (stagings.isEmpty()) {
            // After an early end of the search, a first staging still protects its result.
            return Optional.of(nextStart);
        } else if (hasSearchEnded || staged == null) {
            return Optional.empty();
        }
        OutputForecast forecast = forecastOutput();
        Deadline end = schedule.createDeadlines(forecast).search();
        Deadline latestStart = end.offset(-stagingTime.toNanos() / 2, NANOSECONDS);
        if (runningCount == 0 && Comparators.max(nextStart, getNow()).isBefore(latestStart)) {
            return Optional.of(nextStart);
        }
        // In the overtime, a staging takes the place of the last result, and ends the search if it is executable.
        boolean hasOvertime =
                end.isBefore(schedule.createExtendedDeadlines(forecast).search());
        return hasOvertime && (runningCount == 0 || !hasOvertimeStaging) ? Optional.of(end) : Optional.empty();
    }

    private void stageResult(int number) {
        try {
            Duration startWorkerTime = CpuContention.measureWorkerTime();
            Deadline start = getNow();
            CpuContention startCounts = CpuContention.readCounts();
            T result = source.buildResult();
            Duration elapsedTime = Duration.ofNanos(-start.timeRemaining(NANOSECONDS));
            // The last result shares its cores with no search.
            Duration workerWait = CpuContention.readCounts()
                    .computeWorkerWait(
                            startCounts, CpuContention.measureWorkerTime().minus(startWorkerTime));
            recordResult(result, number, elapsedTime.minus(Comparators.min(workerWait, elapsedTime)));
        } catch (IOException | RuntimeException | Error e) {
            recordFailure(e);
            return;
        }
        if (!getExtendedDeadlines().search().isExpired()) {
            group.startTotalsTrial();
        }
    }

    private synchronized void recordResult(T result, int number, Duration time) {
        runningCount--;
        if (number > stagedNumber) {
            staged = result;
            lacksSearch = source.lacksSearch(result);
            stagedNumber = number;
            stagingTime = time;
            recordTime();
        }
        Duration remainingTime = RunDeadlines.getRemainingTime(getDeadlines().search());
        LOGGER.info(
                "Staged a result in {} ms. The search has {} ms left, and the writes are expected to take {} ms",
                time.toMillis(),
                remainingTime.toMillis(),
                schedule.writeTime().toMillis());
        // The search keeps at least half of this core.
        nextStart = getNow().offset(
                        Comparators.max(time, remainingTime.dividedBy(PAUSE_DIVISOR))
                                .toNanos(),
                        NANOSECONDS);
        scheduleStaging();
        notifyAll();
    }

    /** The result of the last round reports a lasting failure. */
    private synchronized void recordFailure(Throwable failure) {
        if (!isStopped) {
            LOGGER.info("No further result is staged", failure);
            group.recordTime(this, stagingTime);
        }
        isStopped = true;
        notifyAll();
    }

    /** Returns the present instant on the clock of the schedule. */
    private Deadline getNow() {
        Deadline result = schedule.estimated().result();
        return result.offset(-result.timeRemaining(NANOSECONDS), NANOSECONDS);
    }

    /** The other runs of the group change {@code condition} and {@code deadline} without a notification. */
    private void waitUntil(BooleanSupplier condition, Supplier<Deadline> deadline) throws InterruptedException {
        while (!condition.getAsBoolean() && !deadline.get().isExpired()) {
            NANOSECONDS.timedWait(
                    this, Math.min(RunDeadlines.POLL_NANOS, deadline.get().timeRemaining(NANOSECONDS)));
        }
    }
}
