package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs whose results are due together, and so share the cores: those of a site, or a single one. Thread-safe. */
public final class StagingGroup implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StagingGroup.class);
    /** A run's last staging may overlap the one before it. */
    private static final int MIN_THREAD_COUNT = 2;

    /** A revision selects a stored plan, so it orders no moves, and its code is warm. */
    private static final int REVISION_DIVISOR = 2;

    private final int coreCount;
    private final boolean revisesResults;
    private final TotalsTrial totalsTrial;
    private final ThreadPoolExecutor executor;
    private final AtomicBoolean hasStartedTrial = new AtomicBoolean();

    // Guarded by this.
    private final Map<Object, Duration> stagingTimes = new HashMap<>();
    /** The runs whose first staging is queued or running. */
    private final Set<Object> unmeasuredRuns = new HashSet<>();

    private Duration finishedTime = Duration.ZERO;
    private Duration totalsTime = Duration.ZERO;

    /** Derives the totals of a site from its staged results, and discards them. */
    public interface TotalsTrial {
        /** Returns false if a run has no result yet. */
        boolean deriveTotals() throws IOException;
    }

    /** @param revisesResults whether limits on the totals may select another plan in each run */
    public StagingGroup(int coreCount, boolean revisesResults, TotalsTrial totalsTrial) {
        this.coreCount = coreCount;
        this.revisesResults = revisesResults;
        this.totalsTrial = totalsTrial;
        int threadCount = Math.max(MIN_THREAD_COUNT, coreCount);
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                /* keepAliveTime= */ 1,
                SECONDS,
                new LinkedBlockingQueue<>(),
                new ThreadFactoryBuilder()
                        .setNameFormat("roundpack-staging-%d")
                        .setDaemon(true)
                        .build(),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.allowCoreThreadTimeOut(true);
    }

    public static StagingGroup createForSingleRun() {
        return new StagingGroup(1, /* revisesResults= */ false, () -> false);
    }

    synchronized Future<?> submitStaging(Object run, Runnable staging) {
        if (!stagingTimes.containsKey(run)) {
            unmeasuredRuns.add(run);
        }
        return executor.submit(staging);
    }

    /** Records what the next output of {@code run} is expected to take. */
    synchronized void recordTime(Object run, Duration stagingTime) {
        stagingTimes.put(run, stagingTime);
        unmeasuredRuns.remove(run);
    }

    /** Records that {@code run} has its result, or has failed. */
    synchronized void removeRun(Object run) {
        finishedTime = finishedTime.plus(stagingTimes.getOrDefault(run, Duration.ZERO));
        stagingTimes.remove(run);
        unmeasuredRuns.remove(run);
    }

    synchronized boolean hasUnmeasuredRun() {
        return !unmeasuredRuns.isEmpty();
    }

    synchronized OutputForecast forecastOutput(Object run, boolean lacksSearch) {
        Duration sum = stagingTimes.values().stream().reduce(Duration.ZERO, Duration::plus);
        Duration max = stagingTimes.values().stream().reduce(Duration.ZERO, Comparators::max);
        return new OutputForecast(
                Comparators.max(stagingTimes.getOrDefault(run, Duration.ZERO), sum.dividedBy(coreCount)),
                totalsTime,
                revisesResults
                        ? Comparators.max(max, sum.plus(finishedTime).dividedBy(coreCount))
                                .dividedBy(REVISION_DIVISOR)
                        : Duration.ZERO,
                lacksSearch);
    }

    /** Times the totals once, as soon as every run has a result. Call it after each staging. */
    void startTotalsTrial() {
        if (!hasUnmeasuredRun() && !hasStartedTrial.getAndSet(true)) {
            executor.execute(this::measureTotals);
        }
    }

    private void measureTotals() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            if (!totalsTrial.deriveTotals()) {
                hasStartedTrial.set(false);
                return;
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // The publication reports a lasting failure.
            LOGGER.info("The trial of the totals has failed", e);
        }
        LOGGER.info("Derived the totals in {} ms", stopwatch.elapsed().toMillis());
        synchronized (this) {
            totalsTime = stopwatch.elapsed();
        }
    }

    /** Interrupts what is still running. */
    @Override
    public void close() {
        executor.shutdownNow();
    }
}
