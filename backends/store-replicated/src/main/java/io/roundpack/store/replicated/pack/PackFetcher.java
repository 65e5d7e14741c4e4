package io.roundpack.store.replicated.pack;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.PackContent;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores the packs that this master lacks, or has damaged copies of, from the other masters. */
public final class PackFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackFetcher.class);

    private final PackStore store;
    private final PackReplicator replicator;
    private final Members members;
    private final Consumer<IOException> writeFailureHandler;
    private final AtomicLong fetchedPackCount = new AtomicLong();

    /**
     * @param remaining the requests that no master has served
     * @param errorByPeer the masters that failed to answer one of these, and so may have its pack
     */
    record Result(List<FetchPackRequest> remaining, Map<Peer, IOException> errorByPeer) {
        String describeErrors() {
            return errorByPeer.entrySet().stream()
                    .map(error -> "cannot fetch from " + error.getKey() + ": "
                            + error.getValue().getMessage())
                    .collect(Collectors.joining("; "));
        }
    }

    public PackFetcher(
            PackStore store, PackReplicator replicator, Members members, Consumer<IOException> writeFailureHandler) {
        this.writeFailureHandler = writeFailureHandler;
        this.store = store;
        this.replicator = replicator;
        this.members = members;
    }

    public long getFetchedPackCount() {
        return fetchedPackCount.get();
    }

    /** Reads a blob from another master if the local copy is missing or damaged, even if this one cannot store its pack. */
    public ByteString readBlob(long runNumber, BlobId id) throws IOException {
        List<RunPack> receivedPacks = new ArrayList<>();
        try {
            return restoreBlob(runNumber, id, receivedPacks::add);
        } catch (IOException e) {
            if (receivedPacks.isEmpty() || e instanceof InterruptedIOException) {
                throw e;
            }
            return receivedPacks.get(0).pack().readBlob(id);
        }
    }

    /** Reads a pack from another master if the local copy is missing or damaged. Returns empty if no master sends it. */
    public Optional<RunPack> readPack(PackKey key) throws InterruptedIOException {
        try {
            return Optional.of(new RunPack(
                    key.runNumber(),
                    store.getReadWatchdog().watchReads(() -> store.readPack(key.runNumber(), key.id()))));
        } catch (IOException localError) {
            List<RunPack> receivedPacks = new ArrayList<>();
            try {
                var unused = restorePacks(List.of(key.toRequest(Rpc.MAX_MESSAGE_BYTES)), receivedPacks::add);
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                LOGGER.warn("Cannot store pack {}: {}", key.id(), e.toString());
            }
            return receivedPacks.stream().findFirst();
        }
    }

    /** Returns once this master holds an intact copy of the blob. */
    public void restoreBlob(long runNumber, BlobId id) throws IOException {
        restoreBlob(runNumber, id, pack -> {});
    }

    @CanIgnoreReturnValue
    private ByteString restoreBlob(long runNumber, BlobId id, Consumer<RunPack> packObserver) throws IOException {
        try {
            return readLocalBlob(runNumber, id);
        } catch (BlobUnavailableException e) {
            FetchPackRequest request = FetchPackRequest.newBuilder()
                    .setRunNumber(runNumber)
                    .setBlobId(id.bytes())
                    .build();
            Result result = restorePacks(List.of(request), packObserver);
            if (!result.remaining().isEmpty()) {
                store.getBlobs(runNumber).findPacks(id).forEach(packId -> store.checkPack(runNumber, packId));
                if (!result.errorByPeer().isEmpty()) {
                    throw new IOException(e + "; " + result.describeErrors(), e);
                }
                throw store.findSegmentError()
                        .map(error -> BlobUnavailableException.forUnreadableBlob(id, "a segment", error))
                        .orElse(e);
            }
            LOGGER.warn("Repaired from another master: {}", e.getMessage());
            return readLocalBlob(runNumber, id);
        }
    }

    private ByteString readLocalBlob(long runNumber, BlobId id) throws IOException {
        return store.getReadWatchdog()
                .watchReads(() -> store.getBlobs(runNumber).readBlob(id));
    }

    /**
     * Fetches the packs concurrently, and those above the {@code max_bytes} of their requests one at a time. Fails only if
     * this master cannot store one.
     */
    Result restorePacks(List<FetchPackRequest> requests) throws IOException {
        return restorePacks(requests, pack -> {});
    }

    private Result restorePacks(List<FetchPackRequest> requests, Consumer<RunPack> packObserver) throws IOException {
        // Responsive peers come first: a call to a silent one takes the whole timeout.
        List<Peer> orderedPeers = new ArrayList<>();
        members.getPeers().forEach(peer -> orderedPeers.add(peer.isResponsive() ? 0 : orderedPeers.size(), peer));
        List<FetchPackRequest> remaining = requests;
        List<Future<Boolean>> writes = new ArrayList<>();
        Map<Peer, IOException> errorByPeer = new LinkedHashMap<>();
        for (Peer peer : orderedPeers) {
            List<Future<Optional<PackContent>>> replies = List.copyOf(Lists.transform(remaining, peer::fetchPack));
            List<FetchPackRequest> unanswered = new ArrayList<>();
            for (int index = 0; index < replies.size(); index++) {
                FetchPackRequest request = remaining.get(index);
                Optional<RunPack> pack = Optional.empty();
                try {
                    pack = receivePack(peer, request, replies.get(index), !errorByPeer.containsKey(peer));
                } catch (IOException e) {
                    errorByPeer.putIfAbsent(peer, e);
                }
                if (pack.isEmpty()) {
                    unanswered.add(request);
                    continue;
                }
                // Counted before the write, after which another thread can read the pack.
                fetchedPackCount.incrementAndGet();
                packObserver.accept(pack.get());
                Future<Boolean> write = replicator.writeLocally(pack.get());
                writes.add(write);
                if (pack.get().getByteCount() > request.getMaxBytes()) {
                    awaitWrite(write);
                }
            }
            remaining = unanswered;
        }
        for (Future<Boolean> write : writes) {
            awaitWrite(write);
        }
        return new Result(remaining, remaining.isEmpty() ? Map.of() : errorByPeer);
    }

    private void awaitWrite(Future<Boolean> write) throws IOException {
        try {
            Waiting.awaitResult(write);
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            writeFailureHandler.accept(e);
            throw e;
        }
    }

    /** @param mayRepeat whether to request a large pack again. Each call to a failing peer could take its whole timeout */
    private static Optional<RunPack> receivePack(
            Peer peer, FetchPackRequest request, Future<Optional<PackContent>> firstReply, boolean mayRepeat)
            throws IOException {
        Optional<PackContent> reply = Waiting.awaitResult(firstReply);
        if (reply.filter(PackContent::getExceedsMaxBytes).isPresent()) {
            reply = mayRepeat
                    ? Waiting.awaitResult(
                            peer.fetchPack(request.toBuilder().clearMaxBytes().build()))
                    : Optional.empty();
        }
        return reply.isEmpty() ? Optional.empty() : Optional.of(RunPack.fromMessage(reply.get(), peer));
    }
}
