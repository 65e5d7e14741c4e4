package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** All masters have stopped, and not all of them can load their logs again. */
class WaitingMasterTest extends ReplicaFixture {
    @Test
    void minorityOfANewClusterReportsNoCopies() throws IOException {
        startCluster(5);
        cluster.waitForRecovery();
        waitForOneId();
        cluster.stopAll();

        cluster.startMaster(0, StartMode.JOIN);
        cluster.startMaster(1, StartMode.JOIN);

        assertNeverLeader(0, 1);
        assertThat(cluster.getStatus(0).problem()).startsWith("Waiting for the other masters");
        assertThat(cluster.getStatus(1).problem()).startsWith("Waiting for the other masters");
    }

    @Test
    void memberWithoutAnyFreeBlockBlocksNoRestart() throws IOException {
        int full = (startCluster(3) + 1) % 3;
        commitRounds(SNAPSHOT_INTERVAL);
        waitForOneId();
        cluster.stopAll();
        exhaustDisk(full);

        cluster.startAll(StartMode.JOIN);

        commitRounds(1);
        assertNoCommitIsLost();
        assertThat(cluster.getStatus(full).role()).isEqualTo(Role.FAILED);
    }

    @Test
    void memberWithoutAnyFreeBlockProtectsTheCommitsThatOnlyItHolds() throws IOException {
        startCluster(3);
        waitForOneId();
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            copyDirectory(cluster.getDirectory(index), root.resolve("old-" + index));
        }
        cluster.startAll(StartMode.JOIN);
        int full = cluster.waitForRecovery();
        int restored = (full + 1) % 3;
        int lagging = (full + 2) % 3;
        cluster.dropEntries(lagging, entry -> true);
        commitRounds(1);
        cluster.stopAll();
        cluster.healNetwork();
        deleteDirectory(cluster.getDirectory(restored));
        copyDirectory(root.resolve("old-" + restored), cluster.getDirectory(restored));
        exhaustDisk(full);

        cluster.startAll(StartMode.JOIN);

        waitForProblem(lagging, "Catching up");
        assertNeverLeader(0, 1, 2);
        cluster.setFreeBytes(full, Long.MAX_VALUE / 2);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(full).role() != Role.FAILED);
        assertNoCommitIsLost();
    }

    private void exhaustDisk(int index) throws IOException {
        Files.deleteIfExists(cluster.getDirectory(index).resolve("reserve"));
        cluster.setFreeBytes(index, 0);
    }
}
