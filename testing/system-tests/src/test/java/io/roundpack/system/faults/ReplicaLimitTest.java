package io.roundpack.system.faults;

import static io.roundpack.system.harness.Conditions.waitUntil;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.replicated.LeadershipListener;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issue of three masters, which run in this process. */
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

    @AfterEach
    void stopAll() throws IOException, InterruptedException {
        stopMasters(0, 1, 2);
    }

    /** No safe design has both this and the restart of the other two (journal/master-exclusion.md). */
    @Test
    @ExpectedFailure("a leader of the two live masters")
    void excludedMasterStandsInForALostOne() throws IOException, InterruptedException {
        startHealthyCluster();
        excludeMaster(2);
        stopMasters(0);

        startMaster(2);

        // If master 1 was the leader, it reports that role for a moment longer, but it cannot commit.
        Awaitility.await("a leader of the two live masters")
                .ignoreExceptions()
                .atMost(ELECTION_WINDOW)
                .until(
                        () -> getLeaderCatalog().createRun("run", ByteString.EMPTY, List.of(), Duration.ofHours(1)),
                        run -> true);
    }

    private void startHealthyCluster() throws IOException {
        for (int index = 0; index < 3; index++) {
            startMaster(index);
        }
        waitUntil(
                "a healthy cluster with an id",
                () -> Stream.of(0, 1, 2)
                        .allMatch(index ->
                                replicas.get(index).getStatus().problem().isEmpty()
                                        && Files.exists(root.resolve("master-" + index + "/cluster-id"))));
    }

    private void excludeMaster(int index) throws IOException, InterruptedException {
        stopMasters(index);
        waitUntil(
                "the exclusion",
                () -> replicas.values().stream()
                        .allMatch(replica -> replica.getStatus().problem().contains("The quorum excludes")));
    }

    private RunCatalog getLeaderCatalog() {
        return findLeader().orElseThrow().getCatalog();
    }

    private Optional<Replica> findLeader() {
        return replicas.values().stream()
                .filter(replica -> replica.getStatus().role() == Role.LEADER)
                .findAny();
    }

    private void startMaster(int index) throws IOException {
        Path directory = root.resolve("master-" + index);
        Replica replica = Replica.open(new ReplicaOptions(directory, addresses, index, StartMode.CREATE), credentials);
        replicas.put(index, replica);
        servers.put(index, Rpc.startServer(addresses.get(index), credentials, List.of(replica.getService())));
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
