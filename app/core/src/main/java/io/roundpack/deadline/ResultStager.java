package io.roundpack.deadline;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.grpc.Deadline;
import io.roundpack.runtime.RunThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a finished result of a recent round in memory while the search runs, and measures how long it takes. If the result of
 * the last round is late, an equivalent staged one replaces it. Thread-safe.
 */
public final class ResultStager<T> implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultStager.class);

    private final StagingSchedule schedule;
    private final Builder<T> stagedBuilder;

    // Guarded by this.
    private @Nullable T staged;
    private Duration stagingTime = Duration.ZERO;
    private boolean isOutdated;
    private boolean hasAttempted;
    private boolean hasSearchEnded;
    private boolean isClosed;

    /** Builds a result that needs only to be written. It writes no file, since it may be abandoned. */
    public interface Builder<T> {
        T buildResult() throws IOException;
    }

    /** @param stagedBuilder builds the result of the latest round, on a thread of this stager */
    public ResultStager(StagingSchedule schedule, Builder<T> stagedBuilder) {
        this.schedule = schedule;
        this.stagedBuilder = stagedBuilder;
    }

    public void startStaging() {
        RunThreads.EXECUTOR.execute(this::stageResults);
    }

    /** Call it when there is a first round, and after each one that changes the result. */
    public synchronized void markOutdated() {
        isOutdated = true;
        notifyAll();
    }

    public synchronized RunDeadlines getDeadlines() {
        return schedule.createDeadlines(stagingTime);
    }

    /** Returns the time that is left for the search. It first waits for a staging that {@link StagingSchedule#precedesSearch}. */
    public synchronized Duration awaitSearchTime() throws InterruptedException {
        if (schedule.precedesSearch()) {
            waitUntil(() -> hasAttempted || isClosed, getDeadlines().search());
        }
        return RunDeadlines.getRemainingTime(getDeadlines().search());
    }

    /**
     * Returns the result of {@code finalBuilder}, or the staged one if only that is complete at the time of publication.
     *
     * @param canReplace whether a staged result is still true at that time, and as good as that of the last round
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
            synchronized (this) {
                hasSearchEnded = true;
                waitUntil(task::isDone, schedule.getPublication());
                Deadline deadline = schedule.estimated().result();
                waitUntil(() -> task.isDone() || staged != null, deadline);
                // A result that is late anyway should be that of the last round.
                if (!task.isDone() && staged != null && !deadline.isExpired() && canReplace.test(staged)) {
                    LOGGER.warn("The result of the last round is late, so the staged one is published");
                    return staged;
                }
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

    /** Starts no further staging. */
    @Override
    public synchronized void close() {
        isClosed = true;
        notifyAll();
    }

    private void stageResults() {
        try {
            Deadline start = schedule.getStagingStart();
            while (awaitTurn(start)) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                recordResult(stagedBuilder.buildResult(), stopwatch.elapsed());
                // The search keeps at least half of this core.
                start = start.offset(stopwatch.elapsed().toNanos() - start.timeRemaining(NANOSECONDS), NANOSECONDS);
            }
        } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
            // The result of the last round reports a lasting failure.
            LOGGER.info("No further result is staged", e);
        } finally {
            synchronized (this) {
                hasAttempted = true;
                notifyAll();
            }
        }
    }

    /** Returns false instead once the last round's result needs the cores. After an early end of the search, a first staging still protects it. */
    private synchronized boolean awaitTurn(Deadline start) throws InterruptedException {
        Deadline end = getDeadlines().search().offset(-stagingTime.toNanos() / 2, NANOSECONDS);
        waitUntil(() -> isClosed, start.minimum(end));
        waitUntil(() -> isClosed || isOutdated, end);
        isOutdated = false;
        return !isClosed && !end.isExpired() && !(hasSearchEnded && hasAttempted);
    }

    private synchronized void recordResult(T result, Duration time) {
        LOGGER.info(
                "Staged a result in {} ms. Its writes are expected to take {} ms",
                time.toMillis(),
                schedule.writeTime().toMillis());
        staged = result;
        stagingTime = hasAttempted ? time : schedule.extrapolateFirstStaging(time);
        hasAttempted = true;
        notifyAll();
    }

    private void waitUntil(BooleanSupplier condition, Deadline deadline) throws InterruptedException {
        while (!condition.getAsBoolean() && !deadline.isExpired()) {
            NANOSECONDS.timedWait(this, deadline.timeRemaining(NANOSECONDS));
        }
    }
}
