package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.ReplicaStatus;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterIdentityTest extends ReplicaFixture {
    private static final String FOREIGN_PROBLEM = "belongs to another cluster";

    /** The other cluster has a higher term, and packs with the same content. */
    @Test
    void directoryOfAnotherClusterWaitsUntilItIsEmptied() throws IOException {
        startCluster(3);
        cluster.stopAll();
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        commitRounds(3);
        waitForPacks(2);
        replaceClusterExceptBackup();
        startMasters();
        restoreDisk(2);
        cluster.stopAll();
        int foreignPackCount = listPacks(2).size();

        cluster.startAll(StartMode.JOIN);

        waitForRejection(2);
        commitRounds(1);
        assertNoCommitIsLost();
        assertThat(listPacks(2)).hasSize(foreignPackCount);
        cluster.stopMaster(2);
        deleteDirectory(cluster.getDirectory(2));
        cluster.startMaster(2, StartMode.JOIN);
        cluster.waitForRecovery();
        waitForPacks(2);
    }

    /** Master 2 cannot probe the others, so its replies keep naming the directories of its own cluster. */
    @Test
    void excludedMasterOfAnotherClusterBlocksNoRestart() throws IOException {
        startCluster(3);
        waitForOneId();
        ReplicaCluster.waitUntil(() ->
                MemberBinding.readMember(cluster.getDirectory(2)).orElseThrow().getDirectoryByIndexCount() == 2);
        replaceClusterExceptBackup();
        startMasters();
        waitForOneId();
        restoreDisk(2);
        cluster.waitForExclusion(2);
        cluster.cutCalls(2, 0);
        cluster.cutCalls(2, 1);
        cluster.startMaster(2, StartMode.JOIN);

        cluster.stopMaster(0);
        cluster.startMaster(0, StartMode.JOIN);

        commitRounds(1);
        assertNoCommitIsLost();
    }

    /** With one start the copy has a term that the original then uses too, and with more it has the newest log. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void directoryOfAClusterThatWasStartedFromCopiesIsRejected(int startCount) throws IOException {
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        startMasters();
        waitForOneId();
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            copyDirectory(cluster.getDirectory(index), root.resolve("original-" + index));
        }
        for (int count = 0; count < startCount; count++) {
            cluster.startAll(StartMode.JOIN);
            cluster.waitForRecovery();
            createRun("trial " + count);
            waitForEqualLogs();
            cluster.stopAll();
        }
        replaceClusterExceptBackup();
        for (int index = 0; index < 3; index++) {
            copyDirectory(root.resolve("original-" + index), cluster.getDirectory(index));
        }
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        createRun("kept");
        waitForEqualLogs();
        cluster.stopAll();
        deleteDirectory(cluster.getDirectory(2));
        copyDirectory(root.resolve("backup"), cluster.getDirectory(2));

        cluster.startAll(StartMode.JOIN);

        // A copy whose terms all precede the original's last one is only an old disk.
        ReplicaCluster.waitUntil(() -> cluster.getStatus(2).problem().matches("|.*started from copies.*"));
        assertThat(cluster.callLeader(RunCatalog::listOpenRuns))
                .extracting(RunInfo::runId)
                .containsExactly(RUN_ID, "kept");
        if (cluster.getStatus(2).role() != ReplicaStatus.Role.RECOVERING) {
            waitForEqualLogs();
        }
    }

    @Test
    void directoryWithoutAnIdDoesNotJoinARunningCluster() throws IOException {
        startCluster(3);
        cluster.stopMaster(2);
        installReleasedDirectory("0.3.0", 2);

        cluster.startMaster(2, StartMode.TRUST_DISK);

        waitForRejection(2);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upgradeWaitsWhileOneDirectoryHasNoRunOfTheOthers(boolean foreignHasId) throws IOException {
        if (foreignHasId) {
            startCluster(3);
            cluster.stopAll();
        } else {
            cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
            installReleasedDirectory("0.2.0", 2);
        }
        installReleasedDirectory("0.3.0", 0);
        installReleasedDirectory("0.3.0", 1);

        cluster.startAll(StartMode.JOIN);

        // The same directories could be those of a current master, an excluded one and an old copy.
        waitForProblem(2, "have no run in common");
        assertNeverLeader(0, 1, 2);
        cluster.stopMaster(2);
        deleteDirectory(cluster.getDirectory(2));
        cluster.startMaster(2, StartMode.JOIN);
        cluster.waitForRecovery();
        assertThat(listReadableRuns()).hasSize(2);
    }

    /** Master 1 is restored from a copy or is empty, and master 2 has been absent since before the upgrade. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoOldDirectoriesDoNotOutvoteTheCurrentOneAfterTheirRunsAreDeleted(boolean isEmpty) throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        for (int index = 0; index < 3; index++) {
            installReleasedDirectory("0.3.0", index);
        }
        cluster.startAll(StartMode.JOIN);
        cluster.waitForRecovery();
        waitForOneId();
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        for (RunInfo run : listReadableRuns()) {
            cluster.callLeader(catalog -> catalog.deleteRun(run.runId()));
        }
        createRun(RUN_ID);
        commitRounds(SNAPSHOT_INTERVAL);
        waitForPacks(0);
        cluster.stopAll();
        installReleasedDirectory("0.3.0", 1);
        installReleasedDirectory("0.3.0", 2);
        if (isEmpty) {
            deleteDirectory(cluster.getDirectory(1));
        }

        cluster.startMaster(2, StartMode.JOIN);
        cluster.startMaster(0, StartMode.JOIN);
        cluster.startMaster(1, StartMode.JOIN);

        assertNoCommitIsLost();
        cluster.waitForRecovery();
        waitForOneId();
    }

    /** The last master starts with the directory of the release after the others have the id, as in a rolling upgrade. */
    @ParameterizedTest
    @CsvSource({"0.1.0, 2", "0.2.0, 3", "0.3.0, 2", "0.7.0, 3"})
    void directoriesOfAReleaseGetOneId(String release, int runCount) throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        for (int index = 0; index < 3; index++) {
            installReleasedDirectory(release, index);
        }
        cluster.startAll(StartMode.JOIN);
        int follower = (cluster.waitForRecovery() + 1) % 3;
        waitForOneId();

        cluster.stopMaster(follower);
        installReleasedDirectory(release, follower);
        cluster.startMaster(follower, StartMode.JOIN);

        cluster.waitForRecovery();
        waitForOneId();
        assertThat(listReadableRuns()).hasSize(runCount);
        assertThat(listFiles(follower, "raft-damaged-.*")).isEmpty();
    }

    @Test
    void logWithoutAnIdOrPacksIsReplaced() throws IOException {
        startCluster(3);
        cluster.stopAll();
        installReleasedDirectory("0.2.0", 2);
        deleteDirectory(cluster.getDirectory(2).resolve("runs"));

        cluster.startAll(StartMode.JOIN);

        cluster.waitForRecovery();
        assertNoCommitIsLost();
        waitForPacks(2);
        assertThat(listFiles(2, "raft-damaged-.*")).hasSize(1);
    }

    /** Both clusters store the run under the same id, and with the same packs. */
    @Test
    void runThatWasSubmittedToTwoClustersDoesNotMakeTheirDirectoriesMatch() throws IOException {
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        startMasters();
        commitRounds(3);
        waitForPacks(2);
        waitForAppliedEntries(2);
        replaceClusterExceptBackup();
        Files.deleteIfExists(root.resolve("backup/cluster-id"));
        startMasters();
        waitForAppliedEntries(0);
        waitForAppliedEntries(1);
        restoreDisk(2);

        cluster.startMaster(2, StartMode.JOIN);

        waitForRejection(2);
        assertNoCommitIsLost();
    }

    @Test
    void damagedIdIsRestored() throws IOException {
        startCluster(3);
        waitForOneId();
        cluster.stopAll();
        Damage.FLIPPED_BYTE.applyTo(List.of(getIdFile(1)));

        cluster.startAll(StartMode.JOIN);

        cluster.waitForRecovery();
        waitForOneId();
        assertNoCommitIsLost();
    }

    @Test
    void trustedEmptyDisksCreateNoClusterBesideAnIntactOne() throws IOException {
        int leader = startCluster(3);
        cluster.stopAll();
        deleteDirectory(cluster.getDirectory((leader + 1) % 3));
        deleteDirectory(cluster.getDirectory((leader + 2) % 3));

        cluster.startAll(StartMode.TRUST_DISK);

        assertNeverLeader(0, 1, 2);
        ReplicaCluster.waitUntil(
                () -> cluster.getStatus((leader + 1) % 3).problem().contains("Most masters have empty"));
        assertHoldsAllPacks(leader);
    }

    /** Keeps the directory of master 2 for {@link #restoreDisk}. */
    private void replaceClusterExceptBackup() throws IOException {
        cluster.stopAll();
        Files.move(cluster.getDirectory(2), root.resolve("backup"));
        deleteDirectory(cluster.getDirectory(0));
        deleteDirectory(cluster.getDirectory(1));
        acknowledgedCommits.clear();
    }

    private void installReleasedDirectory(String release, int index) throws IOException {
        if (Files.exists(cluster.getDirectory(index))) {
            deleteDirectory(cluster.getDirectory(index));
        }
        copyDirectory(Path.of("src/test/resources/release-" + release, "master-" + index), cluster.getDirectory(index));
    }

    private void waitForRejection(int index) {
        ReplicaCluster.waitUntil(() -> cluster.getStatus(index).problem().contains(FOREIGN_PROBLEM));
        cluster.waitForExclusion(index);
        assertThat(cluster.getStatus(index).role()).isEqualTo(ReplicaStatus.Role.RECOVERING);
    }

    private void waitForEqualLogs() {
        ReplicaCluster.waitUntilFilesMatch(() ->
                readLogEntries(0).equals(readLogEntries(1)) && readLogEntries(0).equals(readLogEntries(2)));
    }

    private List<RunInfo> listReadableRuns() throws IOException {
        return cluster.callLeader(catalog -> {
            List<RunInfo> runs = catalog.listRuns(0, Integer.MAX_VALUE).runs();
            for (RunInfo run : runs) {
                assertThat(catalog.openStore(run.runId()).readBlobs(run.attachmentIds()))
                        .isNotEmpty();
            }
            return runs;
        });
    }
}
