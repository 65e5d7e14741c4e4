package io.roundpack.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads blobs by id. Implementations are thread-safe. */
@FunctionalInterface
public interface BlobReader {
    /**
     * Returns content that has been checked against {@code id}.
     *
     * @throws BlobUnavailableException if the blob is missing or damaged, and no replica can supply it
     */
    ByteString readBlob(BlobId id) throws IOException;

    /** Reads all of {@code ids}, in order. A remote reader overrides this method to save round trips. */
    default List<Blob> readBlobs(List<BlobId> ids) throws IOException {
        List<Blob> blobs = new ArrayList<>(ids.size());
        for (BlobId id : ids) {
            blobs.add(Blob.of(readBlob(id)));
        }
        return blobs;
    }
}
