package io.roundpack.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.roundpack.store.CrashPoints.Point;
import io.roundpack.store.proto.CommitRecord;
import io.roundpack.store.proto.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run's store in a directory, which several processes may share, also over NFS. It holds a {@code format} file,
 * {@code packs/} and {@code log/}. Each log entry is one file, published by a hard link under the next index: the
 * writer that creates the link has seen every earlier entry, so no lock is needed.
 */
public final class DirectoryRunStore implements RunStore {
    private static final ByteString FORMAT = ByteString.copyFromUtf8("roundpack-store 1\n");

    private final Path logDirectory;
    private final PackDirectory packs;
    private final CrashPoints crashPoints;

    // The state after the first entryCount log entries; guarded by this.
    private int entryCount;
    private long currentEpoch;
    private final List<BlobId> manifestIds = new ArrayList<>();
    private final List<Integer> entryIndexByRound = new ArrayList<>();
    private final List<Integer> replacedEntryIndexes = new ArrayList<>();
    private final Set<PackId> retainedPacks = new HashSet<>();

    /** An entry may hold many rounds, which are read one after the other. */
    private @Nullable LogEntry lastReadEntry;

    private DirectoryRunStore(Path directory, CrashPoints crashPoints) {
        this.logDirectory = directory.resolve("log");
        this.packs = new PackDirectory(directory.resolve("packs"));
        this.crashPoints = crashPoints;
    }

    /** Opens the store in {@code directory}, and creates it if there is none. */
    public static DirectoryRunStore open(Path directory) throws IOException {
        return open(directory, CrashPoints.NONE);
    }

    public static DirectoryRunStore open(Path directory, CrashPoints crashPoints) throws IOException {
        if (Files.notExists(directory.resolve("format")) && Files.notExists(directory.resolve("packs"))) {
            AtomicFiles.createDirectories(directory.resolve("log"));
            AtomicFiles.createFile(directory.resolve("format"), FORMAT);
        }
        return loadStore(directory, crashPoints);
    }

    /** Opens an existing store without writing to it. The reader sees commits that other processes add later. */
    public static RunReader openReadOnly(Path directory) throws IOException {
        return loadStore(directory, CrashPoints.NONE);
    }

    /** Returns the earlier states of a store, each with only a round 0 that {@link #replaceInitialRound} has replaced. */
    public static List<RunReader> openReplacedRounds(Path directory) throws IOException {
        return loadStore(directory, CrashPoints.NONE).listReplacedRounds();
    }

    private synchronized List<RunReader> listReplacedRounds() throws IOException {
        List<RunReader> readers = new ArrayList<>();
        for (int index : replacedEntryIndexes) {
            readers.add(new ReplacedRound(Commit.fromRecord(readEntry(index).getCommit()), this));
        }
        return readers;
    }

    private record ReplacedRound(Commit commit, BlobReader blobs) implements RunReader {
        @Override
        public int countCommits() {
            return 1;
        }

        @Override
        public Commit readCommit(int round) {
            return List.of(commit).get(round);
        }

        @Override
        public ByteString readBlob(BlobId id) throws IOException {
            return blobs.readBlob(id);
        }
    }

    private static DirectoryRunStore loadStore(Path directory, CrashPoints crashPoints) throws IOException {
        try {
            Path formatFile = directory.resolve("format");
            ByteString format = ByteString.copyFrom(Files.readAllBytes(formatFile));
            if (!format.equals(FORMAT)) {
                throw new IOException("%s holds format \"%s\", expected \"%s\""
                        .formatted(
                                formatFile,
                                format.toStringUtf8().strip(),
                                FORMAT.toStringUtf8().strip()));
            }
            DirectoryRunStore store = new DirectoryRunStore(directory, crashPoints);
            store.readWholeLog();
            return store;
        } catch (NoSuchFileException e) {
            throw new IOException("Cannot open the store: " + e.getFile() + " is missing", e);
        }
    }

    @Override
    public synchronized long acquireEpoch() throws IOException {
        LogEntry entry;
        do {
            readNewEntries();
            entry = LogEntry.newBuilder()
                    .setIndex(entryCount)
                    .setEpoch(currentEpoch + 1)
                    .build();
            crashPoints.reachPoint(Point.EPOCH_BEFORE_PUBLISH);
        } while (!publishEntry(entry));
        AtomicFiles.syncPath(logDirectory);
        crashPoints.reachPoint(Point.EPOCH_DURABLE);
        packs.collectPacks(entry.getEpoch(), retainedPacks);
        packs.deleteTemporaryFiles();
        return entry.getEpoch();
    }

