package io.roundpack.system.faults;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.Blob;
import io.roundpack.store.replicated.LeadershipListener;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.RunCatalog;
import io.roundpack.store.replicated.RunInfo;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of three masters, which run in this process. */
class ReplicaLimitTest {
    /** Several times as long as an election takes. */
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(8);

    @TempDir
    private Path root;

    private final Credentials credentials = Credentials.createEphemeral();
    private final List<HostAndPort> addresses =
            Stream.generate(TestCluster::reserveAddress).limit(3).toList();
    private final Map<Integer, Replica> replicas = new HashMap<>();
    private final Map<Integer, Server> servers = new HashMap<>();
    private boolean probesOmitClusterId;

    /** Makes a master answer probes like one of release 0.3.0. */
    private static final class ClusterIdRemover implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return next.startCall(
                    new SimpleForwardingServerCall<>(call) {
                        @Override
                        @SuppressWarnings("unchecked") // The message keeps its type.
                        public void sendMessage(R message) {
                            super.sendMessage(
                                    message instanceof ProbeReply reply
                                            ? (R) reply.toBuilder()
                                                    .clearClusterId()
                                                    .build()
                                            : message);
                        }
                    },
                    headers);
        }
    }

    @AfterEach
    void stopAll() throws IOException, InterruptedException {
        stopMasters(0, 1, 2);
    }

    /** No safe design has both this and the restart of the other two (journal/master-exclusion.md). */
    @Test
    @ExpectedFailure("a leader of the two live masters")
    void excludedMasterStandsInForALostOne() throws IOException, InterruptedException {
        startHealthyCluster("original");
        excludeMaster(2);
        stopMasters(0);

        startMaster(2, "original");

        // If master 1 was the leader, it reports that role for a moment longer, but it cannot commit.
        Awaitility.await("a leader of the two live masters")
                .ignoreExceptions()
                .atMost(ELECTION_WINDOW)
                .until(
                        () -> getLeaderCatalog().createRun("run", ByteString.EMPTY, List.of(), Duration.ofHours(1)),
                        run -> true);
    }

    /** Masters 1 and 2 see the same as if the copy were their cluster, and master 2 had returned with an old disk. */
    @Test
    @ExpectedFailure("the acknowledged runs")
    void restoredCopyDoesNotTakeOverWhileTheOnlyCurrentMasterIsDown() throws IOException, InterruptedException {
        startHealthyCluster("original");
        stopAll();
        copyOriginalCluster("backup");
        copyOriginalCluster("copy");
        createRunWithoutMaster(2, "original", "acknowledged");
        createRunWithoutMaster(0, "copy", "trial");

        startMaster(1, "copy");
        // As if master 2 had received no entry since the backup.
        startMaster(2, "backup");

        assertThat(callLeader(() -> getLeaderCatalog().listOpenRuns()))
                .as("the acknowledged runs")
                .extracting(RunInfo::runId)
                .contains("acknowledged");
    }

    /** Master 0 looks like an old disk of the copy that ends in uncommitted entries. */
    @Test
    @ExpectedFailure("the acknowledged runs")
    void restoredCopyErasesNoRunOfAMasterThatCrashedBeforeItRecordedTheCommit()
            throws IOException, InterruptedException {
        startHealthyCluster("original");
        stopAll();
        copyOriginalCluster("backup");
        copyOriginalCluster("copy");
        createRunWithoutMaster(2, "original", "acknowledged");
        Files.copy(
                getLogFile("backup", 0, "committed"),
                getLogFile("original", 0, "committed"),
                StandardCopyOption.REPLACE_EXISTING);
        for (int index = 0; index < 3; index++) {
            // A term with a leader in both clusters would reveal the copy.
            Files.writeString(getLogFile("copy", index, "current/raft-meta"), "term=1000\nvotedFor=\n");
        }
        createRunWithoutMaster(2, "copy", "trial");

        startMaster(0, "original");
        startMaster(1, "copy");
        startMaster(2, "backup");

        assertThat(callLeader(() -> getLeaderCatalog().listOpenRuns()))
                .as("the acknowledged runs")
                .extracting(RunInfo::runId)
                .contains("acknowledged");
    }

    /** An earlier release cannot name its deleted runs, so the directory looks like that of another cluster. */
    @Test
    @ExpectedFailure("the return of the upgraded master")
    void upgradedMasterRejoinsAnEarlierReleaseAfterItsRunsWereDeleted() throws IOException, InterruptedException {
        probesOmitClusterId = true;
        for (int index = 0; index < 3; index++) {
            startMaster(index, "original");
        }
        waitUntil(
                "a healthy cluster",
                () -> replicas.values().stream()
                        .allMatch(replica -> replica.getStatus().problem().isEmpty()));
        List<Blob> attachments = List.of(Blob.of(ByteString.copyFromUtf8("input")));
        var unused = callLeader(
                () -> getLeaderCatalog().createRun("deleted", ByteString.EMPTY, attachments, Duration.ofHours(1)));
        waitUntil(
                "the whole pack on each master",
                () -> countPackBytes(0) == countPackBytes(2) && countPackBytes(1) == countPackBytes(2));
        stopMasters(2);
        var unusedDeletion = callLeader(() -> getLeaderCatalog().deleteRun("deleted"));
        waitUntil("the removal of the pack", () -> countPackBytes(0) + countPackBytes(1) == 0);

        startMaster(2, "original");

        Awaitility.await("the return of the upgraded master")
                .atMost(ELECTION_WINDOW)
                .until(() -> replicas.get(2).getStatus().role() == Role.FOLLOWER);
    }

    private Path getLogFile(String clusterName, int index, String name) {
        return root.resolve(clusterName + "/master-" + index + "/raft/" + new UUID(0, 1) + "/" + name);
    }

    private long countPackBytes(int index) {
        File[] files =
                root.resolve("original/master-" + index + "/packs").toFile().listFiles();
        return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
    }

    private void startHealthyCluster(String clusterName) throws IOException {
        for (int index = 0; index < 3; index++) {
            startMaster(index, clusterName);
        }
        waitUntil(
                "a healthy cluster with an id",
                () -> Stream.of(0, 1, 2)
                        .allMatch(index ->
                                replicas.get(index).getStatus().problem().isEmpty()
                                        && Files.exists(
                                                root.resolve(clusterName + "/master-" + index + "/cluster-id"))));
    }

    private void excludeMaster(int index) throws IOException, InterruptedException {
        stopMasters(index);
        waitUntil(
                "the exclusion",
                () -> replicas.values().stream()
                        .allMatch(replica -> replica.getStatus().problem().contains("The quorum excludes")));
    }

    private void createRunWithoutMaster(int excludedIndex, String clusterName, String runId)
            throws IOException, InterruptedException {
        startHealthyCluster(clusterName);
        excludeMaster(excludedIndex);
        var unused =
                callLeader(() -> getLeaderCatalog().createRun(runId, ByteString.EMPTY, List.of(), Duration.ofHours(1)));
        stopAll();
    }

    private void copyOriginalCluster(String clusterName) throws IOException {
        try (Stream<Path> paths = Files.walk(root.resolve("original"))) {
            for (Path path : paths.toList()) {
                Files.copy(
                        path,
                        root.resolve(clusterName)
                                .resolve(root.resolve("original").relativize(path)));
            }
        }
    }

    private static <T> T callLeader(Callable<T> call) {
        return Awaitility.await()
                .ignoreExceptions()
                .atMost(Duration.ofMinutes(3))
                .until(call, result -> true);
    }

    private RunCatalog getLeaderCatalog() {
        return findLeader().orElseThrow().getCatalog();
    }

    private Optional<Replica> findLeader() {
        return replicas.values().stream()
                .filter(replica -> replica.getStatus().role() == Role.LEADER)
                .findAny();
    }

    private void startMaster(int index, String clusterName) throws IOException {
        Path directory = root.resolve(clusterName).resolve("master-" + index);
        Replica replica = Replica.open(new ReplicaOptions(directory, addresses, index, StartMode.CREATE), credentials);
        replicas.put(index, replica);
        BindableService service = probesOmitClusterId
                ? () -> ServerInterceptors.intercept(replica.getService(), new ClusterIdRemover())
                : replica.getService();
        servers.put(index, Rpc.startServer(addresses.get(index), credentials, List.of(service)));
        replica.start(new LeadershipListener() {
            @Override
            public void onLeadershipGained(long term) {}

            @Override
            public void onLeadershipLost() {}
        });
    }

    private void stopMasters(int... indexes) throws IOException, InterruptedException {
        for (int index : indexes) {
            if (replicas.containsKey(index)) {
                servers.remove(index).shutdownNow().awaitTermination();
                replicas.remove(index).close();
            }
        }
    }
}
