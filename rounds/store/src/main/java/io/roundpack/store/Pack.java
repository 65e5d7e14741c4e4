package io.roundpack.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * A batch of blobs encoded as one byte string: a {@link PackIndex}, then the contents. The pack is the unit of
 * replication, repair and collection (journal/store-layout.md). Every instance has valid checksums.
 */
public final class Pack {
    /** Larger batches are split, which bounds the memory and the time of one transfer. A blob is never split. */
    private static final int TARGET_BYTES = 4 << 20;

    private final PackId id;
    private final ByteString content;

    private Pack(PackId id, ByteString content) {
        this.id = id;
        this.content = content;
    }

    /** Equal arguments give equal packs in any order of {@code blobs}, so a repeated write stores nothing new. */
    public static List<Pack> buildPacks(long epoch, Collection<Blob> blobs) {
        List<Blob> sortedBlobs =
                blobs.stream().distinct().sorted(Comparator.comparing(Blob::id)).toList();
        List<Pack> packs = new ArrayList<>();
        int start = 0;
        long byteCount = 0;
        for (int end = 1; end <= sortedBlobs.size(); end++) {
            byteCount += sortedBlobs.get(end - 1).content().size();
            if (byteCount >= TARGET_BYTES || end == sortedBlobs.size()) {
                packs.add(buildPack(epoch, sortedBlobs.subList(start, end)));
                start = end;
                byteCount = 0;
            }
        }
        return packs;
    }

    /** Checks the index and every blob of {@code content}, which came from the file or peer {@code source}. */
    public static Pack verifyContent(PackId id, ByteString content, Object source) throws IOException {
        PackIndex.RangeReader reader = createReader(content, source);
        for (PackIndex.Entry entry : PackIndex.readEntries(id, reader, source)) {
            Blob.verifyContent(entry.blobId(), reader.readRange(entry.offset(), entry.length()), source);
        }
        return new Pack(id, content);
    }

    /** Returns the length of the pack at the start of {@code bytes}, or zero if it is incomplete or damaged. */
    static int measureIntactPack(BlobId indexHash, ByteString bytes) {
        // The content of a pack does not depend on its epoch.
        PackId id = new PackId(/* epoch= */ 1, indexHash);
        try {
            var unused = verifyContent(id, bytes, id);
            return PackIndex.readEntries(id, createReader(bytes, id), id).stream()
                    .mapToInt(entry -> entry.offset() + entry.length())
                    .max()
                    .orElse(0);
        } catch (IOException e) {
            return 0;
        }
    }

    public List<BlobId> listBlobIds() throws IOException {
        return PackIndex.readEntries(id, createReader(content, id), id).stream()
                .map(PackIndex.Entry::blobId)
                .toList();
    }

    public ByteString readBlob(BlobId blobId) throws IOException {
        PackIndex.RangeReader reader = createReader(content, id);
        for (PackIndex.Entry entry : PackIndex.readEntries(id, reader, id)) {
            if (entry.blobId().equals(blobId)) {
                return reader.readRange(entry.offset(), entry.length());
            }
        }
        throw BlobUnavailableException.forMissingBlob(blobId, "pack " + id);
    }

    private static PackIndex.RangeReader createReader(ByteString content, Object source) {
        return (offset, length) -> {
            PackIndex.checkRange(offset, length, content.size(), source);
            return content.substring((int) offset, (int) (offset + length));
        };
    }

    private static Pack buildPack(long epoch, List<Blob> sortedBlobs) {
        ByteString index = PackIndex.encodeIndex(sortedBlobs);
        ByteString contents =
                ByteString.copyFrom(sortedBlobs.stream().map(Blob::content).toList());
        return new Pack(new PackId(epoch, BlobId.hashContent(index)), index.concat(contents));
    }

    public PackId id() {
        return id;
    }

    public ByteString content() {
        return content;
    }
}
