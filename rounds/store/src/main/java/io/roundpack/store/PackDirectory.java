package io.roundpack.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The pack files of one run. Thread-safe; other processes may add packs at any time. */
public final class PackDirectory implements BlobReader {
    private final Path directory;
    /** Newest first, since a driver mostly reads what it has just written. */
    private final Deque<IndexedPack> indexedPacks = new ConcurrentLinkedDeque<>();

    /** Keeps only the first 8 bytes of each blob id in memory; the rest of the index stays in the file. */
    private static final class IndexedPack {
        private final PackId id;
        private final long[] sortedPrefixes;

        IndexedPack(PackId id, List<PackIndex.Entry> entries) {
            this.id = id;
            this.sortedPrefixes = entries.stream()
                    .mapToLong(entry -> getPrefix(entry.blobId()))
                    .toArray();
        }

        int findEntry(long prefix) {
            return Arrays.binarySearch(sortedPrefixes, prefix);
        }
    }

    /** The first write creates {@code directory}. */
    public PackDirectory(Path directory) {
        this.directory = directory;
    }

    /** Stores {@code pack} durably, replacing a copy that may be damaged. */
    public void writePack(Pack pack) throws IOException {
        AtomicFiles.createDirectories(directory);
        AtomicFiles.writeFile(getFile(pack.id()), pack.content());
        indexPack(pack.id());
    }

    /** Reads a whole pack and checks every byte of it. */
    public Pack readPack(PackId id) throws IOException {
        Path file = getFile(id);
        return Pack.verifyContent(id, UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file)), file);
    }

    public List<PackId> listPacks() throws IOException {
        return listFileNames(PackId::isPackName).stream().map(PackId::parseName).toList();
    }

    /** Returns the packs whose index lists {@code blobId}. */
    public List<PackId> findPacks(BlobId blobId) throws IOException {
        indexNewPacks();
        long prefix = getPrefix(blobId);
        return indexedPacks.stream()
                .filter(pack -> pack.findEntry(prefix) >= 0)
                .map(pack -> pack.id)
                .toList();
    }

    /** Deletes the packs of epochs before {@code currentEpoch} that no commit retains. */
    public void collectPacks(long currentEpoch, Set<PackId> retainedPacks) throws IOException {
        for (PackId id : listPacks()) {
            if (id.epoch() < currentEpoch && !retainedPacks.contains(id)) {
                indexedPacks.removeIf(pack -> pack.id.equals(id));
                Files.deleteIfExists(getFile(id));
            }
        }
    }

    /** Deletes what interrupted writes left behind. A write that is in progress fails. */
    public void deleteTemporaryFiles() throws IOException {
        for (String name : listFileNames(candidate -> candidate.endsWith(AtomicFiles.TEMPORARY_SUFFIX))) {
            Files.deleteIfExists(directory.resolve(name));
        }
    }

    /**
     * Returns the packs of {@code epoch} that {@code commit} needs in addition to {@code retainedPacks}.
     *
     * @param isDurable whether a pack of {@code epoch} has been written completely
     * @throws WriteRejectedException if a blob of {@code commit} is in none of these packs
     */
    public Set<PackId> selectPacks(long epoch, Commit commit, Set<PackId> retainedPacks, Predicate<PackId> isDurable)
            throws IOException {
        Predicate<PackId> isEligible = id -> (id.epoch() == epoch && isDurable.test(id)) || retainedPacks.contains(id);
        Set<PackId> selectedPacks = new LinkedHashSet<>();
        for (BlobId blobId : commit.blobIds()) {
            if (!selectPack(blobId, isEligible, selectedPacks)) {
                indexNewPacks();
                if (!selectPack(blobId, isEligible, selectedPacks)) {
                    throw CommitRules.rejectMissingBlob(commit, blobId, epoch);
                }
            }
        }
        selectedPacks.removeIf(retainedPacks::contains);
        return selectedPacks;
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        try {
            return readIndexedBlob(id, List.of());
        } catch (BlobUnavailableException e) {
            return readIndexedBlob(id, indexNewPacks());
        }
    }

    private boolean selectPack(BlobId blobId, Predicate<PackId> isEligible, Set<PackId> selectedPacks) {
        long prefix = getPrefix(blobId);
        for (IndexedPack pack : indexedPacks) {
            if (pack.findEntry(prefix) >= 0 && isEligible.test(pack.id)) {
                selectedPacks.add(pack.id);
                return true;
            }
        }
        return false;
    }

    private ByteString readIndexedBlob(BlobId id, List<String> indexErrors) throws BlobUnavailableException {
        long prefix = getPrefix(id);
        BlobUnavailableException damage = null;
        for (IndexedPack pack : indexedPacks) {
            int entryIndex = pack.findEntry(prefix);
            if (entryIndex < 0) {
                continue;
            }
            Path file = getFile(pack.id);
            try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
                PackIndex.RangeReader reader = createReader(input, file);
                PackIndex.Entry entry = PackIndex.readEntry(reader, entryIndex);
                return Blob.verifyContent(id, reader.readRange(entry.offset(), entry.length()), file)
                        .content();
            } catch (IOException e) {
                damage = BlobUnavailableException.forDamagedBlob(id, file);
                damage.addSuppressed(e);
            }
        }
        if (damage != null) {
            throw damage;
        }
        throw BlobUnavailableException.forMissingBlob(
                id, indexErrors.isEmpty() ? directory : directory + "; " + String.join("; ", indexErrors));
    }

    /** Indexes the files that this object has not seen, and returns a message for each one that is unreadable. */
    private synchronized List<String> indexNewPacks() throws IOException {
        Set<PackId> newPacks = new HashSet<>(listPacks());
        indexedPacks.forEach(pack -> newPacks.remove(pack.id));
        List<String> errors = new ArrayList<>();
        for (PackId id : newPacks) {
            try {
                indexPack(id);
            } catch (IOException e) {
                errors.add(e.getMessage());
            }
        }
        return errors;
    }

    private synchronized void indexPack(PackId id) throws IOException {
        if (indexedPacks.stream().anyMatch(pack -> pack.id.equals(id))) {
            return;
        }
        Path file = getFile(id);
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            indexedPacks.addFirst(new IndexedPack(id, PackIndex.readEntries(id, createReader(input, file), file)));
        }
    }

    private List<String> listFileNames(Predicate<String> filter) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(filter)
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    private Path getFile(PackId id) {
        return directory.resolve(id.toString());
    }

    private static PackIndex.RangeReader createReader(RandomAccessFile input, Path file) throws IOException {
        long fileBytes = input.length();
        return (offset, length) -> {
            PackIndex.checkRange(offset, length, fileBytes, file);
            byte[] range = new byte[Math.toIntExact(length)];
            input.seek(offset);
            input.readFully(range);
            return UnsafeByteOperations.unsafeWrap(range);
        };
    }

    /** Flips the sign bit, so that the signed order of prefixes equals the unsigned order of ids. */
    private static long getPrefix(BlobId id) {
        return id.bytes().asReadOnlyByteBuffer().getLong() ^ Long.MIN_VALUE;
    }
}
