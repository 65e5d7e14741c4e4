package io.roundpack.store.replicated.pack;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobIndex;
import io.roundpack.store.Pack;
import io.roundpack.store.PackDirectory;
import io.roundpack.store.PackId;
import io.roundpack.store.PackLocation;
import io.roundpack.store.PackReadException;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.pack.SegmentFile.NewEntry;
import io.roundpack.store.replicated.pack.SegmentFile.StoredEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The packs on this master's disk. New ones are appended to segment files, so that the packs of many runs share one
 * fsync. The pack files of format 1 are read where they are. Thread-safe. See journal/store-throughput.md.
 */
public final class PackStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackStore.class);

    /** Small, because the removal of one pack rewrites its whole segment. */
    public static final int SEGMENT_BYTES = 16 << 20;

    /** Commits wait for one such write. */
    private static final int COMPACTION_WRITE_BYTES = 1 << 20;

    public static final String SEGMENT_SUFFIX = ".segment";
    private static final int MAX_INDEXED_RUN_COUNT = 8192;

    private final DataDirectory directory;
    private final Path segmentDirectory;
    private final PackTable table = new PackTable();
    private final FileVersions versions = new FileVersions();
    private final ReadWatchdog readWatchdog = new ReadWatchdog("a pack", Duration.ofSeconds(5));
    private final PackWriteMonitor writeMonitor = new PackWriteMonitor(Ticker.systemTicker());
    /** The intact packs whose damaged header waits for a write to succeed. */
    private final Set<StoredEntry> deferredRepairs = ConcurrentHashMap.newKeySet();

    private final Set<Path> unreadableSegments = ConcurrentHashMap.newKeySet();
    /** The unreadable segments whose last read has failed too. */
    private final Map<Path, PackReadException> errorBySegment = new ConcurrentHashMap<>();
    /** The intact packs whose header was damaged at the start, by the hash of their index. Their segments are kept. */
    private final Map<BlobId, PackLocation> headerlessPacks = new ConcurrentHashMap<>();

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
            readWatchdog.recordReadStart();
            return table.findLocation(runNumber, id)
                    .orElseThrow(() -> new IOException("Pack " + id + " is missing from " + this));
        }

        @Override
        public String toString() {
            return segmentDirectory.toString();
        }
    }

    /** Reads the header of every stored pack. A file that cannot be read costs only its own packs. */
    public PackStore(DataDirectory directory) throws IOException {
        this.directory = directory;
        segmentDirectory = directory.getSegmentDirectory();
        for (var run : listNumberedFiles(directory.getFormat1Directory(), "").entrySet()) {
            PackDirectory packs = new PackDirectory(run.getValue());
            try {
                for (PackId id : packs.listPacks()) {
                    PackLocation location = packs.locatePack(id);
                    versions.recordVersion(location.file());
                    table.putEntry(new StoredEntry(run.getKey(), id, location));
                }
            } catch (IOException e) {
                LOGGER.error("Cannot read {}, so its packs count as missing: {}", run.getValue(), e.toString());
            }
        }
        SortedMap<Long, Path> segments = listNumberedFiles(segmentDirectory, SEGMENT_SUFFIX);
        if (!segments.isEmpty()) {
            lastSegmentNumber = segments.lastKey();
            lastSegmentAtStart = segments.get(lastSegmentNumber);
        }
        segments.values().forEach(this::loadSegment);
    }

    private void loadSegment(Path segment) {
        versions.recordVersion(segment);
        List<StoredEntry> entries = new ArrayList<>();
        boolean durable = !segment.equals(lastSegmentAtStart);
        try {
            List<PackLocation> skippedRanges = SegmentFile.readEntries(segment, entries::add);
            if (!durable) {
                // A killed process leaves its last write in the page cache, and every listed pack counts as durable.
                AtomicFiles.syncPath(segment);
                durable = true;
            }
            for (PackLocation range : skippedRanges) {
                headerlessPacks.putAll(range.findIntactPacks());
            }
        } catch (IOException e) {
            LOGGER.error("Cannot read {}, so some of its packs may be missing: {}", segment, e.toString());
            unreadableSegments.add(segment);
            errorBySegment.put(segment, new PackReadException(segment, e));
        }
        for (StoredEntry entry : entries) {
            // A second copy is a repair, or comes from a compaction that may have been torn.
            if (table.findLocation(entry.runNumber(), entry.id()).isEmpty()) {
                table.putEntry(entry);
                if (!durable) {
                    var unused = table.markDamaged(entry);
                }
            } else if (durable && isIntact(entry)) {
                table.putEntry(entry);
            } else {
                table.addGarbage(entry);
            }
        }
    }

    public BlobIndex getBlobs(long runNumber) {
        return blobsByRun.getUnchecked(runNumber);
    }

    public ReadWatchdog getReadWatchdog() {
        return readWatchdog;
    }

    public PackWriteMonitor getWriteMonitor() {
        return writeMonitor;
    }

    List<Long> listRunNumbers() {
        return table.listRunNumbers();
    }

    /** Returns the runs that got a pack since the last call. */
    Set<Long> drainWrittenRunNumbers() {
        return table.drainWrittenRunNumbers();
    }

    /** Returns the runs in which a damaged pack was found since the last call. */
    Set<Long> drainDamagedRunNumbers() {
        return table.drainDamagedRunNumbers();
    }

    /** Returns a pack of the lowest epoch of each run, newest run first. */
    public List<PackKey> listFirstPacks() {
        return table.listRunNumbers().stream()
                .flatMap(runNumber -> table.listPacks(runNumber).stream()
                        .min(Comparator.comparingLong(PackId::epoch))
                        .map(id -> new PackKey(runNumber, id))
                        .stream())
                .sorted(PackKey.NEWEST_RUN_FIRST)
                .toList();
    }

    /** Returns the segments whose packs could not all be listed. They are kept until {@link #releaseUnreadableSegments}. */
    Set<Path> listUnreadableSegments() {
        return Set.copyOf(unreadableSegments);
    }

    /** Lists those of {@code missingPacks} that are intact in an unreadable segment. The error may have been transient. */
    void retryUnreadableSegments(Set<PackKey> missingPacks) {
        for (Path segment : listUnreadableSegments()) {
            List<StoredEntry> entries = new ArrayList<>();
            try {
                readWatchdog.watchRead(() -> SegmentFile.readEntries(segment, entries::add));
                AtomicFiles.syncPath(segment);
            } catch (IOException e) {
                LOGGER.debug("Cannot read {}: {}", segment, e.toString());
                errorBySegment.put(segment, new PackReadException(segment, e));
                continue;
            }
            for (StoredEntry entry : entries) {
                synchronized (this) {
                    if (missingPacks.contains(new PackKey(entry.runNumber(), entry.id()))
                            && table.findLocation(entry.runNumber(), entry.id()).isEmpty()
                            && isIntact(entry)) {
                        table.putEntry(entry);
                    }
                }
            }
            // The first call can precede the first search for missing packs.
            if (!missingPacks.isEmpty()) {
                errorBySegment.remove(segment);
            }
        }
    }

    /** Returns the error of a segment whose packs are not listed, and which may hold any missing pack. */
    Optional<PackReadException> findSegmentError() {
        return errorBySegment.values().stream().findAny();
    }

    /**
     * Lists those of {@code missingPacks} that lack only their header, which the next read rewrites. Only the first call has
     * an effect, so its argument must result from a complete log.
     */
    synchronized void recoverHeaderlessPacks(Set<PackKey> missingPacks) {
        for (PackKey pack : missingPacks) {
            PackLocation location = headerlessPacks.get(pack.id().indexHash());
            if (location != null && !holdsPack(pack.runNumber(), pack.id())) {
                table.putEntry(new StoredEntry(pack.runNumber(), pack.id(), location));
                table.markIntact(pack.runNumber(), pack.id());
            }
        }
        headerlessPacks.clear();
    }

    boolean hasHeaderlessPacks() {
        return !headerlessPacks.isEmpty();
    }

    /** Lets compaction delete them. The caller has checked that no pack is missing. */
    void releaseUnreadableSegments() {
        for (Path segment : listUnreadableSegments()) {
            unreadableSegments.remove(segment);
            errorBySegment.remove(segment);
            table.addGarbageFile(segment);
        }
    }

    /** Includes packs of an unreadable segment, and damaged ones. */
    public boolean holdsPacks() {
        return !table.isEmpty() || !unreadableSegments.isEmpty();
    }

    /** Returns whether the pack is stored, and not known to be damaged. */
    public boolean holdsPack(long runNumber, PackId id) {
        return table.holdsPack(runNumber, id);
    }

    /** Like {@link #holdsPack}, and detects a file that a storage failure has lost or a power loss has torn. */
    boolean holdsPackAfterFailure(long runNumber, PackId id) {
        table.findLocation(runNumber, id)
                .filter(location -> location.file().equals(lastSegmentAtStart) || !isWithinFile(location))
                .ifPresent(location -> checkEntry(new StoredEntry(runNumber, id, location)));
        return holdsPack(runNumber, id);
    }

    /**
     * Reads the pack if it is stored, and updates {@link #holdsPack}. A read error may have been transient.
     *
     * @return the error that leaves it unknown whether this master has an intact copy
     */
    @CanIgnoreReturnValue
    Optional<PackReadException> checkPack(long runNumber, PackId id) {
        Optional<PackLocation> location = table.findLocation(runNumber, id);
        if (location.isEmpty()) {
            return findSegmentError();
        }
        try {
            readEntry(new StoredEntry(runNumber, id, location.get()));
            table.markIntact(runNumber, id);
            return Optional.empty();
        } catch (IOException e) {
            return e instanceof PackReadException error ? Optional.of(error) : Optional.empty();
        }
    }

    /** Reads the packs of the files that something else has deleted or changed, and updates {@link #holdsPack}. */
    void checkChangedFiles() {
        if (!deferredRepairs.isEmpty() && directory.hasSpaceForLog()) {
            List.copyOf(deferredRepairs).stream()
                    .filter(deferredRepairs::remove)
                    .forEach(this::checkEntry);
        }
        for (Path file : versions.listChangedFiles()) {
            synchronized (this) {
                if (!versions.hasChanged(file)) {
                    // It was being appended to.
                    continue;
                }
                versions.recordVersion(file);
                closeSegment(file);
            }
            table.listLiveEntries(file).forEach(this::checkEntry);
        }
    }

    public long getPackBytes(long runNumber, PackId id) throws IOException {
        PackLocation location = new RunSource(runNumber).locatePack(id);
        return Math.min(
                location.maxLength(), readWatchdog.watchRead(() -> Files.size(location.file())) - location.offset());
    }

    /** The length of a pack of format 1 is unknown, and its file was renamed into place when it was complete. */
    private boolean isWithinFile(PackLocation location) {
        long minFileBytes = location.file().startsWith(segmentDirectory) ? location.offset() + location.maxLength() : 1;
        return location.file().toFile().length() >= minFileBytes;
    }

    /** Reads a whole pack and checks every byte of it. After a failure {@link #holdsPack} is false. */
    public Pack readPack(long runNumber, PackId id) throws IOException {
        return readEntry(new StoredEntry(runNumber, id, new RunSource(runNumber).locatePack(id)));
    }

    private Pack readEntry(StoredEntry entry) throws IOException {
        try {
            Pack pack = readWatchdog.watchRead(() -> entry.location().readPack(entry.id()));
            repairHeader(entry, pack);
            return pack;
        } catch (IOException e) {
            if (table.markDamaged(entry)) {
                LOGGER.warn(
                        "Repairing pack {} in {}: {}",
                        entry.id(),
                        entry.location().file(),
                        e.toString());
            }
            throw e;
        }
    }

    /** A start finds a pack only by its header. If that is damaged, appends the intact {@code pack} again. */
    private void repairHeader(StoredEntry entry, Pack pack) {
        try {
            checkHeader(entry);
        } catch (IOException e) {
            LOGGER.warn("Rewriting pack {}: {}", entry.id(), e.toString());
            try {
                directory.checkSpaceForCompaction(pack.content().size());
                Path file = entry.location().file();
                closeSegment(file);
                movePacks(file, Lists.newArrayList(new NewEntry(entry.runNumber(), entry.id(), pack.content())));
            } catch (IOException writeError) {
                deferredRepairs.add(entry);
            }
        }
    }

    /** A pack of format 1 has no header. */
    private void checkHeader(StoredEntry entry) throws IOException {
        if (entry.location().file().startsWith(segmentDirectory)) {
            readWatchdog.watchRead(() -> {
                SegmentFile.checkHeader(entry);
                return true;
            });
        }
    }

    /** Returns whether the pack is intact. */
    @CanIgnoreReturnValue
    private boolean checkEntry(StoredEntry entry) {
        try {
            readEntry(entry);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Stores {@code packs} durably with one fsync, and replaces copies that are damaged. */
    public synchronized void writePacks(List<RunPack> packs) throws IOException {
        List<NewEntry> entries = new ArrayList<>();
        for (RunPack runPack : packs) {
            PackId id = runPack.pack().id();
            Optional<PackLocation> location = table.findLocation(runPack.runNumber(), id);
            if (location.isEmpty()
                    || !holdsPack(runPack.runNumber(), id)
                    || !isIntact(new StoredEntry(runPack.runNumber(), id, location.get()))) {
                entries.add(new NewEntry(runPack.runNumber(), id, runPack.pack().content()));
            }
        }
        if (!entries.isEmpty()) {
            directory.checkSpaceForPacks();
            for (StoredEntry entry : appendEntries(entries)) {
                table.putEntry(entry);
                table.markIntact(entry.runNumber(), entry.id());
            }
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
    public void compactFiles() throws IOException {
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
        if (unreadableSegments.contains(file)
                || headerlessPacks.values().stream()
                        .anyMatch(location -> location.file().equals(file))) {
            return 0;
        }
        closeSegment(file);
        List<StoredEntry> liveEntries = table.listLiveEntries(file);
        if (liveEntries.isEmpty()) {
            deleteFile(file);
            return 0;
        }
        directory.checkSpaceForCompaction(liveEntries.stream()
                .mapToLong(entry -> entry.location().maxLength())
                .sum());
        long byteCount = 0;
        List<NewEntry> copies = new ArrayList<>();
        long copiedBytes = 0;
        for (StoredEntry entry : liveEntries) {
            Optional<ByteString> content = readForCompaction(entry);
            if (content.isEmpty()) {
                continue;
            }
            copies.add(new NewEntry(entry.runNumber(), entry.id(), content.get()));
            byteCount += entry.location().maxLength();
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

    /** A damaged pack is moved as it is. One that cannot be read stays in its file until it is repaired or removed. */
    private Optional<ByteString> readForCompaction(StoredEntry entry) {
        try {
            return Optional.of(readEntry(entry).content());
        } catch (IOException damage) {
            try {
                return Optional.of(readWatchdog.watchRead(entry.location()::readContent));
            } catch (IOException e) {
                return Optional.empty();
            }
        }
    }

    private synchronized void closeSegment(Path file) {
        if (file.equals(openSegment)) {
            openSegment = null;
        }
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
        versions.removeFile(file);
        Files.deleteIfExists(file);
        table.removeFile(file);
        Path parent = Objects.requireNonNull(file.getParent());
        if (!parent.equals(segmentDirectory)
                && new PackDirectory(parent).listPacks().isEmpty()) {
            MoreFiles.deleteRecursively(parent, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private List<StoredEntry> appendEntries(List<NewEntry> entries) throws IOException {
        String error = "";
        writeMonitor.recordWriteStart();
        try {
            return appendToSegment(entries);
        } catch (IOException e) {
            error = e.toString();
            throw e;
        } finally {
            writeMonitor.recordWriteEnd(error);
        }
    }

    private List<StoredEntry> appendToSegment(List<NewEntry> entries) throws IOException {
        Path segment = openSegment;
        if (segment == null || openSegmentBytes >= SEGMENT_BYTES || versions.hasChanged(segment)) {
            segment = createSegment();
        }
        openSegment = null;
        List<StoredEntry> storedEntries;
        try {
            storedEntries = SegmentFile.appendEntries(segment, entries);
        } catch (IOException e) {
            if (table.listLiveEntries(segment).isEmpty()) {
                table.addGarbageFile(segment);
            }
            throw e;
        }
        versions.recordVersion(segment);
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
        try {
            AtomicFiles.syncPath(segmentDirectory);
        } catch (IOException e) {
            table.addGarbageFile(segment);
            throw new IOException("Cannot write " + segmentDirectory + ": " + e, e);
        }
        return segment;
    }

    private boolean isIntact(StoredEntry entry) {
        try {
            checkHeader(entry);
            readWatchdog.watchRead(() -> entry.location().readPack(entry.id()));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    public static SortedMap<Long, Path> listNumberedFiles(Path parent, String suffix) throws IOException {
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
