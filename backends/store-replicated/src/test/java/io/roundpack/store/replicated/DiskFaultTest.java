package io.roundpack.store.replicated;

import static io.roundpack.store.RunStoreContract.createBlob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.PackLocation;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DiskFaultTest extends ReplicaFixture {
    private static final String LOG_SEGMENTS = "log_.*";
    private static final String SNAPSHOTS = "snapshot\\.[0-9_]*";

    @ParameterizedTest
    @EnumSource
    void readRepairsADamagedPack(Damage damage) throws IOException {
        int leader = startCluster(3);
        commitRounds(2);
        damage.applyToPacks(listPacks(leader));

        assertNoCommitIsLost();

        assertThat(cluster.getStatus(leader).fetchedPackCount()).isGreaterThanOrEqualTo(6);
    }

    @Test
    void scrubRepairsAPackThatNobodyReads() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForPacks(follower);
        cluster.stopMaster(follower);
        PackLocation pack = listPacks(follower).get(0);
        ByteString original = pack.readContent();
        Damage.FLIPPED_BYTE.applyToPacks(List.of(pack));
        // Recovery itself checks the last segment.
        Files.createFile(pack.file().resolveSibling("100.segment"));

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
        PackLocation pack = listPacks(0).get(0);
        damage.applyToPacks(List.of(pack));

        assertThatThrownBy(this::assertNoCommitIsLost)
                .isInstanceOf(BlobUnavailableException.class)
                .hasMessageContaining(pack.file().toString());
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
    void leaderThatCannotWriteGivesWayToAnother() throws IOException {
        int leader = startCluster(3);
        // A file in place of the segments' directory fails every write, as a full disk does.
        Path segmentDirectory = listFiles(leader, SEGMENTS).get(0).getParent();
        Files.move(segmentDirectory, root.resolve("moved"));
        Files.createFile(segmentDirectory);

        assertThatThrownBy(() -> commitRounds(1)).hasMessageContaining(segmentDirectory.toString());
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
    void logAndUnnamedBlobsAndDeletedRunsAreCollected() throws IOException {
        int leader = startCluster(3);
        RunStore store = openLeaderStore();
        store.putBlobs(store.acquireEpoch(), List.of(createBlob("never committed")));

        commitRounds(10 * SNAPSHOT_INTERVAL);

        for (int index = 0; index < 3; index++) {
            waitForPacks(index);
        }
        cluster.getCatalog(leader).deleteRun(RUN_ID);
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

        assertThatThrownBy(() -> cluster.startMaster(0, StartMode.JOIN))
                .hasMessageContaining("for 1 masters, expected version 2 for 3 masters");
    }

    /** A full master that is elected gives way at its first write, which fails. */
    private void commitRoundsAcrossFailovers(int roundCount) {
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> commitRounds(roundCount));
    }
}
