package io.roundpack.execution.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import io.grpc.Deadline;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.DryRun;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.Execution;
import io.roundpack.execution.ExecutionMonitor;
import io.roundpack.output.Stop;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.result.Finisher;
import io.roundpack.runtime.RunThreads;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.WarmUp;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits a run to a cluster and mirrors each of its commits. If none arrives, it computes round 0 itself. That round
 * equals the cluster's, so the mirror can still continue from it. See journal/client-fallback.md.
 */
public final class ClusterExecution implements Execution {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterExecution.class);
    /** A reachable leader responds twice a second. */
    private static final long RESPONSE_TIMEOUT_SECONDS = 2;
    /** From the end of a search until its last commit is reported, on a healthy cluster. */
    private static final long REPORT_MILLIS = 250;

    /** Covers a failover. */
    private static final long PROBE_TIMEOUT_SECONDS = 4;
    /** Round 0 of an ordinary input takes this in a cold JVM on a busy machine. */
    private static final long MIN_FALLBACK_MILLIS = 500;
    /** Round 0 of the largest input takes a fraction of this. */
    private static final long MAX_FALLBACK_MILLIS = 60_000;

    private final ClusterClient client;
    private final RunStore store;
    private final String runId;
    private final ClusterSubmission submission;
    private final Finisher finisher;
    /** Those before any output was measured. The cluster stores their end of the search. */
    private final RunDeadlines deadlines;

    private final AttachWindow attachWindow;
    private final StartMode mode;
    private final ClusterWarnings warnings;
    private final ClusterCancellation cancellation;
    private final CompletableFuture<Boolean> roundRequested = new CompletableFuture<>();
    private volatile boolean cancelRequested;
    private volatile boolean closed;
    private volatile Deadline responseDeadline = Deadline.after(0, TimeUnit.SECONDS);

    /** By when the cluster should have reported the end of the search. */
    private volatile Deadline reportDeadline = Deadline.after(0, TimeUnit.SECONDS);

    private volatile boolean submitted;
    private volatile boolean hasStatus;
    private volatile BooleanSupplier isCopyingBacklog = () -> false;
    /** Whether another command has set the run's deadline beyond that of this command's result. */
    private volatile boolean extended;

    public enum StartMode {
        CREATE,
        /** A new run that {@code Run.submit} has started, so its cluster may hold any number of rounds. */
        SUBMITTED,
        RESUME,
        RESUME_WITH_NEW_DEADLINE
    }

    public ClusterExecution(
            ClusterClient client,
            RunStore store,
            String runId,
            ClusterSubmission submission,
            Finisher finisher,
            AttachWindow attachWindow,
            StartMode mode,
            ClusterWarnings warnings) {
        this.client = client;
        this.store = store;
        this.runId = runId;
        this.submission = submission;
        this.finisher = finisher;
        this.deadlines = finisher.getDeadlines();
        this.attachWindow = attachWindow;
        this.mode = mode;
        this.warnings = warnings;
        cancellation = new ClusterCancellation(client, runId);
    }

    /** Returns when a cluster that is called now, and has not responded, counts as unreachable. */
    public static Deadline createProbeDeadline() {
        return Deadline.after(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Leaves half of the remaining time, within fixed limits, for computing round 0. */
    public static Deadline selectFallbackTime(Deadline cutoff) {
        long reservedMillis = Longs.constrainToRange(
                cutoff.timeRemaining(MILLISECONDS) / 2, MIN_FALLBACK_MILLIS, MAX_FALLBACK_MILLIS);
        return cutoff.offset(-reservedMillis, MILLISECONDS);
    }

    @Override
    public Stop runSearch(Runnable commitListener) throws IOException {
        // A caller of the Java API would otherwise load the writers inside the reserve before its deadline.
        WarmUp.startOutput();
        RunFollower follower = new RunFollower(client, runId, store, commitListener);
        isCopyingBacklog = follower::isCopyingBacklog;
        Deadline fallbackTime = selectFallbackTime(selectCutoff(mode, finisher.getEstimatedDeadlines()));
        var unused = roundRequested
                .completeOnTimeout(true, fallbackTime.timeRemaining(MILLISECONDS), MILLISECONDS)
                .thenRunAsync(() -> commitInitialRound(follower), RunThreads.EXECUTOR);
        try {
            return followRun(follower);
        } finally {
            commitInitialRound(follower);
        }
    }

    private Stop followRun(RunFollower follower) throws IOException {
        List<Long> resumeIds = null;
        SearchLimiter limiter = new SearchLimiter(client, finisher, deadlines.search());
        while (true) {
            try {
                submitOnce();
                RunStatus status = follower.copyNewCommits();

                if (status.hasStop()) {
                    Stop stop = Stop.fromStatus(status);
                    return cancelRequested && stop.isRemoteCancellation() ? new Stop(StopReason.CANCELLED) : stop;
                }
                if (!status.getResumeIdsList().equals(resumeIds)) {
                    resumeIds = status.getResumeIdsList();
                    reportDeadline = Deadline.after(status.getRemainingMillis() + REPORT_MILLIS, MILLISECONDS);
                    boolean hasOwnDeadline = mode != StartMode.RESUME
                            && (resumeIds.isEmpty() || submission.isOwnResume(resumeIds.get(resumeIds.size() - 1)));
                    extended = !hasOwnDeadline
                            && status.getRemainingMillis()
                                    > Math.max(0, deadlines.result().timeRemaining(MILLISECONDS));
                }
                if (!extended && finisher.measuresOutput()) {
                    limiter.updateLimit(status);
                }
                responseDeadline = Deadline.after(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                warnings.reportStatus(status);
                hasStatus = true;
            } catch (ClusterUnreachableException e) {
                if (isAttaching()) {
                    continue;
                } else if (deadlines.search().isExpired()) {
                    return explainMissingResponse(String.valueOf(e.getMessage()));
                }
                warnings.reportOutage(String.valueOf(e.getMessage()));
                // A provisional run waits as long as it can, since round 0 would fix a plan for this machine's cores.
                if (!submission.isProvisional()) {
                    commitInitialRound(follower);
                }
            }
        }
    }

    private synchronized void commitInitialRound(RunFollower follower) {
        try {
            if (!closed && store.countCommits() == 0) {
                computeInitialRound(
                        follower, submission.freezeRunFile().getDefinition().getSpec());
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // The result then names the cluster's failure, which is the cause.
            LOGGER.error("Cannot compute the initial placement", e);
        }
    }

    /** Adds round 0 to the empty store of {@code follower}. */
    static void computeInitialRound(RunFollower follower, RunSpec spec) throws IOException {
        LOGGER.warn("The cluster has delivered no round. Computing the initial placement here.");
        follower.copyInitialRound(DryRun.computeInitialRound(TaskCode.createTaskFunction(), spec));
    }

    private void submitOnce() throws IOException {
        if (submitted) {
            return;
        }
        if (mode != StartMode.CREATE) {
            // Detects an outage sooner than the calls below. A deadline that has passed can no longer be missed.
            var unused = client.getLeaderStatus(attachWindow.extendTimeout(
                    deadlines.result().isExpired()
                            ? createProbeDeadline()
                            : createProbeDeadline().minimum(deadlines.search())));
        }
        submission.submitRun(deadlines.search());
        submitted = true;
        if (cancelRequested) {
            cancellation.startCancellation();
        }
    }

    @Override
    public void cancelSearch() {
        cancelRequested = true;
        if (submitted) {
            cancellation.startCancellation();
        }
    }

    private boolean isAttaching() {
        return !hasStatus && attachWindow.isOpen();
    }

    /** The search of a detached run ends by the reserve of the command that submitted it, which may be after this one's cutoff. */
    @Override
    public boolean isCollectingRounds() {
        Deadline latest = finisher.getDeadlines().getLatestCutoff();
        boolean endsInTime =
                !reportDeadline.isExpired() && reportDeadline.isBefore(latest) && client.isLeaderReachable();
        return isAttaching() || (!extended && !latest.isExpired() && (endsInTime || isCopyingBacklog.getAsBoolean()));
    }

    @Override
    public void requestInitialRound() {
        roundRequested.complete(true);
    }

    @Override
    public Stop explainTimeout(StopReason expectedReason) {
        boolean responded = switch (expectedReason) {
            case DETACHED -> submitted || (submission.wasSubmitted() && isAttaching());
            case CANCELLED -> cancellation.isAcknowledged();
            default -> !responseDeadline.isExpired();
        };
        if (expectedReason == StopReason.DEADLINE && !(responded && extended) && isCopyingBacklog.getAsBoolean()) {
            return Stop.INCOMPLETE_COPY;
        } else if (!responded && expectedReason == StopReason.DEADLINE) {
            return explainMissingResponse(warnings.describeOutage());
        } else if (!responded) {
            return new Stop(StopReason.CLUSTER_UNREACHABLE, warnings.describeOutage());
        } else if (expectedReason == StopReason.DEADLINE && extended) {
            return new Stop(StopReason.DETACHED);
        }
        String diskProblem = warnings.getDiskProblem();
        return expectedReason == StopReason.DEADLINE && !diskProblem.isEmpty()
                ? new Stop(StopReason.FAILED, diskProblem)
                : new Stop(expectedReason);
    }

    /** A command whose time has ended before the first status of a healthy leader has seen no outage. */
    private Stop explainMissingResponse(String cause) {
        if (hasStatus || warnings.hasOutage() || !client.isLeaderHealthy()) {
            return new Stop(StopReason.CLUSTER_UNREACHABLE, cause);
        }
        return submission.wasSubmitted() ? Stop.INCOMPLETE_COPY : new Stop(StopReason.DEADLINE);
    }

    @Override
    public Future<?> shutDown() {
        closed = true;
        roundRequested.cancel(false);
        client.close();
        return Futures.immediateVoidFuture();
    }

    /** A run that is opened after its deadline still collects the rounds that its cluster committed meanwhile. */
    public static Deadline selectCutoff(StartMode mode, RunDeadlines deadlines) {
        return mode != StartMode.CREATE && deadlines.result().isExpired()
                ? Deadline.after(ExecutionMonitor.LATE_RESULT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                : deadlines.cutoff();
    }
}
