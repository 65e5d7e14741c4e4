package io.roundpack.service.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class LeaderMonitorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** The first channel of a process loads the TLS library. The timer ends a client's wait at its cutoff. */
    @Test
    void queriesAndTimeoutsDoNotWaitForAChannelToOpen() throws IOException {
        Credentials credentials = Credentials.createEphemeral();
        Server server = Rpc.startServer(HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of());
        CompletableFuture<Boolean> isOpening = new CompletableFuture<>();
        CompletableFuture<Boolean> mayOpen = new CompletableFuture<>();
        LeaderMonitor monitor = LeaderMonitor.acquireMonitor(
                List.of(HostAndPort.fromParts("127.0.0.1", server.getPort())), credentials, address -> {
                    isOpening.complete(true);
                    mayOpen.join();
                    return Rpc.openChannel(address, credentials);
                });
        try {
            assertThat(isOpening).succeedsWithin(TIMEOUT);

            Future<List<Boolean>> answers = monitor.getTimer()
                    .submit(() -> List.of(
                            monitor.isConnecting(),
                            monitor.isLeaderResponsive(),
                            monitor.findLeader().isDone()));

            assertThat(answers).succeedsWithin(TIMEOUT).isEqualTo(List.of(true, false, false));
        } finally {
            mayOpen.complete(true);
            monitor.releaseMonitor();
            server.shutdownNow();
        }
    }
}
