package io.roundpack.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;

/** Finds blobs in the packs of one run. Thread-safe; the source may gain packs at any time. */
public final class BlobIndex implements BlobReader {
    /** The packs of one run. Its text form names their storage in error messages. */
    public interface PackSource {
        Collection<PackId> listPacks() throws IOException;

        PackLocation locatePack(PackId id) throws IOException;
    }

    private final PackSource source;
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

    public BlobIndex(PackSource source) {
        this.source = source;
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

    /**
     * Returns the packs of {@code epoch} that hold {@code blobIds}, except for {@code retainedPacks}.
     *
     * @param blobIds blobs that {@code commit} names
     * @param isDurable whether a pack of {@code epoch} has been written completely
     * @throws WriteRejectedException if one of {@code blobIds} is in none of these packs
     */
    public Set<PackId> selectPacks(
            long epoch, Commit commit, List<BlobId> blobIds, Set<PackId> retainedPacks, Predicate<PackId> isDurable)
            throws IOException {
        Predicate<PackId> isEligible = id -> (id.epoch() == epoch && isDurable.test(id)) || retainedPacks.contains(id);
        Set<PackId> selectedPacks = new LinkedHashSet<>();
        for (BlobId blobId : blobIds) {
            Optional<PackId> packId = findIndexedPack(blobId, isEligible);
            if (packId.isEmpty()) {
                indexNewPacks();
                packId = findIndexedPack(blobId, isEligible);
            }
            selectedPacks.add(packId.orElseThrow(() -> CommitRules.rejectMissingBlob(commit, blobId, epoch)));
        }
        selectedPacks.removeIf(retainedPacks::contains);
        return selectedPacks;
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        if (findIndexedPack(id, packId -> true).isEmpty()) {
            indexNewPacks();
        }
        try {
            return readIndexedBlob(id, Map.of());
        } catch (BlobUnavailableException e) {
            // Another pack may hold an intact copy.
            return readIndexedBlob(id, indexNewPacks());
        }
    }

    synchronized void indexPack(PackId id) throws IOException {
        if (indexedPacks.stream().noneMatch(pack -> pack.id.equals(id))) {
            PackLocation location = source.locatePack(id);
            indexedPacks.addFirst(new IndexedPack(
                    id, location.parseContent((pack, packBytes) -> PackIndex.readEntries(id, pack, location.file()))));
        }
    }

    void removePack(PackId id) {
        indexedPacks.removeIf(pack -> pack.id.equals(id));
    }

    private Optional<PackId> findIndexedPack(BlobId blobId, Predicate<PackId> isEligible) {
        long prefix = getPrefix(blobId);
        for (IndexedPack pack : indexedPacks) {
            if (pack.findEntry(prefix) >= 0 && isEligible.test(pack.id)) {
                return Optional.of(pack.id);
            }
        }
        return Optional.empty();
    }

    private ByteString readIndexedBlob(BlobId id, Map<PackId, IOException> indexErrors)
            throws BlobUnavailableException {
        long prefix = getPrefix(id);
        List<BlobUnavailableException> failures = new ArrayList<>();
        for (IndexedPack indexedPack : indexedPacks) {
            int entryIndex = indexedPack.findEntry(prefix);
            if (entryIndex < 0) {
                continue;
            }
            Object storage = source;
            try {
                PackLocation location = source.locatePack(indexedPack.id);
                storage = "pack " + indexedPack.id + " of " + location.file();
                ByteString content = location.parseContent((pack, packBytes) -> {
                    PackIndex.Entry entry = PackIndex.readEntry(pack, entryIndex);
                    return pack.readRange(entry.offset(), entry.length());
                });
                return Blob.verifyContent(id, content, storage).content();
            } catch (BlobUnavailableException e) {
                failures.add(e);
            } catch (IOException e) {
                failures.add(BlobUnavailableException.forUnreadableBlob(id, storage, e));
            }
        }
        List<String> storages = new ArrayList<>(List.of(source.toString()));
        indexErrors.forEach((packId, error) -> {
            storages.add("pack " + packId + ": " + error.getMessage());
            if (error instanceof PackReadException) {
                failures.add(BlobUnavailableException.forUnreadableBlob(id, "pack " + packId, error));
            }
        });
        throw failures.stream()
                .max(Comparator.comparing(BlobUnavailableException::mayBeTransient))
                .orElseGet(() -> BlobUnavailableException.forMissingBlob(id, String.join("; ", storages)));
    }

    /** Indexes the packs that this object has not seen, and returns the error of each one that is unreadable. */
    private synchronized Map<PackId, IOException> indexNewPacks() throws IOException {
        Set<PackId> newPacks = new HashSet<>(source.listPacks());
        indexedPacks.forEach(pack -> newPacks.remove(pack.id));
        Map<PackId, IOException> errors = new HashMap<>();
        for (PackId id : newPacks) {
            try {
                indexPack(id);
            } catch (IOException e) {
                errors.put(id, e);
            }
        }
        return errors;
    }

    /** Flips the sign bit, so that the signed order of prefixes equals the unsigned order of ids. */
    private static long getPrefix(BlobId id) {
        return id.bytes().asReadOnlyByteBuffer().getLong() ^ Long.MIN_VALUE;
    }
}
