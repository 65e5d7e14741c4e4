package io.roundpack.api;

import com.google.common.util.concurrent.Futures;
import io.grpc.Deadline;
import io.roundpack.engine.StopReason;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits a run to a cluster and mirrors each of its commits. */
final class ClusterExecution implements Execution {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterExecution.class);
    /** A reachable leader responds twice a second. */
    private static final long RESPONSE_TIMEOUT_SECONDS = 2;

    private final ClusterClient client;
    private final RunStore store;
    private final RunFile runFile;
    private final Deadline searchDeadline;
    private final StartMode mode;
    private volatile boolean cancelRequested;
    private volatile Deadline responseDeadline = Deadline.after(0, TimeUnit.SECONDS);
    private boolean submitted;

    enum StartMode {
        CREATE,
        RESUME,
        RESUME_WITH_NEW_DEADLINE
    }

    ClusterExecution(ClusterClient client, RunStore store, RunFile runFile, Deadline searchDeadline, StartMode mode) {
        this.client = client;
        this.store = store;
        this.runFile = runFile;
        this.searchDeadline = searchDeadline;
        this.mode = mode;
    }

    @Override
    public Stop runSearch(Runnable commitListener) throws IOException {
        String runId = runFile.getDefinition().getRunId();
        RunFollower follower = new RunFollower(client, runId, store, commitListener);
        while (true) {
            try {
                submitOnce();
                if (cancelRequested) {
                    client.cancelRun(runId);
                }
                RunStatus status = follower.copyNewCommits();
                if (status.hasStop()) {
                    return Stop.fromStatus(status);
                }
                responseDeadline = Deadline.after(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            } catch (ClusterUnreachableException e) {
                LOGGER.warn("{} Retrying until the deadline.", e.getMessage());
            }
        }
    }

    private void submitOnce() throws IOException {
        if (submitted) {
            return;
        }
        // Without a mirrored commit it is unknown whether an earlier command's submission arrived.
        if (store.countCommits() == 0) {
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
        return new Stop(responseDeadline.isExpired() ? StopReason.CLUSTER_UNREACHABLE : expectedReason);
    }

    @Override
    public Future<?> shutDown() {
        client.close();
        return Futures.immediateVoidFuture();
    }
}
