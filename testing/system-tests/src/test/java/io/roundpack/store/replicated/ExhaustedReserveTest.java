package io.roundpack.store.replicated;

import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExhaustedReserveTest {
    /** Ratis cannot load a log without writing, and the restarting masters need the state of each member's log. */
    @Test
    @ExpectedFailure("a leader of the two masters with space")
    void memberWithoutAnyFreeBlockBlocksNoRestart(@TempDir Path root) throws IOException {
        try (ReplicaCluster cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL)) {
            cluster.startAll(StartMode.CREATE);
            cluster.waitForRecovery();
            // Master 2 stops last, so that it remains a member.
            for (int index = 0; index < 3; index++) {
                cluster.stopMaster(index);
            }
            Files.deleteIfExists(cluster.getDirectory(2).resolve("reserve"));
            cluster.setFreeBytes(2, 0);

            cluster.startAll(StartMode.JOIN);

            Awaitility.await("a leader of the two masters with space")
                    .atMost(Duration.ofSeconds(8))
                    .until(() -> IntStream.of(0, 1)
                            .anyMatch(index -> cluster.getStatus(index).role() == Role.LEADER));
        }
    }
}
