package io.roundpack.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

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

    <T> T parseContent(PackParser<T> parser) throws IOException {
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            long packBytes = Math.max(0, Math.min(maxLength, input.length() - offset));
            PackIndex.RangeReader reader = (rangeOffset, rangeLength) -> {
                PackIndex.checkRange(rangeOffset, rangeLength, packBytes, file);
                byte[] range = new byte[Math.toIntExact(rangeLength)];
                input.seek(offset + rangeOffset);
                input.readFully(range);
                return UnsafeByteOperations.unsafeWrap(range);
            };
            return parser.parsePack(reader, packBytes);
        }
    }
}
