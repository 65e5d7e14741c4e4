package io.roundpack.store.replicated.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.FileLocks;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.MasterFormat;
import io.roundpack.store.replicated.proto.StoredClusterId;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.apache.ratis.server.protocol.TermIndex;

/** The layout of a master's data directory, which one process holds locked. */
public final class DataDirectory implements Closeable {
    public static final String FORMAT_FILE = "format";
    public static final String LOCK_FILE = "lock";
    public static final String APPLIED_FILE = "applied";
    public static final String CLUSTER_ID_FILE = "cluster-id";
    public static final String RAFT_DIRECTORY = "raft";
    public static final String SEGMENT_DIRECTORY = "packs";
    public static final String FORMAT_1_DIRECTORY = "runs";
    public static final int FORMAT_VERSION = 2;
    /** The same files, of a cluster whose members have changed. Release 0.7.0 would count its quorums wrongly. */
    public static final int CHANGED_MEMBERS_FORMAT_VERSION = 3;

    private static final int MIN_FREE_BYTES_FOR_LOG = 16 << 20;
    /** Enough for a new segment of the log, and so for an election and a change of the members. */
    private static final int MIN_FREE_BYTES_FOR_ELECTION = 2 << 20;

    /** Enough to load the log and report its state, which lets the other masters restart. */
    private static final int MIN_FREE_BYTES_FOR_LOADING = 32 << 10;

    private static final int RESERVE_FILE_BYTES = 2 * MIN_FREE_BYTES_FOR_ELECTION;
    private static final String RESERVE_FILE = "reserve";

    private final Path root;
    private final long reservedBytes;
    private final ToLongFunction<File> freeSpaceReader;
    private final FileChannel lockChannel;
    private volatile MasterFormat format;

