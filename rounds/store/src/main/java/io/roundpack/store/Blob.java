package io.roundpack.store;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Immutable content together with its id. Every factory hashes the content, so the two always match. */
public final class Blob {
    private final BlobId id;
    private final ByteString content;

    private Blob(ByteString content) {
        this.id = BlobId.hashContent(content);
        this.content = content;
    }

    public static Blob of(ByteString content) {
        return new Blob(content);
    }

    /**
     * Checks content that was read from a disk or the network against {@code expectedId}.
     *
     * @param source the file or peer that supplied {@code content}, for the error message
     */
    public static Blob verifyContent(BlobId expectedId, ByteString content, Object source)
            throws BlobUnavailableException {
        Blob blob = new Blob(content);
        if (!blob.id.equals(expectedId)) {
            throw BlobUnavailableException.forDamagedBlob(expectedId, source);
        }
        return blob;
    }

    public BlobId id() {
        return id;
    }

    public ByteString content() {
        return content;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Blob blob && id.equals(blob.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return id + " (" + content.size() + " bytes)";
    }
}
