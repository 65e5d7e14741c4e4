package io.roundpack.store.replicated.backup;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.roundpack.rpc.Credentials;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.FileLocks;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.disk.VoteFile;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.pack.SegmentFile;
import io.roundpack.store.replicated.pack.SegmentFile.NewEntry;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.ClockRecord;
import io.roundpack.store.replicated.proto.MasterFormat;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.StoredClusterId;
import io.roundpack.store.replicated.proto.StoredMember;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/**
 * Creates the data directory of one master of a new cluster from a backup. It has a new cluster id, so it never mixes with
 * a directory of the original. The other masters start empty, and copy its runs.
 */
public final class ClusterRestore {
    /** An index below the term is what {@code RecoveryGuard} accepts as the start of a cluster beside empty masters. */
    private static final TermIndex SNAPSHOT_ENTRY = TermIndex.valueOf(2, 1);

    private static final String STAGING_DIRECTORY = "restore" + AtomicFiles.TEMPORARY_SUFFIX;
    /** What the root of an empty file system holds, and what an interrupted restore or a refused start of a master leaves. */
    private static final Set<String> IGNORED_NAMES =
            Set.of("lost+found", DataDirectory.LOCK_FILE, STAGING_DIRECTORY, Credentials.REVOCATION_DIRECTORY);

    /** The log comes last. Without it no master creates a cluster in a directory that has packs, or starts one from it. */
    private static final List<String> PUBLISHED_NAMES = List.of(
            DataDirectory.SEGMENT_DIRECTORY,
            DataDirectory.FORMAT_FILE,
            DataDirectory.CLUSTER_ID_FILE,
            MemberBinding.MEMBER_FILE,
            DataDirectory.RAFT_DIRECTORY);

    private static final int MAX_REPORTED_GAP_COUNT = 10;

    private final Path backup;
    private final Predicate<RunHeader> isValidRun;
    private final Path stagingDirectory;
    private final BackupContent content = new BackupContent();
    /** A leader derives run numbers from its term, which starts again. So the runs are renumbered from 1, in their order. */
    private final Map<Long, Long> newNumberByRunNumber = new HashMap<>();

    private final List<NewEntry> pendingPacks = new ArrayList<>();
    private long pendingBytes;
    private int segmentCount;

    private ClusterRestore(
            Path backup, Predicate<RunHeader> isValidRun, Path stagingDirectory, List<CatalogSnapshot.Run> runs) {
        runs.forEach(run -> assignRunNumber(run.getHeader().getRunNumber()));
        this.backup = backup;
        this.isValidRun = isValidRun;
        this.stagingDirectory = stagingDirectory;
    }

