package io.roundpack.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.Pack;
import io.roundpack.store.PackDirectory;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.PackContent;
import io.roundpack.store.replicated.proto.PutPackReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves packs between this master's disk and the other masters. */
final class PackReplicator {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackReplicator.class);
    private static final long LOCAL_WRITE_TIMEOUT_SECONDS = 5;

    private final DataDirectory directory;
    private final List<Peer> peers;
    private final AtomicLong fetchedPackCount = new AtomicLong();

    /** Ends the leadership if the leader's disk fails or hangs on a pack that another master has stored. */
    private record DiskWatchdog(RaftNode leader, CompletableFuture<Pack> localWrite)
            implements FutureCallback<PutPackReply> {
        @Override
        public void onSuccess(@Nullable PutPackReply reply) {
            localWrite.orTimeout(LOCAL_WRITE_TIMEOUT_SECONDS, SECONDS).exceptionally(error -> {
                leader.recordFailure(
                        error instanceof TimeoutException
                                ? new IOException("A write took over " + LOCAL_WRITE_TIMEOUT_SECONDS + " s")
                                : error);
                return null;
            });
        }

        /** {@link Quorum#awaitMajority} reports the error. */
        @Override
        public void onFailure(Throwable error) {}
    }

    PackReplicator(DataDirectory directory, List<Peer> peers) {
        this.directory = directory;
        this.peers = peers;
    }

    PackDirectory getLocalPacks(long runNumber) {
        return directory.getPacks(runNumber);
    }

    long getFetchedPackCount() {
        return fetchedPackCount.get();
    }

    /**
     * Fails if no majority of the masters is known to have space, and one of them is full. Otherwise a write is worth
     * trying: if only the leader is full, its failure makes another master lead.
     */
    void checkSpace() throws DiskFullException {
        List<String> problems = new ArrayList<>();
        directory.findSpaceProblem().ifPresent(problems::add);
        int writableCount = 1 - problems.size();
        for (Peer peer : peers) {
            Optional<String> problem =
                    peer.getLastProbe().map(probe -> probe.reply().getDiskProblem());
            if (problem.equals(Optional.of(""))) {
                writableCount++;
            } else {
                problem.ifPresent(text -> problems.add(peer + ": " + text));
            }
        }
        if (2 * writableCount <= peers.size() + 1 && !problems.isEmpty()) {
            throw new DiskFullException(
                    "The cluster can store nothing until runs are deleted or disk space is freed. "
                            + String.join("; ", problems) + ".",
                    2 * problems.size() > peers.size() + 1);
        }
    }

    /** Returns once {@code blobs} are durable on {@code leader} and, if there are others, on one more master. */
    List<PackId> replicateBlobs(RaftNode leader, long runNumber, long epoch, Collection<Blob> blobs)
            throws IOException {
        for (Blob blob : blobs) {
            checkArgument(
                    blob.content().size() <= RunCatalog.MAX_BLOB_BYTES,
                    "Blob %s exceeds %s bytes",
                    blob,
                    RunCatalog.MAX_BLOB_BYTES);
        }
        checkSpace();
        List<Pack> packs = Pack.buildPacks(epoch, blobs);
        for (Pack pack : packs) {
            replicatePack(leader, runNumber, pack);
        }
        return packs.stream().map(Pack::id).toList();
    }

    /** Reads a blob, and first restores its pack from another master if the local copy is missing or damaged. */
    ByteString readBlob(long runNumber, BlobId id) throws IOException {
        try {
            return getLocalPacks(runNumber).readBlob(id);
        } catch (BlobUnavailableException e) {
            if (!restorePack(
                    FetchPackRequest.newBuilder()
                            .setRunNumber(runNumber)
                            .setBlobId(id.bytes())
                            .build(),
                    e.toString())) {
                throw e;
            }
            LOGGER.warn("Repaired from another master: {}", e.getMessage());
            return getLocalPacks(runNumber).readBlob(id);
        }
    }

    /**
     * Copies a pack from another master. Returns false if each of them answers that it has no intact copy, and fails
     * if one that may have it does not answer.
     */
    boolean restorePack(long runNumber, PackId id) throws IOException {
        FetchPackRequest request = FetchPackRequest.newBuilder()
                .setRunNumber(runNumber)
                .setPackName(id.toString())
                .build();
        return restorePack(request, "Pack " + id + " is missing or damaged in " + directory);
    }

    static PackContent encodePack(long runNumber, Pack pack) {
        return PackContent.newBuilder()
                .setRunNumber(runNumber)
                .setPackName(pack.id().toString())
                .setContent(pack.content())
                .build();
    }

    private void replicatePack(RaftNode leader, long runNumber, Pack pack) throws IOException {
        PackContent content = encodePack(runNumber, pack);
        List<ListenableFuture<PutPackReply>> uploads =
                peers.stream().map(peer -> peer.putPack(content)).toList();
        CompletableFuture<Pack> localWrite = new CompletableFuture<>();
        uploads.forEach(upload ->
                Futures.addCallback(upload, new DiskWatchdog(leader, localWrite), MoreExecutors.directExecutor()));
        try {
            directory.writePack(runNumber, pack);
        } catch (IOException e) {
            // An interrupt, or the deletion of the run, also fails the write, and is no fault of the disk.
            leader.getState().checkWriter(runNumber, pack.id().epoch());
            if (!Thread.currentThread().isInterrupted()) {
                localWrite.completeExceptionally(e);
                try {
                    // The watchdog has then acted, so the caller cannot restart its driver on this master.
                    Quorum.awaitMajority(uploads, reply -> true, "store pack " + pack.id());
                } catch (IOException peerError) {
                    e.addSuppressed(peerError);
                }
            }
            throw e;
        } finally {
            localWrite.complete(pack);
        }
        Quorum.awaitMajority(uploads, reply -> true, "store pack " + pack.id());
    }

    private boolean restorePack(FetchPackRequest request, String localProblem) throws IOException {
        // Responsive peers come first: a call to a silent one takes the whole timeout.
        List<Peer> orderedPeers = new ArrayList<>();
        peers.forEach(peer -> orderedPeers.add(peer.isResponsive() ? 0 : orderedPeers.size(), peer));
        IOException peerError = null;
        for (Peer peer : orderedPeers) {
            Optional<Pack> pack = Optional.empty();
            try {
                pack = peer.fetchPack(request);
            } catch (IOException e) {
                peerError = e;
            }
            if (pack.isPresent()) {
                directory.writePack(request.getRunNumber(), pack.get());
                fetchedPackCount.incrementAndGet();
                return true;
            }
        }
        if (peerError != null) {
            throw new IOException(localProblem + "; cannot fetch it from " + peerError.getMessage(), peerError);
        }
        return false;
    }
}