    public DataDirectory(ReplicaOptions options, ToLongFunction<File> freeSpaceReader) throws IOException {
        this.freeSpaceReader = freeSpaceReader;
        root = options.dataDirectory();
        reservedBytes = options.reservedBytes();
        AtomicFiles.createDirectories(root);
        lockChannel = FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!FileLocks.tryLock(lockChannel, root, /* shared= */ false)) {
                throw new IOException("Another master is using the data directory " + root);
            }
            format = checkFormat(options);
        } catch (IOException | RuntimeException e) {
            lockChannel.close();
            throw e;
        }
    }

    public Path getRoot() {
        return root;
    }

    public int getMasterCount() {
        return format.getMasterCount();
    }

    public boolean hasChangedMembers() {
        return format.getVersion() == CHANGED_MEMBERS_FORMAT_VERSION;
    }

    public void recordChangedMembers(int masterCount) throws IOException {
        if (!hasChangedMembers() || masterCount != getMasterCount()) {
            format = writeFormat(CHANGED_MEMBERS_FORMAT_VERSION, masterCount);
        }
    }

    public Path getLockFile() {
        return root.resolve(LOCK_FILE);
    }

    public Path getReserveFile() {
        return root.resolve(RESERVE_FILE);
    }

    public Path getRaftDirectory() {
        return root.resolve(RAFT_DIRECTORY);
    }

    public Path getSegmentDirectory() {
        return root.resolve(SEGMENT_DIRECTORY);
    }

    /** Format 1 has a directory of pack files in it for each run, named by the run's number. */
    public Path getFormat1Directory() {
        return root.resolve(FORMAT_1_DIRECTORY);
    }

    public boolean holdsPacks() throws IOException {
        for (Path directory : List.of(getSegmentDirectory(), getFormat1Directory())) {
            if (Files.isDirectory(directory) && !MoreFiles.listFiles(directory).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    public boolean holdsLogSegments() throws IOException {
        Path logDirectory = requireNonNull(LogStorage.getVotePath(getRoot()).getParent());
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(logDirectory, "log_*")) {
            return segments.iterator().hasNext();
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** A directory that has neither a log nor packs belongs to no cluster and to no member. */
    public boolean isEmpty() throws IOException {
        return Files.notExists(getRaftDirectory()) && !holdsPacks();
    }

    public void checkSpaceForPacks() throws IOException {
        checkFreeSpace(reservedBytes);
    }

    /** Compaction may use the reserved space, since it is what makes a deletion free some. */
    public void checkSpaceForCompaction(long byteCount) throws IOException {
        checkFreeSpace(MIN_FREE_BYTES_FOR_LOG + byteCount);
    }

    public boolean hasSpaceForLog() {
        return findSpaceProblem(MIN_FREE_BYTES_FOR_LOG).isEmpty();
    }

    public long getFreeBytes() {
        return freeSpaceReader.applyAsLong(root.toFile());
    }

    /** Returns why {@link #checkSpaceForPacks} would fail. */
    public Optional<String> findSpaceProblem() {
        return findSpaceProblem(reservedBytes);
    }

    /** Takes the space that {@link #checkWritable} can release, unless the disk is full. */
    public void createReserveFile() throws IOException {
        Path file = getReserveFile();
        if (file.toFile().length() < RESERVE_FILE_BYTES && findSpaceProblem().isEmpty()) {
            // A file system may compress zeros.
            byte[] content = new byte[RESERVE_FILE_BYTES];
            ThreadLocalRandom.current().nextBytes(content);
            Files.deleteIfExists(file);
            try (OutputStream output = AtomicFiles.openLog(file)) {
                output.write(content);
            }
        }
    }

    /**
     * Fails if the disk is full, is read-only or fails an fsync, which must not be mistaken for a damaged log.
     *
     * @param mayUseReserve whether the log may take the last free space, and that of the reserve file
     */
    public void checkWritable(FileSyncer syncer, boolean mayUseReserve) throws IOException {
        if (mayUseReserve && getFreeBytes() < MIN_FREE_BYTES_FOR_ELECTION) {
            Files.deleteIfExists(getReserveFile());
        }
        if (!mayUseReserve || getFreeBytes() < MIN_FREE_BYTES_FOR_LOADING) {
            checkFreeSpace(MIN_FREE_BYTES_FOR_LOG);
        }
        Path file = Files.createTempFile(root, ".write-test", AtomicFiles.TEMPORARY_SUFFIX);
        try {
            syncer.syncPath(Files.write(file, new byte[1]));
        } catch (IOException e) {
            throw new IOException("Cannot write to " + root + ": " + e.getMessage(), e);
        } finally {
            Files.delete(file);
        }
    }

    /** Records an entry that the log must hold. Ratis itself reads a truncated log as a shorter one. */
    void writeAppliedEntry(TermIndex entry) throws IOException {
        new EntryFile(root.resolve(APPLIED_FILE)).writeEntry(entry, AtomicFiles::syncPath);
    }

    /** One of several masters may replace its log, which need not hold this entry. */
    void deleteAppliedEntry() throws IOException {
        Files.deleteIfExists(root.resolve(APPLIED_FILE));
    }

    Optional<TermIndex> readAppliedEntry() throws IOException {
        try {
            return new EntryFile(root.resolve(APPLIED_FILE)).readEntry();
        } catch (IOException e) {
            throw addAppliedFileRemedy(e);
        }
    }

    /** The result has no cause, since the failure of a start reports only its root cause. */
    IOException addAppliedFileRemedy(IOException error) {
        return new IOException(("%s. Keep this directory. `roundpack cluster restore %s --allow-incomplete` copies the"
                        + " commits that its log still has to a new one")
                .formatted(error.getMessage(), root));
    }

    /** Returns the empty string if the directory has no id. */
    public String readClusterId() throws IOException {
        Path file = root.resolve(CLUSTER_ID_FILE);
        if (isEmpty()) {
            Files.deleteIfExists(file);
        }
        return Files.notExists(file)
                ? ""
                : ChecksummedFiles.readMessage(file, StoredClusterId.parser()).getClusterId();
    }

    public void writeClusterId(String clusterId) throws IOException {
        AtomicFiles.writeFile(
                root.resolve(CLUSTER_ID_FILE),
                ChecksummedFiles.encodeMessage(
                        StoredClusterId.newBuilder().setClusterId(clusterId).build()));
    }

    /** Renames an unreadable log, so that the master rejoins with an empty one, and returns its new path. */
    public Path quarantineLog() throws IOException {
        Path target = Files.createTempDirectory(root, "raft-damaged-");
        // It may have been deleted under the running master.
        AtomicFiles.createDirectories(getRaftDirectory());
        return Files.move(getRaftDirectory(), target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private void checkFreeSpace(long minFreeBytes) throws IOException {
        Optional<String> problem = findSpaceProblem(minFreeBytes);
        if (problem.isPresent()) {
            throw new IOException(problem.get());
        }
    }

    private Optional<String> findSpaceProblem(long minFreeBytes) {
        long freeBytes = getFreeBytes();
        return freeBytes < minFreeBytes
                ? Optional.of("The disk of %s is full: %d MiB are free, expected at least %d MiB"
                        .formatted(root, freeBytes >> 20, minFreeBytes >> 20))
                : Optional.empty();
    }

    private MasterFormat checkFormat(ReplicaOptions options) throws IOException {
        // A single master has no peer from which it could fill an empty log.
        if (options.isSingleMaster() && Files.notExists(getRaftDirectory())) {
            if (holdsPacks()) {
                throw new IOException(root + " holds runs, but their log " + getRaftDirectory() + " is missing");
            }
            if (options.startMode() != StartMode.CREATE) {
                throw new IOException(root + " holds no cluster, and the master was not started to create one");
            }
        }
        Path file = root.resolve(FORMAT_FILE);
        int masterCount = options.masterAddresses().size();
        MasterFormat actual = Files.notExists(file)
                ? writeFormat(FORMAT_VERSION, masterCount)
                : ChecksummedFiles.readMessage(file, MasterFormat.parser());
        if (actual.getVersion() < 1 || actual.getVersion() > CHANGED_MEMBERS_FORMAT_VERSION) {
            throw new IOException("%s has format version %d, expected at most %d"
                    .formatted(file, actual.getVersion(), CHANGED_MEMBERS_FORMAT_VERSION));
        }
        if (isEmpty() && (actual.getVersion() != FORMAT_VERSION || actual.getMasterCount() != masterCount)) {
            return writeFormat(FORMAT_VERSION, masterCount);
        }
        // Format 2 only adds to format 1, whose releases must now refuse the directory.
        return actual.getVersion() == 1 ? writeFormat(FORMAT_VERSION, actual.getMasterCount()) : actual;
    }

    private MasterFormat writeFormat(int version, int masterCount) throws IOException {
        MasterFormat newFormat = MasterFormat.newBuilder()
                .setVersion(version)
                .setMasterCount(masterCount)
                .build();
        AtomicFiles.writeFile(root.resolve(FORMAT_FILE), ChecksummedFiles.encodeMessage(newFormat));
        return newFormat;
    }
}
