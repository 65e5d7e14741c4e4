package io.roundpack.service.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.Empty;
import io.grpc.Server;
import io.grpc.stub.StreamObserver;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.RunServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three masters without a leader, of which some have a certificate that the client does not trust. */
class UntrustedMasterTest {
    private final List<Server> servers = new ArrayList<>();

    @TempDir
    private Path directory;

    private static final class Follower extends RunServiceGrpc.RunServiceImplBase {
        @Override
        public void getMasterStatus(Empty request, StreamObserver<MasterStatus> response) {
            response.onNext(MasterStatus.newBuilder().setRole("follower").build());
            response.onCompleted();
        }
    }

    @AfterEach
    void stopServers() {
        servers.forEach(Server::shutdownNow);
    }

    @Test
    void callWaitsWhileTheTrustedMastersAreAMajority() throws IOException {
        try (ClusterClient client = startCluster(/* untrustedCount= */ 1, Duration.ofSeconds(2))) {
            var unused = client.getSnapshot(Duration.ofMinutes(1));

            assertThatThrownBy(client::listRuns).isInstanceOf(ClusterUnreachableException.class);
        }
    }

    @Test
    void callFailsIfTheTrustedMastersCanElectNoLeader() throws IOException {
        try (ClusterClient client = startCluster(/* untrustedCount= */ 2, Duration.ofHours(1))) {
            assertThatThrownBy(client::listRuns).hasMessageContaining("is not trusted");
        }
    }

    private ClusterClient startCluster(int untrustedCount, Duration timeout) throws IOException {
        Credentials trusted = Credentials.generateFiles(directory.resolve("trusted"));
        Credentials untrusted = Credentials.generateFiles(directory.resolve("untrusted"));
        for (int index = 0; index < 3; index++) {
            servers.add(Rpc.startServer(
                    HostAndPort.fromParts("127.0.0.1", 0),
                    index < untrustedCount ? untrusted : trusted,
                    List.of(new Follower())));
        }
        return new ClusterClient(
                servers.stream()
                        .map(server -> HostAndPort.fromParts("127.0.0.1", server.getPort()))
                        .toList(),
                trusted,
                timeout);
    }
}
