package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.PackLocation;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.pack.SegmentFile.StoredEntry;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest extends ReplicaFixture {
    @ParameterizedTest
    @EnumSource
    void readRepairsADamagedPack(Damage damage) throws IOException {
        int leader = startCluster(3);
        commitRounds(2);
        damage.applyToPacks(listPacks(leader));

        assertNoCommitIsLost();

        assertThat(cluster.getStatus(leader).fetchedPackCount()).isGreaterThanOrEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scrubRepairsAPackThatNobodyReads(boolean isInLastSegment) throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForPacks(follower);
        cluster.stopMaster(follower);
        PackLocation pack = listPacks(follower).get(0);
        ByteString original = pack.readContent();
        Damage.FLIPPED_BYTE.applyToPacks(List.of(pack));
        if (!isInLastSegment) {
            // Recovery itself checks the last segment.
            Files.createFile(pack.file().resolveSibling("100.segment"));
        }

        cluster.startMaster(follower, StartMode.JOIN);

        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(listPacks(follower))
                        .hasSize(2)
                        .map(PackLocation::readContent)
                        .contains(original));
    }

    @ParameterizedTest
    @CsvSource({
        "FLIPPED_BYTE," + LOG_SEGMENTS,
        "TRUNCATION," + LOG_SEGMENTS,
        "FLIPPED_BYTE," + SNAPSHOTS,
        "DELETION," + SNAPSHOTS,
        "TRUNCATION,raft-meta.*"
    })
    void damagedRaftStorageIsRestoredAfterAFullRestart(Damage damage, String namePattern) throws IOException {
        int leader = startCluster(3);
        commitRounds(SNAPSHOT_INTERVAL + 4);
        cluster.stopAll();
        damage.applyTo(listFiles(leader, namePattern));

        cluster.startAll(StartMode.JOIN);

        cluster.waitForRecovery();
        cluster.stopMaster((leader + 1) % 3);
        commitRounds(1);
        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @EnumSource
    void singleMasterReportsADamagedPackByName(Damage damage) throws IOException {
        startCluster(1);
        StoredEntry entry = Iterables.getLast(listEntries(0));
        PackLocation pack = entry.location();
        damage.applyToPacks(List.of(pack));

        assertThatThrownBy(this::assertNoCommitIsLost)
                .isInstanceOfSatisfying(
                        BlobUnavailableException.class,
                        e -> assertThat(e.mayBeTransient()).isFalse())
                .hasMessageContainingAll(pack.file().toString(), entry.id().toString());
    }

    @Test
    void runningSingleMasterTakesNoReadErrorForALoss() throws IOException {
        startCluster(1);
        Path copy = Files.copy(listPacks(0).get(0).file(), root.resolve("copy"));
        Path segment = makeSegmentUnreadable(0);

        waitForProblem(0, "Cannot read " + segment);

        assertThatThrownBy(this::assertNoCommitIsLost)
                .isInstanceOfSatisfying(
                        BlobUnavailableException.class,
                        e -> assertThat(e.mayBeTransient()).isTrue());
        assertThat(cluster.getStatus(0).problem()).doesNotContain("no master has an intact copy");
        Files.move(copy, segment, StandardCopyOption.ATOMIC_MOVE);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
    }

    /** A file system that is not mounted leaves an empty directory. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleMasterDoesNotStartWithoutItsPacks(boolean hasEmptyDirectory) throws IOException {
        startCluster(1);
        cluster.stopAll();
        Path segmentDirectory = cluster.getDirectory(0).resolve("packs");
        Files.move(segmentDirectory, root.resolve("moved"));
        if (hasEmptyDirectory) {
            Files.createDirectories(segmentDirectory.resolve("lost+found"));
        }

        assertThatThrownBy(() -> cluster.startAll(StartMode.CREATE))
                .hasMessageContainingAll(segmentDirectory.toString(), "--allow-incomplete");

        cluster.stopAll();
        if (hasEmptyDirectory) {
            deleteDirectory(segmentDirectory);
        }
        Files.move(root.resolve("moved"), segmentDirectory);
        cluster.startAll(StartMode.JOIN);
        assertNoCommitIsLost();
    }

    @Test
    void singleMasterWhoseRunsAreDeletedStartsWithoutPacks() throws IOException {
        startCluster(1);
        cluster.getCatalog(0).deleteRun(RUN_ID);
        ReplicaCluster.waitUntil(() -> listFiles(0, SEGMENTS).isEmpty());
        cluster.stopAll();

        cluster.startAll(StartMode.JOIN);

        assertThat(cluster.callLeader(RunCatalog::listOpenRuns)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void singleMasterRefusesADamagedLogAndKeepsItsPacks(Damage damage) throws IOException {
        startCluster(1);
        cluster.stopAll();
        cluster.startAll(StartMode.JOIN);
        assertNoCommitIsLost();
        cluster.stopAll();
        damage.applyTo(listFiles(0, LOG_SEGMENTS));

        assertThatThrownBy(() -> cluster.startAll(StartMode.CREATE))
                .hasMessageContaining("Cannot load the log in " + cluster.getDirectory(0));
        assertHoldsAllPacks(0);
    }

    @Test
    void masterWithAnUnreadableSegmentStartsAndFetchesItsPacks() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForPacks(follower);
        cluster.stopMaster(follower);
        Path segment = makeSegmentUnreadable(follower);

        cluster.startMaster(follower, StartMode.JOIN);

        cluster.waitForRecovery();
        waitForPacks(follower);
        assertThat(segment).doesNotExist();
    }

    @Test
    void singleMasterNamesAnUnreadableSegmentAndKeepsIt() throws IOException {
        startCluster(1);
        cluster.stopAll();
        Path segment = makeSegmentUnreadable(0);

        cluster.startAll(StartMode.JOIN);

        waitForProblem(0, "Cannot read " + segment);
        cluster.callStableLeader(
                catalog -> catalog.createRun("other", ByteString.EMPTY, List.of(createBlob("input")), TIME_LIMIT));
        assertThat(segment).exists();
    }

    @Test
    void singleMasterReadsASegmentAgainAfterATransientError() throws IOException {
        startCluster(1);
        cluster.stopAll();
        Path copy = Files.copy(listPacks(0).get(0).file(), root.resolve("copy"));
        Path segment = makeSegmentUnreadable(0);
        cluster.startAll(StartMode.JOIN);
        waitForProblem(0, "Cannot read " + segment);
        assertThatThrownBy(this::assertNoCommitIsLost)
                .isInstanceOfSatisfying(
                        BlobUnavailableException.class,
                        e -> assertThat(e.mayBeTransient()).isTrue());
        assertThat(cluster.getStatus(0).problem()).doesNotContain("no master has an intact copy");

        Files.move(copy, segment, StandardCopyOption.ATOMIC_MOVE);

        cluster.waitForRecovery();
        // Compaction moves the packs to a new segment.
        ReplicaCluster.waitUntil(() -> Files.notExists(segment));
        assertNoCommitIsLost();
    }

    @Test
    void leaderThatCannotWriteGivesWayToAnother() throws IOException {
        int leader = startCluster(3);
        // A file in place of the segments' directory fails every write, as a full disk does.
        Path segmentDirectory = listFiles(leader, SEGMENTS).get(0).getParent();
        Files.move(segmentDirectory, root.resolve("moved"));
        Files.createFile(segmentDirectory);

        assertThatThrownBy(() -> commitRoundsInOneTerm(1)).hasMessageContaining(segmentDirectory.toString());
        commitRounds(1);

        assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
        Files.delete(segmentDirectory);
        cluster.waitForRecovery();
        waitForPacks(leader);
        assertNoCommitIsLost();
    }

    @Test
    void oneFullDiskStopsNothingEvenIfAnotherMasterRestarts() throws IOException {
        int leader = startCluster(3);
        cluster.restartWithFullDisk((leader + 1) % 3);
        commitRoundsAcrossFailovers(1);

        cluster.stopMaster(leader);
        cluster.startMaster(leader, StartMode.JOIN);

        commitRoundsAcrossFailovers(1);
        assertNoCommitIsLost();
        assertThat(cluster.getStatus((leader + 1) % 3).problem()).contains("is full");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "8, false", "0, true"})
    void memberWithoutSpaceForItsLogBlocksNoRestart(long freeMebibytes, boolean excludesThird) throws IOException {
        startCluster(3);
        ReplicaCluster.waitUntilFilesMatch(
                () -> Files.size(cluster.getDirectory(0).resolve("reserve")) > 0);
        if (excludesThird) {
            cluster.stopMaster(2);
            cluster.waitForExclusion(2);
        }
        cluster.stopAll();
        cluster.setFreeBytes(0, freeMebibytes << 20);

        cluster.startAll(StartMode.JOIN);

        commitRoundsAcrossFailovers(1);
        assertNoCommitIsLost();
    }

    @Test
    void memberWhoseLogHasConsumedTheReserveBlocksNoRestart() throws IOException {
        startCluster(3);
        cluster.stopAll();
        Files.deleteIfExists(cluster.getDirectory(0).resolve("reserve"));
        cluster.setFreeBytes(0, 100 << 10);

        cluster.startAll(StartMode.JOIN);

        commitRoundsAcrossFailovers(1);
        assertNoCommitIsLost();
    }

    /** Nothing but the repair writes a pack here. */
    @Test
    void leaderThatCannotStoreTheRepairOfAPackGivesWay() throws IOException {
        int leader = startCluster(3);
        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
        }

        failPackWrites(leader);

        ReplicaCluster.waitUntil(() -> cluster.waitForLeader() != leader);
        assertNoCommitIsLost();
    }

    @Test
    void leaderThatCannotGiveWayReadsFromAnotherMasterWithoutStoring() throws IOException {
        int absent = (startCluster(3) + 1) % 3;
        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
        }
        cluster.stopMaster(absent);
        cluster.waitForExclusion(absent);

        failPackWrites(cluster.waitForLeader());

        assertNoCommitIsLost();
    }

    @Test
    void twoFullDisksRefuseWritesByNameAndAllowDeletion() throws IOException {
        int leader = startCluster(3);
        for (int index : List.of((leader + 1) % 3, (leader + 2) % 3)) {
            waitForPacks(index);
            cluster.restartWithFullDisk(index);
            ReplicaCluster.waitUntil(() -> cluster.getStatus(index).role() != ReplicaStatus.Role.RECOVERING);
        }
        RunCatalog catalog = cluster.getCatalog(cluster.waitForLeader());

        await().untilAsserted(() -> assertThatThrownBy(() -> commitRounds(1))
                .isInstanceOf(DiskFullException.class)
                .hasMessageContainingAll(
                        cluster.getDirectory((leader + 1) % 3) + " is full",
                        cluster.getDirectory((leader + 2) % 3) + " is full"));
        assertThat(catalog.deleteRun(RUN_ID)).isTrue();
    }

    @Test
    void fullMembersThatLackPacksAllowReadsAndDeletionAfterARestart() throws IOException {
        startCluster(3);
        waitForPacks(2);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        Damage.DELETION.applyTo(listFiles(0, SEGMENTS));
        Damage.DELETION.applyTo(listFiles(1, SEGMENTS));

        cluster.startMaster(2, StartMode.JOIN);
        cluster.startWithFullDisk(0);
        cluster.startWithFullDisk(1);

        // Once master 2 is readmitted and has caught up, the leader may change.
        await().ignoreExceptions().atMost(Duration.ofMinutes(1)).untilAsserted(this::assertNoCommitIsLost);
        await().ignoreExceptions().atMost(Duration.ofMinutes(1)).until(() -> {
            RunCatalog catalog = cluster.getCatalog(cluster.waitForLeader());
            return catalog.deleteRun(RUN_ID) || catalog.findRun(RUN_ID).isEmpty();
        });
    }

    @Test
    void logAndUnnamedBlobsAndDeletedRunsAreCollected() throws IOException {
        int leader = startCluster(3);
        cluster.callLeader(catalog -> {
            RunStore store = catalog.openStore(RUN_ID);
            store.putBlobs(store.acquireEpoch(), List.of(createBlob("never committed")));
            return store;
        });

        commitRounds(10 * SNAPSHOT_INTERVAL);

        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
        }
        cluster.callLeader(catalog -> catalog.deleteRun(RUN_ID));
        ReplicaCluster.waitUntil(() -> IntStream.range(0, 3)
                .allMatch(index ->
                        cluster.getDirectory(index).resolve("packs").toFile().list().length == 0));
        cluster.stopAll();
        assertThat(listFiles(leader, LOG_SEGMENTS)).hasSizeLessThanOrEqualTo(3);
        assertThat(listFiles(leader, SNAPSHOTS)).hasSize(2);
    }

    @Test
    void directoryOfASingleMasterCannotJoinThreeMasters() throws IOException {
        startCluster(1);
        cluster.close();
        cluster = new ReplicaCluster(root, 3, SNAPSHOT_INTERVAL);

        // It cannot be refused, since it may be an old disk of a cluster that has grown.
        cluster.startAll(StartMode.CREATE);

        waitForProblem(0, "correct --address and --cluster");
        assertNeverLeader(0, 1, 2);
        cluster.close();
        cluster = new ReplicaCluster(root, 1, SNAPSHOT_INTERVAL);
        cluster.startMaster(0, StartMode.JOIN);
        assertNoCommitIsLost();
    }

    /** Also removes the master's packs. */
    private void failPackWrites(int index) throws IOException {
        Path segmentDirectory = cluster.getDirectory(index).resolve("packs");
        // Each repair creates the directory again if it is missing.
        cluster.failCalls(ReplicationGrpc.getFetchPackMethod());
        Files.move(segmentDirectory, root.resolve("moved"));
        Files.createFile(segmentDirectory);
        cluster.healNetwork();
    }

    /** A directory can be opened, and every read of it fails. File permissions would not stop root. */
    private Path makeSegmentUnreadable(int index) throws IOException {
        Path segment = listPacks(index).get(0).file();
        // Unlike a directory, a link to it replaces the file in one step.
        Path link = Files.createSymbolicLink(root.resolve("link"), Files.createDirectory(root.resolve("directory")));
        return Files.move(link, segment, StandardCopyOption.ATOMIC_MOVE);
    }

    /** A full master that is elected gives way at its first write, which fails. */
    private void commitRoundsAcrossFailovers(int roundCount) {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> commitRounds(roundCount));
    }
}
