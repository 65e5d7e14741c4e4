package io.roundpack.output;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.Plan;
import java.time.Duration;

/**
 * A feasible plan and what has been proven about it.
 *
 * @param wallTime the time of all commands that worked on the run
 */
public record RunResult(Plan plan, RoundReport lastRound, Stop stop, Duration wallTime) {
    public int getHostCount() {
        return plan.getHostCount();
    }

    /** Returns a number of hosts that every feasible placement needs. */
    public int getLowerBound() {
        return lastRound.lowerBound();
    }

    public int getGap() {
        return getHostCount() - getLowerBound();
    }

    public boolean isOptimal() {
        return getGap() == 0;
    }
}
