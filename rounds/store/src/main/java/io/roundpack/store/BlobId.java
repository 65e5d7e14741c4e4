package io.roundpack.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HexFormat;

/** The SHA-256 hash of a blob's content. Ids are ordered as unsigned byte strings. */
public record BlobId(ByteString bytes) implements Comparable<BlobId> {
    public static final int BYTE_COUNT = 32;

    public BlobId {
        checkArgument(bytes.size() == BYTE_COUNT, "A blob id has %s bytes, expected %s", bytes.size(), BYTE_COUNT);
    }

    /** Returns the id of a blob that holds {@code content}. */
    public static BlobId hashContent(ByteString content) {
        Hasher hasher = Hashing.sha256().newHasher();
        content.asReadOnlyByteBufferList().forEach(hasher::putBytes);
        return new BlobId(ByteString.copyFrom(hasher.hash().asBytes()));
    }

    /** The inverse of {@link #toString}. */
    public static BlobId parseHex(String hex) {
        return new BlobId(ByteString.copyFrom(HexFormat.of().parseHex(hex)));
    }

    @Override
    public int compareTo(BlobId other) {
        return ByteString.unsignedLexicographicalComparator().compare(bytes, other.bytes);
    }

    /** Returns 64 lower-case hexadecimal digits. */
    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }
}
