package io.roundpack.check;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * What the proof check of a result may cost: half a second or a third of the run's cost. See journal/result-checks.md.
 *
 * @param wallTime when the check is abandoned
 * @param workTime the greatest estimated time on one core for which it starts
 * @param slotCount the tasks that may run at once
 * @param launchCost the expected delay of a batch job
 */
public record ProofBudget(Duration wallTime, Duration workTime, int slotCount, Duration launchCost) {
    static final Duration MIN_TIME = Duration.ofMillis(500);
    /** A command has no optimizing compiler, so its own threads take several times the estimate. */
    private static final Duration MIN_JOB_TIME = Duration.ofMillis(150);

    private static final int COST_DIVISOR = 3;

    /** Returns the budget after a run that took {@code runWallTime} and {@code runWorkerTime}. */
    public static ProofBudget forRun(Duration runWallTime, Duration runWorkerTime, int slotCount, Duration launchCost) {
        return new ProofBudget(
                Comparators.max(MIN_TIME, runWallTime.dividedBy(COST_DIVISOR)),
                Comparators.max(MIN_TIME, runWorkerTime.dividedBy(COST_DIVISOR)),
                slotCount,
                launchCost);
    }

    /** Returns this budget with at most {@code time} of wall time. */
    public ProofBudget limitWallTime(Duration time) {
        return new ProofBudget(Comparators.min(wallTime, time), workTime, slotCount, launchCost);
    }

    /** Returns a budget that only {@code wallTime} limits. */
    public ProofBudget extendTo(Duration newWallTime) {
        return new ProofBudget(newWallTime, newWallTime.multipliedBy(slotCount), slotCount, launchCost);
    }

    /** Returns what is left after checks with a total of {@code estimate} on one core, of which {@code jobCount} are jobs. */
    ProofBudget deductCheck(Duration estimate, int jobCount) {
        return new ProofBudget(
                wallTime.minus(estimate.dividedBy(slotCount)).minus(launchCost.multipliedBy(jobCount)),
                workTime.minus(estimate),
                slotCount,
                launchCost);
    }

    /** Returns whether a check of {@code estimate} on one core fits as a batch job, and is large enough for one. */
    boolean fitsBatchJob(Duration estimate) {
        return estimate.compareTo(MIN_JOB_TIME) > 0 && fitsCheck(estimate, slotCount, launchCost);
    }

    boolean fitsCheck(Duration estimate, int coreCount, Duration delay) {
        return estimate.compareTo(workTime) <= 0
                && delay.plus(estimate.dividedBy(coreCount)).compareTo(wallTime) < 0;
    }
}
