package io.roundpack.engine;

import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.EstimatesRecord;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RefinementRecord;
import io.roundpack.records.ledger.RoundTimings;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.search.Estimates;
import io.roundpack.search.TreeProgress;
import io.roundpack.store.BlobId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * One committed round. The node counts, {@code totalCompleteTaskCount}, {@code totalWallTime} and {@code
 * totalWorkerTime} are totals since round 0; the other counts and times are of this round.
 *
 * @param cutShort whether a task did not complete, so that its subtrees carried over unsearched
 * @param stateDigest in hexadecimal; no timing and no attempt affects it
 * @param workUnits the work of the complete tasks
 * @param taskTime the run time of the attempts that supplied the results
 * @param workerCount the lesser of the run's slots and the backend's workers
 * @param totalWallTime the time during which a driver was running
 * @param totalWorkerTime the busy time of all attempts, failed and duplicate ones included
 * @param refinement the default instance until a round has refined the incumbent
 */
public record RoundReport(
        int round,
        int incumbentObjective,
        int lowerBound,
        int taskCount,
        long totalCompleteTaskCount,
        AttemptCounts attempts,
        long mainNodeCount,
        long boundNodeCount,
        long openSubtreeCount,
        long frontierBytes,
        boolean cutShort,
        boolean shortenedForDeadline,
        String stateDigest,
        Phases phases,
        long workUnits,
        Duration taskTime,
        int workerCount,
        Duration totalWallTime,
        Duration totalWorkerTime,
        List<TaskKindRecord> taskKinds,
        Estimates estimates,
        RefinementRecord refinement) {

    /**
     * The attempts of a round.
     *
     * @param failed those that threw or whose worker was lost
     */
    public record AttemptCounts(int total, int failed, int speculative) {}

    /**
     * The parts of a round's wall time.
     *
     * @param launch from the job's submission to its first dispatch
     * @param input the mean time for which a busy worker waited for shared inputs
     * @param search the mean time for which a busy worker ran the attempts that supplied results
     * @param waitForLastTask the rest of the job
     * @param commit the part of the <em>previous</em> round's commit that this round's job did not overlap
     */
    public record Phases(
            Duration plan,
            Duration launch,
            Duration input,
            Duration search,
            Duration waitForLastTask,
            Duration merge,
            Duration commit) {}

    public static RoundReport fromManifest(Manifest manifest) {
        RoundTimings timings = manifest.getTimings();
        return new RoundReport(
                manifest.getRound(),
                manifest.getIncumbentObjective(),
                manifest.getLowerBound(),
                manifest.getTaskCount(),
                manifest.getCompleteTaskCount(),
                new AttemptCounts(
                        timings.getAttemptCount(),
                        timings.getFailedAttemptCount(),
                        timings.getSpeculativeAttemptCount()),
                manifest.getMainNodeCount(),
                manifest.getBoundNodeCount(),
                manifest.getOpenSubtreeCount(),
                manifest.getFrontierList().stream()
                        .mapToLong(BlobReference::getSize)
                        .sum(),
                manifest.getCutShort(),
                timings.getShortenedForDeadline(),
                new BlobId(manifest.getStateDigest()).toString(),
                new Phases(
                        Duration.ofNanos(timings.getPlanNanos()),
                        Duration.ofNanos(timings.getLaunchNanos()),
                        Duration.ofNanos(timings.getInputNanos()),
                        Duration.ofNanos(timings.getSearchNanos()),
                        Duration.ofNanos(timings.getWaitNanos()),
                        Duration.ofNanos(timings.getMergeNanos()),
                        Duration.ofNanos(timings.getCommitNanos())),
                timings.getWorkUnits(),
                Duration.ofNanos(timings.getTaskNanos()),
                timings.getWorkerCount(),
                Duration.ofNanos(timings.getTotalWallNanos()),
                Duration.ofNanos(timings.getTotalWorkerNanos()),
                manifest.getTaskKindsList(),
                decodeEstimates(manifest.getEstimates()),
                manifest.getRefinement());
    }

    private static Estimates decodeEstimates(EstimatesRecord record) {
        return new Estimates(
                record.hasRelaxationValue() ? OptionalDouble.of(record.getRelaxationValue()) : OptionalDouble.empty(),
                record.getRemainingTreeWork() > 0
                        ? Optional.of(new TreeProgress(record.getUsedTreeWork(), record.getRemainingTreeWork()))
                        : Optional.empty());
    }

    /** Returns nothing until a task of the refinement has completed for the incumbent. */
    public OptionalInt findRefinementObjective() {
        return refinement.getContent().getSize() > 0 ? OptionalInt.of(refinement.getObjective()) : OptionalInt.empty();
    }

    /** Returns the objective of the result that the refinement selects, or else that of the incumbent. */
    public int getDeliveredObjective() {
        return refinement.getDeliveredObjective() == 0 ? incumbentObjective : refinement.getDeliveredObjective();
    }

    /** Returns whether this round has another plan or bound than {@code previous}, or the first result of the search. */
    public boolean changesResult(RoundReport previous) {
        return incumbentObjective != previous.incumbentObjective
                || lowerBound != previous.lowerBound
                || !refinement.equals(previous.refinement)
                || (totalCompleteTaskCount > 0 && previous.totalCompleteTaskCount == 0);
    }

    public boolean isOptimal() {
        return lowerBound >= incumbentObjective;
    }

    /** Returns the nodes of all trees since round 0. */
    public long getNodeCount() {
        return mainNodeCount + boundNodeCount;
    }

    /** Returns the wall time of this round. */
    public Duration getWallTime() {
        return Stream.of(
                        phases.plan,
                        phases.launch,
                        phases.input,
                        phases.search,
                        phases.waitForLastTask,
                        phases.merge,
                        phases.commit)
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Returns {@code taskTime} as a share of the workers' time in this round. */
    public double getUtilization() {
        double availableNanos = (double) workerCount * getWallTime().toNanos();
        return availableNanos == 0 ? 0 : Math.min(1, taskTime.toNanos() / availableNanos);
    }

    /** Returns whether this round lost tasks, and yet counts as a completed round of the refinement after {@code previous}. */
    public boolean isCountedPartialRound(RoundReport previous) {
        return cutShort && refinement.getCompletedRoundCount() > previous.refinement.getCompletedRoundCount();
    }

    /** Returns whether a task of the search completed in this round, which follows {@code previous}. Those of the refinement do not count. */
    public boolean hasSearchResult(RoundReport previous) {
        return totalCompleteTaskCount > previous.totalCompleteTaskCount && !refinement.getOwnRound();
    }
}