    /**
     * Checks every byte that it takes from {@code backup}, and never changes that. After a failure {@code dataDirectory} is
     * as it was before.
     *
     * @param backup a {@link BackupFile}, or the data directory of a stopped master
     * @param masterCount the size of the new cluster; by default that of the original, or one less if that is even
     * @param allowsGaps whether to restore the intact part of an incomplete backup
     * @param isValidRun whether the metadata and the close reason of a run are well-formed, if no checksum covers them
     * @return the runs that were restored, and the size of the new cluster
     * @throws DirectoryNotEmptyException if {@code dataDirectory} holds files
     * @throws InvalidBackupException if the backup is damaged or incomplete
     */
    public static BackupReport restoreBackup(
            Path backup,
            Path dataDirectory,
            OptionalInt masterCount,
            boolean allowsGaps,
            Predicate<RunHeader> isValidRun)
            throws IOException {
        checkIsEmpty(dataDirectory);
        // The first pass writes nothing, so that a refusal leaves no trace.
        BackupContent checkedContent = new BackupContent();
        readBackup(backup, isValidRun, checkedContent, pack -> {});
        checkGaps(backup, checkedContent, allowsGaps);

        AtomicFiles.createDirectories(dataDirectory);
        Path stagingDirectory = dataDirectory.resolve(STAGING_DIRECTORY);
        try (FileChannel lockChannel = FileChannel.open(
                dataDirectory.resolve(DataDirectory.LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (!FileLocks.tryLock(lockChannel, dataDirectory, /* shared= */ false)) {
                throw new DirectoryNotEmptyException(dataDirectory.toString());
            }
            checkIsEmpty(dataDirectory);
            deleteUnfinishedRestore(dataDirectory);
            try {
                ClusterRestore restore =
                        new ClusterRestore(backup, isValidRun, stagingDirectory, checkedContent.getRuns());
                BackupReport report = restore.writeDirectory(masterCount, allowsGaps);
                // Before the log, without which no master starts.
                Credentials.storeRevocations(dataDirectory, checkedContent.getRevokedSerials());
                restore.publishDirectory(dataDirectory);
                return report;
            } finally {
                deleteUnfinishedRestore(dataDirectory);
            }
        }
    }

    @FunctionalInterface
    private interface PackConsumer {
        void acceptPack(RunPack pack) throws IOException;
    }

    private static void readBackup(
            Path backup, Predicate<RunHeader> isValidRun, BackupContent content, PackConsumer packConsumer)
            throws IOException {
        BackupContent.RecordConsumer recordConsumer = record -> {
            RunPack pack;
            try {
                pack = record.hasPack() ? RunPack.fromMessage(record.getPack(), backup) : null;
                content.addRecord(record);
            } catch (IOException | IllegalArgumentException e) {
                throw new InvalidBackupException("The backup " + backup + " is damaged: " + e.getMessage(), e);
            }
            if (pack != null) {
                packConsumer.acceptPack(pack);
            }
        };
        if (Files.isDirectory(backup)) {
            new DirectoryBackup(backup, content::addGap).readRecords(recordConsumer);
        } else {
            new BackupFileReader(backup, isValidRun, content::addGap).readRecords(recordConsumer);
        }
    }

    private static void checkGaps(Path backup, BackupContent content, boolean allowsGaps)
            throws InvalidBackupException {
        List<String> gaps = content.createReport().gaps();
        if (!gaps.isEmpty() && !allowsGaps) {
            throw new InvalidBackupException("The backup " + backup + " is incomplete. "
                    + String.join(" ", Iterables.limit(gaps, MAX_REPORTED_GAP_COUNT))
                    + (gaps.size() > MAX_REPORTED_GAP_COUNT
                            ? " Further gaps: " + (gaps.size() - MAX_REPORTED_GAP_COUNT) + "."
                            : "")
                    + " Restore another backup, or pass --allow-incomplete to restore the intact part of this one.");
        }
    }

    private static void checkIsEmpty(Path directory) throws IOException {
        boolean isUnfinished = isPartlyPublished(directory);
        if (Files.exists(directory)
                && !MoreFiles.listFiles(directory).stream()
                        .map(file -> String.valueOf(file.getFileName()))
                        .allMatch(name ->
                                IGNORED_NAMES.contains(name) || (isUnfinished && PUBLISHED_NAMES.contains(name)))) {
            throw new DirectoryNotEmptyException(directory.toString());
        }
    }

    /** Returns whether a restore has moved its first entry to {@code dataDirectory}, and not its last. */
    private static boolean isPartlyPublished(Path dataDirectory) {
        Path stagingDirectory = dataDirectory.resolve(STAGING_DIRECTORY);
        return Files.notExists(stagingDirectory.resolve(DataDirectory.SEGMENT_DIRECTORY))
                && Files.exists(stagingDirectory.resolve(DataDirectory.RAFT_DIRECTORY))
                && Files.notExists(dataDirectory.resolve(DataDirectory.RAFT_DIRECTORY));
    }

    /** The staging directory comes last, since it shows where the other entries are from. */
    private static void deleteUnfinishedRestore(Path dataDirectory) throws IOException {
        if (isPartlyPublished(dataDirectory)) {
            for (String name : PUBLISHED_NAMES) {
                deleteIfExists(dataDirectory.resolve(name));
            }
            AtomicFiles.syncPath(dataDirectory);
        }
        deleteIfExists(dataDirectory.resolve(STAGING_DIRECTORY));
    }

    private static void deleteIfExists(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private BackupReport writeDirectory(OptionalInt requestedMasterCount, boolean allowsGaps) throws IOException {
        AtomicFiles.createDirectories(stagingDirectory.resolve(DataDirectory.SEGMENT_DIRECTORY));
        readBackup(backup, isValidRun, content, this::addPack);
        writeSegment();
        checkGaps(backup, content, allowsGaps);
        int masterCount = requestedMasterCount.orElseGet(this::selectMasterCount);
        String clusterId = UUID.randomUUID().toString();
        writeLog(createSnapshot(clusterId, masterCount));
        writeMessage(
                DataDirectory.FORMAT_FILE,
                MasterFormat.newBuilder()
                        .setVersion(DataDirectory.FORMAT_VERSION)
                        .setMasterCount(masterCount)
                        .build());
        writeMessage(
                DataDirectory.CLUSTER_ID_FILE,
                StoredClusterId.newBuilder().setClusterId(clusterId).build());
        writeMessage(
                MemberBinding.MEMBER_FILE,
                StoredMember.newBuilder().setSourceId(clusterId).build());
        BackupReport report = content.createReport();
        return new BackupReport(report.runCount(), report.roundCount(), masterCount, report.gaps());
    }

    private int selectMasterCount() {
        int originalCount = content.getSummary().getMasterCount();
        if (originalCount < 1 || originalCount > Quorum.MAX_MASTER_COUNT) {
            content.addGap("The number of masters is lost, so the new cluster has one. --masters sets another.");
            return 1;
        }
        return Quorum.isSupported(originalCount) ? originalCount : originalCount - 1;
    }

    private void publishDirectory(Path dataDirectory) throws IOException {
        for (String name : PUBLISHED_NAMES) {
            Files.move(stagingDirectory.resolve(name), dataDirectory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            AtomicFiles.syncPath(dataDirectory);
        }
    }

    private void addPack(RunPack pack) throws IOException {
        pendingPacks.add(new NewEntry(
                assignRunNumber(pack.runNumber()), pack.pack().id(), pack.pack().content()));
        pendingBytes += pack.getByteCount();
        if (pendingBytes >= PackStore.SEGMENT_BYTES) {
            writeSegment();
        }
    }

    private void writeSegment() throws IOException {
        if (!pendingPacks.isEmpty()) {
            Path segment = stagingDirectory
                    .resolve(DataDirectory.SEGMENT_DIRECTORY)
                    .resolve(++segmentCount + PackStore.SEGMENT_SUFFIX);
            AtomicFiles.writeFile(segment, ByteString.EMPTY);
            var unused = SegmentFile.appendEntries(segment, pendingPacks);
            pendingPacks.clear();
            pendingBytes = 0;
        }
    }

    @CanIgnoreReturnValue
    private long assignRunNumber(long runNumber) {
        return newNumberByRunNumber.computeIfAbsent(runNumber, unused -> newNumberByRunNumber.size() + 1L);
    }

    private CatalogSnapshot createSnapshot(String clusterId, int masterCount) {
        CatalogSnapshot.Builder snapshot = content.getSummary().getCatalog().toBuilder();
        for (CatalogSnapshot.Run run : content.getRuns()) {
            snapshot.addRuns(run.toBuilder()
                    .setHeader(run.getHeader().toBuilder()
                            .setRunNumber(assignRunNumber(run.getHeader().getRunNumber()))));
        }
        List<RaftPeerProto> members = Lists.transform(
                RaftSettings.createMembers(ContiguousSet.closedOpen(0, masterCount), /* provisional= */ false),
                RaftPeer::getRaftPeerProto);
        LogEntryProto configuration = LogEntryProto.newBuilder()
                .setTerm(SNAPSHOT_ENTRY.getTerm())
                .setIndex(SNAPSHOT_ENTRY.getIndex())
                .setConfigurationEntry(RaftConfigurationProto.newBuilder().addAllPeers(members))
                .build();
        // The differences from the old machines' clocks may not hold for the new ones, and must not lengthen the
        // outage.
        // Without a reading of the clock, that unconfirmed outage covers the whole age of each run.
        return snapshot.setClockRecord(ClockRecord.newBuilder().setRestored(true))
                .setClockSkewMillis(Math.min(0, snapshot.getClockSkewMillis()))
                .setLastClockMillis(snapshot.getLastClockMillis())
                .setClusterId(clusterId)
                .clearMemberList()
                .setRunNumberFloor(newNumberByRunNumber.size() + 1L)
                .setConfigurationEntry(ByteString.copyFrom(configuration.toByteArray()))
                .build();
    }

    private void writeLog(CatalogSnapshot snapshot) throws IOException {
        Path groupDirectory = LogStorage.getGroupDirectory(stagingDirectory);
        Path snapshotDirectory = groupDirectory.resolve(LogStorage.SNAPSHOT_DIRECTORY);
        AtomicFiles.createDirectories(snapshotDirectory);
        AtomicFiles.createDirectories(groupDirectory.resolve(LogStorage.LOG_DIRECTORY));
        AtomicFiles.writeFile(
                snapshotDirectory.resolve(SimpleStateMachineStorage.getSnapshotFileName(
                        SNAPSHOT_ENTRY.getTerm(), SNAPSHOT_ENTRY.getIndex())),
                ChecksummedFiles.encodeMessage(snapshot));
        VoteFile.writeTerm(LogStorage.getVotePath(stagingDirectory), SNAPSHOT_ENTRY.getTerm());
    }

    private void writeMessage(String fileName, MessageLite message) throws IOException {
        AtomicFiles.writeFile(stagingDirectory.resolve(fileName), ChecksummedFiles.encodeMessage(message));
    }
}
