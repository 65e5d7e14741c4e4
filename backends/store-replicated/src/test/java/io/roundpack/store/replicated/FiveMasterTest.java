package io.roundpack.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.proto.StoredMember;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FiveMasterTest extends ReplicaFixture {
    private static final int MASTER_COUNT = 5;

    enum Disk {
        INTACT,
        OLD,
        /** Old, with the inodes of the original, so that no master can tell it from an intact one. */
        OLD_IMAGE,
        EMPTY
    }

    private int leader;
    private List<Integer> followers;

    @Test
    void twoLostMastersStopNothingAndAreReplaced() throws IOException {
        startFiveMasters();
        List<Integer> lostMasters = List.of(leader, followers.get(0));
        for (int index : lostMasters) {
            stopWithDisk(index, Disk.EMPTY);
        }
        commitRounds(2);
        for (int index : lostMasters) {
            cluster.startMaster(index, StartMode.JOIN);
        }
        cluster.waitForRecovery();

        cluster.stopMaster(followers.get(1));
        cluster.pauseMaster(followers.get(2));

        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** The returning master has recorded the earlier directory of a serving one, which cannot reach three intact witnesses. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void masterWithAnOutdatedRecordStopsNoServingOne(boolean hasDamagedLog) throws IOException {
        startFiveMasters();
        int returningIndex = followers.get(0);
        int replacedIndex = followers.get(1);
        replaceDiskDuringAbsence(returningIndex, replacedIndex);
        if (hasDamagedLog) {
            Damage.FLIPPED_BYTE.applyTo(listFiles(returningIndex, LOG_SEGMENTS));
        } else {
            IntStream.range(0, MASTER_COUNT).forEach(index -> cluster.cutCalls(index, returningIndex));
        }

        cluster.startMaster(returningIndex, StartMode.JOIN);

        if (!hasDamagedLog) {
            assertNeverLeader(returningIndex);
            commitRounds(1);
            cluster.healNetwork();
        }
        waitForCatchUp(returningIndex);
        waitForCatchUp(replacedIndex);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** A known issue: the serving master has dropped its bounds, and loses its third witness. */
    @Test
    void masterWithAnOutdatedRecordThatStopsAgainStopsNoServingOne() throws IOException {
        startFiveMasters();
        int returningIndex = followers.get(0);
        int replacedIndex = followers.get(1);
        replaceDiskDuringAbsence(returningIndex, replacedIndex);
        Damage.FLIPPED_BYTE.applyTo(listFiles(returningIndex, LOG_SEGMENTS));
        cluster.dropEntries(returningIndex, entry -> true);
        cluster.failCalls(returningIndex, ReplicationGrpc.getInstallSnapshotMethod());
        cluster.startMaster(returningIndex, StartMode.JOIN);
        waitForProblem(replacedIndex, "Waiting for the other masters");

        cluster.stopMaster(returningIndex);

        // The expected failure. After a fix, commit a round here, and remove the row of README.md.
        assertNeverLeader(leader, replacedIndex, followers.get(3));
        cluster.startMaster(followers.get(2), StartMode.JOIN);
        cluster.healNetwork();
        cluster.startMaster(returningIndex, StartMode.JOIN);
        assertNoCommitIsLost();
    }

    @Test
    void packOnTwoMastersIsNotCommitted() throws Exception {
        startFiveMasters();
        followers.subList(1, 4).forEach(index -> cluster.failCalls(index, ReplicationGrpc.getPutPacksMethod()));
        FutureTask<Boolean> commit = new FutureTask<>(() -> {
            commitRoundsInOneTerm(1);
            return true;
        });
        new Thread(commit).start();

        assertThatThrownBy(() -> commit.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        cluster.restoreCalls(followers.get(1), ReplicationGrpc.getPutPacksMethod());
        commit.get();
        assertNoCommitIsLost();
    }

    @Test
    void leaderWithOneFollowerAnswersNoRead() throws IOException {
        startFiveMasters();
        cluster.isolateMaster(leader);
        cluster.isolateMaster(followers.get(0));
        cluster.connectMasters(leader, followers.get(0));

        assertThatThrownBy(cluster.getCatalog(leader)::listOpenRuns).isInstanceOf(NotLeaderException.class);

        commitRounds(1);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @EnumSource
    void masterRestartsWhileTheLeaderIsLost(Disk disk) throws IOException {
        startFiveMasters();
        int restarted = followers.get(0);
        saveDisk(restarted);
        commitRounds(2);
        int lost = cluster.waitForLeader() == restarted ? followers.get(1) : cluster.waitForLeader();

        stopWithDisk(restarted, disk);
        cluster.stopMaster(lost);
        cluster.startMaster(restarted, StartMode.JOIN);
        waitForCatchUp(restarted);

        // Every further quorum needs the restarted master.
        cluster.stopMaster(followers.get(2));
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @EnumSource(names = {"OLD_IMAGE", "EMPTY"})
    void restoredMasterFormsNoQuorumWithTwoThatLag(Disk disk) throws IOException {
        startFiveMasters();
        int restored = followers.get(0);
        saveDisk(restored);
        cluster.isolateMaster(followers.get(1));
        cluster.isolateMaster(followers.get(2));
        commitRounds(2);

        cluster.stopMaster(leader);
        cluster.isolateMaster(followers.get(3));
        stopWithDisk(restored, disk);
        connectRing(List.of(restored, followers.get(1), followers.get(2)));
        cluster.startMaster(restored, StartMode.JOIN);
        assertNeverLeader(restored, followers.get(1), followers.get(2));

        cluster.healNetwork();
        waitForCatchUp(restored);
        assertNoCommitIsLost();
    }

    /** The restored master and two that lack the entry could otherwise elect a leader after its commit. */
    @Test
    void forgottenAcknowledgementCommitsNothing() throws IOException {
        startFiveMasters();
        int restored = followers.get(0);
        saveDisk(restored);
        RunStore store = openLeaderStore();
        long appliedIndex = cluster.getStatus(leader).appliedIndex();
        cluster.failCalls(ReplicationGrpc.getRequestVoteMethod());
        followers.subList(1, 4).forEach(index -> cluster.stallCalls(index, ReplicationGrpc.getAppendEntriesMethod()));
        FutureTask<Long> epoch = new FutureTask<>(store::acquireEpoch);
        new Thread(epoch).start();
        ReplicaCluster.waitUntilFilesMatch(
                () -> Iterables.getLast(readLogEntries(restored)).getIndex() > appliedIndex);

        stopWithDisk(restored, Disk.OLD_IMAGE);
        cluster.cutCalls(restored, leader);
        cluster.cutCalls(leader, restored);
        cluster.startMaster(restored, StartMode.JOIN);
        waitForProblem(restored, "Catching up");
        cluster.restoreCalls(followers.get(1), ReplicationGrpc.getAppendEntriesMethod());

        assertThatThrownBy(epoch::get).hasCauseInstanceOf(NotLeaderException.class);
        cluster.healNetwork();
        commitRounds(1);
        assertNoCommitIsLost();
    }

    /**
     * After the last probe of {@code holder}, the leader may have committed an entry with it and with a forgotten
     * acknowledgement. None of the five states then shows that entry.
     */
    @Test
    void probeFromBeforeTheLossOfTheLeadersDiskBoundsNothing() throws IOException {
        startFiveMasters();
        int restarted = followers.get(0);
        int holder = followers.get(1);
        cluster.failCalls(ReplicationGrpc.getRequestVoteMethod());
        stopWithDisk(restarted, Disk.EMPTY);
        // No peer receives a request for a fence.
        cluster.isolateMaster(restarted);
        for (int index : followers.subList(1, 4)) {
            cluster.connectMasters(restarted, index);
            cluster.cutCalls(index, restarted);
        }
        cluster.startMaster(restarted, StartMode.JOIN);
        waitForProbeRounds();

        cluster.stallCalls(holder, ReplicationGrpc.getProbeMethod());
        stopWithDisk(leader, Disk.EMPTY);
        cluster.startMaster(leader, StartMode.JOIN);
        cluster.connectMasters(restarted, leader);
        waitForProbeRounds();

        assertThat(cluster.getStatus(restarted).problem()).contains("Waiting for the other masters");
        cluster.healNetwork();
        waitForCatchUp(restarted);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @EnumSource(names = {"INTACT", "OLD_IMAGE"})
    void fourMastersRestartTogetherAndThreeWait(Disk disk) throws IOException {
        startFiveMasters();
        int restored = followers.get(0);
        saveDisk(restored);
        cluster.isolateMaster(followers.get(1));
        cluster.isolateMaster(followers.get(2));
        commitRounds(2);
        cluster.stopAll();
        replaceDisk(restored, disk);
        cluster.healNetwork();

        for (int index : followers.subList(0, 3)) {
            cluster.startMaster(index, StartMode.JOIN);
        }
        assertNeverLeader(followers.get(0), followers.get(1), followers.get(2));
        cluster.startMaster(followers.get(3), StartMode.JOIN);

        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void threeEmptyDisksElectNoLeader() throws IOException {
        startFiveMasters();
        cluster.stopAll();
        for (int index : followers.subList(0, 3)) {
            replaceDisk(index, Disk.EMPTY);
        }

        cluster.startAll(StartMode.CREATE);

        waitForProblem(followers.get(0), "Most masters have empty");
        assertNeverLeader(0, 1, 2, 3, 4);
    }

    @Test
    void backupIsRestoredToFiveMastersThatRefuseTwoDirectoriesOfTheOriginal() throws IOException {
        startFiveMasters();
        Path backup = root.resolve("cluster.backup");
        assertThat(cluster.downloadBackup(leader, backup).masterCount()).isEqualTo(MASTER_COUNT);
        restoreCluster(backup, MASTER_COUNT, /* allowsGaps= */ false);
        cluster.waitForRecovery();
        commitRounds(1);

        for (int index = 0; index < 2; index++) {
            stopWithDisk(index, Disk.EMPTY);
            Files.move(root.resolve("replaced-" + index), cluster.getDirectory(index));
        }
        cluster.startMaster(0, StartMode.JOIN);
        cluster.startMaster(1, StartMode.JOIN);

        waitForProblem(0, "belongs to another cluster");
        waitForProblem(1, "belongs to another cluster");
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void randomPairsOfFaultsLoseNoCommit(int seed) throws IOException {
        Random random = new Random(seed);
        startFiveMasters();
        List<Integer> indexes = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        for (int step = 0; step < 2; step++) {
            Collections.shuffle(indexes, random);
            int restarted = indexes.get(0);
            saveDisk(restarted);
            if (random.nextBoolean()) {
                cluster.pauseMaster(indexes.get(1));
            } else {
                cluster.isolateMaster(indexes.get(1));
            }
            commitRounds(1 + random.nextInt(SNAPSHOT_INTERVAL));
            stopWithDisk(restarted, Disk.values()[random.nextInt(Disk.values().length)]);
            commitRounds(1);
            cluster.startMaster(restarted, StartMode.JOIN);
            waitForCatchUp(restarted);
            cluster.healNetwork();
            cluster.waitForRecovery();
            assertNoCommitIsLost();
            deleteDirectory(root.resolve("backup"));
        }
    }

    private void startFiveMasters() throws IOException {
        leader = startCluster(MASTER_COUNT);
        followers = IntStream.range(0, MASTER_COUNT)
                .filter(index -> index != leader)
                .boxed()
                .toList();
        // A master records that its directory has caught up shortly after it has.
        for (int index = 0; index < MASTER_COUNT; index++) {
            Path memberFile = cluster.getDirectory(index).resolve(MemberBinding.MEMBER_FILE);
            ReplicaCluster.waitUntil(() -> !ChecksummedFiles.readMessage(memberFile, StoredMember.parser())
                    .getFileIdentity()
                    .isEmpty());
        }
    }

    private void connectRing(List<Integer> indexes) {
        for (int position = 0; position < indexes.size(); position++) {
            cluster.connectMasters(indexes.get(position), indexes.get((position + 1) % indexes.size()));
        }
    }

    private void waitForProbeRounds() {
        int roundCount = 3;
        int expectedCount =
                cluster.countCalls(ReplicationGrpc.getProbeMethod()) + roundCount * MASTER_COUNT * (MASTER_COUNT - 1);
        ReplicaCluster.waitUntil(() -> cluster.countCalls(ReplicationGrpc.getProbeMethod()) >= expectedCount);
    }

    /** Leaves {@code returningIndex} and one more master stopped. */
    private void replaceDiskDuringAbsence(int returningIndex, int replacedIndex) throws IOException {
        waitForConfirmedDirectory(returningIndex);
        ReplicaCluster.waitUntil(() -> MemberBinding.readMember(cluster.getDirectory(returningIndex))
                .orElseThrow()
                .containsDirectoryByIndex(replacedIndex));
        cluster.stopMaster(returningIndex);
        stopWithDisk(replacedIndex, Disk.EMPTY);
        cluster.startMaster(replacedIndex, StartMode.JOIN);
        waitForCatchUp(replacedIndex);
        cluster.stopMaster(followers.get(2));
        commitRounds(1);
    }

    private void waitForCatchUp(int index) {
        ReplicaCluster.waitUntil(() -> List.of(ReplicaStatus.Role.FOLLOWER, ReplicaStatus.Role.LEADER)
                .contains(cluster.getStatus(index).role()));
    }

    private void stopWithDisk(int index, Disk disk) throws IOException {
        cluster.stopMaster(index);
        replaceDisk(index, disk);
    }

    /** An old disk is the one of {@link #saveDisk}. */
    private void replaceDisk(int index, Disk disk) throws IOException {
        Path directory = cluster.getDirectory(index);
        Path backup = root.resolve("backup");
        switch (disk) {
            case INTACT -> {}
            case EMPTY -> deleteDirectory(directory);
            case OLD -> {
                deleteDirectory(directory);
                copyDirectory(backup, directory);
            }
            case OLD_IMAGE -> {
                for (String name : List.of("raft", "packs")) {
                    deleteDirectory(directory.resolve(name));
                    copyDirectory(backup.resolve(name), directory.resolve(name));
                }
            }
        }
    }
}
