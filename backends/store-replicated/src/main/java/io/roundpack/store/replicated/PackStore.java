package io.roundpack.store.replicated;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.BlobIndex;
import io.roundpack.store.Pack;
import io.roundpack.store.PackDirectory;
import io.roundpack.store.PackId;
import io.roundpack.store.PackLocation;
import io.roundpack.store.replicated.SegmentFile.NewEntry;
import io.roundpack.store.replicated.SegmentFile.StoredEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The packs on this master's disk. New ones are appended to segment files, so that the packs of many runs share one
 * fsync. The pack files of format 1 are read where they are. Thread-safe. See journal/store-throughput.md.
 */
final class PackStore {
    /** Small, because the removal of one pack rewrites its whole segment. */
    private static final int SEGMENT_BYTES = 16 << 20;

    /** Commits wait for one such write. */
    private static final int COMPACTION_WRITE_BYTES = 1 << 20;

    private static final String SEGMENT_SUFFIX = ".segment";
    private static final int MAX_INDEXED_RUN_COUNT = 8192;

    private final DataDirectory directory;
    private final Path segmentDirectory;
    private final PackTable table = new PackTable();
    private final LoadingCache<Long, BlobIndex> blobsByRun = CacheBuilder.newBuilder()
            .maximumSize(MAX_INDEXED_RUN_COUNT)
            .build(CacheLoader.from(runNumber -> new BlobIndex(new RunSource(runNumber))));
    /** The only segment whose last write a power loss can have torn. */
    private @Nullable Path lastSegmentAtStart;

    // Guarded by this, which is held during a write.
    private long lastSegmentNumber;
    /** Null after a start or a failed write, so that nothing is appended behind an incomplete entry. */
    private @Nullable Path openSegment;

    private long openSegmentBytes;

    private final class RunSource implements BlobIndex.PackSource {
        private final long runNumber;

        RunSource(long runNumber) {
            this.runNumber = runNumber;
        }

        @Override
        public List<PackId> listPacks() {
            return table.listPacks(runNumber);
        }

        @Override
        public PackLocation locatePack(PackId id) throws IOException {
            return table.findLocation(runNumber, id)
                    .orElseThrow(() -> new IOException("Pack " + id + " is missing from " + this));
        }

        @Override
        public String toString() {
            return segmentDirectory.toString();
        }
    }

    /** Reads the header of every stored pack. */
    PackStore(DataDirectory directory) throws IOException {
        this.directory = directory;
        segmentDirectory = directory.getSegmentDirectory();
        for (var run : listNumberedFiles(directory.getFormat1Directory(), "").entrySet()) {
            PackDirectory packs = new PackDirectory(run.getValue());
            for (PackId id : packs.listPacks()) {
                table.putEntry(new StoredEntry(run.getKey(), id, packs.locatePack(id)));
            }
        }
        for (var segment : listNumberedFiles(segmentDirectory, SEGMENT_SUFFIX).entrySet()) {
            lastSegmentNumber = segment.getKey();
            lastSegmentAtStart = segment.getValue();
            for (StoredEntry entry : SegmentFile.readEntries(segment.getValue())) {
                // A second copy is a repair, or comes from a compaction that may have been torn.
                if (table.findLocation(entry.runNumber(), entry.id()).isEmpty()
                        || isIntact(entry.id(), entry.location())) {
                    table.putEntry(entry);
                } else {
                    table.addGarbage(entry);
                }
            }
        }
        if (lastSegmentAtStart != null) {
            // A killed process leaves its last write in the page cache, and every listed pack counts as durable.
            AtomicFiles.syncPath(lastSegmentAtStart);
        }
    }

    BlobIndex getBlobs(long runNumber) {
        return blobsByRun.getUnchecked(runNumber);
    }

    List<Long> listRunNumbers() {
        return table.listRunNumbers();
    }

    /** Returns the runs that got a pack since the last call. */
    Set<Long> drainWrittenRunNumbers() {
        return table.drainWrittenRunNumbers();
    }

    boolean holdsPack(long runNumber, PackId id) {
        return table.findLocation(runNumber, id).isPresent();
    }

    /** Like {@link #holdsPack}, and detects a file that a storage failure has lost or a power loss has torn. */
    boolean holdsPackAfterFailure(long runNumber, PackId id) {
        return table.findLocation(runNumber, id)
                .filter(location ->
                        location.file().equals(lastSegmentAtStart) ? isIntact(id, location) : isWithinFile(location))
                .isPresent();
    }

    /** The length of a pack of format 1 is unknown, and its file was renamed into place when it was complete. */
    private boolean isWithinFile(PackLocation location) {
        long minFileBytes = location.file().startsWith(segmentDirectory) ? location.offset() + location.maxLength() : 1;
        return location.file().toFile().length() >= minFileBytes;
    }

    /** Reads a whole pack and checks every byte of it. */
    Pack readPack(long runNumber, PackId id) throws IOException {
        return new RunSource(runNumber).locatePack(id).readPack(id);
    }

