package io.roundpack.store.replicated;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first master of a cluster that has grown from one returns with its first disk and its first {@code --cluster}. */
class RestoredMachineTest {
    /** It sees exactly what it saw before the growth (journal/restored-first-master.md). */
    @Test
    @ExpectedFailure("the role of the isolated master")
    void isolatedFirstMasterDoesNotLeadFromAnOldDisk(@TempDir Path root) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(
                root, /* initialMasterCount= */ 1, /* masterCount= */ 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)) {
            Path dataDirectory = cluster.getDirectory(0);
            Path oldDirectory = root.resolve("old");
            cluster.startAll(StartMode.CREATE);
            var unused = cluster.waitForRecovery();
            cluster.stopMaster(0);
            for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(dataDirectory)) {
                Files.copy(path, oldDirectory.resolve(dataDirectory.relativize(path)), COPY_ATTRIBUTES);
            }
            cluster.setListedMasters(0, 0, 1, 2);
            for (int index = 0; index < 3; index++) {
                cluster.startMaster(index, StartMode.JOIN);
            }
            cluster.addMasters(1, 2);
            cluster.stopMaster(0);
            Files.move(dataDirectory, root.resolve("lost"));
            Files.move(oldDirectory, dataDirectory);
            cluster.setListedMasters(0, 0);
            cluster.isolateMaster(0);

            cluster.startMaster(0, StartMode.JOIN);

            ReplicaCluster.waitUntil(() -> cluster.getStatus(0).role() == Role.LEADER
                    || cluster.getStatus(0).problem().contains("--cluster"));
            assertThat(cluster.getStatus(0).role())
                    .as("the role of the isolated master")
                    .isNotEqualTo(Role.LEADER);
        }
    }
}
