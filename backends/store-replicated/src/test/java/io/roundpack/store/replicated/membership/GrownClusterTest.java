package io.roundpack.store.replicated.membership;

import static io.roundpack.store.RunStoreContract.createBlob;
import static io.roundpack.store.RunStoreContract.writeRound;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first master of a cluster that has grown from one returns with an old or empty disk. */
class GrownClusterTest extends ReplicaFixture {
    private static final String LATE_RUN_ID = "late";

    /** It has the {@code --cluster} of the growth. {@code JOIN} has the disk from before it, and {@code CREATE} an empty one. */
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

    /**
     * An image of the running machine also has the first {@code --cluster}, so the master cannot know of the others. They write
     * nothing in its next term, so only the indexes of the commits tell the two histories apart.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runThatARestoredMachineAcceptsAloneIsKept(boolean correctsClusterOption) throws IOException {
        // None of four masters is excluded, so the leader keeps sending entries to the first one.
        cluster = new ReplicaCluster(
                root, /* initialMasterCount= */ 1, /* masterCount= */ 4, /* snapshotInterval= */ 1000);
        startMasters();
        for (int index = 1; index < 4; index++) {
            cluster.startMaster(index, StartMode.JOIN);
        }
        cluster.restartWithListedMasters(0, 0, 1, 2, 3);
        commitRounds(1);
        copyDirectory(cluster.getDirectory(0), root.resolve("backup"));
        cluster.addMasters(1, 2, 3);
        // Ratis follows only a leader whose term is above the one in which the first master is about to lead.
        for (int count = 0; count < 2; count++) {
            int leader = cluster.waitForRecovery();
            cluster.stopMasterGracefully(leader);
            cluster.startMaster(leader, StartMode.JOIN);
        }
        cluster.waitForRecovery();
        restoreDisk(0);
        cluster.setListedMasters(0, 0);
        cluster.isolateMaster(0);
        cluster.startMaster(0, StartMode.JOIN);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(0).role() == Role.LEADER);
        cluster.getCatalog(0).createRun(LATE_RUN_ID, ByteString.EMPTY, List.of(), TIME_LIMIT);
        RunStore store = cluster.getCatalog(0).openStore(LATE_RUN_ID);
        Commit commit = writeRound(store, store.acquireEpoch(), 0, createBlob("late"));
        if (correctsClusterOption) {
            cluster.restartWithListedMasters(0, 0, 1, 2, 3);
        } else {
            deliverEntriesBeforeAnyProbe();
        }

        cluster.healNetwork();

        ReplicaCluster.waitUntil(() -> cluster.getStatus(0).role() == Role.FOLLOWER
                || cluster.getStatus(0).problem().contains("Delete no data directory"));
        assertThat(cluster.getStatus(0).role()).isEqualTo(Role.RECOVERING);
        commitRounds(1);
        assertNoCommitIsLost();
        cluster.stopAll();
        restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ false);
        assertThat(cluster.getCatalog(cluster.waitForLeader())
                        .openStore(LATE_RUN_ID)
                        .listCommits(0))
                .containsExactly(commit);
    }

    private void deliverEntriesBeforeAnyProbe() {
        cluster.failCalls(0, ReplicationGrpc.getProbeMethod());
        for (int index = 1; index < 4; index++) {
            cluster.connectMasters(0, index);
        }
        int callCount = cluster.countCalls(ReplicationGrpc.getAppendEntriesMethod());
        ReplicaCluster.waitUntil(() -> cluster.countCalls(ReplicationGrpc.getAppendEntriesMethod()) > callCount + 40);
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
