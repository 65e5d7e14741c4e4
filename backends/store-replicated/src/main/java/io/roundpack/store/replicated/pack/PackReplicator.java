package io.roundpack.store.replicated.pack;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.roundpack.store.Blob;
import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.DiskFullException;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.concurrent.Batcher;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.raft.Leadership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Writes the leader's new packs to a majority of the masters. Each disk has its own queue, and stores all waiting packs
 * in one write, so a slow one takes larger batches and delays no other.
 */
public final class PackReplicator {
    public static final int MAX_BATCH_BYTES = 8 << 20;

    private static final long LOCAL_WRITE_TIMEOUT_SECONDS = 5;
    /** The delay before a failed upload is repeated while others are pending. */
    private static final long RETRY_INTERVAL_SECONDS = 1;
    /** Ends the retries if the masters that a majority needs stay in the quorum and fail every write. */
    private static final long RETRY_TIMEOUT_SECONDS = 60;

    private final DataDirectory directory;
    private final PackStore store;
    private final Members members;
    private final Batcher<RunPack, Boolean> localWrites;
    /** The version of the members at the start of each write that has not ended. */
    private final Multiset<Long> pendingWriteVersions = ConcurrentHashMultiset.create();

    private volatile long lastLocalWriteNanos = System.nanoTime();

    public PackReplicator(DataDirectory directory, PackStore store, Members members, Executor executor) {
        this.directory = directory;
        this.store = store;
        this.members = members;
        localWrites = new Batcher<>("pack-writer", MAX_BATCH_BYTES, Long.MAX_VALUE, executor, packs -> {
            store.writePacks(packs);
            lastLocalWriteNanos = System.nanoTime();
            return Collections.nCopies(packs.size(), true);
        });
    }

    /** Ends with the command that names the packs. */
    public interface PendingWrite extends AutoCloseable {
        @Override
        void close();
    }

    /** Must precede the replication of the packs that a command will name, so that a change of the members can wait for it. */
    public PendingWrite beginWrite() {
        long version = getListVersion();
        pendingWriteVersions.add(version);
        return () -> pendingWriteVersions.remove(version);
    }

    /** Returns whether a command may still name packs that are only on a majority of an earlier list. */
    public boolean hasWriteBefore(long listVersion) {
        return pendingWriteVersions.elementSet().stream().anyMatch(version -> version < listVersion);
    }

    public long getListVersion() {
        return members.get().list().getVersion();
    }

    /**
     * Fails if no majority of the masters is known to have space, and one of them is full. Otherwise a write is worth
     * trying: if only the leader is full, its failure makes another master lead.
     */
    public void checkSpace() throws DiskFullException {
        List<String> problems = new ArrayList<>();
        directory.findSpaceProblem().ifPresent(problems::add);
        int writableCount = 1 - problems.size();
        MemberView view = members.get();
        Quorum quorum = view.getQuorum();
        for (Peer peer : view.peers()) {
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
    public List<PackId> replicateBlobs(Leadership leader, long runNumber, long epoch, Collection<Blob> blobs)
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
            if (members.get().isAlone()) {
                leader.awaitResult(localWrite);
            } else {
                uploadPack(leader, runPack);
                awaitLocalWrite(leader, localWrite);
            }
        }
        return Lists.transform(packs, Pack::id);
    }

    /** Returns once a pack of this master is on a majority of the present members. */
    public void replicateStoredPack(Leadership leader, long runNumber, PackId id) throws IOException {
        uploadPack(leader, new RunPack(runNumber, store.readPack(runNumber, id)));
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
        Map<Peer, CompletableFuture<Boolean>> resultByPeer = new HashMap<>();
        Map<Peer, String> errorByPeer = new HashMap<>();
        for (int failureCount = 0; ; failureCount++) {
            MemberView view = members.get();
            view.peers().forEach(peer -> resultByPeer.computeIfAbsent(peer, unused -> peer.uploadPack(pack)));
            if (leader.awaitResult(
                    view.combineResults(resultByPeer).completeOnTimeout(false, RETRY_INTERVAL_SECONDS, SECONDS))) {
                return;
            }
            Waiting.sleepBeforeRetry(failureCount);
            leader.checkCurrent();
            for (Peer peer : view.peers()) {
                if (requireNonNull(resultByPeer.get(peer)).isCompletedExceptionally()) {
                    errorByPeer.put(
                            peer,
                            requireNonNull(resultByPeer.remove(peer))
                                    .handle((result, error) -> peer + ": " + error.getMessage())
                                    .join());
                }
            }
            if (!view.formsMajorityWith(Iterables.filter(view.peers(), peer -> !errorByPeer.containsKey(peer)))) {
                checkSpace();
                if (System.nanoTime() - startNanos > SECONDS.toNanos(RETRY_TIMEOUT_SECONDS)) {
                    throw new IOException("No majority of the masters could store pack %s in %d s: %s"
                            .formatted(
                                    pack.pack().id(), RETRY_TIMEOUT_SECONDS, String.join("; ", errorByPeer.values())));
                }
            }
        }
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
