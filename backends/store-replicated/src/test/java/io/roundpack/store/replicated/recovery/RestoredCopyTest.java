package io.roundpack.store.replicated.recovery;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus;
import io.roundpack.store.replicated.catalog.RunInfo;
import io.roundpack.store.replicated.disk.EntryFile;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.disk.VoteFile;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.proto.StoredMember;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory of a cluster that was started from copies of all directories meets those of the original. */
class RestoredCopyTest extends ReplicaFixture {
    private static final String CONFLICT_PROBLEM = "hold different commits";

    @ParameterizedTest
    @ValueSource(ints = {1, 3 * SNAPSHOT_INTERVAL})
    void copyErasesNoCommitWhileTheThirdMasterIsExcluded(int trialRunCount) throws IOException {
        startCluster(3);
        waitForOneId();
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        saveDirectories("common");
        joinMasters(0, 1);
        commitRounds(1);
        cluster.stopAll();
        long originalTerm = readTerm(0, "term");
        saveDirectories("current");
        installDirectories("common");
        runTrialCluster(trialRunCount, /* minTerm= */ originalTerm + 1, 0, 1);
        installDirectories("current");
        installDirectory("trial", 1);
        // Raft alone would elect the copy.
        assertThat(readTerm(1, "committed")).isGreaterThan(readTerm(0, "term"));

        cluster.startAll(StartMode.JOIN);

        waitForProblem(0, CONFLICT_PROBLEM);
        waitForProblem(1, CONFLICT_PROBLEM);
        assertNeverLeader(0, 1, 2);
        assertRecoveryWithEmptyDisk(1);
    }

    /** Master 2 is a member, and its log is a prefix of both others, so it would vote for the copy. */
    @Test
    void copyErasesNoCommitOfARunningMasterWhileTheThirdLags() throws IOException {
        startCluster(3);
        waitForOneId();
        saveDisk(2);
        commitRounds(1);
        cluster.stopAll();
        runTrialCluster(1, /* minTerm= */ 0, 0, 1, 2);
        deleteDirectory(cluster.getDirectory(2));
        copyDirectory(root.resolve("backup"), cluster.getDirectory(2));
        // A starting master follows no leader until it has heard from both others.
        cluster.cutCalls(2, 1);
        cluster.startAll(StartMode.JOIN);
        commitRounds(1);
        waitForPacks(0);
        cluster.stopMaster(1);
        cluster.stopMaster(2);
        installDirectory("trial", 1);
        cluster.healNetwork();

        joinMasters(1, 2);

        waitForProblem(1, "started from copies");
        assertRecoveryWithEmptyDisk(1);
    }

    /** Without their files {@code committed}, only the logs of masters 0 and 2 together contradict the copy. */
    @Test
    void masterThatCannotOpenItsLogDoesNotVerifyACopy() throws IOException {
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        startMasters();
        waitForOneId();
        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
            waitForAppliedEntries(index);
        }
        saveDirectories("common");
        commitRounds(1);
        waitForAppliedEntries(0);
        waitForAppliedEntries(2);
        cluster.stopAll();
        long originalTerm = readTerm(0, "term");
        saveDirectories("current");
        installDirectories("common");
        runTrialCluster(1, /* minTerm= */ originalTerm + 2, 0, 1, 2);
        installDirectories("current");
        installDirectory("trial", 1);
        Damage.DELETION.applyTo(listFiles(0, "committed"));
        Damage.DELETION.applyTo(listFiles(2, "committed"));
        cluster.failSyncs(0);
        cluster.startAll(StartMode.JOIN);
        assertNeverLeader(0, 1, 2);

        cluster.repairSyncs();

