package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.Job;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.OpenJob;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.protocol.StartAttempt;
import io.roundpack.store.Blob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts and stops the attempts of one job on their workers, and keeps their history. */
final class JobAttempts {
    /** Up to this many bytes over all workers, the master's link delivers a shared input sooner than relays do. */
    private static final long MAX_DIRECT_INPUT_BYTES = 4 << 20;

    /** The attempts that are neither reported nor stopped, oldest first. */
    final Set<AttemptState> active = new LinkedHashSet<>();

    private final SchedulerContext context;
    private final Job job;
    private final long jobId;
    private final long submitNanos;
    private final Set<AttemptState> stopped = new LinkedHashSet<>();
    private final Set<WorkerState> openedWorkers = new LinkedHashSet<>();
    private final List<Attempt> history = new ArrayList<>();
    private int speculativeCount;
    private int peakActiveCount;

    JobAttempts(SchedulerContext context, Job job) {
        this.context = context;
        this.job = job;
        jobId = context.allocateId();
        submitNanos = context.getNowNanos();
    }

    Duration getElapsedTime() {
        return Duration.ofNanos(context.getNowNanos() - submitNanos);
    }

    int getSpeculativeCount() {
        return speculativeCount;
    }

    int getPeakActiveCount() {
        return peakActiveCount;
    }

    void startAttempt(AttemptState attempt, int maxInlineSummaryBytes) {
        WorkerState worker = attempt.worker;
        active.add(attempt);
        peakActiveCount = Math.max(peakActiveCount, active.size());
        attempt.task.activeAttempts.add(attempt);
        speculativeCount += attempt.speculative ? 1 : 0;
        worker.attempts.put(attempt.id, attempt);
        worker.group.reindexWorker(worker);
        MasterMessage.Builder message = MasterMessage.newBuilder();
        if (openedWorkers.add(worker)) {
            message.setOpenJob(describeJob(worker));
        }
        StartAttempt.Builder start = StartAttempt.newBuilder()
                .setAttemptId(attempt.id)
                .setJobId(jobId)
                .setInput(attempt.task.input)
                .setStandalone(attempt.task.children.isEmpty()
                        && job.tasks().get(attempt.task.node.index()).isStandalone())
                .setMaxInlineSummaryBytes(maxInlineSummaryBytes);
        for (TaskState child : attempt.task.children) {
            if (child.hasNonEmptySummary()) {
                start.addSummaries(child.locateSummary(worker));
            }
        }
        worker.sendMessage(message.setStartAttempt(start));
    }

    private OpenJob.Builder describeJob(WorkerState worker) {
        OpenJob.Builder open =
                OpenJob.newBuilder().setJobId(jobId).setOwner(job.owner()).setEpoch(job.epoch());
        long readerCount =
                Math.min(job.tasks().size(), context.workers.getWorkers().size());
        for (Blob blob : job.sharedInputs()) {
            BlobSource.Builder source =
                    BlobSource.newBuilder().setBlobId(blob.id().bytes()).setMasterId(context.masterId);
            boolean isDirect = readerCount * blob.content().size() <= MAX_DIRECT_INPUT_BYTES;
            if (!isDirect && context.options.isEnabled(Feature.PEER_INPUTS)) {
                source.addAllPeerAddresses(context.workers.peerTree.getAncestorAddresses(worker));
            } else if (isDirect
                    && blob.content().size() <= Protocol.CHUNK_BYTES
                    && context.options.isEnabled(Feature.INLINE_INPUTS)
                    && worker.addInlinedBlob(blob.id())) {
                source.setContent(blob.content());
            }
            open.addSharedInputs(source);
        }
        return open;
    }

    /** Stops an active attempt. Its slot stays occupied until the worker reports it. */
    void stopAttempt(AttemptState attempt, Outcome outcome) {
        deactivateAttempt(attempt);
        stopped.add(attempt);
        attempt.stopOutcome = outcome;
        attempt.stopNanos = context.getNowNanos();
        attempt.worker.sendMessage(MasterMessage.newBuilder().setStopAttemptId(attempt.id));
    }

    /** Moves an active or stopped attempt to the history, which lists no combinations. */
    void endAttempt(AttemptState attempt, Outcome outcome, @Nullable AttemptReport report) {
        if (!stopped.remove(attempt)) {
            deactivateAttempt(attempt);
        }
        String error = report == null ? "" : report.getError();
        TaskState task = attempt.task;
        if (task.isCombination() && error.isEmpty()) {
            return;
        }
        // The error of a combination is listed under its first task, so that the submitter sees it.
        while (task.isCombination()) {
            task = task.children.get(0);
        }
        Duration start = Duration.ofNanos(attempt.startNanos - submitNanos);
        Duration end = getElapsedTime();
        history.add(new Attempt(
                task.node.index(),
                attempt.worker.registration.getName(),
                start,
                end,
                report == null ? Duration.ZERO : Duration.ofNanos(report.getInputNanos()),
                report == null ? end.minus(start) : Duration.ofNanos(report.getRunNanos()),
                attempt.speculative,
                outcome,
                error));
    }

    /** Stops all attempts, closes the job on the workers and returns the complete history. */
    List<Attempt> closeJob() {
        List.copyOf(active).forEach(attempt -> stopAttempt(attempt, Outcome.CANCELLED));
        List.copyOf(stopped).forEach(attempt -> endAttempt(attempt, Objects.requireNonNull(attempt.stopOutcome), null));
        openedWorkers.forEach(worker -> worker.closeJob(jobId));
        return List.copyOf(history);
    }

    private void deactivateAttempt(AttemptState attempt) {
        active.remove(attempt);
        attempt.task.activeAttempts.remove(attempt);
        speculativeCount -= attempt.speculative ? 1 : 0;
    }
}
