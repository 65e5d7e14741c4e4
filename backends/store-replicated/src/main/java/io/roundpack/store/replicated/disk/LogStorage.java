package io.roundpack.store.replicated.disk;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.replicated.catalog.CatalogStateMachine;
import io.roundpack.store.replicated.disk.LogSegmentFile.Content;
import io.roundpack.store.replicated.disk.LogSegmentFile.Tail;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the files of Ratis need for a crash or a power loss, and Ratis does not do itself. Thread-safe.
 */
public final class LogStorage {
    /** A log that cannot be opened, read or written may be intact, as when the process has no file descriptor left. */
    public static final long ACCESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    public static final String LOG_DIRECTORY = "current";
    public static final String SNAPSHOT_DIRECTORY = "sm";
    public static final String COMMITTED_FILE = "committed";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogStorage.class);

    private final DataDirectory directory;
    private final FileSyncer syncer;
    private final Supplier<MemberView> members;
    private final Path groupDirectory;
    private final Path logDirectory;
    private final Path snapshotDirectory;
    private final Path receiveDirectory;
    private final EntryFile committedEntryFile;
    private final MembersFile membersFile;
    private final VoteFile voteFile;
    private final LogCheckpoint checkpoint;
    private final AtomicLong directorySyncCount = new AtomicLong();

    /** An entry that a single master's log must hold. Written by the one thread that applies entries. */
    private volatile TermIndex appliedEntry;

    private @Nullable Listing syncedListing;

    /** The time alone is too coarse, and the names alone miss a file that was replaced. */
    private record Listing(FileTime modifiedTime, Set<Path> files) {}

    public LogStorage(DataDirectory directory, FileSyncer syncer, Supplier<MemberView> members) throws IOException {
        this.syncer = syncer;
        this.directory = directory;
        this.members = members;
        groupDirectory = getGroupDirectory(directory.getRoot());
        logDirectory = groupDirectory.resolve(LOG_DIRECTORY);
        snapshotDirectory = groupDirectory.resolve(SNAPSHOT_DIRECTORY);
        receiveDirectory = groupDirectory.resolve("tmp");
        committedEntryFile = new EntryFile(groupDirectory.resolve(COMMITTED_FILE));
        membersFile = new MembersFile(logDirectory.resolve("raft-meta.conf"), members);
        voteFile = new VoteFile(getVotePath(directory.getRoot()), groupDirectory.resolve("term"));
        checkpoint = new LogCheckpoint(groupDirectory);
        if (!members.get().isAlone()) {
            copyAppliedEntry();
        }
        if (!members.get().mayBeAlone()) {
            directory.deleteAppliedEntry();
        }
        appliedEntry = directory.readAppliedEntry().orElse(RecoveryGuard.EMPTY_LOG);
    }

    /**
     * A former single master may have led alone from an old disk. Only the record that those entries are committed lets its
     * {@code TermHistory} contradict that of the later members, whose leader would otherwise replace them.
     */
    private void copyAppliedEntry() throws IOException {
        TermIndex entry;
        try {
            entry = directory.readAppliedEntry().orElse(RecoveryGuard.EMPTY_LOG);
        } catch (IOException e) {
            LOGGER.warn("Ignoring the last entry that this master has applied alone: {}", e.toString());
            return;
        }
        if (entry.getIndex() > readCommittedEntry().getIndex() && Files.exists(groupDirectory)) {
            committedEntryFile.writeEntry(entry, syncer);
        }
    }

    public static Path getGroupDirectory(Path dataDirectory) {
        return dataDirectory
                .resolve(DataDirectory.RAFT_DIRECTORY)
                .resolve(RaftSettings.GROUP_ID.getUuid().toString());
    }

    public static Path getVotePath(Path dataDirectory) {
        return getGroupDirectory(dataDirectory).resolve(LOG_DIRECTORY).resolve("raft-meta");
    }

    /** Returns false if {@code error} says nothing about the content of a file, as when none can be opened. */
    public static boolean showsDamage(Throwable error) {
        Throwable cause = Throwables.getRootCause(error);
        return cause instanceof NoSuchFileException
                || !(cause instanceof FileSystemException
                        || cause instanceof FileNotFoundException
                        || cause instanceof OverlappingFileLockException
                        || cause instanceof Error);
    }

    /** Returns whether a system call has failed. The JDK gives a failed read, write or fsync no exception type of its own. */
    public static boolean isSystemError(Throwable error) {
        StackTraceElement[] frames = Throwables.getRootCause(error).getStackTrace();
        return frames.length > 0 && frames[0].isNativeMethod();
    }

    public Path getLogDirectory() {
        return logDirectory;
    }

    public TermIndex getAppliedEntry() {
        return appliedEntry;
    }

    public VoteFile getVoteFile() {
        return voteFile;
    }

    /** Must precede each vote and each entry of {@code term}. A single master needs only the terms in its log. */
    public void recordTerm(long term) throws IOException {
        if (!isAlone()) {
            voteFile.recordTerm(term, syncer);
        }
    }

    /**
     * Must precede the start of Ratis. {@link #commitLoad} or {@link #rollBackLoad} follows it. Returns the last entry in the
     * files, which the loaded log must hold.
     */
    public TermIndex beginLoad() throws IOException {
        TermIndex lastEntry = readStoredEntry();
        rebuildMetadataFiles(lastEntry.getTerm());
        checkpoint.createLinks(Comparators.max(lastEntry, readRecordedEntry()));
        return lastEntry;
    }

    /** Undoes an interrupted load or installation of a snapshot, and returns the last entry in the files. */
    public TermIndex readStoredEntry() throws IOException {
        rollBackLoad();
        restoreSnapshotDirectory();
        return readLastEntry();
    }

    public void commitLoad() throws IOException {
        checkpoint.deleteLinks();
        try {
            for (Path replacedDirectory : listReplacedSnapshotDirectories()) {
                MoreFiles.deleteRecursively(replacedDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the replaced snapshots in {}: {}", groupDirectory, e.toString());
        }
    }

    public void rollBackLoad() throws IOException {
        checkpoint.restoreFiles(readRecordedEntry());
    }

    /** Ratis renames it before it publishes a received snapshot, and changes the log only after that. */
    private void restoreSnapshotDirectory() throws IOException {
        if (Files.notExists(groupDirectory) || !Files.notExists(snapshotDirectory)) {
            return;
        }
        Optional<Path> renamedDirectory =
                listReplacedSnapshotDirectories().stream().max(Comparator.naturalOrder());
        if (renamedDirectory.isPresent()) {
            Files.move(renamedDirectory.get(), snapshotDirectory);
        }
    }

    private List<Path> listReplacedSnapshotDirectories() throws IOException {
        return MoreFiles.listFiles(groupDirectory).stream()
                .filter(path -> path.getFileName().toString().startsWith("sm.tmp"))
                .toList();
    }

    /** Reads the last applied entry from its file, since a write of it may have failed only in its fsync. */
    private TermIndex readRecordedEntry() throws IOException {
        return members.get().mayBeAlone()
                ? directory.readAppliedEntry().orElse(RecoveryGuard.EMPTY_LOG)
                : readCommittedEntry();
    }

    /** Ratis takes the members from the last configuration in the log or in their file, and otherwise takes all masters. */
    private void rebuildMetadataFiles(long lastEntryTerm) throws IOException {
        // A single master has acted only in the terms of its log.
        Optional<Long> lostTerm = isAlone() && Files.exists(logDirectory) && voteFile.readTerm() < lastEntryTerm
                ? Optional.of(lastEntryTerm)
                : voteFile.findTermToRestore();
        if (lostTerm.isPresent()) {
            voteFile.restoreTerm(lostTerm.get());
        }
        deleteUnreadableHashFiles();
        Optional<Path> snapshot = findLatestSnapshot();
        if (snapshot.isPresent()) {
            // Without this file Ratis would format the storage, and so delete the snapshots.
            voteFile.checkContent();
            File snapshotFile = snapshot.get().toFile();
            MD5Hash hash = MD5FileUtil.computeMd5ForFile(snapshotFile);
            if (!hash.equals(MD5FileUtil.readStoredMd5ForFile(snapshotFile))) {
                // Ratis would prefer an older snapshot that has one. The snapshot's own checksum still detects damage.
                MD5FileUtil.saveMD5File(snapshotFile, hash);
                deleteUnreadableHashFiles();
            }
        }
        if (isAlone() || snapshot.isEmpty()) {
            Files.deleteIfExists(membersFile.file());
            return;
        }
        Optional<LogEntryProto> configuration = CatalogStateMachine.readConfiguration(snapshot.get());
        if (configuration.isEmpty()) {
            configuration = findCommittedConfiguration(parseSnapshotIndex(snapshot.get()));
        }
        if (configuration.isPresent()) {
            AtomicFiles.updateFile(membersFile.file(), configuration.get().toByteArray());
        } else {
            checkMembersFile();
        }
    }

    /** With one that is damaged, or that a full disk has left empty, Ratis would neither load nor prune any snapshot. */
    public void deleteUnreadableHashFiles() throws IOException {
        for (Path hashFile : listSnapshotFiles(snapshotDirectory, SimpleStateMachineStorage.SNAPSHOT_MD5_REGEX)) {
            try {
                MD5FileUtil.readStoredMd5ForFile(hashFile.resolveSibling(MoreFiles.getNameWithoutExtension(hashFile))
                        .toFile());
            } catch (IOException e) {
                Files.delete(hashFile);
            }
        }
    }

    /** Only a snapshot of an earlier release, which lacks the members, makes a restart depend on their file. */
    public void checkMembersFile() throws IOException {
        if (!isAlone()) {
            membersFile.checkContent();
        }
    }

    /** Returns the index of the configuration in the members' file, or -1 if the log alone holds the members. */
    public long readMembersIndex() throws IOException {
        return membersFile.readEntryIndex();
    }

    /** Removes a torn last write and obsolete segments before Ratis loads the log. Changes no file of a log that it rejects. */
    public void prepareLog(TermIndex snapshotEntry) throws IOException {
        LogSegmentFile segment = Iterables.getLast(LogSegmentFile.listSegments(logDirectory), null);
        try {
            checkEntries(snapshotEntry.getIndex(), appliedEntry.getIndex());
        } catch (IOException e) {
            throw segment != null && showsDamage(e) && segment.readContent().tail() != Tail.DAMAGED
                    ? directory.addAppliedFileRemedy(e)
                    : e;
        }
        if (segment != null && segment.isOpen()) {
            Content content = segment.readContent();
            if (content.tail() == Tail.DAMAGED) {
                throw new IOException(segment.file() + " is damaged at entry " + (content.lastIndex() + 1));
            }
            try (FileChannel channel = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
                if (content.tail() == Tail.TORN) {
                    LOGGER.warn(
                            "Removing an incomplete write after entry {} from {}", content.lastIndex(), segment.file());
                    channel.truncate(content.intactBytes());
                }
                // A killed process leaves its last write in the page cache, and every loaded entry counts as durable.
                channel.force(/* metaData= */ true);
            }
        }
        deleteEmptyInnerSegments();
        renameTruncatedSegments();
        deleteObsoleteSegments(snapshotEntry);
        syncDirectories();
        syncer.syncPath(directory.getRaftDirectory());
    }

    /** Ratis ignores a failed truncation, and creates the segment for the next entry among those that it has not removed. */
    private void deleteEmptyInnerSegments() throws IOException {
        List<LogSegmentFile> segments = LogSegmentFile.listSegments(logDirectory);
        for (LogSegmentFile segment : segments) {
            if (segment.isOpen()
                    && segments.stream()
                            .anyMatch(other -> !other.equals(segment) && other.startIndex() >= segment.startIndex())) {
                Content content = segment.readContent();
                if (content.tail() == Tail.EMPTY && content.lastIndex() < segment.startIndex()) {
                    Files.delete(segment.file());
                }
            }
        }
    }

    /**
     * Ratis truncates a closed segment before it renames it, and later derives the name from the content.
     */
    private void renameTruncatedSegments() throws IOException {
        List<LogSegmentFile> segments = LogSegmentFile.listSegments(logDirectory);
        for (int index = 0; index < segments.size(); index++) {
            LogSegmentFile segment = segments.get(index);
            if (segment.isOpen()
                    || (index + 1 < segments.size()
                            && segments.get(index + 1).startIndex() > segment.parseEndIndex())) {
                continue;
            }
            Content content = segment.readContent();
            if (content.tail() == Tail.EMPTY
                    && content.lastIndex() >= segment.startIndex()
                    && content.lastIndex() < segment.parseEndIndex()) {
                LOGGER.warn("Completing the truncation of {} after entry {}", segment.file(), content.lastIndex());
                // The new name must not become durable before the new length.
                syncer.syncPath(segment.file());
                Files.move(segment.file(), segment.getClosedFile(content.lastIndex()));
            }
        }
    }

    /** Ratis tolerates no gap behind a segment, but leaves one if a purge fails or a crash precedes it. */
    private void deleteObsoleteSegments(TermIndex snapshotEntry) throws IOException {
        List<LogSegmentFile> segments = LogSegmentFile.listSegments(logDirectory);
        for (int index = 0; index < segments.size(); index++) {
            LogSegmentFile segment = segments.get(index);
            // Ratis itself purges a last segment that is closed, after it has checked the content against the name.
            boolean isObsolete = index + 1 < segments.size()
                    ? segments.get(index + 1).startIndex() <= snapshotEntry.getIndex() + 1
                    : segment.isOpen() && segment.endsBefore(snapshotEntry);
            if (!isObsolete) {
                return;
            }
            // A killed process can leave the snapshot's name in the page cache.
            syncer.syncPath(snapshotDirectory);
            syncer.syncPath(groupDirectory);
            Files.delete(segment.file());
        }
    }

    /** Fails unless the files hold every entry after {@code snapshotIndex} up to {@code lastIndex}. Returns their bytes. */
    @CanIgnoreReturnValue
    long checkEntries(long snapshotIndex, long lastIndex) throws IOException {
        List<LogSegmentFile> segments = LogSegmentFile.listSegments(logDirectory);
        long byteCount = 0;
        for (long nextIndex = snapshotIndex + 1; nextIndex <= lastIndex; ) {
            long index = nextIndex;
            LogSegmentFile segment =
                    Iterables.getLast(Iterables.filter(segments, file -> file.startIndex() <= index), null);
            if (segment == null) {
                throw new IOException(
                        logDirectory + " has no segment with entry " + index + ", and no snapshot covers it");
            }
            Content content = segment.readContent();
            if (content.lastIndex() < index) {
                throw new IOException(
                        "The log is truncated or damaged: it lacks entry %d, which follows the intact part of %s"
                                .formatted(index, segment.file()));
            }
            nextIndex = content.lastIndex() + 1;
            byteCount += content.intactBytes();
        }
        return byteCount;
    }

    /** Must precede any effect of {@code entry}. Only this tells a single master a torn write from a lost commit. */
    public void recordAppliedEntry(TermIndex entry) throws IOException {
        if (members.get().mayBeAlone() && entry.getIndex() > appliedEntry.getIndex()) {
            directory.writeAppliedEntry(entry);
            appliedEntry = entry;
        }
    }

    /** Returns an entry that is known to be committed. Unlike {@link #getAppliedEntry}, it need not be in the log. */
    public TermIndex readCommittedEntry() {
        try {
            return committedEntryFile.readEntry().orElse(RecoveryGuard.EMPTY_LOG);
        } catch (IOException e) {
            LOGGER.warn("Ignoring {} until the next commit: {}", committedEntryFile.file(), e.toString());
            return RecoveryGuard.EMPTY_LOG;
        }
    }

    /** A single master has no peer to compare its commits with. */
    public void writeCommittedEntry(TermIndex entry, boolean sync) throws IOException {
        if (!isAlone()) {
            committedEntryFile.writeEntry(entry, sync ? syncer : file -> {});
        }
    }

    /** Makes the names of the segments, of the file with the vote and of a received snapshot durable. */
    public void syncDirectories() throws IOException {
        for (Path path : List.of(logDirectory, groupDirectory)) {
            syncer.syncPath(path);
            directorySyncCount.incrementAndGet();
        }
    }

    /** Returns the number of fsyncs that {@link #syncDirectories} has completed. */
    public long getDirectorySyncCount() {
        return directorySyncCount.get();
    }

    /** Like {@link #syncDirectories}, if a file of the log has been created or renamed since the last call. */
    public synchronized void syncChangedDirectories() throws IOException {
        Listing listing =
                new Listing(Files.getLastModifiedTime(logDirectory), Set.copyOf(MoreFiles.listFiles(logDirectory)));
        if (!listing.equals(syncedListing)) {
            syncDirectories();
            syncedListing = listing;
        }
    }

    public void syncReceivedFiles() throws IOException {
        for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(receiveDirectory)) {
            syncer.syncPath(path);
        }
    }

    /** Ratis keeps the files of each snapshot whose transfer has failed. */
    public void deleteReceivedFiles() throws IOException {
        if (Files.exists(receiveDirectory)) {
            MoreFiles.deleteDirectoryContents(receiveDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private boolean isAlone() {
        return members.get().isAlone();
    }

    private TermIndex readLastEntry() throws IOException {
        TermIndex snapshotEntry = findLatestSnapshot()
                .map(file -> SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()))
                .orElse(RecoveryGuard.EMPTY_LOG);
        if (Files.notExists(logDirectory)) {
            return snapshotEntry;
        }
        for (LogSegmentFile segment : Lists.reverse(LogSegmentFile.listSegments(logDirectory))) {
            // Unlike readEntries, readContent takes no entry behind a torn header for an intact one.
            if (segment.readContent().lastIndex() >= segment.startIndex()) {
                return Comparators.max(snapshotEntry, TermIndex.valueOf(Iterables.getLast(segment.readEntries())));
            }
        }
        return snapshotEntry;
    }

    public Optional<Path> findLatestSnapshot() throws IOException {
        return Lists.reverse(listSnapshots(snapshotDirectory)).stream().findFirst();
    }

    /** Returns the snapshots, oldest first. */
    public static List<Path> listSnapshots(Path snapshotDirectory) throws IOException {
        return listSnapshotFiles(snapshotDirectory, SimpleStateMachineStorage.SNAPSHOT_REGEX).stream()
                .sorted(Comparator.comparingLong(LogStorage::parseSnapshotIndex))
                .toList();
    }

    private static List<Path> listSnapshotFiles(Path snapshotDirectory, Pattern namePattern) throws IOException {
        return Files.notExists(snapshotDirectory)
                ? List.of()
                : MoreFiles.listFiles(snapshotDirectory).stream()
                        .filter(file -> namePattern
                                .matcher(file.getFileName().toString())
                                .matches())
                        .toList();
    }

    private Optional<LogEntryProto> findCommittedConfiguration(long snapshotIndex) throws IOException {
        long committedIndex = readCommittedEntry().getIndex();
        Optional<LogEntryProto> configuration = Optional.empty();
        for (LogSegmentFile segment : LogSegmentFile.listSegments(logDirectory)) {
            for (LogEntryProto entry : segment.readEntries()) {
                if (entry.hasConfigurationEntry()
                        && entry.getIndex() > snapshotIndex
                        && entry.getIndex() <= committedIndex) {
                    configuration = Optional.of(entry);
                }
            }
        }
        return configuration;
    }

    private static long parseSnapshotIndex(Path file) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile())
                .getIndex();
    }
}
