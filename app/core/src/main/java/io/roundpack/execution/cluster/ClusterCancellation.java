package io.roundpack.execution.cluster;

import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cancels a run on its cluster once. It has its own thread, so it waits for no backlog of rounds. Thread-safe. */
final class ClusterCancellation {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterCancellation.class);

    private final ClusterClient client;
    private final String runId;
    private final AtomicBoolean started = new AtomicBoolean();
    private volatile boolean acknowledged;

    ClusterCancellation(ClusterClient client, String runId) {
        this.client = client;
        this.runId = runId;
    }

    /** Repeats the request until the cluster responds or the client is closed. */
    void startCancellation() {
        if (!started.getAndSet(true)) {
            Thread thread = new Thread(this::cancelRun, "cancel-run");
            thread.setDaemon(true);
            thread.start();
        }
    }

    boolean isAcknowledged() {
        return acknowledged;
    }

    private void cancelRun() {
        RunStatus observed = null;
        while (!acknowledged) {
            try {
                observed = observed == null ? client.getRunStatus(runId) : observed;
                var unused = client.cancelRun(observed);
                acknowledged = true;
            } catch (ClusterUnreachableException e) {
                LOGGER.info("Cannot cancel run {} yet: {}", runId, e.getMessage());
            } catch (IOException e) {
                LOGGER.info("The cancellation of run {} has ended without a response: {}", runId, e.getMessage());
                return;
            }
        }
    }
}
