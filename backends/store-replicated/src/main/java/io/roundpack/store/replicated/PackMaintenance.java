package io.roundpack.store.replicated;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.RateLimiter;
import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.proto.RunHeader;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this master's packs match the catalog: fetches the missing ones, deletes those that nothing retains, and
 * replaces damaged ones. It is safe on a catalog that lags: the retained packs of an ended epoch never change, and a
 * run number at or below the applied index is never assigned again.
 */
final class PackMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackMaintenance.class);
    /** Most packs are small, so a fetch is bound by its round trip and its fsyncs. */
    private static final int CONCURRENT_FETCH_COUNT = 16;

    private static final int SCRUB_BYTES_PER_SECOND = 16 << 20;
    /** What a small pack is charged for its seek. */
    private static final int MIN_SCRUB_BYTES = 128 << 10;

    private final DataDirectory directory;
    private final PackReplicator replicator;
    private final Executor executor;
    private final RateLimiter scrubLimiter = RateLimiter.create(SCRUB_BYTES_PER_SECOND);
    /** The runs as they were when their packs last matched; used by one thread. */
    private final Set<RunHeader> synchronizedRuns = new HashSet<>();

    PackMaintenance(DataDirectory directory, PackReplicator replicator, Executor executor) {
        this.executor = executor;
        this.directory = directory;
        this.replicator = replicator;
    }

    /** Returns once this master holds every pack of the applied log that any master still has. */
    void synchronizePacks(RaftNode node) throws IOException {
        long appliedIndex = node.getLastApplied().getIndex();
        List<RunHeader> runs = node.getState().listRuns();
        Set<Long> runNumbers = runs.stream().map(RunHeader::getRunNumber).collect(Collectors.toSet());
        for (long runNumber : directory.listRunNumbers()) {
            if (runNumber <= appliedIndex && !runNumbers.contains(runNumber)) {
                directory.deleteRun(runNumber);
            }
        }
        synchronizedRuns.retainAll(node.getGuard().isCaughtUp() ? new HashSet<>(runs) : Set.of());
        for (RunHeader run : Lists.reverse(runs)) {
            if (!synchronizedRuns.contains(run)) {
                Set<PackId> retainedPacks = collectPacks(node, run);
                Set<PackId> localPacks =
                        Set.copyOf(directory.getPacks(run.getRunNumber()).listPacks());
                restorePacks(run, Sets.difference(retainedPacks, localPacks));
                synchronizedRuns.add(run);
            }
        }
    }

    /** Reads every retained pack at a limited rate, so that damage is repaired while another copy is intact. */
    void scrubPacks(RaftNode node) throws IOException {
        for (RunHeader run : Lists.reverse(node.getState().listRuns())) {
            for (PackId id : collectPacks(node, run)) {
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                try {
                    Pack pack = directory.getPacks(run.getRunNumber()).readPack(id);
                    scrubLimiter.acquire(
                            Math.max(MIN_SCRUB_BYTES, pack.content().size()));
                } catch (IOException e) {
                    if (node.getState().listRetainedPacks(run.getRunNumber()).contains(id)) {
                        LOGGER.warn("Repairing from another master: {}", e.toString());
                        restorePack(run, id);
                    }
                }
            }
            if (run.hasCloseReason()) {
                directory.evictPacks(run.getRunNumber());
            }
        }
    }

    /** Returns the retained packs. They are read after {@code run}, so they cover every epoch before its own. */
    private Set<PackId> collectPacks(RaftNode node, RunHeader run) throws IOException {
        Set<PackId> retainedPacks = node.getState().listRetainedPacks(run.getRunNumber());
        directory.getPacks(run.getRunNumber()).collectPacks(run.getEpoch(), retainedPacks);
        return retainedPacks;
    }

    private void restorePacks(RunHeader run, Set<PackId> ids) throws IOException {
        for (List<PackId> batch : Iterables.partition(ids, CONCURRENT_FETCH_COUNT)) {
            List<ListenableFuture<PackId>> fetches = batch.stream()
                    .map(id -> Futures.submit(
                            () -> {
                                restorePack(run, id);
                                return id;
                            },
                            executor))
                    .toList();
            Futures.getChecked(Futures.allAsList(fetches), IOException.class);
        }
    }

    private void restorePack(RunHeader run, PackId id) throws IOException {
        if (!replicator.restorePack(run.getRunNumber(), id)) {
            LOGGER.error("No master has an intact copy of pack {} of run {}", id, run.getRunId());
        }
    }
}
