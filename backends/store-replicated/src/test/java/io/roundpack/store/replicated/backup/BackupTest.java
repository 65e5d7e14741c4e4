package io.roundpack.store.replicated.backup;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest extends ReplicaFixture {
    private Path getBackupFile() {
        return root.resolve("cluster.backup");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "3, 1", "3, 3"})
    void restoredClusterHasTheCommitsAndANewId(int masterCount, int newMasterCount) throws IOException {
        startCluster(masterCount);
        commitRounds(2 * SNAPSHOT_INTERVAL);
        cluster.callLeader(leader -> {
            leader.createRun("closed", ByteString.copyFromUtf8("metadata"), List.of(createBlob("input")), TIME_LIMIT);
            return leader.closeRun("closed", "cancelled");
        });
        createRun("deleted");
        cluster.callLeader(leader -> leader.deleteRun("deleted"));
        ReplicaCluster.waitUntil(() -> Files.exists(getIdFile(0)));
        byte[] originalId = Files.readAllBytes(getIdFile(0));

        BackupReport report = cluster.downloadBackup(cluster.waitForLeader(), getBackupFile());
        createRun("later");
        restoreCluster(getBackupFile(), newMasterCount, /* allowsGaps= */ false);

        assertThat(report).isEqualTo(new BackupReport(2, acknowledgedCommits.size(), masterCount, List.of()));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getBackupFile())))
                .isEqualTo("rw-------");
        cluster.waitForRecovery();
        assertNoCommitIsLost();
        createRun("new");
        RunCatalog catalog = cluster.getCatalog(cluster.waitForLeader());
        assertThat(catalog.listRuns(0, Integer.MAX_VALUE).runs())
                .extracting(
                        RunInfo::runId, RunInfo::isOpen, run -> run.metadata().toStringUtf8())
                .containsExactly(tuple(RUN_ID, true, ""), tuple("closed", false, "metadata"), tuple("new", true, ""));
        assertThat(catalog.findRun(RUN_ID).orElseThrow().remainingTime()).isCloseTo(TIME_LIMIT, Duration.ofMinutes(5));
        assertThat(catalog.peekTombstone("deleted")).isTrue();
        assertThat(catalog.peekTombstone("later")).isFalse();
        assertThat(Files.readAllBytes(getIdFile(newMasterCount - 1))).isNotEqualTo(originalId);
        commitRounds(1);
        cluster.stopAll();
        if (newMasterCount > 1) {
            deleteDirectory(cluster.getDirectory(newMasterCount - 1));
        }
        cluster.startAll(StartMode.JOIN);
        assertNoCommitIsLost();
    }

    @Test
    void backupsBesideCommitsAndDeletionsAreComplete() throws Exception {
        int leader = startCluster(3);
        long startNanos = System.nanoTime();
        long term = cluster.getStatus(leader).term();
        FutureTask<Boolean> load = new FutureTask<>(() -> {
            for (int index = 0; index < 40; index++) {
                createRun("run " + index, createBlob("input " + index));
                commitRounds(1);
                String previousId = "run " + (index - 1);
                cluster.callLeader(catalog -> catalog.deleteRun(previousId));
            }
            return true;
        });
        new Thread(load).start();

        for (int index = 0; !load.isDone(); index++) {
            int commitCount = cluster.callLeader(catalog -> catalog.findRun(RUN_ID))
                    .orElseThrow()
                    .commitCount();
            Path file = root.resolve(index + ".backup");
            BackupReport report = cluster.callLeader(unused -> cluster.downloadBackup(cluster.waitForLeader(), file));

            assertThat(report.gaps()).isEmpty();
            assertThat(report.roundCount()).isGreaterThanOrEqualTo(commitCount);
        }
        assertThat(load.get()).isTrue();
        if (!ReplicaCluster.PauseMonitor.mayHaveEndedTermSince(startNanos)) {
            assertThat(cluster.getStatus(cluster.waitForLeader()).term()).isEqualTo(term);
        }
    }

    @Test
    void leaderTakesADamagedPackFromAnotherMaster() throws IOException {
        int leader = startCluster(3);
        Damage.FLIPPED_BYTE.applyToPacks(listPacks(leader));

        assertThat(cluster.downloadBackup(leader, getBackupFile())).isEqualTo(new BackupReport(1, 1, 3, List.of()));
    }

    @Test
    void failedBackupLeavesNoFileAndReplacesNone() throws IOException {
        int leader = startCluster(3);
        Path directory = Files.createDirectory(root.resolve("backups"));
        Path file = directory.resolve("backup");

        assertThatThrownBy(() -> cluster.downloadBackup((leader + 1) % 3, file)).isInstanceOf(NotLeaderException.class);
        assertThat(directory).isEmptyDirectory();

        Files.writeString(file, "earlier");
        assertThatThrownBy(() -> cluster.downloadBackup(leader, file)).isInstanceOf(FileAlreadyExistsException.class);
        assertThat(file).hasContent("earlier");
    }

    @Test
    void backupDeletesThePartialFilesOfKilledCommandsOnly() throws IOException {
        int leader = startCluster(1);
        Path directory = Files.createDirectory(root.resolve("backups"));
        Files.writeString(directory.resolve(".roundpack-backup-killed.tmp"), "partial");
        Path otherFile = Files.writeString(directory.resolve(".other.tmp"), "other");

        PartialBackup.createFile(
                directory.resolve("slow"),
                output -> {
                    var unused = cluster.downloadBackup(leader, directory.resolve("concurrent"));
                },
                () -> directory.resolve("slow"));

        assertThat(MoreFiles.listFiles(directory))
                .containsExactlyInAnyOrder(otherFile, directory.resolve("slow"), directory.resolve("concurrent"));
    }

    @Test
    void everyDamagedOrTruncatedFileIsRefused() throws IOException {
        startClusterWithBackup(1);
        byte[] content = Files.readAllBytes(getBackupFile());
        Random random = new Random(1);

        for (int offset = 0; offset < content.length; offset++) {
            byte[] damagedContent = content.clone();
            damagedContent[offset] ^= (byte) (1 + random.nextInt(255));
            Files.write(getBackupFile(), damagedContent);
            assertIsRefused(getBackupFile(), /* allowsGaps= */ false);
            Files.write(getBackupFile(), Arrays.copyOf(content, offset));
            assertIsRefused(getBackupFile(), /* allowsGaps= */ false);
        }
        Files.write(getBackupFile(), Arrays.copyOf(content, content.length + 1));
        assertIsRefused(getBackupFile(), /* allowsGaps= */ false);
    }

    @Test
    void backupWithoutItsSummaryRestoresItsRuns() throws IOException {
        startClusterWithBackup(1);
        byte[] content = Files.readAllBytes(getBackupFile());
        Files.write(getBackupFile(), Arrays.copyOf(content, content.length - 40));

        restoreCluster(getBackupFile(), 3, /* allowsGaps= */ true);

        RunCatalog catalog = cluster.getCatalog(cluster.waitForRecovery());
        assertNoCommitIsLost();
        assertThat(catalog.findRun(RUN_ID).orElseThrow().remainingTime()).isCloseTo(TIME_LIMIT, Duration.ofMinutes(5));
    }

    @Test
    void directoryWithoutItsFormatRestoresOnlyOnRequest() throws IOException {
        startCluster(1);
        cluster.stopAll();
        Files.delete(cluster.getDirectory(0).resolve("format"));

        assertIsRefused(cluster.getDirectory(0), /* allowsGaps= */ false);
        restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ true);

        assertNoCommitIsLost();
    }

    /** The old machines' clocks are behind from the start, or are set back after it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksOfTheOldMachinesAgeNoRestoredRun(boolean areSetBackLater) throws IOException {
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        Duration offset = Duration.ofDays(-365);
        for (int index = 0; index < 3; index++) {
            cluster.setClockOffset(index, areSetBackLater ? Duration.ZERO : offset);
        }
        cluster.startAll(StartMode.CREATE);
        cluster.waitForRecovery();
        createRun("closed");
        cluster.callLeader(catalog -> catalog.closeRun("closed", "optimal"));
        for (int index = 0; index < 3; index++) {
            cluster.setClockOffset(index, offset);
        }
        ReplicaCluster.waitUntil(() -> {
            Files.deleteIfExists(getBackupFile());
            cluster.callLeader(unused -> cluster.downloadBackup(cluster.waitForLeader(), getBackupFile()));
            BackupContent content = new BackupContent();
            new BackupFileReader(getBackupFile(), run -> true, content::addGap).readRecords(content::addRecord);
            return !areSetBackLater
                    || content.getSummary().getCatalog().getClockRecord().getSkewMillisByMasterMap().values().stream()
                                    .filter(skew -> skew > Duration.ofDays(1).toMillis())
                                    .count()
                            == 3;
        });

        restoreCluster(getBackupFile(), 3, /* allowsGaps= */ false);

        assertThat(cluster.getCatalog(cluster.waitForRecovery())
                        .findRun("closed")
                        .orElseThrow()
                        .timeSinceClose())
                .isLessThan(Duration.ofDays(1));
    }

    @ParameterizedTest
    @EnumSource
    void directoryWithADamagedLogSnapshotOrPackIsRefused(Damage damage) throws IOException {
        startCluster(1);
        commitRounds(SNAPSHOT_INTERVAL);
        // While the log has its first segment, it is complete without a snapshot.
        ReplicaCluster.waitUntil(() -> {
            commitRounds(1);
            return listFiles(0, "log_0-.*|log_inprogress_0").isEmpty();
        });
        commitRounds(2);
        cluster.stopAll();
        Path directory = cluster.getDirectory(0);
        copyDirectory(directory, root.resolve("intact"));

        for (String namePattern : List.of(LOG_SEGMENTS, SNAPSHOTS, SEGMENTS)) {
            damage.applyTo(listFiles(0, namePattern));
            assertIsRefused(directory, /* allowsGaps= */ false);
            deleteDirectory(directory);
            copyDirectory(root.resolve("intact"), directory);
        }

        restoreCluster(directory, 1, /* allowsGaps= */ false);
        assertNoCommitIsLost();
    }

    @Test
    void damagedSnapshotCostsNothingWhileTheLogHasItsEntries() throws IOException {
        startCluster(1);
        while (listFiles(0, SNAPSHOTS).isEmpty()) {
            commitRounds(1);
        }
        cluster.stopAll();
        Damage.FLIPPED_BYTE.applyTo(listFiles(0, SNAPSHOTS));

        assertIsRefused(cluster.getDirectory(0), /* allowsGaps= */ false);
        restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ true);

        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedSnapshotCostsOnlyTheEntriesThatNoOtherFileHas(boolean hasEarlierSnapshot) throws IOException {
        startCluster(1);
        while (listFiles(0, SNAPSHOTS).isEmpty()) {
            commitRounds(1);
        }
        Path earlierSnapshot = listFiles(0, SNAPSHOTS).get(0);
        byte[] earlierContent = Files.readAllBytes(earlierSnapshot);
        commitRounds(10 * SNAPSHOT_INTERVAL);
        // The close must not apply to a run that lacks its last rounds, and the log must have the creation of the later
        // run.
        long lastIndex;
        cluster.stopAll();
        do {
            cluster.startAll(StartMode.JOIN);
            lastIndex = cluster.getStatus(cluster.waitForRecovery()).appliedIndex();
            cluster.getCatalog(0).closeRun(RUN_ID, "optimal");
            cluster.getCatalog(0).deleteRun("later");
            createRun("later", createBlob("input"));
            cluster.stopAll();
        } while (readLogEntries(0).get(0).getIndex() > lastIndex);
        Damage.FLIPPED_BYTE.applyTo(listFiles(0, SNAPSHOTS));
        if (hasEarlierSnapshot) {
            Files.write(earlierSnapshot, earlierContent);
        }

        assertIsRefused(cluster.getDirectory(0), /* allowsGaps= */ false);
        restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ true);

        RunCatalog catalog = cluster.getCatalog(cluster.waitForRecovery());
        RunInfo laterRun = catalog.findRun("later").orElseThrow();
        assertThat(catalog.openStore("later").readBlobs(laterRun.attachmentIds()))
                .containsExactly(createBlob("input"));
        assertThat(catalog.findRun(RUN_ID).map(RunInfo::isOpen))
                .isEqualTo(hasEarlierSnapshot ? Optional.of(true) : Optional.empty());
        if (hasEarlierSnapshot) {
            List<Commit> commits = catalog.openStore(RUN_ID).listCommits(0);
            assertThat(commits).isNotEmpty().isEqualTo(acknowledgedCommits.subList(0, commits.size()));
        }
    }

    @Test
    void restoreReportsRevocationsThatItCannotRead() throws IOException {
        startCluster(1);
        cluster.stopAll();
        Files.createFile(cluster.getDirectory(0).resolve("revocations"));

        assertThatThrownBy(() -> restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ false))
                .hasMessageContaining("Revoked certificates may be accepted again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incompleteBackupRestoresItsIntactRoundsOnlyOnRequest(boolean isFile) throws IOException {
        startCluster(1);
        commitRounds(2);
        cluster.getCatalog(0).closeRun(RUN_ID, "optimal");
        Damage.FLIPPED_BYTE.applyToPacks(List.of(listPacks(0).get(4)));
        assertThat(cluster.downloadBackup(0, getBackupFile()).gaps())
                .containsExactly("Run run has only the first 2 of its 3 rounds.");
        assertThat(getBackupFile()).doesNotExist();
        cluster.stopAll();
        Path backup = isFile ? root.resolve("cluster.backup.incomplete") : cluster.getDirectory(0);

        assertIsRefused(backup, /* allowsGaps= */ false);
        restoreCluster(backup, 1, /* allowsGaps= */ true);

        acknowledgedCommits.remove(2);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @Test
    void restoreCanBeRepeatedAfterEachOfItsRenames() throws IOException {
        startClusterWithBackup(1);
        List<String> names = List.of("packs", "format", "cluster-id", "member", "raft");

        for (int renameCount = 0; renameCount < names.size(); renameCount++) {
            Path directory = root.resolve("interrupted-" + renameCount);
            BackupReport report =
                    ClusterRestore.restoreBackup(getBackupFile(), directory, OptionalInt.empty(), false, run -> true);
            Path stagingDirectory = Files.createDirectory(directory.resolve("restore.tmp"));
            for (String name : names.subList(renameCount, names.size())) {
                Files.move(directory.resolve(name), stagingDirectory.resolve(name));
            }

            assertThat(ClusterRestore.restoreBackup(
                            getBackupFile(), directory, OptionalInt.empty(), false, run -> true))
                    .isEqualTo(report);
            assertThat(stagingDirectory).doesNotExist();
        }
    }

    @Test
    void restoreNeitherReadsNorReplacesTheDirectoryOfARunningMaster() throws IOException {
        startClusterWithBackup(1);

        assertIsRefused(cluster.getDirectory(0), /* allowsGaps= */ true);
        assertThatThrownBy(() -> ClusterRestore.restoreBackup(
                        getBackupFile(),
                        cluster.getDirectory(0),
                        OptionalInt.empty(),
                        /* allowsGaps= */ false,
                        run -> true))
                .isInstanceOf(DirectoryNotEmptyException.class);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @CsvSource({"0.1.0, 2", "0.2.0, 3", "0.3.0, 2", "0.7.0, 3"})
    void directoryOfAReleaseRestoresTheRunsThatItOpensWith(String release, int runCount) throws IOException {
        Path releasedData = Path.of("src/test/resources/release-" + release);
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);
        for (int index = 0; index < 3; index++) {
            copyDirectory(releasedData.resolve("master-" + index), cluster.getDirectory(index));
        }
        cluster.startAll(StartMode.JOIN);
        List<List<?>> expectedRuns = readRuns();

        restoreCluster(releasedData.resolve("master-1"), 3, /* allowsGaps= */ false);

        assertThat(readRuns()).hasSize(runCount).isEqualTo(expectedRuns);
    }

    /** The restored master has excluded master 0, so an equal id would make it a quorum with master 1. */
    @Test
    void restoredDirectoryTakesNoPartInTheOriginalCluster() throws IOException {
        startClusterWithBackup(3);
        commitRounds(1);
        waitForOneId();
        restoreCluster(getBackupFile(), 3, /* allowsGaps= */ false);
        cluster.waitForRecovery();
        cluster.stopMaster(0);
        cluster.waitForExclusion(0);
        cluster.stopAll();
        for (int index = 0; index < 2; index++) {
            deleteDirectory(cluster.getDirectory(index));
            Files.move(root.resolve("replaced-" + index), cluster.getDirectory(index));
        }

        cluster.startMaster(1, StartMode.JOIN);
        cluster.startMaster(2, StartMode.JOIN);

        waitForProblem(1, "are from different clusters. Delete no data directory");
        assertNeverLeader(1, 2);
        cluster.startMaster(0, StartMode.JOIN);
        waitForProblem(2, "belongs to another cluster");
        assertNoCommitIsLost();
    }

    private void startClusterWithBackup(int masterCount) throws IOException {
        int leader = startCluster(masterCount);
        var unused = cluster.downloadBackup(leader, getBackupFile());
    }

    private void assertIsRefused(Path backup, boolean allowsGaps) {
        Path directory = root.resolve("refused");
        assertThatThrownBy(() ->
                        ClusterRestore.restoreBackup(backup, directory, OptionalInt.empty(), allowsGaps, run -> true))
                .isInstanceOf(InvalidBackupException.class);
        assertThat(directory).doesNotExist();
    }

    private List<List<?>> readRuns() throws IOException {
        RunCatalog catalog = cluster.getCatalog(cluster.waitForRecovery());
        List<List<?>> runs = new ArrayList<>();
        for (RunInfo run : catalog.listRuns(0, Integer.MAX_VALUE).runs()) {
            RunStore store = catalog.openStore(run.runId());
            List<Blob> blobs = new ArrayList<>(store.readBlobs(run.attachmentIds()));
            for (Commit commit : store.listCommits(0)) {
                blobs.addAll(store.readBlobs(commit.blobIds()));
            }
            runs.add(List.of(run.runId(), run.metadata(), run.closeReason(), blobs));
        }
        return runs;
    }
}
