package io.roundpack.service.master;

import static io.roundpack.service.master.MasterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.rpc.CertificateAuthority;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Role;
import io.roundpack.rpc.Rpc;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterSnapshot;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.KnownMasterLists;
import io.roundpack.service.proto.ListRunsRequest;
import io.roundpack.service.proto.MasterStatus;
import io.roundpack.service.proto.RunServiceGrpc;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.membership.MemberAdminClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first master of a grown cluster returns with its first disk and {@code --cluster}, while no other master runs. */
class RestoredFirstMasterTest {
    @AutoClose
    private final Socket firstPortReservation = new Socket();

    @AutoClose
    private final Socket secondPortReservation = new Socket();

    @TempDir
    private Path root;

    @Test
    void clientThatHasSeenTheGrowthRefusesIt() throws IOException {
        HostAndPort first = reserveAddress(firstPortReservation);
        HostAndPort second = reserveAddress(secondPortReservation);
        Credentials.generateFiles(root.resolve("authority"));
        CertificateAuthority authority = new CertificateAuthority(root.resolve("authority"));
        for (String name : List.of("informed", "uninformed")) {
            var unused = authority.issueIdentity(root.resolve(name), name, Role.CLIENT, "default");
        }
        try (MasterNode unused = startMaster("first", first, List.of(first), StartMode.CREATE)) {
            waitForHealth("informed", first);
        }
        for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(root.resolve("first"))) {
            Files.copy(path, root.resolve("old").resolve(root.resolve("first").relativize(path)));
        }
        MasterStatus grownStatus;
        try (MasterNode unusedFirst = startMaster("first", first, List.of(first, second), StartMode.JOIN);
                MasterNode unusedSecond = startMaster("second", second, List.of(first, second), StartMode.JOIN)) {
            waitForHealth("authority", first);
            var unused = new MemberAdminClient(first, readCredentials("authority")).addMasters(List.of(second));
            grownStatus = waitForHealth("informed", first);
        }

        try (MasterNode unused = startMaster("old", first, List.of(first), StartMode.JOIN)) {
            assertThat(waitForHealth("uninformed", first).getRole()).isEqualTo("leader");

            // Another path is another process to the client, which then knows only what the directory holds.
            Files.move(root.resolve("informed"), root.resolve("moved"));
            try (ClusterClient client =
                    new ClusterClient(List.of(first), readCredentials("moved"), Duration.ofSeconds(1))) {
                assertThat(client.getSnapshot(TIMEOUT).masters().get(first).getProblem())
                        .contains("leads alone from an old disk", "cluster restore");
                assertThatThrownBy(client::listRuns).isInstanceOf(ClusterUnreachableException.class);
            }
            long version = grownStatus.getMasterListVersion();
            assertThat(listRuns(first, grownStatus.getClusterId(), version)).isEqualTo(Status.Code.UNAVAILABLE);
            assertThat(listRuns(first, UUID.randomUUID().toString(), version)).isEqualTo(Status.Code.OK);
        }
    }

    /** Calls the master without a probe, like a client that has not noticed its restart. */
    private Status.Code listRuns(HostAndPort master, String clusterId, long knownVersion) throws IOException {
        Metadata headers = new Metadata();
        headers.put(KnownMasterLists.CLUSTER_ID_HEADER, clusterId);
        headers.put(KnownMasterLists.VERSION_HEADER, Long.toString(knownVersion));
        ManagedChannel channel = Rpc.openChannel(master, readCredentials("uninformed"));
        try {
            var unused = RunServiceGrpc.newBlockingStub(channel)
                    .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .listRuns(ListRunsRequest.newBuilder().setPageSize(1).build());
            return Status.Code.OK;
        } catch (RuntimeException e) {
            return Status.fromThrowable(e).getCode();
        } finally {
            channel.shutdownNow();
        }
    }

    private MasterStatus waitForHealth(String credentialsName, HostAndPort master) throws IOException {
        try (ClusterClient client = new ClusterClient(List.of(master), readCredentials(credentialsName), TIMEOUT)) {
            assertThat(client.listRuns()).isEmpty();
            return await().atMost(TIMEOUT)
                    .until(client::getSnapshot, snapshot -> snapshot.getHealth() == ClusterSnapshot.Health.HEALTHY)
                    .masters()
                    .get(master);
        }
    }

    private MasterNode startMaster(String name, HostAndPort address, List<HostAndPort> masters, StartMode mode)
            throws IOException {
        ReplicaOptions replica =
                new ReplicaOptions(root.resolve(name), masters, address, mode, ReplicaOptions.DEFAULT_RESERVED_BYTES);
        return MasterNode.start(
                new MasterNode.Options(address, replica, SchedulerOptions.DEFAULT, RunPolicy.DEFAULT),
                readCredentials("authority"),
                MasterFixture.createFunction(),
                new SimpleMeterRegistry());
    }

    private Credentials readCredentials(String name) throws IOException {
        return Credentials.readFiles(root.resolve(name));
    }

    private static HostAndPort reserveAddress(Socket socket) throws IOException {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress("127.0.0.1", 0));
        return HostAndPort.fromParts("127.0.0.1", socket.getLocalPort());
    }
}
