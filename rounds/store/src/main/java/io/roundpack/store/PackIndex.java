package io.roundpack.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of the index at the start of a pack: the blob count, then the id, offset and length of each blob in
 * ascending order of id. Numbers are 32-bit and big-endian; offsets count from the start of the pack.
 */
final class PackIndex {
    private static final int HEADER_BYTES = Integer.BYTES;
    private static final int ENTRY_BYTES = BlobId.BYTE_COUNT + 2 * Integer.BYTES;

    record Entry(BlobId blobId, int offset, int length) {}

    /** Random access to a pack in memory or in a file. */
    @FunctionalInterface
    interface RangeReader {
        /** Fails with an {@link IOException} unless the whole range lies inside the pack. */
        ByteString readRange(long offset, long length) throws IOException;
    }

    private PackIndex() {}

    static ByteString encodeIndex(List<Blob> sortedBlobs) {
        int offset = Math.toIntExact(getEntryOffset(sortedBlobs.size()));
        ByteBuffer index = ByteBuffer.allocate(offset).putInt(sortedBlobs.size());
        for (Blob blob : sortedBlobs) {
            blob.id().bytes().copyTo(index);
            index.putInt(offset).putInt(blob.content().size());
            offset = Math.addExact(offset, blob.content().size());
        }
        return UnsafeByteOperations.unsafeWrap(index.flip());
    }

    /** Reads the whole index and checks it against {@code packId}. */
    static List<Entry> readEntries(PackId packId, RangeReader pack, Object source) throws IOException {
        int blobCount = pack.readRange(0, HEADER_BYTES).asReadOnlyByteBuffer().getInt();
        ByteString index = pack.readRange(0, getEntryOffset(blobCount));
        if (!BlobId.hashContent(index).equals(packId.indexHash())) {
            throw new IOException(source + " is damaged: the checksum of its index does not match");
        }
        ByteBuffer buffer = index.substring(HEADER_BYTES).asReadOnlyByteBuffer();
        List<Entry> entries = new ArrayList<>(blobCount);
        while (buffer.hasRemaining()) {
            entries.add(decodeEntry(buffer));
        }
        return entries;
    }

    /** Reads one entry without a check. A damaged entry leads to content that fails the blob's own checksum. */
    static Entry readEntry(RangeReader pack, int entryIndex) throws IOException {
        return decodeEntry(
                pack.readRange(getEntryOffset(entryIndex), ENTRY_BYTES).asReadOnlyByteBuffer());
    }

    /** Returns the length of the index that may start at {@code offset}, or zero. Its first blob directly follows an index. */
    static int measureIndex(ByteBuffer bytes, int offset) {
        int remainingBytes = bytes.limit() - offset;
        if (remainingBytes < getEntryOffset(1)) {
            return 0;
        }
        int blobCount = bytes.getInt(offset);
        int firstBlobOffset = bytes.getInt(offset + HEADER_BYTES + BlobId.BYTE_COUNT);
        return blobCount > 0 && firstBlobOffset == getEntryOffset(blobCount) && firstBlobOffset <= remainingBytes
                ? firstBlobOffset
                : 0;
    }

    static void checkRange(long offset, long length, long packBytes, Object source) throws IOException {
        if (offset < 0 || length < 0 || offset + length > packBytes) {
            throw new IOException("%s is truncated or damaged: it has %d bytes, expected %d bytes at offset %d"
                    .formatted(source, packBytes, length, offset));
        }
    }

    private static Entry decodeEntry(ByteBuffer buffer) {
        return new Entry(new BlobId(ByteString.copyFrom(buffer, BlobId.BYTE_COUNT)), buffer.getInt(), buffer.getInt());
    }

    private static long getEntryOffset(int entryIndex) {
        return HEADER_BYTES + (long) entryIndex * ENTRY_BYTES;
    }
}
