package io.roundpack.check;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * What the proof check of a result may cost.
 *
 * @param wallTime when the check is abandoned
 * @param workTime the time that the workers may spend on it. The command's own process is no worker
 * @param slotCount the tasks that may run at once
 * @param launchCost the expected delay of a batch job
 */
public record ProofBudget(Duration wallTime, Duration workTime, int slotCount, Duration launchCost) {
    private static final Duration MIN_WORK_TIME = Duration.ofMillis(500);
    private static final int COST_DIVISOR = 3;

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
                Collections.max(List.of(maxTime.minus(usedTime), usedTime.dividedBy(COST_DIVISOR), MIN_WORK_TIME));
        return new ProofBudget(wallTime, Comparators.min(workTime, allowance), slotCount, launchCost);
    }

    /** Returns whether a batch job can start in time. */
    boolean allowsJob() {
        return launchCost.compareTo(wallTime) < 0;
    }

    Duration computeJobTimeLimit() {
        return Comparators.min(wallTime, launchCost.plus(workTime.dividedBy(slotCount)));
    }
}
