package io.roundpack.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The bytes of a file that hold one pack.
 *
 * @param maxLength the pack ends after this many bytes, or at the end of the file if that comes first
 */
public record PackLocation(Path file, long offset, int maxLength) {
    /** Reads a part of an open pack. */
    @FunctionalInterface
    interface PackParser<T> {
        T parsePack(PackIndex.RangeReader pack, long packBytes) throws IOException;
    }

    @FunctionalInterface
    private interface FileCall<T> {
        T accessFile() throws IOException;
    }

    public static PackLocation ofFile(Path file) {
        return new PackLocation(file, 0, Integer.MAX_VALUE);
    }

    /** Reads the whole pack and checks every byte of it. */
    public Pack readPack(PackId id) throws IOException {
        return Pack.verifyContent(id, readContent(), file);
    }

    /** Reads the whole pack without a check. */
    public ByteString readContent() throws IOException {
        return parseContent((pack, packBytes) -> pack.readRange(0, packBytes));
    }

    /** Searches these bytes for packs, and returns the intact ones by the hash of their index. */
    public Map<BlobId, PackLocation> findIntactPacks() throws IOException {
        ByteString content = readContent();
        ByteBuffer bytes = content.asReadOnlyByteBuffer();
        Map<BlobId, PackLocation> locationByIndexHash = new HashMap<>();
        for (int start = 0; start < content.size(); ) {
            int packBytes = 0;
            int indexBytes = PackIndex.measureIndex(bytes, start);
            if (indexBytes > 0) {
                BlobId indexHash = BlobId.hashContent(content.substring(start, start + indexBytes));
                packBytes = Pack.measureIntactPack(indexHash, content.substring(start));
                if (packBytes > 0) {
                    locationByIndexHash.put(indexHash, new PackLocation(file, offset + start, packBytes));
                }
            }
            start += Math.max(1, packBytes);
        }
        return locationByIndexHash;
    }

    <T> T parseContent(PackParser<T> parser) throws IOException {
        try (RandomAccessFile input = callFile(() -> new RandomAccessFile(file.toFile(), "r"))) {
            long packBytes = Math.max(0, Math.min(maxLength, callFile(input::length) - offset));
            PackIndex.RangeReader reader = (rangeOffset, rangeLength) -> {
                PackIndex.checkRange(rangeOffset, rangeLength, packBytes, file);
                byte[] range = new byte[Math.toIntExact(rangeLength)];
                return callFile(() -> {
                    input.seek(offset + rangeOffset);
                    input.readFully(range);
                    return UnsafeByteOperations.unsafeWrap(range);
                });
            };
            return parser.parsePack(reader, packBytes);
        }
    }

    private <T> T callFile(FileCall<T> call) throws IOException {
        try {
            return call.accessFile();
        } catch (IOException e) {
            throw Files.notExists(file) ? e : new PackReadException(file, e);
        }
    }
}