    @Override
    public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
        checkEpoch(epoch);
        crashPoints.reachPoint(Point.BLOBS_BEFORE_WRITE);
        for (Pack pack : Pack.buildPacks(epoch, blobs)) {
            packs.writePack(pack);
            crashPoints.reachPoint(Point.BLOBS_WRITTEN);
        }
        crashPoints.reachPoint(Point.BLOBS_DURABLE);
    }

    @Override
    public void commitRound(long epoch, Commit commit) throws IOException {
        commitRounds(epoch, List.of(commit));
    }

    @Override
    public void commitRounds(long epoch, List<Commit> commits) throws IOException {
        appendCommits(epoch, commits, /* mayReplace= */ false);
    }

    @Override
    public void replaceInitialRound(long epoch, Commit commit) throws IOException {
        checkArgument(commit.round() == 0, "commit has round %s, expected 0.", commit.round());
        appendCommits(epoch, List.of(commit), /* mayReplace= */ true);
    }

    private synchronized void appendCommits(long epoch, List<Commit> commits, boolean mayReplace) throws IOException {
        checkEpoch(epoch);
        for (List<Commit> newCommits = selectNewCommits(commits, mayReplace);
                !newCommits.isEmpty();
                newCommits = selectNewCommits(commits, mayReplace)) {
            LogEntry.Builder entry = LogEntry.newBuilder()
                    .setIndex(entryCount)
                    .setEpoch(epoch)
                    .setCommit(newCommits.get(0).toRecord());
            newCommits.stream().skip(1).forEach(commit -> entry.addLaterCommits(commit.toRecord()));
            Set<PackId> newPacks = new LinkedHashSet<>();
            for (Commit commit : newCommits) {
                newPacks.addAll(
                        packs.getBlobs().selectPacks(epoch, commit, commit.blobIds(), retainedPacks, id -> true));
            }
            newPacks.forEach(id -> entry.addPackNames(id.toString()));
            crashPoints.reachPoint(Point.COMMIT_BEFORE_PUBLISH);
            if (!publishEntry(entry.build())) {
                checkEpoch(epoch);
            }
        }
        crashPoints.reachPoint(Point.COMMIT_PUBLISHED);
        AtomicFiles.syncPath(logDirectory);
        crashPoints.reachPoint(Point.COMMIT_DURABLE);
    }

    /** Returns those of {@code commits} that the log lacks, and throws unless they extend it. */
    private List<Commit> selectNewCommits(List<Commit> commits, boolean mayReplace) throws IOException {
        if (mayReplace
                && manifestIds.size() == 1
                && !manifestIds.contains(commits.get(0).manifestId())) {
            return commits;
        }
        List<BlobId> extendedIds = new ArrayList<>(manifestIds);
        List<Commit> newCommits = new ArrayList<>();
        for (Commit commit : commits) {
            if (CommitRules.extendsLog(commit, extendedIds)) {
                extendedIds.add(commit.manifestId());
                newCommits.add(commit);
            }
        }
        return newCommits;
    }

    @Override
    public synchronized int countCommits() throws IOException {
        readNewEntries();
        return manifestIds.size();
    }

    @Override
    public synchronized Commit readCommit(int round) throws IOException {
        if (round >= manifestIds.size()) {
            readNewEntries();
        }
        int index = entryIndexByRound.get(round);
        if (lastReadEntry == null || lastReadEntry.getIndex() != index) {
            lastReadEntry = readEntry(index);
        }
        int offset = round - lastReadEntry.getCommit().getRound();
        return Commit.fromRecord(offset == 0 ? lastReadEntry.getCommit() : lastReadEntry.getLaterCommits(offset - 1));
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        return packs.getBlobs().readBlob(id);
    }

    private synchronized void checkEpoch(long epoch) throws IOException {
        readNewEntries();
        CommitRules.checkEpoch(epoch, currentEpoch);
    }

    /** Returns false if another writer took the entry's index first. */
    private boolean publishEntry(LogEntry entry) throws IOException {
        boolean published =
                AtomicFiles.linkFile(getEntryFile(entry.getIndex()), ChecksummedFiles.encodeMessage(entry)::writeTo);
        if (published) {
            applyEntry(entry);
        }
        return published;
    }

    /** A missing file in the middle of the log must not be read as its end. */
    private synchronized void readWholeLog() throws IOException {
        long fileCount;
        try (Stream<Path> files = Files.list(logDirectory)) {
            fileCount = files.filter(file -> file.toString().endsWith(".entry")).count();
        }
        while (entryCount < fileCount) {
            applyEntry(readEntry(entryCount));
        }
    }

    private void readNewEntries() throws IOException {
        // Files.exists would also return false after an I/O error.
        while (!Files.notExists(getEntryFile(entryCount))) {
            applyEntry(readEntry(entryCount));
        }
    }

    private void applyEntry(LogEntry entry) {
        currentEpoch = entry.getEpoch();
        if (entry.hasCommit()) {
            if (entry.getCommit().getRound() == 0 && manifestIds.size() == 1) {
                replacedEntryIndexes.addAll(entryIndexByRound);
                manifestIds.clear();
                entryIndexByRound.clear();
            }
            for (CommitRecord commit : Iterables.concat(List.of(entry.getCommit()), entry.getLaterCommitsList())) {
                manifestIds.add(new BlobId(commit.getManifestId()));
                entryIndexByRound.add(entryCount);
            }
            entry.getPackNamesList().forEach(name -> retainedPacks.add(PackId.parseName(name)));
        }
        entryCount++;
    }

    private LogEntry readEntry(int index) throws IOException {
        LogEntry entry = ChecksummedFiles.readMessage(getEntryFile(index), LogEntry.parser());
        if (entry.getIndex() != index) {
            throw new IOException(getEntryFile(index) + " holds log entry " + entry.getIndex() + ", expected " + index);
        }
        return entry;
    }

    private Path getEntryFile(int index) {
        return logDirectory.resolve(String.format(Locale.ROOT, "%08d.entry", index));
    }
}
