package io.roundpack.store.replicated.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus.Role;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberChangeTest extends ReplicaFixture {
    @Test
    void oneMasterGrowsToFiveAndShrinksToAnotherOne() throws IOException {
        startMembers(1, 5);
        // The first new master receives a snapshot.
        commitRounds(SNAPSHOT_INTERVAL);

        startAndAddMasters(1, 2);
        assertHoldsAllPacks(1);
        assertHoldsAllPacks(2);
        commitRounds(1);
        startAndAddMasters(3, 4);
        commitRounds(1);
        assertMembers(4, 0, 1, 2, 3, 4);
        cluster.removeMasters(0, 1);
        commitRounds(1);
        cluster.removeMasters(2, 3);
        commitRounds(1);

        assertMembers(4, 4);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(0).role() == Role.REMOVED);
        cluster.stopAll();
        cluster.setListedMasters(4, 4);
        cluster.startMaster(4, StartMode.JOIN);
        assertNoCommitIsLost();
        commitRounds(1);
    }

    /** Ratis would elect the master alone, from the configuration in the old or partly restored log. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstMasterCatchesUpFromItsDiskAsASingleMasterOrAnEmptyOne(boolean isEmpty) throws IOException {
        startMembers(1, 3);
        saveDisk(0);
        startAndAddMasters(1, 2);
        commitRounds(1);
        restoreDisk(0);
        if (isEmpty) {
            deleteDirectory(cluster.getDirectory(0));
        }
        cluster.setListedMasters(0, 0, 1, 2);
        cluster.isolateMaster(0);
        cluster.startMaster(0, StartMode.JOIN);
        commitRounds(1);
        assertThat(cluster.getStatus(0).role()).isEqualTo(Role.RECOVERING);

        cluster.failCalls(0, ReplicationGrpc.getAppendEntriesMethod());
        cluster.failCalls(0, ReplicationGrpc.getInstallSnapshotMethod());
        cluster.connectMasters(0, 1);
        cluster.connectMasters(0, 2);
        assertNeverLeader(0);
        assertThat(cluster.getStatus(0).appliedIndex()).isEqualTo(-1);
        cluster.healNetwork();

        cluster.waitForRecovery();
        cluster.removeMasters(1, 2);
        assertNoCommitIsLost();
    }

    @Test
    void allMastersMayNameTheFutureListBeforeTheAddition() throws IOException {
        startMembers(1, 3);
        cluster.stopMaster(0);
        for (int index = 0; index < 3; index++) {
            cluster.setListedMasters(index, 0, 1, 2);
        }
        cluster.startMaster(0, StartMode.JOIN);
        waitForProblem(0, "They must answer");

        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(2, StartMode.JOIN);
        cluster.addMasters(1, 2);

        assertMembers(2, 0, 1, 2);
        assertNoCommitIsLost();
    }

    @Test
    void copyOfTheSingleMasterLearnsOfTheOthersWithoutANewClusterOption() throws IOException {
        startMembers(1, 3);
        saveDisk(0);
        startAndAddMasters(1, 2);
        commitRounds(1);

        restoreDisk(0);
        cluster.setListedMasters(0, 0);
        cluster.startMaster(0, StartMode.JOIN);

        cluster.waitForRecovery();
        assertMembers(0, 0, 1, 2);
        assertNoCommitIsLost();
    }

    /** The old disk, the lagging master and the removed one would be all three masters of the first list. */
    @Test
    void oldDiskAndRemovedMasterFormNoQuorumOfAnEarlierList() throws IOException {
        startMembers(3, 4);
        saveDisk(1);
        cluster.stopMaster(2);
        cluster.removeMasters(2);
        startAndAddMasters(3);
        cluster.isolateMaster(0);
        commitRounds(1);
        cluster.isolateMaster(3);
        restoreDisk(1);

        cluster.connectMasters(0, 1);
        cluster.connectMasters(0, 2);
        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(2, StartMode.JOIN);

        ReplicaCluster.waitUntil(() -> cluster.getStatus(2).role() == Role.REMOVED);
        assertNeverLeader(0, 1, 2);
        assertMembers(1, 0, 1, 3);
        cluster.healNetwork();
        cluster.stopMaster(2);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void eachOfTwoMastersRestoresTheOther() throws IOException {
        startMembers(1, 2);
        startAndAddMasters(1);

        for (int index = 0; index < 2; index++) {
            commitRounds(1);
            cluster.stopMaster(index);
            deleteDirectory(cluster.getDirectory(index));
            cluster.setListedMasters(index, 0, 1);
            cluster.startMaster(index, StartMode.JOIN);
            cluster.waitForRecovery();
            assertNoCommitIsLost();
        }
    }

    /** The other master needs its vote, although neither of them is in the last configuration of its log. */
    @Test
    void masterVotesWithADiskFromBeforeItsAddition() throws IOException {
        startMembers(1, 3);
        startAndAddMasters(1);
        cluster.removeMasters(1);
        cluster.stopMaster(1);
        copyDirectory(cluster.getDirectory(1), root.resolve("backup"));
        startAndAddMasters(1, 2);
        cluster.removeMasters(0);
        commitRounds(1);

        restoreDisk(1);
        cluster.stopAll();
        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(2, StartMode.JOIN);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void oneOfFourMastersReturnsWithAnOldListWhileAnotherIsLost() throws IOException {
        startMembers(3, 4);
        saveDisk(1);
        startAndAddMasters(3);
        commitRounds(1);

        cluster.stopMaster(0);
        restoreDisk(1);
        cluster.startMaster(1, StartMode.JOIN);

        assertNoCommitIsLost();
        commitRounds(1);
    }

    @Test
    void unsafeChangesAreRefusedWithTheReason() throws IOException {
        int leader = startMembers(3, 4);
        int stopped = (leader + 1) % 3;
        int follower = (leader + 2) % 3;
        cluster.setListedMasters(3, 3);
        cluster.startMaster(3, StartMode.CREATE);
        ReplicaCluster.waitUntil(() -> cluster.getLeaders().contains(3));
        cluster.stopMaster(3);
        assertRefused(() -> cluster.addMasters(3), "credentials answers");
        cluster.setListedMasters(3, 0, 1, 2);
        cluster.startMaster(3, StartMode.JOIN);

        assertRefused(() -> cluster.addMasters(3), "belongs to another cluster");
        assertRefused(() -> cluster.removeMasters(3), "is no master of the cluster");
        assertRefused(() -> cluster.removeMasters(0, 1, 2), "at least one master");
        cluster.stopMaster(stopped);
        cluster.waitForExclusion(stopped);
        assertRefused(() -> cluster.removeMasters(follower), "does not answer. So the quorum needs");

        assertMembers(leader, 0, 1, 2);
        commitRounds(1);
    }

    /** A master stores its cluster's id some time after its first log entries. */
    @Test
    void logOfAnotherClusterIsRefusedWithoutItsClusterId() throws IOException {
        int leader = startMembers(3, 4);
        cluster.setListedMasters(3, 3);
        cluster.startMaster(3, StartMode.CREATE);
        ReplicaCluster.waitUntil(() -> cluster.getLeaders().contains(3));
        cluster.stopMaster(3);
        Files.deleteIfExists(cluster.getDirectory(3).resolve(DataDirectory.CLUSTER_ID_FILE));
        cluster.setListedMasters(3, 0, 1, 2);
        cluster.startMaster(3, StartMode.JOIN);

        assertRefused(() -> cluster.addMasters(3), "belongs to another cluster");

        assertMembers(leader, 0, 1, 2);
    }

    @Test
    void masterThatCannotCopyThePacksIsNotAdded() throws IOException {
        startMembers(1, 2);
        cluster.startMaster(1, StartMode.JOIN);
        cluster.restartWithListedMasters(0, 0, 1);
        cluster.failCalls(ReplicationGrpc.getFetchPackMethod());

        assertThatThrownBy(() -> cluster.addMasters(1)).hasMessageContaining("No master that answers has sent");

        assertMembers(0, 0);
        commitRounds(1);
        cluster.healNetwork();
        cluster.addMasters(1);
        assertHoldsAllPacks(1);
    }

    @Test
    void removalNeedsThePacksOnAMajorityOfTheRemainingMasters() throws IOException {
        int leader = startMembers(5, 5);
        int leaving = (leader + 1) % 5;
        cluster.failCalls((leader + 2) % 5, ReplicationGrpc.getCopyPacksMethod());
        cluster.failCalls((leader + 3) % 5, ReplicationGrpc.getCopyPacksMethod());

        assertThatThrownBy(() -> cluster.removeMasters(leaving))
                .hasMessageContainingAll(
                        "no majority of the remaining masters holds all runs", "removal has been reverted");
        assertMembers(leader, 0, 1, 2, 3, 4);

        cluster.restoreCalls((leader + 2) % 5, ReplicationGrpc.getCopyPacksMethod());
        cluster.removeMasters(leaving);
        assertThat(cluster.getMasterList(cluster.waitForLeader()).addresses()).hasSize(4);
        assertNoCommitIsLost();
    }

    @Test
    void nextLeaderCompletesAnAddition() throws IOException, ExecutionException, InterruptedException {
        int leader = startMembers(3, 4);
        cluster.startMaster(3, StartMode.JOIN);
        cluster.stallCalls(3, ReplicationGrpc.getCopyPacksMethod());
        FutureTask<Boolean> addition = new FutureTask<>(() -> {
            cluster.addMasters(3);
            return true;
        });
        new Thread(addition).start();
        ReplicaCluster.waitUntil(() -> cluster.countCalls(ReplicationGrpc.getCopyPacksMethod()) > 0);
        commitRounds(1);

        cluster.healNetwork();
        cluster.stopMaster(leader);
        cluster.startMaster(leader, StartMode.JOIN);

        assertThat(addition.get()).isTrue();
        assertMembers(3, 0, 1, 2, 3);
        assertNoCommitIsLost();
    }

    @Test
    void masterTakesItsDirectoryToANewAddress() throws IOException {
        startMembers(3, 4);
        cluster.removeMasters(1);
        cluster.stopMaster(1);
        copyDirectory(cluster.getDirectory(1), cluster.getDirectory(3));
        commitRounds(1);

        startAndAddMasters(3);

        assertThat(cluster.getStatus(3).fetchedPackCount()).isEqualTo(2);
        cluster.removeMasters(0, 2);
        assertNoCommitIsLost();
    }

    /** No pre-vote precedes the election of the successor, which five masters otherwise require. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void stoppingLeaderHandsOverWithoutAnElectionTimeout(int masterCount) throws IOException {
        startCluster(masterCount);
        int leader = cluster.waitForRecovery();
        long term = cluster.getStatus(leader).term();

        cluster.stopMasterGracefully(leader);

        assertThat(IntStream.range(0, masterCount).filter(cluster::isRunning))
                .anyMatch(index -> cluster.getStatus(index).term() > term);
        assertNoCommitIsLost();
    }

    /** Returns the index of the leader. */
    private int startMembers(int initialMasterCount, int masterCount) throws IOException {
        cluster = new ReplicaCluster(root, initialMasterCount, masterCount, SNAPSHOT_INTERVAL);
        return startMasters();
    }

    private void startAndAddMasters(Integer... indexes) throws IOException {
        for (int index : indexes) {
            cluster.startMaster(index, StartMode.JOIN);
        }
        int leader = cluster.waitForLeader();
        if (cluster.getMasterList(leader).addresses().size() == 1) {
            cluster.restartWithListedMasters(leader, ObjectArrays.concat(leader, indexes));
        }
        cluster.addMasters(indexes);
    }

    private void assertMembers(int observer, Integer... expectedIndexes) {
        assertThat(cluster.getMasterList(observer).addresses())
                .isEqualTo(cluster.listAddresses(List.of(expectedIndexes)));
    }

    private static void assertRefused(ThrowingCallable change, String expectedText) {
        assertThatThrownBy(change).isInstanceOf(ChangeRefusedException.class).hasMessageContaining(expectedText);
    }
}
