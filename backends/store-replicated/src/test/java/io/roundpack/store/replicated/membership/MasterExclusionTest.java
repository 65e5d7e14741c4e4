package io.roundpack.store.replicated.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MasterExclusionTest extends ReplicaFixture {
    @Test
    void twoMastersRestartInTurnAndTogetherWithoutTheThird() throws IOException {
        int lost = startCluster(3);
        List<Integer> remaining = List.of((lost + 1) % 3, (lost + 2) % 3);
        cluster.stopMaster(lost);
        cluster.waitForExclusion(lost);

        for (int index : remaining) {
            cluster.stopMaster(index);
            cluster.startMaster(index, StartMode.JOIN);
            // A snapshot replaces the entries of the exclusion.
            commitRounds(SNAPSHOT_INTERVAL);
        }
        cluster.stopAll();
        for (int index : remaining) {
            cluster.startMaster(index, StartMode.JOIN);
        }
        commitRounds(1);
        assertNoCommitIsLost();

        cluster.startMaster(lost, StartMode.JOIN);
        cluster.waitForRecovery();
        cluster.stopMaster(remaining.get(0));
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void oldEmptyOrDamagedDiskIsRestoredFromTheOnlyOtherMember() throws IOException {
        int leader = startCluster(3);
        int restored = (leader + 1) % 3;
        int lost = (leader + 2) % 3;
        saveDisk(restored);
        cluster.stopMaster(lost);
        cluster.waitForExclusion(lost);
        commitRounds(2);

        restoreDisk(restored);
        cluster.stopAll();
        cluster.startMaster(restored, StartMode.JOIN);
        cluster.startMaster(leader, StartMode.JOIN);
        restartWithTrustedDisk(leader, restored);
        commitRounds(1);
        assertNoCommitIsLost();

        waitForPacks(restored);
        cluster.stopMaster(leader);
        deleteDirectory(cluster.getDirectory(leader));
        cluster.startMaster(leader, StartMode.JOIN);
        restartWithTrustedDisk(restored, leader);
        commitRounds(1);
        assertNoCommitIsLost();

        waitForPacks(leader);
        cluster.stopMaster(restored);
        Damage.FLIPPED_BYTE.applyTo(listFiles(restored, "log_.*"));
        cluster.startMaster(restored, StartMode.JOIN);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void oldDiskFormsNoQuorumWithTheExcludedMaster() throws IOException {
        int leader = startCluster(3);
        int restored = (leader + 1) % 3;
        int excluded = (leader + 2) % 3;
        saveDisk(restored);
        cluster.isolateMaster(excluded);
        cluster.waitForExclusion(excluded);
        commitRounds(1);

        restoreDisk(restored);
        cluster.isolateMaster(leader);
        cluster.connectMasters(restored, excluded);
        cluster.startMaster(restored, StartMode.JOIN);

        assertNeverLeader(restored, excluded);
        cluster.healNetwork();
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void logWithAPastExclusionCatchesUpFromALeaderWithoutBeingReplaced() throws IOException {
        int firstLeader = startCluster(3);
        int restored = (firstLeader + 1) % 3;
        int readmitted = (firstLeader + 2) % 3;
        saveDiskDuringExclusion(restored, readmitted);
        // The old log does not even have this leader as a member.
        for (int leader = cluster.waitForRecovery(); leader != readmitted; leader = cluster.waitForRecovery()) {
            cluster.stopMaster(leader);
            commitRounds(1);
            cluster.startMaster(leader, StartMode.JOIN);
        }

        restoreDisk(restored);
        cluster.cutCalls(readmitted, restored);
        cluster.startMaster(restored, StartMode.JOIN);
        assertNeverLeader(restored);
        cluster.healNetwork();

        cluster.waitForRecovery();
        assertThat(cluster.getDirectory(restored)).isDirectoryNotContaining("glob:**/raft-damaged-*");
        assertNoCommitIsLost();
    }

    /** The old disk says that the absent master is excluded, although it has since been part of a quorum. */
    @Test
    void exclusionOnAnOldDiskHasNoEffectAfterAReadmission() throws IOException {
        int leader = startCluster(3);
        int restored = (leader + 1) % 3;
        int readmitted = (leader + 2) % 3;
        saveDiskDuringExclusion(restored, readmitted);
        cluster.waitForRecovery();
        cluster.stopMaster(leader);
        commitRounds(1);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(readmitted).problem().contains("The quorum excludes"));

        restoreDisk(restored);
        cluster.stopAll();
        cluster.startMaster(restored, StartMode.JOIN);
        cluster.startMaster(leader, StartMode.JOIN);

        assertNeverLeader(restored, leader);
        cluster.startMaster(readmitted, StartMode.JOIN);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    @Test
    void followerThatWasPausedStandsInForTheLeader() throws IOException {
        int leader = startCluster(3);
        cluster.pauseMaster((leader + 1) % 3);
        commitRounds(1);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(7));
        commitRounds(1);

        cluster.stopMaster(leader);
        cluster.healNetwork();

        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void leaderElectedDuringAnExclusionReadmitsTheMaster() throws IOException {
        int leader = startCluster(3);
        cluster.delayReplies(ReplicationGrpc.getAppendEntriesMethod(), Duration.ofSeconds(1));
        cluster.stopMaster((leader + 1) % 3);
        ReplicaCluster.waitUntil(
                () -> !cluster.getStatus((leader + 2) % 3).problem().isEmpty());

        cluster.stopAll();
        cluster.healNetwork();
        cluster.startAll(StartMode.JOIN);

        cluster.stopMaster(cluster.waitForRecovery());
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void masterThatCannotOpenItsLogIsExcluded() throws IOException {
        int leader = startCluster(3);
        int failed = (leader + 1) % 3;
        cluster.stopMaster(failed);
        cluster.startWithoutLog(failed);
        cluster.waitForExclusion(failed);

        cluster.stopMaster(leader);
        cluster.startMaster(leader, StartMode.JOIN);

        commitRounds(1);
        assertNoCommitIsLost();
        assertThat(cluster.getStatus(failed).role()).isEqualTo(ReplicaStatus.Role.FAILED);
    }

    @Test
    void masterThatLosesItsLogDuringItsReadmissionCatchesUp() throws IOException {
        int returning = (startCluster(3) + 1) % 3;
        stallReadmission(returning);

        cluster.stopMaster(returning);
        deleteDirectory(cluster.getDirectory(returning));
        cluster.healNetwork();
        cluster.startMaster(returning, StartMode.JOIN);

        cluster.waitForRecovery();
        assertHoldsAllPacks(returning);
    }

    @Test
    void masterThatStopsDuringItsReadmissionIsExcludedAgainUnderLoad() throws IOException {
        int leader = startCluster(3);
        int returning = (leader + 1) % 3;
        stallReadmission(returning);

        cluster.stopMaster(returning);

        ReplicaCluster.waitUntil(() -> {
            commitRoundsInOneTerm(1);
            return cluster.getStatus(leader).problem().contains("The quorum excludes");
        });
        assertNoCommitIsLost();
    }

    @Test
    void masterThatIsCutOffDuringItsReadmissionReportsNoStorageFailure() throws IOException {
        int returning = (startCluster(3) + 1) % 3;
        cluster.stopMaster(returning);
        cluster.waitForExclusion(returning);
        cluster.delayReplies(ReplicationGrpc.getAppendEntriesMethod(), Duration.ofMillis(500));
        cluster.startMaster(returning, StartMode.JOIN);
        // Its own log now ends in the exclusion, unless the readmission has been faster than this thread.
        ReplicaCluster.waitUntil(() -> cluster.getStatus(returning).problem().matches("|.*quorum.*"));

        cluster.isolateMaster(returning);

        await().during(ELECTION_WINDOW)
                .atMost(Duration.ofMinutes(1))
                .failFast(() -> cluster.getStatus(returning).problem().contains("has failed"))
                .until(() -> true);
        cluster.healNetwork();
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    /** A new directory or a copy cannot know that the only other member has not been replaced. */
    private void restartWithTrustedDisk(int trustedIndex, int waitingIndex) throws IOException {
        waitForProblem(waitingIndex, "Waiting for the excluded master");
        cluster.stopMaster(trustedIndex);
        cluster.startMaster(trustedIndex, StartMode.TRUST_DISK);
    }

    /** Returns once the master has installed the leader's snapshot. It receives no entry until the network heals. */
    private void stallReadmission(int index) throws IOException {
        cluster.stopMaster(index);
        cluster.waitForExclusion(index);
        commitRounds(2 * SNAPSHOT_INTERVAL);
        cluster.failCalls(index, ReplicationGrpc.getAppendEntriesMethod());
        cluster.startMaster(index, StartMode.JOIN);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(index).appliedIndex() >= SNAPSHOT_INTERVAL);
    }

    /** Saves the disk of {@code restored} while {@code readmitted} is excluded, and starts both again. */
    private void saveDiskDuringExclusion(int restored, int readmitted) throws IOException {
        cluster.stopMaster(readmitted);
        cluster.waitForExclusion(readmitted);
        cluster.stopMaster(restored);
        copyDirectory(cluster.getDirectory(restored), root.resolve("backup"));
        cluster.startMaster(restored, StartMode.JOIN);
        cluster.startMaster(readmitted, StartMode.JOIN);
    }
}
