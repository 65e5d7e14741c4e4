package io.roundpack.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.Deadline;
import io.roundpack.engine.DryRun;
import io.roundpack.engine.StopReason;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits a run to a cluster and mirrors each of its commits. If none arrives, it computes round 0 itself. That round
 * equals the cluster's, so the mirror can still continue from it. See journal/client-fallback.md.
 */
final class ClusterExecution implements Execution {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterExecution.class);
    /** A reachable leader responds twice a second. */
    private static final long RESPONSE_TIMEOUT_SECONDS = 2;
    /** Covers a failover. */
    private static final long PROBE_TIMEOUT_SECONDS = 4;
    /** Round 0 of the largest input takes a fraction of this. */
    private static final long MAX_FALLBACK_MILLIS = 60_000;

    private final ClusterClient client;
    private final RunStore store;
    private final RunFile runFile;
    private final Deadline searchDeadline;
    private final Deadline fallbackTime;
    private final StartMode mode;
    private final ClusterWarnings warnings;
    private final ScheduledExecutorService fallbackTimer =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("initial-round")
                    .setDaemon(true)
                    .build());
    private volatile boolean cancelRequested;
    private volatile Deadline responseDeadline = Deadline.after(0, TimeUnit.SECONDS);
    private volatile boolean submitted;

    enum StartMode {
        CREATE,
        RESUME,
        RESUME_WITH_NEW_DEADLINE
    }

    /** @param fallbackTime when to compute round 0 if the store is still empty */
    ClusterExecution(
            ClusterClient client,
            RunStore store,
            RunFile runFile,
            Deadline searchDeadline,
            Deadline fallbackTime,
            StartMode mode,
            ClusterWarnings warnings) {
        this.client = client;
        this.store = store;
        this.runFile = runFile;
        this.searchDeadline = searchDeadline;
        this.fallbackTime = fallbackTime;
        this.mode = mode;
        this.warnings = warnings;
    }

    /** Returns when a cluster that is called now, and has not responded, counts as unreachable. */
    static Deadline createProbeDeadline() {
        return Deadline.after(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Leaves half of the remaining time, or a minute if that is less, for computing round 0. */
    static Deadline selectFallbackTime(Deadline cutoff) {
        long reservedMillis = Math.min(cutoff.timeRemaining(MILLISECONDS) / 2, MAX_FALLBACK_MILLIS);
        return cutoff.offset(-reservedMillis, MILLISECONDS);
    }

    @Override
    public Stop runSearch(Runnable commitListener) throws IOException {
        RunFollower follower = new RunFollower(client, runFile.getDefinition().getRunId(), store, commitListener);
        Future<?> fallback = fallbackTimer.schedule(
                () -> commitInitialRound(follower), fallbackTime.timeRemaining(MILLISECONDS), MILLISECONDS);
        try {
            return followRun(follower);
        } finally {
            fallback.cancel(false);
            commitInitialRound(follower);
        }
    }

    private Stop followRun(RunFollower follower) throws IOException {
        boolean startedLate = searchDeadline.isExpired();
        while (true) {
            try {
                submitOnce();
                if (cancelRequested) {
                    client.cancelRun(runFile.getDefinition().getRunId());
                }
                RunStatus status = follower.copyNewCommits();
                if (status.hasStop()) {
                    return Stop.fromStatus(status);
                }
                responseDeadline = Deadline.after(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                warnings.reportStatus(status);
            } catch (ClusterUnreachableException e) {
                if (startedLate) {
                    return new Stop(StopReason.CLUSTER_UNREACHABLE, String.valueOf(e.getMessage()));
                }
                warnings.reportOutage(String.valueOf(e.getMessage()));
                commitInitialRound(follower);
            }
        }
    }

    /** Does nothing if the store holds a round, or if another build would compute a different one. */
    private synchronized void commitInitialRound(RunFollower follower) {
        RunSpec spec = runFile.getDefinition().getSpec();
        try {
            if (!fallbackTimer.isShutdown()
                    && store.countCommits() == 0
                    && spec.getCodeVersion().equals(TaskCode.getVersion())) {
                LOGGER.warn("The cluster has delivered no round. Computing the initial placement here.");
                follower.copyInitialRound(DryRun.computeInitialRound(TaskCode.createTaskFunction(), spec));
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // The result then names the cluster's failure, which is the cause.
            LOGGER.error("Cannot compute the initial placement", e);
        }
    }

    private void submitOnce() throws IOException {
        if (submitted) {
            return;
        }
        if (mode != StartMode.CREATE) {
            // Detects an outage sooner than the calls below.
            var unused = client.getLeaderStatus(createProbeDeadline());
        }
        // Round 0 may have been computed here, so it does not show that an earlier command's submission arrived.
        if (store.countCommits() <= 1) {
            client.submitRun(runFile.getDefinition(), searchDeadline, RunFiles.getLimits(runFile));
        }
        if (mode != StartMode.CREATE) {
            client.resumeRun(
                    runFile.getDefinition().getRunId(),
                    mode == StartMode.RESUME_WITH_NEW_DEADLINE ? searchDeadline : null,
                    RunFiles.getLimits(runFile));
        }
        submitted = true;
    }

    @Override
    public void cancelSearch() {
        cancelRequested = true;
    }

    @Override
    public Stop explainTimeout(StopReason expectedReason) {
        if (expectedReason == StopReason.DETACHED ? !submitted : responseDeadline.isExpired()) {
            return new Stop(StopReason.CLUSTER_UNREACHABLE, warnings.getOutage());
        }
        String diskProblem = warnings.getDiskProblem();
        return expectedReason == StopReason.DEADLINE && !diskProblem.isEmpty()
                ? new Stop(StopReason.FAILED, diskProblem)
                : new Stop(expectedReason);
    }

    @Override
    public Future<?> shutDown() {
        fallbackTimer.shutdown();
        client.close();
        return Futures.immediateVoidFuture();
    }
}
