package io.roundpack.check;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * What the proof check of a result may cost.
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
    private static final Duration MIN_JOB_TIMEOUT = Duration.ofSeconds(5);
    private static final int JOB_TIMEOUT_FACTOR = 4;

    /** Returns a budget that only the time to the deadline limits. */
    public static ProofBudget forDeadline(Duration remainingTime, int slotCount, Duration launchCost) {
        return new ProofBudget(remainingTime, remainingTime.multipliedBy(slotCount), slotCount, launchCost);
    }

    /**
     * Returns this budget for a run that has used {@code usedTime} of the {@code maxTime} that its workers may take. A
     * run that has reached its limit still gets half a second or a third of {@code usedTime}.
     */
    public ProofBudget limitWorkerTime(Duration usedTime, Duration maxTime) {
        Duration allowance =
                Collections.max(List.of(maxTime.minus(usedTime), usedTime.dividedBy(COST_DIVISOR), MIN_TIME));
        return new ProofBudget(wallTime, Comparators.min(workTime, allowance), slotCount, launchCost);
    }

    /** Returns after how long a batch job for a check of {@code estimate} on one core is taken to have no workers. */
    Duration computeJobTimeout(Duration estimate) {
        return launchCost
                .plus(estimate.dividedBy(slotCount))
                .multipliedBy(JOB_TIMEOUT_FACTOR)
                .plus(MIN_JOB_TIMEOUT);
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
