package io.roundpack.report;

import io.roundpack.check.CheckedBound;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.search.Estimates;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Everything that a report shows.
 *
 * @param stopReason as in result.json
 * @param caveats the limits of the result's claims
 * @param rounds all committed rounds, from round 0
 */
public record RunReport(
        String runId,
        String stopReason,
        Outcome outcome,
        Plan plan,
        Optional<MoveSummary> moves,
        CheckedBound bound,
        List<String> caveats,
        RootBound rootBound,
        List<Round> rounds,
        Duration workerTime,
        Optional<TreeForecast> treeForecast) {
    /**
     * The bound that was proven without branching.
     *
     * @param itemPrices the price of each item; empty unless {@code argument} is {@code PRICES}
     * @param totalPenalty what the subset-row cuts deduct from the sum of {@code itemPrices}
     */
    public record RootBound(int hostCount, Argument argument, List<Long> itemPrices, long totalPenalty) {}

    /** What a bound rests on. */
    public enum Argument {
        /** keep_on, pins and --min-hosts. */
        REQUIRED_HOSTS,
        VOLUME,
        ANTI_AFFINITY_GROUP,
        PRICES,
        POOL,
        /** Totals and prices that no counts of the host types satisfy. */
        HOST_TYPES,
        /** Any argument about the relaxation of spread groups and restarts, if that adds items or hosts. */
        FAILURE_RULES
    }

    /**
     * One committed round.
     *
     * @param endTime the run's wall time when the round ended
     * @param launchTime the time until its first task started
     * @param searchTime the mean time for which a worker searched; the rest of the round is waiting and merging
     */
    public record Round(
            int number,
            int hostCount,
            int lowerBound,
            int taskCount,
            int failedAttemptCount,
            int speculativeAttemptCount,
            boolean cutShort,
            Duration launchTime,
            Duration searchTime,
            Duration endTime,
            List<TaskKindRecord> taskKinds,
            Estimates estimates) {}

    Round getLastRound() {
        return rounds.get(rounds.size() - 1);
    }
}
