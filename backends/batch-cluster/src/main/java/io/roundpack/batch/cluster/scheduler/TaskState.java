package io.roundpack.batch.cluster.scheduler;

import com.google.protobuf.ByteString;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.ResultVotes;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.protocol.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node of a job's combine tree: one of the job's tasks, or the combination of its children's summaries. */
final class TaskState {
    /** The limit of {@link #preemptedNanos}, as a multiple of {@link #expectedNanos}. See journal/first-plans.md. */
    private static final double MAX_PREEMPTED_WORK_RATIO = 2;

    final CombineTree.Node node;
    final ByteString input;
    final long expectedNanos;
    final List<TaskState> children;
    /** The attempts that are neither reported nor stopped. */
    final List<AttemptState> activeAttempts = new ArrayList<>(1);
    /** One entry for each attempt that completed since the node last became runnable. */
    final List<WorkerState> completingWorkers = new ArrayList<>(1);
    /** The workers that have, or were told to fetch, a summary that is not inline. */
    final List<WorkerState> summaryHolders = new ArrayList<>(2);

    /** Null unless the node is a task whose result needs confirmation. */
    @Nullable
    ResultVotes votes;

    @Nullable
    TaskState parent;
    /** The worker that collects the children's summaries and runs the first attempt. */
    @Nullable
    WorkerState combiner;
    /** The first complete output. It outlives a lost summary, so that the repeated attempt is compared with it. */
    AttemptReport.@Nullable Output output;
    /** Set while the node is finished. An abandoned node has an empty summary. */
    @Nullable
    Summary summary;

    /** Whether the node's summary has ever been lost. */
    boolean reopened;
    /** Whether attempts of this combination may have had different inputs, so that their checksums may differ. */
    boolean hasAbandonedDescendant;

    /** Whether the node is in its job's {@link TaskQueue}. */
    boolean queued;

    boolean wasPreempted;
    /** The total run time of the task's preempted attempts. */
    long preemptedNanos;

    int failureCount;
    int lossCount;
    /** The part of {@link #lossCount} in which the worker was lost while it ran the task. */
    int workerLossCount;

    long lastLossNanos;

    TaskState(CombineTree.Node node, ByteString input, long expectedNanos, List<TaskState> children) {
        this.node = node;
        this.input = input;
        this.expectedNanos = expectedNanos;
        this.children = children;
    }

    boolean isCombination() {
        return node.level() > 0;
    }

    /** Returns whether any owner or team may take the task's slot. A preempted task restarts, so without a limit it might never end. */
    boolean isPreemptible() {
        return !isCombination() && preemptedNanos <= MAX_PREEMPTED_WORK_RATIO * expectedNanos;
    }

    boolean isFinished() {
        return summary != null;
    }

    /** Returns whether the node's summary is still required, and all of its inputs exist. */
    boolean isRunnable() {
        return !isFinished() && !hasFinishedAncestor() && hasFinishedChildren();
    }

    private boolean hasFinishedChildren() {
        for (TaskState child : children) {
            if (!child.isFinished()) {
                return false;
            }
        }
        return true;
    }

    boolean hasFinishedAncestor() {
        return parent != null && (parent.isFinished() || parent.hasFinishedAncestor());
    }

    boolean hasRemoteSummary() {
        return summary != null && summary.hasSource();
    }

    boolean hasNonEmptySummary() {
        return summary != null && (summary.hasSource() || !summary.getContent().isEmpty());
    }

    boolean hasAttemptOn(WorkerState worker) {
        for (AttemptState attempt : activeAttempts) {
            if (attempt.worker == worker) {
                return true;
            }
        }
        return completingWorkers.contains(worker);
    }

    /** Returns whether a further attempt on the machine of {@code worker} could not help to confirm the result. */
    boolean hasVoteFrom(WorkerState worker) {
        return votes != null
                && (votes.getMachines().contains(worker.getMachineId())
                        || activeAttempts.stream()
                                .anyMatch(
                                        attempt -> attempt.worker.getMachineId().equals(worker.getMachineId())));
    }

    /** Returns the summary of a finished node, with the addresses from which {@code reader} can fetch it. */
    Summary locateSummary(WorkerState reader) {
        Summary.Builder located = Objects.requireNonNull(summary).toBuilder();
        summaryHolders.stream()
                .filter(holder -> holder.connected && holder != reader)
                .sorted(Comparator.comparing(holder -> !holder.isAvailable()))
                .forEach(holder -> located.getSourceBuilder().addPeerAddresses(holder.registration.getPeerAddress()));
        return located.build();
    }
}
