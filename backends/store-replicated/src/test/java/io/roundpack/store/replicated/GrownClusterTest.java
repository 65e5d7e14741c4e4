package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first master of a cluster that has grown from one returns with the {@code --cluster} that it had during the growth. */
class GrownClusterTest extends ReplicaFixture {
    /** {@code JOIN} has the disk from before the growth, and {@code CREATE} an empty one. */
    @ParameterizedTest
    @EnumSource(names = {"JOIN", "CREATE"})
    void isolatedFirstMasterDoesNotLeadFromAnOldDisk(StartMode mode) throws IOException {
        cluster = new ReplicaCluster(root, /* initialMasterCount= */ 1, /* masterCount= */ 3, SNAPSHOT_INTERVAL);
        startMasters();
        saveDisk(0);
        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(2, StartMode.JOIN);
        assertGrowthIsRefused();
        cluster.restartWithListedMasters(0, 0, 1);
        assertGrowthIsRefused();
        cluster.restartWithListedMasters(0, 0, 1, 2);
        cluster.addMasters(1, 2);
        commitRounds(1);
        restoreDisk(0);
        if (mode == StartMode.CREATE) {
            deleteDirectory(cluster.getDirectory(0));
        }
        cluster.isolateMaster(0);

        cluster.startMaster(0, mode);

        assertNeverLeader(0);
        assertThat(cluster.getStatus(0).role())
                .as("the role of the isolated master")
                .isEqualTo(Role.RECOVERING);
        commitRounds(1);
        cluster.healNetwork();
        cluster.waitForRecovery();
        assertHoldsAllPacks(0);
        assertNoCommitIsLost();
    }

    private void assertGrowthIsRefused() {
        assertThatThrownBy(() -> cluster.addMasters(1, 2))
                .isInstanceOf(ChangeRefusedException.class)
                .hasMessageContaining(
                        "--cluster %s,%s,%s",
                        cluster.listAddresses(List.of(0, 1, 2)).toArray());
        assertThat(cluster.getMasterList(0).version()).isZero();
    }
}
