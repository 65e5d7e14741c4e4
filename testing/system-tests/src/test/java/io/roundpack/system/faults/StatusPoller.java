package io.roundpack.system.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.roundpack.api.Backend;
import io.roundpack.engine.RoundReport;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Asks every master for a run's status, leader or not, so that a deposed leader gets the chance to answer wrongly. */
final class StatusPoller implements AutoCloseable {
    private static final long POLL_INTERVAL_MILLIS = 100;
    /** Short, so that a paused master finds recent requests in its socket when it continues. */
    private static final long CALL_TIMEOUT_MILLIS = 1000;

    private final List<ManagedChannel> channels = new ArrayList<>();
    private final ScheduledExecutorService executor;

    StatusPoller(Backend.Cluster cluster, String runId, History history) throws IOException {
        Credentials credentials = Credentials.readFiles(cluster.credentialsDirectory());
        executor = Executors.newScheduledThreadPool(cluster.masters().size());
        RunRequest request = RunRequest.newBuilder().setRunId(runId).build();
        for (HostAndPort master : cluster.masters()) {
            ManagedChannel channel = Rpc.openChannel(master, credentials);
            channels.add(channel);
            var unused = executor.scheduleWithFixedDelay(
                    () -> pollMaster(master, channel, request, history), 0, POLL_INTERVAL_MILLIS, MILLISECONDS);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        channels.forEach(ManagedChannel::shutdownNow);
    }

    private static void pollMaster(HostAndPort master, ManagedChannel channel, RunRequest request, History history) {
        long requestNanos = System.nanoTime();
        try {
            RunStatus status = RunServiceGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT_MILLIS, MILLISECONDS)
                    .getRunStatus(request);
            if (status.hasLastManifest()) {
                history.recordRead(
                        "master " + master, requestNanos, RoundReport.fromManifest(status.getLastManifest()));
            }
        } catch (StatusRuntimeException e) {
            // A master that is down or does not lead has promised nothing.
            channel.resetConnectBackoff();
        }
    }
}
