package io.roundpack.store.replicated.backup;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FollowerBackupTest extends ReplicaFixture {
    @Test
    void stoppedFollowerHoldsThePacksOfEveryEntryInItsLog() throws IOException {
        int leader = startCluster(3);
        int follower = (leader + 1) % 3;
        waitForOneId();
        cluster.failCalls(follower, ReplicationGrpc.getPutPacksMethod());
        commitRounds(3);
        long lastIndex = cluster.getStatus(cluster.waitForLeader()).appliedIndex();
        // The follower applies the last entry only after the next heartbeat.
        ReplicaCluster.waitUntilFilesMatch(() -> cluster.getStatus(follower).appliedIndex() >= lastIndex
                || readLogEntries(follower).stream().anyMatch(entry -> entry.getIndex() >= lastIndex));

        cluster.stopMasterGracefully(follower);

        cluster.stopAll();
        restoreCluster(cluster.getDirectory(follower), 3, /* allowsGaps= */ false);
        assertNoCommitIsLost();
    }
}
