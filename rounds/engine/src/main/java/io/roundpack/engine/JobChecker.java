package io.roundpack.engine;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.store.WriteRejectedException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rejects the jobs whose results must not be merged, and counts the rounds that failed tasks keep from advancing the run. */
final class JobChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobChecker.class);
    /** Each round retries its tasks on several workers, so this many in a row indicate a deterministic error. */
    private static final int MAX_FAILED_ROUND_COUNT = 10;

    private final String runId;
    private final long epoch;
    private int failedRoundCount;
    /** The refinement's rounds that have lost some of their tasks since its last complete one. */
    private int partialRoundCount;

    private String lastTaskError = "";

    JobChecker(String runId, long epoch) {
        this.runId = runId;
        this.epoch = epoch;
    }

    boolean hasPersistentFailure() {
        return Math.max(failedRoundCount, partialRoundCount) >= MAX_FAILED_ROUND_COUNT;
    }

    /** A refinement repeats each partial round, so one task that never completes would occupy the run until its deadline. */
    void recordRefinementJob(JobResult result) {
        if (result.status() == JobResult.Status.COMPLETE) {
            partialRoundCount = 0;
        } else if (result.results().stream().anyMatch(Optional::isPresent)) {
            partialRoundCount++;
        }
        if (partialRoundCount >= MAX_FAILED_ROUND_COUNT && lastTaskError.isEmpty()) {
            lastTaskError = "Some tasks lost their workers or exceeded the round's time limit.";
        }
    }

    String getLastTaskError() {
        return lastTaskError;
    }

    void checkJob(JobResult result, int round) throws WriteRejectedException {
        if (result.status() == JobResult.Status.FENCED) {
            throw new WriteRejectedException(
                    WriteRejectedException.Reason.STALE_EPOCH,
                    "The job of round " + round + " was fenced: epoch " + epoch + " is no longer current.");
        }
        if (result.status() == JobResult.Status.CHECKSUM_MISMATCH) {
            throw new IllegalStateException("Two attempts of a task of round " + round + " gave different outputs: "
                    + result.attempts().stream()
                            .map(Attempt::error)
                            .filter(error -> !error.isEmpty())
                            .toList());
        }
        Optional<Attempt> failure = result.attempts().stream()
                .filter(attempt -> attempt.outcome() == Attempt.Outcome.FAILED
                        && result.results().get(attempt.taskIndex()).isEmpty())
                .findFirst();
        if (failure.isPresent()) {
            lastTaskError = failure.get().error();
            LOGGER.warn(
                    "Task {} of round {} of run {} failed, and its subtrees stay open: {}",
                    failure.get().taskIndex(),
                    round,
                    runId,
                    lastTaskError);
        }
        boolean lostWorker = result.attempts().stream().anyMatch(attempt -> attempt.outcome() == Attempt.Outcome.LOST);
        boolean allFailed =
                (failure.isPresent() || lostWorker) && result.results().stream().allMatch(Optional::isEmpty);
        failedRoundCount = allFailed ? failedRoundCount + 1 : 0;
        if (failure.isEmpty() && failedRoundCount >= MAX_FAILED_ROUND_COUNT) {
            lastTaskError = "The tasks lost their workers. A worker exits if a task exhausts its heap; see its log.";
        }
    }
}
