package io.roundpack.store.replicated.raft;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowVoteTest {
    /** The delay stands for the voter's fsync. Ratis discards a vote that arrives after its election timeout. */
    @Test
    void votesThatTakeLongerThanTheElectionTimeoutElectALeader(@TempDir Path root) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)) {
            cluster.delayReplies(ReplicationGrpc.getRequestVoteMethod(), Duration.ofSeconds(2));

            cluster.startAll(StartMode.CREATE);

            Awaitility.await("a leader despite slow votes")
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> !cluster.getLeaders().isEmpty());
        }
    }
}
