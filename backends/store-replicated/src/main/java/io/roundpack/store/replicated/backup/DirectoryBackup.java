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
import io.roundpack.store.replicated.catalog.StoredCatalog;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.pack.SegmentFile;
import io.roundpack.store.replicated.proto.BackupRecord;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.MasterFormat;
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
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the data directory of a stopped master, of any release, as a backup. It changes no file. */
final class DirectoryBackup {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryBackup.class);

    private final Path root;
    private final Path groupDirectory;
    private final Consumer<String> gapConsumer;

    private final ListMultimap<PackKey, PackLocation> packLocations = ArrayListMultimap.create();
    private final Map<BlobId, PackLocation> headerlessPacks = new HashMap<>();

    /** @param gapConsumer receives a sentence for each file other than a pack that is damaged or missing */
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
            CatalogSnapshot catalog = StoredCatalog.readCatalog(root, gapConsumer)
                    .orElseThrow(() -> new InvalidBackupException(
                            "The backup " + root + " has neither a snapshot nor the start of its log."));
            locatePacks();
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
                            .addAllRevokedSerials(readRevocations())
                            .setMasterCount(masterCount))
                    .build());
        }
    }

    private Set<String> readRevocations() throws IOException {
        Path directory = root.resolve(Credentials.REVOCATION_DIRECTORY);
        if (!Files.notExists(directory) && !(Files.isDirectory(directory) && Files.isReadable(directory))) {
            gapConsumer.accept("Cannot read " + directory + ". " + BackupContent.LOST_REVOCATIONS_GAP);
        }
        return Credentials.readStoredRevocations(root);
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
