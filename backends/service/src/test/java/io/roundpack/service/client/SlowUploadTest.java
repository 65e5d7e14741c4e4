package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.LeaderStatus;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.SubmitRunRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowUploadTest {
    private static final Duration TEST_TIMEOUT = Duration.ofMinutes(1);

    private final Credentials credentials = Credentials.createEphemeral();
    private final CompletableFuture<Deadline> callDeadline = new CompletableFuture<>();
    private Server server;

    private final class Leader extends RunServiceGrpc.RunServiceImplBase {
        @Override
        public void getMasterStatus(Empty request, StreamObserver<MasterStatus> response) {
            response.onNext(MasterStatus.newBuilder()
                    .setRole(ClusterSnapshot.LEADER_ROLE)
                    .build());
            response.onCompleted();
        }

        @Override
        public void getLeaderStatus(Empty request, StreamObserver<LeaderStatus> response) {
            response.onNext(LeaderStatus.getDefaultInstance());
            response.onCompleted();
        }

        @Override
        public void submitRun(SubmitRunRequest request, StreamObserver<Empty> response) {
            callDeadline.complete(Context.current().getDeadline());
            response.onNext(Empty.getDefaultInstance());
            response.onCompleted();
        }
    }

    @BeforeEach
    void startServer() throws IOException {
        server = Rpc.startServer(HostAndPort.fromParts("127.0.0.1", 0), credentials, List.of(new Leader()));
    }

    @AfterEach
    void stopServer() {
        server.shutdownNow();
    }

    @Test
    void aLargeSubmissionHasTheTimeThatASlowLinkTakes() throws IOException {
        try (ClusterClient client = createClient(TEST_TIMEOUT)) {
            submitLargeRun(client);
        }

        assertThat(callDeadline.join().timeRemaining(SECONDS)).isGreaterThan(2 * TEST_TIMEOUT.toSeconds());
    }

    @Test
    void anOutageEndsALargeSubmissionAfterTheUsualTimeout() {
        try (ClusterClient client = createClient(Duration.ofMillis(1))) {
            server.shutdownNow();

            await().atMost(TEST_TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() -> submitLargeRun(client))
                            .isInstanceOf(ClusterUnreachableException.class));
        }
    }

    private ClusterClient createClient(Duration timeout) {
        return new ClusterClient(List.of(HostAndPort.fromParts("127.0.0.1", server.getPort())), credentials, timeout);
    }

    /** The slowest link takes over four minutes for it. */
    private static void submitLargeRun(ClusterClient client) throws IOException {
        byte[] attachment = new byte[4 << 20];
        new Random(1).nextBytes(attachment);
        client.submitRun(
                RunDefinition.newBuilder()
                        .setRunId("run")
                        .setAttachment(ByteString.copyFrom(attachment))
                        .build(),
                Deadline.after(1, HOURS),
                RunMetadata.getDefaultInstance());
    }
}
