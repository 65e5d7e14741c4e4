package io.roundpack.store.replicated;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.PackContent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores the packs that this master lacks, or has damaged copies of, from the other masters. */
final class PackFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackFetcher.class);

    private final PackStore store;
    private final PackReplicator replicator;
    private final List<Peer> peers;
    private final AtomicLong fetchedPackCount = new AtomicLong();

    PackFetcher(PackStore store, PackReplicator replicator, List<Peer> peers) {
        this.store = store;
        this.replicator = replicator;
        this.peers = peers;
    }

    long getFetchedPackCount() {
        return fetchedPackCount.get();
    }

    /** Reads a blob, and first restores its pack if the local copy is missing or damaged. */
    ByteString readBlob(long runNumber, BlobId id) throws IOException {
        try {
            return store.getBlobs(runNumber).readBlob(id);
        } catch (BlobUnavailableException e) {
            FetchPackRequest request = FetchPackRequest.newBuilder()
                    .setRunNumber(runNumber)
                    .setBlobId(id.bytes())
                    .build();
            if (!restorePacks(List.of(request), e.toString()).isEmpty()) {
                throw e;
            }
            LOGGER.warn("Repaired from another master: {}", e.getMessage());
            return store.getBlobs(runNumber).readBlob(id);
        }
    }

    /**
     * Fetches the packs concurrently. Returns the requests for which each other master answers that it has no intact
     * copy, and fails if one that may have such a pack does not answer.
     */
    List<FetchPackRequest> restorePacks(List<FetchPackRequest> requests, String localProblem) throws IOException {
        // Responsive peers come first: a call to a silent one takes the whole timeout.
        List<Peer> orderedPeers = new ArrayList<>();
        peers.forEach(peer -> orderedPeers.add(peer.isResponsive() ? 0 : orderedPeers.size(), peer));
        List<FetchPackRequest> remaining = requests;
        List<Future<Boolean>> writes = new ArrayList<>();
        IOException peerError = null;
        for (Peer peer : orderedPeers) {
            List<Future<Optional<PackContent>>> replies = List.copyOf(Lists.transform(remaining, peer::fetchPack));
            List<FetchPackRequest> unanswered = new ArrayList<>();
            for (int index = 0; index < replies.size(); index++) {
                try {
                    Optional<PackContent> reply = Waiting.awaitResult(replies.get(index));
                    if (reply.isPresent()) {
                        writes.add(replicator.writeLocally(RunPack.fromMessage(reply.get(), peer)));
                        continue;
                    }
                } catch (IOException e) {
                    peerError =
                            new IOException(localProblem + "; cannot fetch it from " + peer + ": " + e.getMessage(), e);
                }
                unanswered.add(remaining.get(index));
            }
            remaining = unanswered;
        }
        for (Future<Boolean> write : writes) {
            Waiting.awaitResult(write);
            fetchedPackCount.incrementAndGet();
        }
        if (peerError != null && !remaining.isEmpty()) {
            throw peerError;
        }
        return remaining;
    }
}
