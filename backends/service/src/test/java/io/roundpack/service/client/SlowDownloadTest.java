package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.BlobList;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunRequest;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.WatchRunRequest;
import io.roundpack.store.Blob;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowDownloadTest {
    private static final Duration TEST_TIMEOUT = Duration.ofMinutes(1);
    private static final Blob LARGE_BLOB = Blob.of(ByteString.copyFrom(new byte[4 << 20]));
    private static final String SILENT_RUN_ID = "silent";

    private final Credentials credentials = Credentials.createEphemeral();
    private final List<Boolean> hasFixedDeadlineByCall = new CopyOnWriteArrayList<>();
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
        public void getRunDefinition(RunRequest request, StreamObserver<RunDefinition> response) {
            if (!request.getRunId().equals(SILENT_RUN_ID)) {
                sendResponse(response, RunDefinition.getDefaultInstance());
            }
        }

        @Override
        public void watchRun(WatchRunRequest request, StreamObserver<RunUpdate> response) {
            sendResponse(response, RunUpdate.getDefaultInstance());
        }

        @Override
        public void readBlobs(ReadBlobsRequest request, StreamObserver<BlobList> response) {
            sendResponse(
                    response,
                    BlobList.newBuilder().addContents(LARGE_BLOB.content()).build());
        }

        private <T> void sendResponse(StreamObserver<T> response, T message) {
            hasFixedDeadlineByCall.add(Context.current().getDeadline() != null);
            response.onNext(message);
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
    void noCallWithALargeResponseHasAFixedDeadline() throws IOException {
        try (ClusterClient client = new ClusterClient(List.of(getAddress()), credentials, TEST_TIMEOUT)) {
            var unusedDefinition = client.getRunDefinition("run");
            var unusedContent = client.createBlobReader("run").readBlob(LARGE_BLOB.id());
            var unusedUpdate = client.getConnection().awaitResponse(client.startWatch("run", 0, Duration.ZERO));
        }

        assertThat(hasFixedDeadlineByCall).hasSizeGreaterThanOrEqualTo(3).containsOnly(false);
    }

    @Test
    void theTimeoutRestartsWithinOneMessage() throws ExecutionException, InterruptedException {
        Deadline firstDeadline = Deadline.after(TEST_TIMEOUT.toNanos(), NANOSECONDS);
        AtomicLong restartCount = new AtomicLong();
        DownloadTimeout timeout = new DownloadTimeout(
                firstDeadline, () -> firstDeadline.offset(restartCount.incrementAndGet(), NANOSECONDS));
        ManagedChannel channel = Rpc.openChannel(getAddress(), credentials);
        try {
            timeout.wrapCall(
                            stub -> stub.readBlobs(ReadBlobsRequest.getDefaultInstance()),
                            DaemonThreads.createPool("download-timer", 1))
                    .apply(RunServiceGrpc.newFutureStub(channel))
                    .get();
        } finally {
            channel.shutdownNow();
        }

        // A frame of HTTP/2 has at most 16 KiB.
        assertThat(restartCount).hasValueGreaterThan(100);
        assertThat(timeout.getDeadline()).isEqualTo(firstDeadline.offset(restartCount.get(), NANOSECONDS));
    }

    @Test
    void aLeaderThatSendsNothingCausesATimeout() throws IOException {
        // The first client keeps the leader known to the second.
        try (ClusterClient connected = new ClusterClient(List.of(getAddress()), credentials, TEST_TIMEOUT);
                ClusterClient client = new ClusterClient(List.of(getAddress()), credentials, Duration.ofMillis(1))) {
            var unused = connected.getRunDefinition("run");

            assertThatThrownBy(() -> client.getRunDefinition(SILENT_RUN_ID))
                    .isInstanceOf(ClusterUnreachableException.class)
                    .hasMessageEndingWith("timeout");
        }
    }

    private HostAndPort getAddress() {
        return HostAndPort.fromParts("127.0.0.1", server.getPort());
    }
}
