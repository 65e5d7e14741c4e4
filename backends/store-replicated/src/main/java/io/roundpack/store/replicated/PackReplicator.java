package io.roundpack.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.roundpack.store.Blob;
import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Writes the leader's new packs to a majority of the masters. Each disk has its own queue, and stores all waiting packs
 * in one write, so a slow one takes larger batches and delays no other.
 */
final class PackReplicator {
    private static final int MAX_BATCH_BYTES = 8 << 20;
    /** Bounds the memory that a slow or paused peer holds. It fetches the packs that it missed by itself. */
    private static final int MAX_UPLOAD_QUEUE_BYTES = 64 << 20;

    private static final long LOCAL_WRITE_TIMEOUT_SECONDS = 5;
    /** The delay before a failed upload is repeated while others are pending. */
    private static final long RETRY_INTERVAL_SECONDS = 1;
    /** Ends the retries if the masters that a majority needs stay in the quorum and fail every write. */
    private static final long RETRY_TIMEOUT_SECONDS = 60;

    private final DataDirectory directory;
    private final Quorum quorum;
    private final List<Peer> peers;
    private final Batcher<RunPack, Boolean> localWrites;
    private final List<Batcher<RunPack, Boolean>> uploads = new ArrayList<>();
    private volatile long lastLocalWriteNanos = System.nanoTime();
    private volatile String lastUploadError = "their queues are full";

    PackReplicator(DataDirectory directory, PackStore store, Quorum quorum, List<Peer> peers, Executor executor) {
        this.quorum = quorum;
        this.directory = directory;
        this.peers = peers;
        localWrites = new Batcher<>("pack-writer", MAX_BATCH_BYTES, Long.MAX_VALUE, executor, packs -> {
            store.writePacks(packs);
            lastLocalWriteNanos = System.nanoTime();
            return Collections.nCopies(packs.size(), true);
        });
        for (Peer peer : peers) {
            String name = "pack-uploader-" + peer.getMasterIndex();
            uploads.add(new Batcher<>(
                    name, MAX_BATCH_BYTES, MAX_UPLOAD_QUEUE_BYTES, executor, packs -> uploadBatch(peer, packs)));
        }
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
        if (!quorum.isMajority(writableCount) && !problems.isEmpty()) {
            throw new DiskFullException(
                    "The cluster can store nothing until runs are deleted or disk space is freed. "
                            + String.join("; ", problems) + ".",
                    quorum.isMajority(problems.size()));
        }
    }

    /** Returns once {@code blobs} are durable on a majority of the masters that includes this one. */
    List<PackId> replicateBlobs(Leadership leader, long runNumber, long epoch, Collection<Blob> blobs)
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
            RunPack runPack = new RunPack(runNumber, pack);
            CompletableFuture<Boolean> localWrite = writeLocally(runPack);
            if (peers.isEmpty()) {
                leader.awaitResult(localWrite);
            } else {
                uploadPack(leader, runPack);
                awaitLocalWrite(leader, localWrite);
            }
        }
        return Lists.transform(packs, Pack::id);
    }

    CompletableFuture<Boolean> writeLocally(RunPack pack) {
        return localWrites.submitRequest(pack, pack.getByteCount());
    }

    /**
     * Returns once the other masters of a majority have stored {@code pack}. A failed upload is repeated although another
     * one is pending, since that master's disk may have stalled. A repeated upload stores nothing new.
     */
    private void uploadPack(Leadership leader, RunPack pack) throws IOException {
        long startNanos = System.nanoTime();
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        uploads.forEach(queue -> results.add(queue.submitRequest(pack, pack.getByteCount())));
        BitSet failedPeers = new BitSet();
        for (int failureCount = 0; ; failureCount++) {
            if (leader.awaitResult(Waiting.combineResults(results, quorum.getRequiredPeerCount())
                    .completeOnTimeout(false, RETRY_INTERVAL_SECONDS, SECONDS))) {
                return;
            }
            Waiting.sleepBeforeRetry(failureCount);
            leader.checkCurrent();
            List<Integer> failedIndexes = IntStream.range(0, results.size())
                    .filter(index -> results.get(index).isCompletedExceptionally())
                    .boxed()
                    .toList();
            failedIndexes.forEach(failedPeers::set);
            if (!quorum.isMajority(quorum.masterCount() - failedPeers.cardinality())) {
                checkRetry(pack, startNanos);
            }
            failedIndexes.forEach(
                    index -> results.set(index, uploads.get(index).submitRequest(pack, pack.getByteCount())));
        }
    }

    private void checkRetry(RunPack pack, long startNanos) throws IOException {
        checkSpace();
        if (System.nanoTime() - startNanos > SECONDS.toNanos(RETRY_TIMEOUT_SECONDS)) {
            throw new IOException("No majority of the masters could store pack %s in %d s: %s"
                    .formatted(pack.pack().id(), RETRY_TIMEOUT_SECONDS, lastUploadError));
        }
    }

    private List<Boolean> uploadBatch(Peer peer, List<RunPack> packs) throws IOException {
        try {
            Waiting.awaitResult(peer.putPacks(packs));
        } catch (IOException e) {
            lastUploadError = peer + ": " + e.getMessage();
            throw e;
        }
        return Collections.nCopies(packs.size(), true);
    }

    /** Ends the leadership if this disk fails or hangs on a pack that another master has stored. A long queue is no fault. */
    private void awaitLocalWrite(Leadership leader, CompletableFuture<Boolean> localWrite) throws IOException {
        long startNanos = System.nanoTime();
        try {
            Waiting.awaitResult(localWrite, Waiting.CALLER_CHECK_INTERVAL, () -> {
                leader.checkCurrent();
                long nowNanos = System.nanoTime();
                if (Math.min(nowNanos - startNanos, nowNanos - lastLocalWriteNanos)
                        > SECONDS.toNanos(LOCAL_WRITE_TIMEOUT_SECONDS)) {
                    leader.node()
                            .recordFailure(new IOException("A write took over " + LOCAL_WRITE_TIMEOUT_SECONDS + " s"));
                }
            });
        } catch (IOException e) {
            if (localWrite.isCompletedExceptionally()) {
                leader.node().recordFailure(e);
            }
            throw e;
        }
    }
}