    /** Stores {@code packs} durably with one fsync, and replaces copies that are damaged. */
    synchronized void writePacks(List<RunPack> packs) throws IOException {
        List<NewEntry> entries = new ArrayList<>();
        for (RunPack runPack : packs) {
            PackId id = runPack.pack().id();
            Optional<PackLocation> location = table.findLocation(runPack.runNumber(), id);
            if (location.isEmpty() || !isIntact(id, location.get())) {
                entries.add(new NewEntry(runPack.runNumber(), id, runPack.pack().content()));
            }
        }
        if (!entries.isEmpty()) {
            directory.checkSpaceForPacks();
            appendEntries(entries).forEach(table::putEntry);
        }
    }

    /** {@link #compactFiles} later deletes their content. After a restart before that they are listed again. */
    void removePacks(long runNumber, Predicate<PackId> isObsolete) {
        for (PackId id : table.listPacks(runNumber)) {
            if (isObsolete.test(id)) {
                table.removePack(runNumber, id);
                blobsByRun.invalidate(runNumber);
            }
        }
    }

    /**
     * Deletes the files that hold only removed packs, and moves the other packs out of files that hold some. The next
     * call deletes those, when no read uses the old locations any more. One call moves about one segment.
     */
    void compactFiles() throws IOException {
        long movedBytes = 0;
        IOException error = null;
        for (Path file : table.listFilesWithGarbage()) {
            try {
                movedBytes += compactFile(file);
            } catch (IOException e) {
                error = e;
            }
            if (movedBytes >= SEGMENT_BYTES / 2) {
                break;
            }
        }
        if (error != null) {
            throw error;
        }
    }

    /** Returns the bytes that it has moved. */
    private long compactFile(Path file) throws IOException {
        synchronized (this) {
            if (file.equals(openSegment)) {
                openSegment = null;
            }
        }
        List<StoredEntry> liveEntries = table.listLiveEntries(file);
        if (liveEntries.isEmpty()) {
            deleteFile(file);
            return 0;
        }
        long byteCount = liveEntries.stream()
                .mapToLong(entry -> entry.location().maxLength())
                .sum();
        directory.checkSpaceForCompaction(byteCount);
        List<NewEntry> copies = new ArrayList<>();
        long copiedBytes = 0;
        for (StoredEntry entry : liveEntries) {
            copies.add(
                    new NewEntry(entry.runNumber(), entry.id(), entry.location().readContent()));
            copiedBytes += entry.location().maxLength();
            if (copiedBytes >= COMPACTION_WRITE_BYTES) {
                movePacks(file, copies);
                copies = new ArrayList<>();
                copiedBytes = 0;
            }
        }
        movePacks(file, copies);
        return byteCount;
    }

    private synchronized void movePacks(Path source, List<NewEntry> copies) throws IOException {
        // A pack may have been repaired or removed since it was read.
        copies.removeIf(copy -> table.findLocation(copy.runNumber(), copy.id())
                .filter(location -> location.file().equals(source))
                .isEmpty());
        if (!copies.isEmpty()) {
            appendEntries(copies).forEach(table::putEntry);
        }
    }

    private void deleteFile(Path file) throws IOException {
        Files.deleteIfExists(file);
        table.removeFile(file);
        Path parent = Objects.requireNonNull(file.getParent());
        if (!parent.equals(segmentDirectory)
                && new PackDirectory(parent).listPacks().isEmpty()) {
            MoreFiles.deleteRecursively(parent, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private List<StoredEntry> appendEntries(List<NewEntry> entries) throws IOException {
        Path segment = openSegment;
        // A length that differs shows that the file has been truncated or deleted.
        if (segment == null
                || openSegmentBytes >= SEGMENT_BYTES
                || segment.toFile().length() != openSegmentBytes) {
            segment = createSegment();
        }
        openSegment = null;
        List<StoredEntry> storedEntries = SegmentFile.appendEntries(segment, entries);
        PackLocation last = storedEntries.get(storedEntries.size() - 1).location();
        openSegmentBytes = last.offset() + last.maxLength();
        openSegment = segment;
        return storedEntries;
    }

    private Path createSegment() throws IOException {
        AtomicFiles.createDirectories(segmentDirectory);
        Path segment = Files.createFile(
                segmentDirectory.resolve(++lastSegmentNumber + SEGMENT_SUFFIX),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        AtomicFiles.syncPath(segmentDirectory);
        return segment;
    }

    private static boolean isIntact(PackId id, PackLocation location) {
        try {
            location.readPack(id);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static SortedMap<Long, Path> listNumberedFiles(Path parent, String suffix) throws IOException {
        SortedMap<Long, Path> filesByNumber = new TreeMap<>();
        try (Stream<Path> files = Files.list(parent)) {
            files.forEach(file -> {
                String name = file.getFileName().toString();
                Long number = name.endsWith(suffix)
                        ? Longs.tryParse(name.substring(0, name.length() - suffix.length()))
                        : null;
                if (number != null) {
                    filesByNumber.put(number, file);
                }
            });
        } catch (NoSuchFileException e) {
            // The first write creates the directory.
        }
        return filesByNumber;
    }
}
