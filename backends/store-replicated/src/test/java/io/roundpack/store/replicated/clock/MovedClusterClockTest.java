package io.roundpack.store.replicated.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MovedClusterClockTest extends ReplicaFixture {
    @Test
    void moveFromOneMachineWithAWrongClockToThreeAgesNoRun() throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        for (int index = 0; index < 3; index++) {
            cluster.setMachine(index, 0);
            cluster.setClockOffset(index, Duration.ofDays(-365));
        }
        int leader = startMasters();
        cluster.getCatalog(leader).closeRun(RUN_ID, "optimal");
        // The id is committed with the first record of the clock.
        ReplicaCluster.waitUntil(
                () -> !cluster.getMasterList(leader).clusterId().isEmpty());
        cluster.stopAll();
        cluster.rebootMachines();
        for (int index = 0; index < 3; index++) {
            cluster.setMachine(index, index);
            cluster.setClockOffset(index, Duration.ZERO);
        }

        cluster.startAll(StartMode.JOIN);

        assertThat(cluster.getCatalog(cluster.waitForRecovery())
                        .findRun(RUN_ID)
                        .orElseThrow()
                        .timeSinceClose())
                .isLessThan(Duration.ofDays(1));
    }
}
