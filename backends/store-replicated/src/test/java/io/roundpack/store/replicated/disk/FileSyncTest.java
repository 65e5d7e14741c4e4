package io.roundpack.store.replicated.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No killed process shows a missing fsync, so these tests record the calls. */
class FileSyncTest extends ReplicaFixture {
    @Test
    void receivedSnapshotAndItsDirectoryEntryAreSynced() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        Path groupDirectory = getLogDirectory(follower).getParent();
        cluster.stopMaster(follower);
        cluster.waitForExclusion(follower);
        commitRounds(3 * SNAPSHOT_INTERVAL);

        cluster.startMaster(follower, StartMode.JOIN);
        cluster.waitForRecovery();

        List<Path> paths = cluster.drainSyncedPaths();
        int snapshotIndex = Iterables.indexOf(
                paths,
                path -> path.startsWith(groupDirectory.resolve("tmp"))
                        && path.getFileName().toString().matches(SNAPSHOTS));
        assertThat(snapshotIndex).isNotNegative();
        assertThat(paths.subList(snapshotIndex, paths.size())).contains(groupDirectory);
    }

    @Test
    void directoryEntryOfANewLogSegmentIsSynced() throws IOException {
        startCluster(1);
        assertThat(cluster.drainSyncedPaths()).contains(getLogDirectory(0));

        while (Files.exists(getLogDirectory(0).resolve("log_inprogress_0"))) {
            commitRounds(1);
        }

        assertThat(cluster.drainSyncedPaths()).contains(getLogDirectory(0));
    }

    private Path getLogDirectory(int index) {
        return cluster.getDirectory(index).resolve("raft/" + RaftSettings.GROUP_ID.getUuid() + "/current");
    }
}
