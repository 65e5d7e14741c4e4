package io.roundpack.store.replicated.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.ReplicaCluster;
import io.roundpack.store.replicated.ReplicaFixture;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Torn writes and damage in the Raft log and its snapshots. */
class LogFaultTest extends ReplicaFixture {
    private static final int SECTOR_BYTES = 512;

    /** The write has two entries of 1,200 bytes. Its sectors from {@code firstLostSector} to {@code endSector} are lost. */
    @ParameterizedTest
    @CsvSource({"1, 1, 9", "1, 0, 1", "3, 1, 9", "3, 0, 1", "3, 1, 2"})
    void mastersRestartAfterATornWriteOnEachOfThem(int masterCount, int firstLostSector, int endSector)
            throws IOException {
        startWithoutSnapshots(masterCount);
        cluster.stopAll();
        for (int index = 0; index < masterCount; index++) {
            LogEntryProto lastEntry = Iterables.getLast(readLogEntries(index));
            byte[] write = Bytes.concat(encodeLaterEntry(lastEntry, 1), encodeLaterEntry(lastEntry, 2));
            int offset = findEndOfEntries(index);
            Arrays.fill(
                    write,
                    Math.max(0, firstLostSector * SECTOR_BYTES - offset % SECTOR_BYTES),
                    Math.min(write.length, endSector * SECTOR_BYTES - offset % SECTOR_BYTES),
                    (byte) 0);
            overwriteLog(index, offset, Arrays.copyOf(write, 2 * write.length));
        }

        cluster.startAll(StartMode.JOIN);

        int leader = cluster.waitForRecovery();
        assertThat(cluster.getDirectory(leader)).isDirectoryNotContaining("glob:**/raft-damaged-*");
        commitRounds(1);
        cluster.stopAll();
        cluster.startAll(StartMode.JOIN);
        assertNoCommitIsLost();
    }

