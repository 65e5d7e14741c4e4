package io.roundpack.store.replicated;

import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadWithoutLeaderTest {
    /** A new process cannot tell its disk from an old copy (journal/master-exclusion.md). */
    @Test
    @ExpectedFailure("a leader of the two remaining masters")
    void restartedFollowerReplacesALostLeader(@TempDir Path root) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)) {
            cluster.startAll(StartMode.CREATE);
            int leader = cluster.waitForRecovery();
            int follower = (leader + 1) % 3;
            cluster.failCalls(ReplicationGrpc.getRequestVoteMethod());
            cluster.stopMaster(leader);
            cluster.stopMaster(follower);
            cluster.healNetwork();

            cluster.startMaster(follower, StartMode.JOIN);

            Awaitility.await("a leader of the two remaining masters")
                    .atMost(Duration.ofSeconds(8))
                    .until(() -> IntStream.of(follower, (leader + 2) % 3)
                            .anyMatch(index -> cluster.getStatus(index).role() == Role.LEADER));
        }
    }
}