        ReplicaCluster.waitUntil(() -> cluster.getStatus(0).role() != ReplicaStatus.Role.FAILED);
        assertNeverLeader(1);
        waitForProblem(1, "started from copies");
        assertRecoveryWithEmptyDisk(1);
    }

    /** Without the fork term, masters 1 and 2 would see the same as if master 2 had returned with an old disk. */
    @Test
    void copyDoesNotTakeOverWhileTheOnlyCurrentMasterIsDown() throws IOException {
        commitWithoutMaster2();
        runTrialWithoutMaster(0);
        installDirectory("common", 2);

        joinMasters(1, 2);

        waitForProblem(1, "no majority of the masters that answer has taken part");
        assertNeverLeader(1, 2);
        installDirectory("original", 0);
        joinMasters(0);
        assertRecoveryWithEmptyDisk(1);
    }

    /** Master 0 looks like an old disk of the copy that ends in uncommitted entries. */
    @Test
    void copyErasesNoCommitOfAMasterThatCrashedBeforeItRecordedTheCommit() throws IOException {
        commitWithoutMaster2();
        Path committedFile =
                cluster.getDirectory(0).relativize(listFiles(0, "committed").get(0));
        Files.copy(
                root.resolve("common-0").resolve(committedFile),
                root.resolve("original-0").resolve(committedFile),
                StandardCopyOption.REPLACE_EXISTING);
        for (int index = 0; index < 3; index++) {
            // A term with a leader in both clusters would reveal the copy.
            VoteFile.writeTerm(LogStorage.getVotePath(cluster.getDirectory(index)), 1000);
        }
        runTrialWithoutMaster(2);
        installDirectory("original", 0);
        installDirectory("common", 2);

        cluster.startAll(StartMode.JOIN);

        waitForProblem(1, "started from copies");
        assertNeverLeader(1);
        assertRecoveryWithEmptyDisk(1);
    }

    /** Master 2 runs in the copy and reaches only the leader of the original, whose other follower stores no packs. */
    @Test
    void divergedMasterDoesNotCountAsAHolderOfPacks() throws Exception {
        commitWithoutMaster2();
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        createRun("trial");
        waitForAppliedEntries(2);
        cluster.isolateMaster(2);
        for (int index = 0; index < 2; index++) {
            cluster.stopMaster(index);
            installDirectory("original", index);
        }
        joinMasters(0, 1);
        int leader = cluster.waitForLeader();
        int follower = 1 - leader;
        cluster.connectMasters(leader, 2);
        cluster.failCalls(follower, ReplicationGrpc.getPutPacksMethod());
        waitForProblem(leader, CONFLICT_PROBLEM);
        FutureTask<RunInfo> submission = new FutureTask<>(() -> cluster.getCatalog(leader)
                .createRun("new", ByteString.EMPTY, List.of(createBlob("input")), TIME_LIMIT));

        new Thread(submission).start();

        assertThatThrownBy(() -> submission.get(ELECTION_WINDOW.toMillis(), TimeUnit.MILLISECONDS))
                .isInstanceOf(TimeoutException.class);
        cluster.restoreCalls(follower, ReplicationGrpc.getPutPacksMethod());
        assertThat(submission.get().runId()).isEqualTo("new");
    }

    @Test
    void directoriesThatWereAllMovedContinueAndTolerateAnOldDisk() throws IOException {
        startCluster(3);
        cluster.stopAll();
        saveDirectories("moved");
        installDirectories("moved");
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        commitRounds(1);
        waitForAppliedEntries(1);
        waitForConfirmedDirectory(1);
        saveDisk(1);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        commitRounds(1);
        cluster.stopAll();
        restoreImage(1);

        joinMasters(0, 1);

        assertNoCommitIsLost();
    }

    /** A new directory is confirmed only once a probe has found a confirmed one, and the masters may stop before that. */
    @Test
    void copyOfAnUnconfirmedDirectoryStartsBesideAnotherCopy() throws IOException {
        startCluster(3);
        waitForConfirmedDirectory(1);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        StoredMember member = MemberBinding.readMember(cluster.getDirectory(1)).orElseThrow();
        StoredMember.Builder unconfirmedMember =
                member.toBuilder().clearFileIdentity().addWitnessDirectoryIds(member.getFileIdentity());
        member.getDirectoryByIndexMap()
                .values()
                .forEach(other -> unconfirmedMember.addWitnessDirectoryIds(other.getId()));
        AtomicFiles.writeFile(
                cluster.getDirectory(1).resolve(MemberBinding.MEMBER_FILE),
                ChecksummedFiles.encodeMessage(unconfirmedMember.build()));
        saveDirectories("moved");
        installDirectories("moved");

        joinMasters(0, 1);

        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** If master 1 stopped in between, and master 0 had confirmed its directory, master 1 would wait for the excluded master. */
    @Test
    void copyTakesNoPartBeforeItHasStoredItsWitnesses() throws IOException, ReflectiveOperationException {
        startCluster(3);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        saveDirectories("moved");
        installDirectories("moved");
        joinMasters(1);
        Field identityField = Replica.class.getDeclaredField("identity");
        identityField.setAccessible(true);

        // Each write of the file member holds this monitor.
        synchronized (((ClusterIdentity) identityField.get(cluster.getReplica(1))).getBinding()) {
            joinMasters(0);
            waitForProblem(0, "Catching up");
            assertNeverLeader(0, 1);
        }

        assertNoCommitIsLost();
    }

    /** Saves the directories as "common" before that commit and as "original" after it, and installs copies of the first. */
    private void commitWithoutMaster2() throws IOException {
        startCluster(3);
        waitForOneId();
        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
            waitForAppliedEntries(index);
        }
        cluster.stopAll();
        saveDirectories("common");
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        commitRounds(1);
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            Files.move(cluster.getDirectory(index), root.resolve("original-" + index));
            copyDirectory(root.resolve("common-" + index), cluster.getDirectory(index));
        }
    }

    private void runTrialWithoutMaster(int index) throws IOException {
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        cluster.stopMaster(index);
        cluster.waitForExclusion(index);
        createRun("trial");
        cluster.stopAll();
    }

    @Test
    void damagedRecordOfTheCommittedEntryIsRewritten() throws IOException {
        startCluster(3);
        ReplicaCluster.waitUntil(() -> !listFiles(1, "committed").isEmpty());
        cluster.stopAll();
        Path file = listFiles(1, "committed").get(0);
        Damage.FLIPPED_BYTE.applyTo(List.of(file));

        cluster.startAll(StartMode.JOIN);

        ReplicaCluster.waitUntilFilesMatch(() -> new EntryFile(file).readEntry().isPresent());
        assertNoCommitIsLost();
        assertThat(listFiles(1, DAMAGED_LOGS)).isEmpty();
    }

    /** Starts the stopped cluster at least twice and until it has a commit of {@code minTerm}, and then restores it. */
    private void runTrialCluster(int runCount, long minTerm, int... indexes) throws IOException {
        saveDirectories("original");
        for (int startIndex = 0; startIndex < 2 || readTerm(1, "committed") < minTerm; startIndex++) {
            joinMasters(indexes);

            for (int runIndex = 0; runIndex < runCount; runIndex++) {
                createRun("trial " + startIndex + " " + runIndex);
            }
            waitForAppliedEntries(1);
            cluster.stopAll();
        }
        saveDirectories("trial");
        installDirectories("original");
    }

    private long readTerm(int index, String fileName) throws IOException {
        return new EntryFile(listFiles(index, fileName).get(0))
                .readEntry()
                .orElseThrow()
                .getTerm();
    }

    private void installDirectories(String name) throws IOException {
        for (int index = 0; index < 3; index++) {
            installDirectory(name, index);
        }
    }

    /** Asserts that the cluster has every commit once master {@code index} has restarted with an empty directory. */
    private void assertRecoveryWithEmptyDisk(int index) throws IOException {
        cluster.stopMaster(index);
        deleteDirectory(cluster.getDirectory(index));
        cluster.startMaster(index, StartMode.JOIN);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    private void joinMasters(int... indexes) throws IOException {
        for (int index : indexes) {
            cluster.startMaster(index, StartMode.JOIN);
        }
    }

    private void saveDirectories(String name) throws IOException {
        for (int index = 0; index < 3; index++) {
            copyDirectory(cluster.getDirectory(index), root.resolve(name + "-" + index));
        }
    }

    private void installDirectory(String name, int index) throws IOException {
        deleteDirectory(cluster.getDirectory(index));
        Files.move(root.resolve(name + "-" + index), cluster.getDirectory(index));
    }
}
