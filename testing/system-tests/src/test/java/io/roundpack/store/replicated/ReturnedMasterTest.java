package io.roundpack.store.replicated;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReturnedMasterTest {
    /** The {@code --cluster} of master 1 replaces the lost master 3 by 4. With the list of 3, it can form a second majority. */
    @Test
    @ExpectedFailure("the members of the empty master")
    void emptyMasterDoesNotAdoptTheListOfAReplacedOne(@TempDir Path root) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(
                root, /* initialMasterCount= */ 3, /* masterCount= */ 5, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)) {
            for (int index = 0; index < 3; index++) {
                cluster.startMaster(index, StartMode.CREATE);
            }
            var unused = cluster.waitForLeader();
            cluster.startMaster(3, StartMode.JOIN);
            cluster.addMasters(3);
            cluster.removeMasters(2);
            ReplicaCluster.waitUntil(() -> Stream.of(0, 1, 3)
                    .allMatch(index -> cluster.getStatus(index).problem().isEmpty()
                            && cluster.getMasterList(index).addresses().size() == 3));
            cluster.stopAll();
            MoreFiles.deleteRecursively(cluster.getDirectory(1), RecursiveDeleteOption.ALLOW_INSECURE);

            cluster.setListedMasters(3, 0, 1, 3);
            cluster.startMaster(3, StartMode.JOIN);
            cluster.setListedMasters(1, 0, 1, 4);
            cluster.startMaster(1, StartMode.JOIN);

            Awaitility.await()
                    .during(Duration.ofSeconds(30))
                    .atMost(Duration.ofMinutes(2))
                    .failFast(
                            "the members of the empty master have changed",
                            () -> cluster.getMasterList(1).addresses().containsAll(cluster.listAddresses(List.of(3))))
                    .until(() -> cluster.getMasterList(1).addresses().equals(cluster.listAddresses(List.of(0, 1, 4))));
        }
    }
}