    /** The disk is copied at the instant of the acknowledgement, as a crash would leave it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleMasterRefusesTheLossOfItsLastAcknowledgedEntry(boolean losesWholeEntry) throws IOException {
        startCluster(1);
        int lastIndex = Math.toIntExact(cluster.getStatus(0).appliedIndex());
        Path appliedFile = cluster.getDirectory(0).resolve("applied");
        byte[] applied = Files.readAllBytes(appliedFile);
        cluster.stopAll();
        Files.write(appliedFile, applied);
        byte[] lastRecord = encodeEntry(readLogEntries(0).get(lastIndex));
        int offset = Bytes.indexOf(Files.readAllBytes(findOpenSegment(0)), lastRecord)
                + (losesWholeEntry ? 0 : lastRecord.length / 2);
        overwriteLog(0, offset, new byte[findEndOfEntries(0) - offset]);
        byte[] damagedLog = Files.readAllBytes(findOpenSegment(0));

        assertThatThrownBy(() -> cluster.startAll(StartMode.JOIN))
                .hasMessageContaining(findOpenSegment(0).toString());

        // Entries that refused starts appended could hide the loss.
        assertThat(findOpenSegment(0)).hasBinaryContent(damagedLog);
        assertHoldsAllPacks(0);
    }

    @Test
    void singleMasterNamesTheRemedyForALogThatWasCopiedBeforeACommit() throws IOException {
        startWithoutSnapshots(1);
        byte[] earlierLog = Files.readAllBytes(findOpenSegment(0));
        var unused = openLeaderStore().acquireEpoch();
        cluster.stopAll();
        Files.write(findOpenSegment(0), earlierLog);

        assertThatThrownBy(() -> cluster.startAll(StartMode.JOIN)).hasMessageContaining("--allow-incomplete");

        cluster.stopAll();
        assertThatThrownBy(() -> restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ false))
                .hasMessageContaining("applied names entry");
        restoreCluster(cluster.getDirectory(0), 1, /* allowsGaps= */ true);
        assertNoCommitIsLost();
    }

    @Test
    void damageBeforeIntactEntriesIsNoTornWrite() throws IOException {
        startWithoutSnapshots(3);
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            Damage.FLIPPED_BYTE.applyTo(listFiles(index, LOG_SEGMENTS));
        }

        cluster.startAll(StartMode.JOIN);

        for (int index = 0; index < 3; index++) {
            waitForProblem(index, "Cannot load the log");
        }
    }

    @Test
    void transientErrorDiscardsNoLog() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        Path lockFile = Iterables.getOnlyElement(listFiles(follower, "in_use.lock"));
        cluster.stopMaster(follower);

        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            assertThat(channel.lock().isValid()).isTrue();
            cluster.startMaster(follower, StartMode.JOIN);
            assertNeverLeader(follower);
        }

        cluster.waitForRecovery();
        assertThat(cluster.getDirectory(follower)).isDirectoryNotContaining("glob:**/raft-damaged-*");
    }

    /** A directory can be opened, and the operating system fails every read of it. */
    @Test
    void systemErrorDuringALoadDiscardsNoLog() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        cluster.stopMaster(follower);
        Path file = Iterables.getOnlyElement(listFiles(follower, "raft-meta"));
        Path original = Files.move(file, root.resolve("original"));
        Files.createDirectory(file);

        cluster.startMaster(follower, StartMode.JOIN);

        assertNeverLeader(follower);
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
        cluster.stopMaster(follower);
        Files.move(original, file, StandardCopyOption.REPLACE_EXISTING);
        cluster.startMaster(follower, StartMode.JOIN);
        cluster.waitForRecovery();
    }

    /** The deletions are those of Ratis after a failed stat of the open segment, or of a directory. */
    @ParameterizedTest
    @CsvSource({"log_inprogress.*, false", "(log_|snapshot).*, false", "(log_|snapshot).*, true"})
    void singleMasterRestoresTheFilesThatALoadHasDeleted(String namePattern, boolean crashes) throws IOException {
        startCluster(1);
        stopWithoutConfigurationEntry(0);
        cluster.startAll(StartMode.JOIN);
        commitRounds(1);
        cluster.stopAll();
        Path directory = cluster.getDirectory(0);
        cluster.setSyncListener(path -> {
            if (path.endsWith("raft")) {
                Damage.DELETION.applyTo(listFiles(0, namePattern));
                copyDirectory(directory, root.resolve("crashed"));
            }
        });

        if (catchIOException(() -> cluster.startAll(StartMode.JOIN)) == null) {
            // A snapshot covers the deleted segment.
            assertNoCommitIsLost();
        }
        cluster.stopAll();
        cluster.setSyncListener(path -> {});
        if (crashes) {
            deleteDirectory(directory);
            copyDirectory(root.resolve("crashed"), directory);
        }
        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
        assertThat(listFiles(0, ".*checkpoint.*")).isEmpty();
    }

    /** No record of an applied entry shows these masters that their logs have become shorter. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void loadThatDeletesTheOpenSegmentOfEachMasterLosesNoCommit(int masterCount) throws IOException {
        startWithoutSnapshots(masterCount);
        cluster.stopAll();
        Files.deleteIfExists(cluster.getDirectory(0).resolve("applied"));
        Set<Integer> affectedIndexes = ConcurrentHashMap.newKeySet();
        cluster.setSyncListener(path -> {
            for (int index = 0; index < masterCount; index++) {
                if (path.equals(cluster.getDirectory(index).resolve("raft")) && affectedIndexes.add(index)) {
                    Damage.DELETION.applyTo(listFiles(index, "log_inprogress.*"));
                }
            }
        });

        if (catchIOException(() -> cluster.startAll(StartMode.TRUST_DISK)) != null) {
            cluster.stopAll();
            cluster.startAll(StartMode.JOIN);
        }

        cluster.waitForRecovery();
        assertNoCommitIsLost();
        assertThat(affectedIndexes).hasSize(masterCount);
        assertThat(listFiles(0, DAMAGED_LOGS)).isEmpty();
    }

    /** Ratis takes the second term in this file, and so starts in term 0, as it does after a failed stat. */
    @Test
    void loadThatMissesTheStoredTermFails() throws IOException {
        startCluster(3);
        cluster.stopAll();
        Files.writeString(Iterables.getOnlyElement(listFiles(0, "raft-meta")), "term=1000\nvotedFor=\nterm=0\n");

        cluster.startMaster(0, StartMode.TRUST_DISK);

        assertThat(cluster.getStatus(0).problem()).contains("the vote of term 1000");
    }

    /** Ratis rejects a negative priority, and then takes all masters for members, as it does after a failed read. */
    @Test
    void loadThatMissesTheStoredMembersFails() throws IOException {
        startCluster(3);
        stopWithoutConfigurationEntry(0);
        removeMembersFromSnapshots(0);
        Path file = Iterables.getOnlyElement(listFiles(0, "raft-meta.conf"));
        LogEntryProto.Builder entry = LogEntryProto.parseFrom(Files.readAllBytes(file)).toBuilder();
        entry.getConfigurationEntryBuilder().getPeersBuilder(0).setPriority(-1);
        Files.write(file, entry.build().toByteArray());

        cluster.startMaster(0, StartMode.TRUST_DISK);

        assertThat(cluster.getStatus(0).problem()).contains("the members of entry " + entry.getIndex());
    }

    /** No hard link to a directory can be created. */
    @Test
    void failedCheckpointDiscardsNoLog() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        cluster.stopMaster(follower);
        Path unlinkableFile = Files.createDirectory(
                Iterables.getOnlyElement(listFiles(follower, "current")).resolve("log_directory"));

        cluster.startMaster(follower, StartMode.JOIN);

        await().during(ELECTION_WINDOW)
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getStatus(follower).problem().contains("must support hard links"));
        Files.delete(unlinkableFile);
        cluster.waitForRecovery();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    /** An earlier release may have run after a crash during a load. */
    @Test
    void singleMasterIgnoresACheckpointThatPrecedesACommit() throws IOException {
        startCluster(1);
        cluster.stopAll();
        Path savedDirectory = Files.createDirectory(root.resolve("saved"));
        cluster.setSyncListener(path -> {
            if (path.endsWith("raft")) {
                Path checkpoint = Iterables.getOnlyElement(listFiles(0, "checkpoint_.*"));
                copyDirectory(checkpoint, savedDirectory.resolve(checkpoint.getFileName()));
            }
        });
        cluster.startAll(StartMode.JOIN);
        commitRounds(1);
        cluster.stopAll();
        cluster.setSyncListener(path -> {});
        Path checkpoint = Iterables.getOnlyElement(MoreFiles.listFiles(savedDirectory));
        Files.move(
                checkpoint, Iterables.getOnlyElement(listFiles(0, "current")).resolveSibling(checkpoint.getFileName()));

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
    }

    @Test
    void transientReadErrorDiscardsNoRunningLog() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        Path file = Iterables.getOnlyElement(listFiles(follower, "raft-meta"));
        Path original = Files.move(file, root.resolve("original"));
        Files.createDirectory(file);

        await().during(ELECTION_WINDOW)
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getStatus(follower).problem().contains("unusable after a restart"));

        Files.move(original, file, StandardCopyOption.REPLACE_EXISTING);
        cluster.waitForRecovery();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    @Test
    void singleMasterKeepsItsSnapshotsIfTheDirectoryOfItsLogIsMissing() throws IOException {
        startCluster(1);
        stopWithoutConfigurationEntry(0);
        List<Path> snapshots = listFiles(0, SNAPSHOTS);
        Path logDirectory = Iterables.getOnlyElement(listFiles(0, "current"));
        deleteDirectory(logDirectory);

        assertThatThrownBy(() -> cluster.startAll(StartMode.JOIN)).hasMessageContaining(logDirectory.toString());

        assertThat(snapshots).isNotEmpty().allMatch(Files::exists);
    }

    @Test
    void failingFsyncDiscardsNoLog() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        cluster.stopMaster(follower);
        cluster.failSyncs(follower);

        cluster.startMaster(follower, StartMode.JOIN);

        waitForProblem(follower, "Input/output error");
        assertNeverLeader(follower);
        cluster.repairSyncs();
        cluster.waitForRecovery();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"DELETION," + LOG_SEGMENTS, "FLIPPED_BYTE," + LOG_SEGMENTS, "DELETION,raft-meta"})
    void runningFollowerRestoresItsLog(Damage damage, String namePattern) throws IOException {
        int follower = (startWithoutSnapshots(3) + 1) % 3;

        damage.applyTo(listFiles(follower, namePattern));

        waitForLogReplacement(follower);
        cluster.waitForRecovery();
        cluster.stopMaster((follower + 1) % 3);
        assertNoCommitIsLost();
    }

    @Test
    void followerCatchesUpAlthoughTheLeadersSnapshotIsDamaged() throws IOException {
        int leader = startCluster(3);
        int follower = (leader + 1) % 3;
        cluster.stopMaster(follower);
        cluster.waitForExclusion(follower);
        commitRounds(3 * SNAPSHOT_INTERVAL);

        ReplicaCluster.waitUntil(
                () -> listFiles(leader, "log_(inprogress_)?0.*").isEmpty());
        Damage.FLIPPED_BYTE.applyTo(listFiles(leader, SNAPSHOTS));
        cluster.startMaster(follower, StartMode.JOIN);

        cluster.waitForRecovery();
        cluster.stopAll();
        assertThat(listFiles(follower, ".*\\.corrupt.*")).isEmpty();
        cluster.startAll(StartMode.JOIN);
        assertNoCommitIsLost();
    }

    /** The old leader has uncommitted entries on both sides of the index of the snapshot that it receives. */
    @Test
    void receivedSnapshotReplacesConflictingEntries() throws IOException {
        int oldLeader = startCluster(3);
        waitForOneId();
        cluster.stopMaster(oldLeader);
        LogEntryProto lastEntry = Iterables.getLast(readLogEntries(oldLeader));
        ByteArrayOutputStream uncommittedEntries = new ByteArrayOutputStream();
        for (int distance = 1; distance <= 20 * SNAPSHOT_INTERVAL; distance++) {
            uncommittedEntries.write(encodeEntry(lastEntry.toBuilder()
                    .setIndex(lastEntry.getIndex() + distance)
                    .build()));
        }
        overwriteLog(oldLeader, findEndOfEntries(oldLeader), uncommittedEntries.toByteArray());
        cluster.waitForExclusion(oldLeader);
        commitRounds(4 * SNAPSHOT_INTERVAL);
        // A further snapshot would hide the fault.
        cluster.close();
        cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);

        cluster.startAll(StartMode.JOIN);

        cluster.waitForRecovery();
        waitForAppliedEntries(oldLeader);
        assertNoCommitIsLost();
        cluster.stopAll();
        assertThat(listFiles(oldLeader, DAMAGED_LOGS)).isEmpty();
        assertThat(readLogEntries(oldLeader))
                .filteredOn(entry -> entry.getIndex() > lastEntry.getIndex())
                .extracting(LogEntryProto::getTerm)
                .doesNotContain(lastEntry.getTerm());
    }

    /** Masters 0 and 1 are the members. One flipped bit gives either id, and an empty one stands for an empty file. */
    @ParameterizedTest
    @ValueSource(strings = {"laster-0", "master-2", ""})
    void damagedListOfMembersIsRebuiltFromTheSnapshot(String damagedId) throws IOException {
        startCluster(3);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        stopWithoutConfigurationEntry(1);
        replaceMemberId(1, damagedId);

        assertMembersRestartWithTheirLogs();
    }

    /** A crash between the installation of a snapshot and the write of the members leaves the earlier file, or none. */
    @Test
    void outdatedListOfMembersIsRebuiltFromTheSnapshot() throws IOException {
        startCluster(3);
        Path file = Iterables.getOnlyElement(listFiles(1, "raft-meta.conf"));
        byte[] earlierContent = Files.readAllBytes(file);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        stopWithoutConfigurationEntry(1);
        Files.write(file, earlierContent);
        Damage.DELETION.applyTo(listFiles(0, "raft-meta.conf"));

        assertMembersRestartWithTheirLogs();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyListOfMembersIsRebuiltFromTheLog(boolean hasLegacySnapshot) throws IOException {
        if (hasLegacySnapshot) {
            startCluster(3);
            stopWithoutConfigurationEntry(1);
            removeMembersFromSnapshots(1);
            cluster.close();
            cluster = new ReplicaCluster(root, 3, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
            cluster.startAll(StartMode.JOIN);
            cluster.waitForRecovery();
        } else {
            startWithoutSnapshots(3);
        }
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        commitRounds(1);
        waitForAppliedEntries(1);

        truncateFile(1, "raft-meta.conf");

        await().during(ELECTION_WINDOW)
                .atMost(Duration.ofMinutes(1))
                .until(() -> listFiles(1, DAMAGED_LOGS).isEmpty());
        cluster.stopAll();
        truncateFile(0, "raft-meta.conf");
        assertMembersRestartWithTheirLogs();
    }

    @Test
    void emptyVoteFilesAreRestored() throws IOException {
        startWithoutSnapshots(3);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        cluster.stopAll();
        long lastTerm = Iterables.getLast(readLogEntries(0)).getTerm();
        truncateFile(0, "raft-meta");
        truncateFile(1, "raft-meta");

        cluster.startMaster(0, StartMode.JOIN);
        Path file = Iterables.getOnlyElement(listFiles(0, "raft-meta"));
        ReplicaCluster.waitUntilFilesMatch(() -> Files.size(file) > 0);
        cluster.stopAll();

        Properties vote = new Properties();
        vote.load(new StringReader(Files.readString(file)));
        assertThat(Long.parseLong(vote.getProperty("term"))).isGreaterThanOrEqualTo(lastTerm);
        assertThat(vote.getProperty("votedFor")).isNotEmpty().doesNotStartWith("master-");
        assertMembersRestartWithTheirLogs();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleMasterRestartsWithAnEmptyVoteFile(boolean hasSnapshot) throws IOException {
        startCluster(1);
        commitRounds(hasSnapshot ? 2 * SNAPSHOT_INTERVAL : 1);
        long lastTerm = cluster.getStatus(0).term();
        cluster.stopAll();
        truncateFile(0, "raft-meta");

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
        assertThat(cluster.getStatus(0).term()).isGreaterThan(lastTerm);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0\0\0\0\0\0\0\0", "term=", "votedFor=\nterm=0", "missing"})
    void singleMasterRebuildsADamagedVoteFile(String content) throws IOException {
        startCluster(1);
        long lastTerm = cluster.getStatus(0).term();
        cluster.stopAll();
        Path file = Files.writeString(Iterables.getOnlyElement(listFiles(0, "raft-meta")), content);
        if (content.equals("missing")) {
            Files.delete(file);
        }

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
        assertThat(cluster.getStatus(0).term()).isGreaterThan(lastTerm);
    }

    /** A power loss can undo the renames by which Ratis replaces its file. */
    @Test
    void outdatedVoteFileIsRestored() throws IOException {
        int leader = startCluster(3);
        long term = cluster.getStatus(leader).term();
        cluster.stopAll();
        Files.writeString(Iterables.getOnlyElement(listFiles(leader, "raft-meta")), "term=0\nvotedFor=\n");

        cluster.startMaster(leader, StartMode.JOIN);

        assertThat(cluster.getStatus(leader).term()).isGreaterThanOrEqualTo(term);
    }

    @Test
    void mastersRestartWithDamagedTermFiles() throws IOException {
        startCluster(3);
        cluster.stopAll();
        for (int index = 0; index < 3; index++) {
            Damage.FLIPPED_BYTE.applyTo(listFiles(index, "term"));
        }

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
    }

    @Test
    void mastersWithSlowFsyncsElectALeader() throws IOException {
        int leader = startWithoutSnapshots(3);
        IntStream.range(0, 3).forEach(this::waitForPacks);
        cluster.setSyncListener(path -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700)));

        cluster.stopMaster(leader);

        assertNoCommitIsLost();
    }

    @Test
    void runningFollowerRestoresAnEmptyVoteFile() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        Path file = Iterables.getOnlyElement(listFiles(follower, "raft-meta"));

        truncateFile(follower, "raft-meta");

        ReplicaCluster.waitUntilFilesMatch(() -> Files.size(file) > 0);
        cluster.waitForRecovery();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    @Test
    void followerWithAnEmptyVoteFileStillVotesWhileTheLeaderIsLost() throws IOException {
        int leader = startCluster(3);
        int follower = (leader + 1) % 3;
        cluster.failCalls(ReplicationGrpc.getRequestVoteMethod());
        cluster.stopMaster(leader);
        ReplicaCluster.waitUntil(() -> cluster.getStatus(follower).problem().contains("No contact"));

        truncateFile(follower, "raft-meta");
        ReplicaCluster.waitUntil(() -> cluster.getStatus(follower).problem().contains("the vote"));
        cluster.healNetwork();

        assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
        cluster.startMaster(leader, StartMode.JOIN);
        cluster.waitForRecovery();
        assertNoCommitIsLost();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    @Test
    void singleMasterRestartsWithEmptySnapshotHashFiles() throws IOException {
        startCluster(1);
        stopWithoutConfigurationEntry(0);
        for (Path file : listFiles(0, SNAPSHOTS + "\\.md5")) {
            Files.write(file, new byte[0]);
        }

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
    }

    @Test
    void singleMasterLoadsItsNewestSnapshotIfOnlyAnOlderOneHasAHashFile() throws IOException {
        startCluster(1);
        stopWithoutConfigurationEntry(0);
        for (Path file : listFiles(0, SNAPSHOTS + "\\.md5")) {
            Files.write(file, new byte[0]);
        }
        Path olderSnapshot = Files.createFile(listFiles(0, SNAPSHOTS).get(0).resolveSibling("snapshot.0_0"));
        MD5FileUtil.saveMD5File(olderSnapshot.toFile(), MD5FileUtil.computeMd5ForFile(olderSnapshot.toFile()));

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void singleMasterRewritesDamagedSnapshotHashFiles(boolean isWellFormed) throws IOException {
        startCluster(1);
        stopWithoutConfigurationEntry(0);
        for (Path file : listFiles(0, SNAPSHOTS + "\\.md5")) {
            Files.writeString(file, (isWellFormed ? "0" : "\0").repeat(32), StandardOpenOption.WRITE);
        }

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
        cluster.waitForRecovery();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void runningMasterPrunesASnapshotWithAnEmptyHashFile(int zeroByteCount) throws IOException {
        startCluster(1);
        commitRounds(2 * SNAPSHOT_INTERVAL);
        ReplicaCluster.waitUntilFilesMatch(() -> !listFiles(0, SNAPSHOTS).isEmpty());
        Path snapshot = listFiles(0, SNAPSHOTS).get(0).resolveSibling("snapshot.0_0");
        Files.write(snapshot.resolveSibling("snapshot.0_0.md5"), new byte[zeroByteCount]);
        Files.createFile(snapshot);

        ReplicaCluster.waitUntil(() -> {
            commitRounds(1);
            return Files.notExists(snapshot);
        });

        assertNoCommitIsLost();
    }

    @Test
    void runningLogIsReplacedOnlyOnceTheDiskHasSpace() throws IOException {
        int follower = (startWithoutSnapshots(3) + 1) % 3;
        cluster.setFreeBytes(follower, 0);

        Damage.FLIPPED_BYTE.applyTo(listFiles(follower, LOG_SEGMENTS));

        await().during(ELECTION_WINDOW)
                .atMost(Duration.ofMinutes(1))
                .until(() -> listFiles(follower, DAMAGED_LOGS).isEmpty());
        cluster.setFreeBytes(follower, 1L << 30);
        waitForLogReplacement(follower);
        cluster.waitForRecovery();
    }

    @ParameterizedTest
    @ValueSource(strings = {"laster-0", ""})
    void logWithALegacySnapshotAndADamagedListOfMembersIsReplaced(String damagedId) throws IOException {
        startCluster(3);
        cluster.stopMaster(2);
        cluster.waitForExclusion(2);
        stopWithoutConfigurationEntry(1);
        removeMembersFromSnapshots(1);
        replaceMemberId(1, damagedId);

        cluster.startMaster(1, StartMode.JOIN);

        waitForProblem(1, "raft-meta.conf is damaged");
        cluster.startMaster(0, StartMode.JOIN);
        waitForLogReplacement(1);
        assertNoCommitIsLost();
    }

    /** The file does not match the snapshot until the transfer ends. No hook exists in that interval, so it is emptied earlier. */
    @Test
    void listOfMembersIsNotJudgedDuringASlowSnapshotTransfer() throws IOException {
        int follower = (startCluster(3) + 1) % 3;
        waitForAppliedEntries(follower);
        cluster.stopMaster(follower);
        cluster.waitForExclusion(follower);
        commitRounds(3 * SNAPSHOT_INTERVAL);
        Path file = Iterables.getOnlyElement(listFiles(follower, "raft-meta.conf"));
        AtomicBoolean isDelayed = new AtomicBoolean();
        cluster.setSyncListener(path -> {
            if (path.startsWith(file.getParent().resolveSibling("tmp")) && !isDelayed.getAndSet(true)) {
                Files.write(file, new byte[0]);
                Uninterruptibles.sleepUninterruptibly(ELECTION_WINDOW);
            }
        });

        cluster.startMaster(follower, StartMode.JOIN);

        cluster.waitForRecovery();
        assertThat(isDelayed).isTrue();
        assertThat(listFiles(follower, DAMAGED_LOGS)).isEmpty();
    }

    @Test
    void singleMasterNeedsNoListOfMembers() throws IOException {
        startCluster(1);
        stopWithoutConfigurationEntry(0);
        replaceMemberId(0, "master-1");

        cluster.startAll(StartMode.JOIN);

        assertNoCommitIsLost();
    }

    @Test
    void runningSingleMasterNamesItsDamagedLog() throws IOException {
        startCluster(1);

        Damage.FLIPPED_BYTE.applyTo(listFiles(0, LOG_SEGMENTS));

        waitForProblem(0, findOpenSegment(0).toString());
        assertNoCommitIsLost();
    }

    /** Returns the leader's index once every master has the first commit in its only segment. */
    private int startWithoutSnapshots(int masterCount) throws IOException {
        cluster = new ReplicaCluster(root, masterCount, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL);
        int leader = startMasters();
        long lastIndex = cluster.getStatus(leader).appliedIndex();
        ReplicaCluster.waitUntil(() -> IntStream.range(0, masterCount)
                .allMatch(index -> cluster.getStatus(index).appliedIndex() >= lastIndex));
        return leader;
    }

    /** Stops all masters once a snapshot has replaced every configuration in the log of master {@code index}. */
    private void stopWithoutConfigurationEntry(int index) throws IOException {
        ReplicaCluster.waitUntilFilesMatch(() -> {
            var unused = openLeaderStore().acquireEpoch();
            return readLogEntries(index).stream().noneMatch(LogEntryProto::hasConfigurationEntry);
        });
        cluster.stopAll();
    }

    /** Masters 0 and 1 restart without master 2 only if both know of its exclusion. */
    private void assertMembersRestartWithTheirLogs() throws IOException {
        cluster.startMaster(0, StartMode.JOIN);
        cluster.startMaster(1, StartMode.JOIN);
        assertNoCommitIsLost();
        assertThat(listFiles(0, DAMAGED_LOGS)).isEmpty();
        assertThat(listFiles(1, DAMAGED_LOGS)).isEmpty();
    }

    /** Leaves the file as a write of Ratis on a full disk does. */
    private void truncateFile(int index, String name) throws IOException {
        Files.write(Iterables.getOnlyElement(listFiles(index, name)), new byte[0]);
    }

    /** Snapshots of release 0.3.0 lack the members. */
    private void removeMembersFromSnapshots(int index) throws IOException {
        for (Path file : listFiles(index, SNAPSHOTS)) {
            CatalogSnapshot content = ChecksummedFiles.readMessage(file, CatalogSnapshot.parser());
            Files.write(
                    file,
                    ChecksummedFiles.encodeMessage(content.toBuilder()
                                    .clearConfigurationEntry()
                                    .build())
                            .toByteArray());
            MD5FileUtil.saveMD5File(file.toFile(), MD5FileUtil.computeMd5ForFile(file.toFile()));
        }
    }

    private void replaceMemberId(int index, String newId) throws IOException {
        Path file = Iterables.getOnlyElement(listFiles(index, "raft-meta.conf"));
        String content = Files.readString(file, ISO_8859_1).replace("master-0", newId);
        Files.writeString(file, newId.isEmpty() ? "" : content, ISO_8859_1);
    }

    private void waitForLogReplacement(int index) {
        ReplicaCluster.waitUntil(
                () -> Arrays.stream(cluster.getDirectory(index).toFile().list())
                        .anyMatch(name -> name.matches(DAMAGED_LOGS)));
    }

    private Path findOpenSegment(int index) throws IOException {
        return Iterables.getOnlyElement(listFiles(index, "log_inprogress_.*"));
    }

    private int findEndOfEntries(int index) throws IOException {
        List<LogEntryProto> entries = readLogEntries(index);
        byte[] lastRecord = encodeEntry(Iterables.getLast(entries));
        return Bytes.indexOf(Files.readAllBytes(findOpenSegment(index)), lastRecord) + lastRecord.length;
    }

    private void overwriteLog(int index, int offset, byte[] content) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(findOpenSegment(index).toFile(), "rw")) {
            file.seek(offset);
            file.write(content);
        }
    }

    private static byte[] encodeLaterEntry(LogEntryProto entry, int distance) throws IOException {
        return encodeEntry(LogEntryProto.newBuilder()
                .setTerm(entry.getTerm())
                .setIndex(entry.getIndex() + distance)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(1200))))
                .build());
    }

    private static byte[] encodeEntry(LogEntryProto entry) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        entry.writeDelimitedTo(output);
        CRC32C checksum = new CRC32C();
        checksum.update(output.toByteArray());
        return Bytes.concat(output.toByteArray(), Ints.toByteArray((int) checksum.getValue()));
    }
}
