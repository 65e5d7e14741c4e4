package io.roundpack.store;

import java.io.IOException;

/** A blob is missing or unreadable, or its content does not hash to its id. The message names the blob and its location. */
public final class BlobUnavailableException extends IOException {
    private BlobUnavailableException(BlobId blobId, String problem) {
        super("Blob " + blobId + " " + problem);
    }

    public static BlobUnavailableException forMissingBlob(BlobId blobId, Object location) {
        return new BlobUnavailableException(blobId, "is missing from " + location);
    }

    /** Returns whether a {@link PackReadException} has hidden the blob, so that a later read may succeed. */
    public boolean mayBeTransient() {
        return getCause() instanceof PackReadException;
    }

    public static BlobUnavailableException forUnreadableBlob(BlobId blobId, Object location, IOException cause) {
        BlobUnavailableException failure = new BlobUnavailableException(
                blobId, "is damaged or unreadable in " + location + ": " + cause.getMessage());
        failure.initCause(cause);
        return failure;
    }

    public static BlobUnavailableException forDamagedBlob(BlobId blobId, Object location) {
        return new BlobUnavailableException(blobId, "is damaged in " + location + ": its checksum does not match");
    }
}
