package io.roundpack.store.replicated.catalog;

import com.google.protobuf.ByteString;
import io.roundpack.store.BlobId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A run in the catalog.
 *
 * @param attachmentIds the blobs given at creation, in their order; the run's store reads them
 * @param closeReason empty while the run is open
 * @param remainingTime the time until the deadline; negative after it
 * @param timeSinceClose zero while the run is open
 */
public record RunInfo(
        String runId,
        ByteString metadata,
        List<BlobId> attachmentIds,
        Optional<String> closeReason,
        Duration remainingTime,
        Duration timeSinceClose,
        int commitCount) {
    public boolean isOpen() {
        return closeReason.isEmpty();
    }
}
