package io.roundpack.engine;

import com.google.common.base.Ticker;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.roundpack.records.ledger.RoundTimings;
import io.roundpack.search.Refinement.Reserve;
import io.roundpack.search.WorkBudget;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Measures rounds and predicts how long the next one takes. Predictions set only a job's time limit and the budgets
 * just before the deadline or the limit on worker time, so they cannot change any earlier round.
 */
final class RoundClock {
    /** A round is planned for this share of the remaining time, which leaves room for slow and retried tasks. */
    private static final double DEADLINE_SHARE = 0.5;
    /** A phase's first round is shortened to this share. Its code is cold and its speed unknown, and a late task yields nothing. */
    private static final double FIRST_DEADLINE_SHARE = 0.25;
    /** The refinement's first round may withhold this share of the time limit, even if all its rounds together get less. */
    private static final double MAX_FIRST_REFINEMENT_SHARE = 0.5;
    /** A round is planned for this share of the remaining worker time, which leaves room for duplicate attempts. */
    private static final double WORKER_TIME_SHARE = 0.6;

    private static final double INITIAL_NANOS_PER_UNIT = 2;

    /** A job may take this multiple of its predicted time. */
    private static final double TIME_LIMIT_FACTOR = 10;
    /** Covers cold JVMs, expired leases and restarted workers. */
    private static final long TIME_LIMIT_BASE_NANOS = Duration.ofSeconds(60).toNanos();

    private static final long MIN_RESERVE_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MIN_SEARCH_NANOS = Duration.ofMillis(50).toNanos();

    /** A longer launch or commit may be a stall or a full queue, which must not end a run with much time left. */
    private static final long MAX_ORDINARY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    private final Ticker ticker;
    private final long startNanos;
    private long timeLimitNanos;
    /** The part of a forecast's overtime that {@link #timeLimitNanos} does not include. */
    private long overtimeNanos;

    private boolean allowsOvertime;
    private boolean isInOvertime;

    private final RunLimits limits;
    private final long maxWorkerNanos;
    private final long configuredLaunchNanos;
    private long measurementStartNanos;

    /** The last round of this driver, which may run on other machines than the one before it. */
    private RoundTimings last = RoundTimings.getDefaultInstance();

    private long launchNanos;
    /** How long the first job waited for a slot. The first of the reserved rounds has the same priority, and may wait as long. */
    private long firstLaunchNanos;

    private long finishNanos;
    private double nanosPerUnit = INITIAL_NANOS_PER_UNIT;
    private boolean hasMeasuredSpeed;
    private int timeoutCount;
    private long refinementNanos;
    private long refinementWorkerNanos;

    RoundClock(Ticker ticker, long startNanos, RunLimits limits, Duration launchCost) {
        this.ticker = ticker;
        this.startNanos = startNanos;
        this.measurementStartNanos = startNanos;
        this.timeLimitNanos = TimeUnit.NANOSECONDS.convert(limits.timeLimit());
        this.limits = limits;
        this.maxWorkerNanos = limits.maxWorkerTime().toNanos();
        this.configuredLaunchNanos = launchCost.toNanos();
        this.launchNanos = configuredLaunchNanos;
    }

    /** Returns the time since the previous call, or since the start. */
    long measureElapsedNanos() {
        long previousNanos = measurementStartNanos;
        measurementStartNanos = ticker.read();
        return measurementStartNanos - previousNanos;
    }

    void applyForecast(TimeForecast forecast) {
        long maxNanos = TimeUnit.NANOSECONDS.convert(limits.timeLimit());
        timeLimitNanos = Math.min(
                maxNanos,
                Math.max(
                        0,
                        LongMath.saturatedAdd(
                                ticker.read() - startNanos, TimeUnit.NANOSECONDS.convert(forecast.remainingTime()))));
        overtimeNanos = Math.min(
                TimeUnit.NANOSECONDS.convert(forecast.overtime().orElse(Duration.ZERO)),
                LongMath.saturatedSubtract(maxNanos, timeLimitNanos));
        allowsOvertime = forecast.overtime().isPresent();
        isInOvertime = false;
        if (!hasMeasuredSpeed) {
            nanosPerUnit = INITIAL_NANOS_PER_UNIT * forecast.slowdown();
        }
    }

    /** Returns whether only the overtime allows another round. It releases the reserve of the refinement. */
    boolean needsOvertime() {
        releaseReserve();
        return allowsOvertime && getSearchNanos() == 0;
    }

    void enterOvertimeIfNeeded() {
        if (needsOvertime()) {
            isInOvertime = true;
            timeLimitNanos += overtimeNanos;
            overtimeNanos = 0;
        }
    }

    /** Withholds from both limits what the rounds of {@code reserve} need to run with their whole budget. */
    void reserveRounds(Reserve reserve, int workerCount) {
        int roundCount = reserve.roundCount();
        long budget = reserve.budget();
        int slotCount = reserve.slotCount();
        // The last of them is planned for only a share of what remains, and the first runs cold code.
        double budgetCount = roundCount == 0 ? 0 : roundCount + 1 / DEADLINE_SHARE;
        double budgetNanos = predictNanos(budget, slotCount, workerCount);
        double overheadNanos = launchNanos + getCommitReserveNanos();
        double firstRoundNanos = firstLaunchNanos + overheadNanos + budgetNanos / DEADLINE_SHARE;
        double allRoundsNanos = firstLaunchNanos + roundCount * overheadNanos + budgetCount * budgetNanos;
        refinementNanos = roundCount == 0
                ? 0
                : (long) Math.max(
                        Math.min(MAX_FIRST_REFINEMENT_SHARE * timeLimitNanos, firstRoundNanos),
                        Math.min(reserve.maxShare() * timeLimitNanos, allRoundsNanos));
        refinementWorkerNanos =
                (long) Math.min(reserve.maxShare() * maxWorkerNanos, budgetCount * predictNanos(budget, slotCount, 1));
    }

