package io.roundpack.store.replicated.backup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.Parser;
import io.roundpack.rpc.Credentials;
import io.roundpack.store.BlobId;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.FileLocks;
import io.roundpack.store.PackDirectory;
import io.roundpack.store.PackId;
import io.roundpack.store.PackLocation;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.EntryFile;
import io.roundpack.store.replicated.disk.LogSegmentFile;
import io.roundpack.store.replicated.disk.LogSegmentFile.Tail;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.pack.SegmentFile;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.MasterFormat;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the data directory of a stopped master, of any release, as a backup. It changes no file. */
final class DirectoryBackup {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryBackup.class);

    private final Path root;
    private final Path groupDirectory;
    private final Consumer<String> gapConsumer;
    private final CatalogState state = new CatalogState();
    private TermIndex lastEntry = RecoveryGuard.EMPTY_LOG;

    private final ListMultimap<PackKey, PackLocation> packLocations = ArrayListMultimap.create();
    private final Map<BlobId, PackLocation> headerlessPacks = new HashMap<>();

    /** @param gapConsumer receives a sentence if the log lacks entries, or the format is unknown */
    DirectoryBackup(Path root, Consumer<String> gapConsumer) {
        this.root = root;
        this.gapConsumer = gapConsumer;
        groupDirectory = LogStorage.getGroupDirectory(root);
    }

    /** Omits the packs that are missing or damaged. */
    void readRecords(BackupContent.RecordConsumer consumer) throws IOException {
        if (!Files.isDirectory(groupDirectory.resolve(LogStorage.LOG_DIRECTORY))) {
            throw new InvalidBackupException(root + " is no data directory of a master: it lacks the log "
                    + groupDirectory.resolve(LogStorage.LOG_DIRECTORY) + ".");
        }
        Path lockFile = root.resolve(DataDirectory.LOCK_FILE);
        try (FileChannel lockChannel = Files.exists(lockFile) ? FileChannel.open(lockFile) : null) {
            if (lockChannel != null && !tryLock(lockChannel)) {
                throw new InvalidBackupException("A master is using " + root
                        + ". Stop it, or run `roundpack cluster backup` and restore that file.");
            }
            int masterCount = readMasterCount();
            readLog();
            locatePacks();
            CatalogSnapshot catalog = state.captureSnapshot().get();
            for (CatalogSnapshot.Run run : catalog.getRunsList()) {
                for (PackId id : CatalogState.Run.fromMessage(run).listRetainedPacks()) {
                    Optional<RunPack> pack =
                            readPack(new PackKey(run.getHeader().getRunNumber(), id));
                    if (pack.isPresent()) {
                        consumer.acceptRecord(BackupRecord.newBuilder()
                                .setPack(pack.get().toMessage())
                                .build());
                    }
                }
                consumer.acceptRecord(BackupRecord.newBuilder().setRun(run).build());
            }
            consumer.acceptRecord(BackupRecord.newBuilder()
                    .setSummary(BackupRecord.Summary.newBuilder()
                            .setCatalog(catalog.toBuilder().clearRuns())
                            .addAllRevokedSerials(Credentials.readStoredRevocations(root))
                            .setMasterCount(masterCount))
                    .build());
        }
    }

    private boolean tryLock(FileChannel lockChannel) throws IOException {
        try {
            return FileLocks.tryLock(lockChannel, root, /* shared= */ true);
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    /** Returns zero if the file is damaged or missing. */
    private int readMasterCount() throws InvalidBackupException {
        Path file = root.resolve(DataDirectory.FORMAT_FILE);
        MasterFormat format;
        try {
            format = readMessage(file, MasterFormat.parser());
        } catch (InvalidBackupException e) {
            gapConsumer.accept(e.getMessage() + ".");
            return 0;
        }
        if (format.getVersion() > DataDirectory.CHANGED_MEMBERS_FORMAT_VERSION) {
            throw new InvalidBackupException("%s has format version %d, expected at most %d."
                    .formatted(file, format.getVersion(), DataDirectory.CHANGED_MEMBERS_FORMAT_VERSION));
        }
        return format.getMasterCount();
    }

    /** Applies every intact entry, since a master does not know which of its last ones were acknowledged. */
    private void readLog() throws IOException {
        Optional<Path> snapshot = LogStorage.findLatestSnapshot(groupDirectory.resolve(LogStorage.SNAPSHOT_DIRECTORY));
        if (snapshot.isPresent()) {
            state.restoreSnapshot(readMessage(snapshot.get(), CatalogSnapshot.parser()));
            lastEntry = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(
                    snapshot.get().toFile());
        }
        Optional<String> gap = applySegments();
        if (lastEntry.getIndex() < 0) {
            throw new InvalidBackupException(
                    "The backup " + root + " has neither a snapshot nor the start of its log.");
        }
        gap.or(this::findMissingEntry).ifPresent(gapConsumer);
    }

    /** Returns why the log ends early, if its files show that. */
    private Optional<String> applySegments() throws IOException {
        long requiredIndex = -1;
        boolean hasDamagedTail = false;
        for (LogSegmentFile segment : LogSegmentFile.listSegments(groupDirectory.resolve(LogStorage.LOG_DIRECTORY))) {
            for (LogEntryProto entry : segment.readEntries()) {
                // An entry of a lower term is one that a received snapshot has superseded.
                if (entry.getIndex() == lastEntry.getIndex() + 1 && entry.getTerm() >= lastEntry.getTerm()) {
                    applyEntry(entry);
                }
            }
            LogSegmentFile.Content content = segment.readContent();
            requiredIndex = Math.max(requiredIndex, Math.max(content.lastIndex(), segment.parseEndIndex()));
            hasDamagedTail = segment.isOpen() && content.tail() == Tail.DAMAGED;
        }
        return hasDamagedTail || requiredIndex > lastEntry.getIndex()
                ? Optional.of("The log is truncated or damaged after entry " + lastEntry.getIndex() + ".")
                : Optional.empty();
    }

    private void applyEntry(LogEntryProto entry) throws IOException {
        if (entry.hasStateMachineLogEntry()) {
            var unused = state.applyEntry(
                    entry.getIndex(),
                    Command.parseFrom(
                            entry.getStateMachineLogEntry().getLogData().toByteArray()));
        }
        lastEntry = TermIndex.valueOf(entry);
    }

    /** Only these two files show that a log has lost its last entries. */
    private Optional<String> findMissingEntry() {
        for (Path file :
                List.of(root.resolve(DataDirectory.APPLIED_FILE), groupDirectory.resolve(LogStorage.COMMITTED_FILE))) {
            try {
                TermIndex entry = new EntryFile(file).readEntry().orElse(RecoveryGuard.EMPTY_LOG);
                if (entry.getIndex() > lastEntry.getIndex()) {
                    return Optional.of("The log ends at entry %d, but %s names entry %d."
                            .formatted(lastEntry.getIndex(), file, entry.getIndex()));
                }
            } catch (IOException e) {
                return Optional.of("The log may lack its last entries: " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    private void locatePacks() throws IOException {
        for (var run : PackStore.listNumberedFiles(root.resolve(DataDirectory.FORMAT_1_DIRECTORY), "")
                .entrySet()) {
            PackDirectory packs = new PackDirectory(run.getValue());
            packs.listPacks().forEach(id -> packLocations.put(new PackKey(run.getKey(), id), packs.locatePack(id)));
        }
        for (Path segment : PackStore.listNumberedFiles(
                        root.resolve(DataDirectory.SEGMENT_DIRECTORY), PackStore.SEGMENT_SUFFIX)
                .values()) {
            try {
                for (PackLocation range : SegmentFile.readEntries(
                        segment,
                        entry -> packLocations.put(new PackKey(entry.runNumber(), entry.id()), entry.location()))) {
                    headerlessPacks.putAll(range.findIntactPacks());
                }
            } catch (IOException e) {
                LOGGER.warn("Cannot read {}, so some of its packs may be missing: {}", segment, e.toString());
            }
        }
    }

    private Optional<RunPack> readPack(PackKey key) {
        List<PackLocation> locations = new ArrayList<>(packLocations.get(key));
        Optional.ofNullable(headerlessPacks.get(key.id().indexHash())).ifPresent(locations::add);
        for (PackLocation location : locations) {
            try {
                return Optional.of(new RunPack(key.runNumber(), location.readPack(key.id())));
            } catch (IOException e) {
                LOGGER.debug("Cannot read pack {} in {}: {}", key.id(), location.file(), e.toString());
            }
        }
        return Optional.empty();
    }

    private <T> T readMessage(Path file, Parser<T> parser) throws InvalidBackupException {
        try {
            return ChecksummedFiles.readMessage(file, parser);
        } catch (IOException e) {
            throw new InvalidBackupException("Cannot read " + file + " in the backup " + root + ": " + e, e);
        }
    }
}
