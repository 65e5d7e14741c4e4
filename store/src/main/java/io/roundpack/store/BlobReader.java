package io.roundpack.store;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** Reads blobs by id. Implementations are thread-safe. */
@FunctionalInterface
public interface BlobReader {
    /**
     * Returns content that has been checked against {@code id}.
     *
     * @throws BlobUnavailableException if the blob is missing or damaged, and no replica can supply it
     */
    ByteString readBlob(BlobId id) throws IOException;
}