    void releaseReserve() {
        reserveRounds(Reserve.NONE, 1);
    }

    private long getCommitReserveNanos() {
        return Math.max(MIN_RESERVE_NANOS, 2 * finishNanos);
    }

    /** Returns the time left for a job, after a reserve for its merge and commit. */
    private long getRemainingNanos() {
        long nanos = timeLimitNanos - (ticker.read() - startNanos) - refinementNanos;
        // In the overtime, a commit that comes too late loses nothing.
        return nanos
                - Math.min(
                        getCommitReserveNanos(),
                        isInOvertime ? Math.max(MIN_RESERVE_NANOS, nanos / 2) : Long.MAX_VALUE);
    }

    /** Returns the time left for tasks, or zero if it is too short for another round. */
    long getSearchNanos() {
        long remainingNanos = getRemainingNanos();
        // The job's time limit protects the deadline if the launch is as slow again.
        long maxLaunchNanos = Longs.max(configuredLaunchNanos, MAX_ORDINARY_DELAY_NANOS, remainingNanos / 2);
        long searchNanos = remainingNanos - Math.min(launchNanos, maxLaunchNanos);
        return searchNanos < MIN_SEARCH_NANOS ? 0 : searchNanos;
    }

    /**
     * Returns the greatest budget with which {@code slotCount} slots are expected to finish before the deadline.
     *
     * @param firstBudget what the round needs if no task of its phase has completed, or else 0
     */
    long getAffordableBudget(int slotCount, int workerCount, long firstBudget) {
        // A backend without workers is expected to get all that it needs.
        double maxBudget = getSearchNanos() / predictNanos(1, slotCount, workerCount == 0 ? slotCount : workerCount);
        double share = firstBudget > DEADLINE_SHARE * maxBudget ? FIRST_DEADLINE_SHARE : DEADLINE_SHARE;
        return Math.max(1, (long) (share * maxBudget));
    }

    /** Returns whether a run that has used {@code workerNanos} may have another round. */
    boolean hasWorkerTime(long workerNanos) {
        return limits.hasWorkerTime(workerNanos + refinementWorkerNanos);
    }

    /** Returns the greatest budget with which {@code slotCount} slots are expected to fit the remaining worker time. */
    long getWorkerTimeBudget(int slotCount, long workerNanos) {
        return Math.max(1, (long) (WORKER_TIME_SHARE
                * (maxWorkerNanos - refinementWorkerNanos - workerNanos)
                / predictNanos(1, slotCount, 1)));
    }

    /** Returns a job's time limit. It doubles with each consecutive timeout, so any healthy cluster makes progress. */
    Duration getJobTimeLimit(long budget, int slotCount, int workerCount, boolean lacksResult) {
        double predictedNanos = launchNanos + Math.max((double) budget, predictNanos(budget, slotCount, workerCount));
        double limitNanos = Math.scalb(TIME_LIMIT_BASE_NANOS + TIME_LIMIT_FACTOR * predictedNanos, timeoutCount);
        long remainingNanos = getRemainingNanos() + (lacksResult ? overtimeNanos : 0);
        return Duration.ofNanos(Math.max(1, Math.min(remainingNanos, (long) limitNanos)));
    }

    /** Returns by how much a job could exceed {@code timeLimit} and still be committed before the deadline. */
    Duration getTimeAfter(Duration timeLimit) {
        return Duration.ofNanos(Math.max(0, getRemainingNanos() - timeLimit.toNanos()));
    }

    private double predictNanos(long budget, int slotCount, int workerCount) {
        return nanosPerUnit * budget * Math.ceil((double) Math.max(1, slotCount) / Math.max(1, workerCount));
    }

    /** Updates the predictions from a round whose job had {@code timedOut} or not. */
    void recordRound(RoundTimings timings, int completeTaskCount, boolean timedOut) {
        if (last.getWorkerCount() == 0) {
            firstLaunchNanos = Math.max(0, timings.getLaunchNanos() - configuredLaunchNanos);
        }
        // One slow launch, such as the one that waited for the workers to start, predicts nothing.
        launchNanos = Math.max(configuredLaunchNanos, Math.min(last.getLaunchNanos(), timings.getLaunchNanos()));
        long maxFinishNanos = Math.max(MAX_ORDINARY_DELAY_NANOS, 2 * (last.getMergeNanos() + last.getCommitNanos()));
        finishNanos = Math.max(
                finishNanos * 7 / 8, Math.min(maxFinishNanos, timings.getMergeNanos() + timings.getCommitNanos()));
        if (completeTaskCount > 0) {
            hasMeasuredSpeed = true;
            // The previous estimate counts as 10 ms of work per task, which damps the fixed costs of tiny tasks.
            double priorUnits = completeTaskCount * (WorkBudget.UNITS_PER_SECOND / 100.0);
            nanosPerUnit = Math.max(
                    0.5, (timings.getTaskNanos() + nanosPerUnit * priorUnits) / (timings.getWorkUnits() + priorUnits));
        }
        timeoutCount = timedOut ? timeoutCount + 1 : 0;
        last = timings;
    }
}
