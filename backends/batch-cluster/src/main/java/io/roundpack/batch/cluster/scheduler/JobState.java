package io.roundpack.batch.cluster.scheduler;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.ResultVotes;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.Summary;
import io.roundpack.store.BlobId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The progress of one job: which tasks wait, run, are finished or must be repeated.
 *
 * <p>Invariant: a node is in {@link #queue} exactly if it is runnable and has fewer active and completed attempts than
 * required. {@link #updateQueue} restores this after each change to a node.
 */
final class JobState {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobState.class);
    /** With this many machines, a task runs out of them only if several are faulty. */
    private static final int MAX_CHECKED_MACHINE_COUNT = 4;

    private static final long MAX_COMBINATION_RESERVE_NANOS =
            Duration.ofSeconds(1).toNanos();

    final Job job;
    final WorkerGroup group;
    final TaskQueue queue = new TaskQueue();
    final JobAttempts attempts;
    final TaskSelector selector;
    final CrashBackoff backoff;
    final CompletableFuture<JobResult> result;
    /** The latest end of the job. For a round, it is the deadline of its run. */
    private final long maxDeadlineNanos;

    private final SchedulerContext context;
    private final TaskGraph graph;
    private final SummaryReplicator replicator;
    private final long launchNanos;
    /** The last part of the time limit, in which only the summaries of the finished tasks are combined. */
    private final long combinationReserveNanos;

    private long deadlineNanos;
    private boolean hasAbandonedNode;
    private @Nullable Status abortStatus;

    JobState(SchedulerContext context, Job job, CompletableFuture<JobResult> result, int inheritedLossCount) {
        this.context = context;
        this.job = job;
        this.result = result;
        group = context.workers.getGroup(job.codeVersion());
        attempts = new JobAttempts(context, job);
        backoff = new CrashBackoff(context, inheritedLossCount);
        selector = new TaskSelector(context, group, queue, attempts, backoff);
        replicator = new SummaryReplicator(context, group);
        graph = new TaskGraph(job, context.options.isEnabled(Feature.TREE_MERGE));
        graph.tasks.forEach(queue::addTask);
        if (job.needsConfirmation()) {
            graph.tasks.forEach(task -> task.votes = new ResultVotes());
            checkConfirmingMachines();
        }

        long nowNanos = context.getNowNanos();
        long limitNanos = TimeUnit.NANOSECONDS.convert(job.timeLimit());
        launchNanos = nowNanos + context.options.launchDelay().toNanos();
        deadlineNanos = LongMath.saturatedAdd(nowNanos, limitNanos);
        maxDeadlineNanos = job.computeMaxDeadlineNanos(nowNanos);
        combinationReserveNanos =
                graph.hasCombinations() ? Math.min(MAX_COMBINATION_RESERVE_NANOS, limitNanos / 10) : 0;
    }

    boolean isLaunched() {
        return context.getNowNanos() >= launchNanos;
    }

    @CanIgnoreReturnValue
    AttemptState startAttempt(TaskState task, WorkerState worker) {
        checkState(task.isRunnable(), "%s is not runnable.", task.node);
        AttemptState attempt = new AttemptState(context.allocateId(), this, task, worker, context.getNowNanos());
        attempts.startAttempt(attempt, graph.getMaxInlineSummaryBytes(task, worker));
        updateQueue(task);
        return attempt;
    }

    void preemptAttempt(AttemptState attempt) {
        attempts.stopAttempt(attempt, Outcome.PREEMPTED);
        attempt.task.wasPreempted = true;
        attempt.task.preemptedNanos += attempt.stopNanos - attempt.startNanos;
        updateQueue(attempt.task);
    }

    void handleReport(AttemptState attempt, AttemptReport report) {
        TaskState task = attempt.task;
        if (report.hasOutput()) {
            backoff.recordSuccess();
            handleOutput(attempt, report);
        } else if (attempt.stopOutcome != null) {
            attempts.endAttempt(attempt, attempt.stopOutcome, report);
        } else if (report.hasFencingEpoch()) {
            attempts.endAttempt(attempt, Outcome.CANCELLED, report);
            abortJob(Status.FENCED);
        } else if (report.getUnavailableBlobIdsCount() > 0) {
            attempts.endAttempt(attempt, Outcome.LOST, report);
            discardSummaries(task, report.getUnavailableBlobIdsList());
            task.lossCount++;
            retryTask(task);
        } else {
            attempts.endAttempt(attempt, Outcome.FAILED, report);
            task.failureCount++;
            retryTask(task);
        }
    }

    private void handleOutput(AttemptState attempt, AttemptReport report) {
        TaskState task = attempt.task;
        AttemptReport.Output output = report.getOutput();
        if (task.votes != null) {
            handleVote(attempt, report, task.votes);
            return;
        }
        Optional<String> mismatch = task.output == null || task.hasAbandonedDescendant
                ? Optional.empty()
                : AttemptPolicy.findMismatch(task.node, computeChecksum(output), computeChecksum(task.output));
        if (mismatch.isPresent()) {
            attempts.endAttempt(
                    attempt,
                    Outcome.FAILED,
                    report.toBuilder().setError(mismatch.get()).build());
            abortJob(Status.CHECKSUM_MISMATCH);
            return;
        }
        if (!task.isRunnable()) {
            attempts.endAttempt(attempt, task.output == null ? Outcome.CANCELLED : Outcome.DUPLICATE, report);
            return;
        }
        attempts.endAttempt(attempt, task.output == null ? Outcome.SUCCEEDED : Outcome.DUPLICATE, report);
        task.output = output;
        task.completingWorkers.add(attempt.worker);
        if (task.completingWorkers.size() < getRequiredCompletionCount(task)) {
            updateQueue(task);
            return;
        }
        acceptOutput(attempt, output);
    }

    private void handleVote(AttemptState attempt, AttemptReport report, ResultVotes votes) {
        TaskState task = attempt.task;
        AttemptReport.Output output = report.getOutput();
        ByteString checksum = computeChecksum(output);
        if (!task.isRunnable() || !votes.addVote(attempt.worker.getMachineId(), checksum)) {
            attempts.endAttempt(attempt, Outcome.DUPLICATE, report);
            updateQueue(task);
            return;
        }
        for (String machineId : votes.listDissentingMachines(checksum)) {
            LOGGER.warn(
                    "The workers {} are on a machine that returned another output for {} than two other machines",
                    group.listWorkerNames(machineId),
                    task.node);
        }
        attempts.endAttempt(attempt, task.output == null ? Outcome.SUCCEEDED : Outcome.DUPLICATE, report);
        task.output = output;
        acceptOutput(attempt, output);
    }

    /** Covers the bytes that have arrived. A checksum from the worker would miss a change after its computation. */
    private static ByteString computeChecksum(AttemptReport.Output output) {
        Summary summary = output.getSummary();
        return AttemptPolicy.computeChecksum(
                output.getResult(),
                summary.hasSource()
                        ? new BlobId(summary.getSource().getBlobId())
                        : BlobId.hashContent(summary.getContent()));
    }

    private void acceptOutput(AttemptState attempt, AttemptReport.Output output) {
        if (output.getSummary().hasSource()) {
            attempt.task.summaryHolders.add(attempt.worker);
        }
        finishNode(attempt.task, output.getSummary());
    }

    /** Ends the job if its results cannot be confirmed, so that the submitter need not wait for the time limit. */
    private void checkConfirmingMachines() {
        List<String> machineIds = group.listMachines(MAX_CHECKED_MACHINE_COUNT);
        if (machineIds.size() < ResultVotes.REQUIRED_MACHINE_COUNT
                || (machineIds.size() < MAX_CHECKED_MACHINE_COUNT
                        && graph.tasks.stream()
                                .anyMatch(task -> task.queued
                                        && task.votes != null
                                        && task.votes.getMachines().containsAll(machineIds)))) {
            abortJob(Status.INCOMPLETE);
        }
    }

    void handleLostAttempt(AttemptState attempt) {
        attempts.endAttempt(attempt, Objects.requireNonNullElse(attempt.stopOutcome, Outcome.LOST), null);
        attempt.task.lossCount++;
        if (attempt.stopOutcome == null) {
            backoff.recordLoss(++attempt.task.workerLossCount);
        }
        attempt.task.lastLossNanos = context.getNowNanos();
        retryTask(attempt.task);
    }

    /** Replicates or recomputes the required summaries that {@code worker} held. */
    void recoverSummaries(WorkerState worker) {
        for (TaskState node : graph.nodes) {
            if (node.summaryHolders.remove(worker) && !node.hasFinishedAncestor()) {
                recoverSummary(node);
            }
        }
    }

    private void recoverSummary(TaskState node) {
        if (!node.isFinished() || (node.hasRemoteSummary() && node.summaryHolders.isEmpty())) {
            reopenNode(node);
        } else {
            replicator.replicateSummary(node);
        }
    }

    private void discardSummaries(TaskState combination, List<ByteString> blobIds) {
        for (TaskState child : combination.children) {
            if (child.summary != null
                    && blobIds.contains(child.summary.getSource().getBlobId())) {
                reopenNode(child);
            }
        }
    }

    private void reopenNode(TaskState node) {
        node.summary = null;
        node.reopened = true;
        node.summaryHolders.clear();
        node.completingWorkers.clear();
        node.votes = node.votes == null ? null : new ResultVotes();
        node.children.forEach(this::recoverSummary);
        updateQueue(node);
        if (node.parent != null) {
            updateQueue(node.parent);
        }
    }

    private void retryTask(TaskState task) {
        if (!task.isFinished() && !AttemptPolicy.allowsRetry(task.failureCount, task.lossCount)) {
            abandonNode(task);
        }
        updateQueue(task);
    }

    private void abandonNode(TaskState node) {
        hasAbandonedNode = true;
        for (TaskState ancestor = node.parent; ancestor != null; ancestor = ancestor.parent) {
            ancestor.hasAbandonedDescendant = true;
        }
        finishNode(node, Summary.getDefaultInstance());
    }

    private void finishNode(TaskState node, Summary summary) {
        node.summary = summary;
        stopRedundantWork(node);
        replicator.replicateSummary(node);
        if (node.parent != null && node.parent.isRunnable()) {
            startCombination(node.parent);
        }
    }

    /** Includes descendants, which run if their summaries were lost after the combination had read them. */
    private void stopRedundantWork(TaskState node) {
        while (!node.activeAttempts.isEmpty()) {
            attempts.stopAttempt(node.activeAttempts.get(0), Outcome.CANCELLED);
        }
        queue.removeTask(node);
        for (TaskState child : node.children) {
            if (!child.isFinished()) {
                stopRedundantWork(child);
            }
        }
    }

    /** A combination takes milliseconds, so its first attempt does not wait for a slot. */
    private void startCombination(TaskState combination) {
        List<TaskState> inputs = combination.children.stream()
                .filter(TaskState::hasNonEmptySummary)
                .toList();
        if (inputs.isEmpty()) {
            finishNode(combination, Summary.getDefaultInstance());
        } else if (inputs.size() == 1 && !inputs.get(0).hasRemoteSummary()) {
            finishNode(combination, Objects.requireNonNull(inputs.get(0).summary));
        } else if (combination.activeAttempts.isEmpty()) {
            replicator.selectCombiner(combination).ifPresent(combiner -> startAttempt(combination, combiner));
            updateQueue(combination);
        }
    }

    private void updateQueue(TaskState task) {
        if (task.activeAttempts.size() < countMissingCompletions(task) && task.isRunnable()) {
            queue.addTask(task);
        } else {
            queue.removeTask(task);
        }
    }

    private int countMissingCompletions(TaskState task) {
        if (task.votes != null) {
            return task.votes.getMachines().isEmpty() ? ResultVotes.REQUIRED_MACHINE_COUNT : 1;
        }
        return getRequiredCompletionCount(task) - task.completingWorkers.size();
    }

    private int getRequiredCompletionCount(TaskState task) {
        return context.options.isEnabled(Feature.DUPLICATE_ATTEMPTS) && !task.isCombination() ? 2 : 1;
    }

    void abortJob(Status status) {
        if (abortStatus == null) {
            abortStatus = status;
        }
    }

    /** Called at each tick. While tasks wait for slots, a tick counts only by the job's share of all slots. */
    void enforceTimeLimit() {
        if (job.needsConfirmation()) {
            checkConfirmingMachines();
        }
        int slotCount = group.getAvailableSlotCount();
        if (queue.size() > 0 && !group.hasIdleWorker() && attempts.active.size() < slotCount) {
            long waitNanos = Scheduler.TICK_INTERVAL.toNanos() * (slotCount - attempts.active.size()) / slotCount;
            deadlineNanos += Math.min(waitNanos, maxDeadlineNanos - deadlineNanos);
        }
        long nowNanos = context.getNowNanos();
        if (nowNanos >= deadlineNanos) {
            abortJob(Status.INCOMPLETE);
        } else if (nowNanos >= deadlineNanos - combinationReserveNanos) {
            graph.tasks.stream().filter(TaskState::isRunnable).forEach(this::abandonNode);
        }
    }

    /** Ends the job and returns its result, if it is finished or aborted. */
    Optional<JobResult> tryClose() {
        if (result.isCancelled()) {
            abortJob(Status.CANCELLED);
        }
        if (abortStatus == null && !graph.isFinished()) {
            return Optional.empty();
        }
        Status status = Objects.requireNonNullElse(abortStatus, hasAbandonedNode ? Status.INCOMPLETE : Status.COMPLETE);
        List<Attempt> history = attempts.closeJob();
        return Optional.of(new JobResult(
                status, graph.collectResults(), graph.collectSummaries(), history, attempts.getElapsedTime()));
    }

    ClusterStatus.JobStatus getStatus() {
        return new ClusterStatus.JobStatus(queue.size(), attempts.active.size());
    }
}
