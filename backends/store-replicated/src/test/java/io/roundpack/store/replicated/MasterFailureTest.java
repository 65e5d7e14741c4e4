package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MasterFailureTest extends ReplicaFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutOffLeaderAnswersNothingAndIsReplaced(boolean bothDirections) throws IOException {
        int leader = startCluster(3);
        RunStore staleStore = openLeaderStore();
        long staleEpoch = staleStore.acquireEpoch();
        assertThat(staleStore.countCommits()).isOne();

        cluster.cutCalls(leader, (leader + 1) % 3);
        cluster.cutCalls(leader, (leader + 2) % 3);
        if (bothDirections) {
            cluster.isolateMaster(leader);
        }

        assertThatThrownBy(staleStore::countCommits).isInstanceOf(NotLeaderException.class);
        assertThatThrownBy(() -> writeRound(staleStore, staleEpoch, 1)).isInstanceOf(NotLeaderException.class);
        commitRounds(2);
        ReplicaCluster.waitUntil(() -> !cluster.getLeaders().contains(leader));
        cluster.healNetwork();
        waitForPacks(leader);
        assertNoCommitIsLost();
    }

    @Test
    void eachMasterInTurnCanBeReplacedByAnEmptyOne() throws IOException {
        int leader = startCluster(3);
        for (int step = 1; step <= 3; step++) {
            int index = (leader + step) % 3;
            commitRounds(3 * SNAPSHOT_INTERVAL);
            cluster.stopMaster(index);
            deleteDirectory(cluster.getDirectory(index));

            cluster.startMaster(index, StartMode.CREATE);
            cluster.waitForRecovery();

            assertHoldsAllPacks(index);
        }
        assertNoCommitIsLost();
    }

    @Test
    void masterWithAnOldDiskFormsNoQuorumWithOneThatMissedACommit() throws IOException {
        int leader = startCluster(3);
        int restored = (leader + 1) % 3;
        int lagging = (leader + 2) % 3;
        saveDisk(restored);
        cluster.isolateMaster(lagging);
        commitRounds(1);

        restoreDisk(restored);
        cluster.isolateMaster(leader);
        cluster.connectMasters(restored, lagging);
        cluster.startMaster(restored, StartMode.JOIN);

        assertNeverLeader(restored, lagging);
        cluster.healNetwork();
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void fullRestartWaitsForAllThreeAndStartsFromTheNewestLog() throws IOException {
        int leader = startCluster(3);
        int restored = (leader + 1) % 3;
        int lagging = (leader + 2) % 3;
        saveDisk(restored);
        cluster.stopMaster(lagging);
        commitRounds(1);
        restoreDisk(restored);
        cluster.stopAll();

        cluster.startMaster(restored, StartMode.CREATE);
        cluster.startMaster(lagging, StartMode.CREATE);
        assertNeverLeader(restored, lagging);
        assertThat(cluster.getStatus(restored).problem()).contains("Waiting for the other masters");
        cluster.startMaster(leader, StartMode.JOIN);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void operatorCanRestartTwoMastersWithoutTheThird() throws IOException {
        startCluster(3);
        cluster.stopAll();

        cluster.startMaster(0, StartMode.TRUST_DISK);
        cluster.startMaster(1, StartMode.TRUST_DISK);

        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void emptyDisksStartNoClusterUnlessAskedTo() throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);

        cluster.startAll(StartMode.JOIN);

        ReplicaCluster.waitUntil(() -> cluster.getStatus(0).problem().contains("All masters have empty"));
        assertNeverLeader(0, 1, 2);
    }

    @Test
    void twoEmptyDisksWaitForTheOperator() throws IOException {
        int leader = startCluster(3);
        cluster.stopAll();
        deleteDirectory(cluster.getDirectory((leader + 1) % 3));
        deleteDirectory(cluster.getDirectory((leader + 2) % 3));

        cluster.startAll(StartMode.CREATE);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(leader).problem().contains("Most masters have empty"));
        cluster.stopAll();
        restoreCluster(cluster.getDirectory(leader), 3, /* allowsGaps= */ false);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }
}
