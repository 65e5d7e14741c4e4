package io.roundpack.store.replicated.pack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import io.roundpack.store.PackReadException;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.membership.MasterExclusion;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.raft.RaftNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this master's packs match the catalog: fetches the missing ones, removes those that nothing retains, and
 * replaces damaged ones. It is safe on a catalog that lags: the retained packs of an ended epoch never change, and no run
 * is created with a number below the catalog's floor.
 */
public final class PackMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackMaintenance.class);
    /** Most packs are small, so a fetch is bound by its round trip and its fsync. */
    private static final int CONCURRENT_FETCH_COUNT = 64;
    /** Larger packs are fetched one at a time, which bounds the memory on both masters. */
    private static final int MAX_CONCURRENT_PACK_BYTES = 512 << 10;

    private static final long MIN_RETRY_NANOS = SECONDS.toNanos(2);
    private static final long RETRY_NANOS_PER_PACK = MILLISECONDS.toNanos(10);
    private static final int MAX_REPORTED_RUN_COUNT = 10;

    private static final int SCRUB_BYTES_PER_SECOND = 16 << 20;
    /** What a small pack is charged for its seek. */
    private static final int MIN_SCRUB_BYTES = 128 << 10;

    private final Members members;
    private final PackStore store;
    private final PackFetcher fetcher;
    private final RateLimiter scrubLimiter = RateLimiter.create(SCRUB_BYTES_PER_SECOND);

    /** The retained packs of which this master has no intact copy. */
    private final Set<PackKey> missingPacks = new ConcurrentSkipListSet<>(PackKey.NEWEST_RUN_FIRST);
    /** The missing packs of which no other master has one either. */
    private final Map<PackKey, String> lostRunIdByPack = new ConcurrentSkipListMap<>(PackKey.NEWEST_RUN_FIRST);

    private volatile String repairError = "";
    private volatile boolean scrubbed;

    // Used by the thread that synchronizes.
    /** The missing packs that no member of the quorum has. They are requested again at {@code retryNanos}. */
    private final Set<PackKey> deferredPacks = new HashSet<>();

    private long retryNanos = System.nanoTime();
    /** The runs that the next pass has to check although they may not change. */
    private final Set<Long> dueRunNumbers = new HashSet<>();
    /** The runs as the last pass saw them. The delay lets uploads arrive, which a fetch would duplicate. */
    private List<CatalogState.Run> runsToComplete = List.of();

    public PackMaintenance(Members members, PackStore store, PackFetcher fetcher) {
        this.members = members;
        this.store = store;
        this.fetcher = fetcher;
    }

    /**
     * If {@code node} has not caught up, returns once this master holds every pack of the applied log that a member of
     * the quorum still has. Otherwise it checks only the runs and the files that have changed.
     */
    public void synchronizePacks(RaftNode node) throws IOException {
        CatalogState state = node.getState();
        boolean recovering = !node.getGuard().isCaughtUp();
        dueRunNumbers.addAll(state.drainChangedRunNumbers());
        dueRunNumbers.addAll(store.drainWrittenRunNumbers());
        if (recovering) {
            dueRunNumbers.addAll(store.listRunNumbers());
        }
        List<CatalogState.Run> runs = new ArrayList<>(recovering ? state.listRuns() : runsToComplete);
        runsToComplete = collectPacks(state);
        store.checkChangedFiles();
        store.drainDamagedRunNumbers()
                .forEach(runNumber -> state.findRun(runNumber).ifPresent(runs::add));

        for (CatalogState.Run run : runs) {
            for (PackId id : run.listRetainedPacks()) {
                if (!(recovering
                        ? store.holdsPackAfterFailure(run.getNumber(), id)
                        : store.holdsPack(run.getNumber(), id))) {
                    missingPacks.add(new PackKey(run.getNumber(), id));
                }
            }
        }
        if (store.hasHeaderlessPacks()) {
            store.recoverHeaderlessPacks(missingPacks);
        }
        try {
            restoreMissingPacks(node);
        } catch (IOException e) {
            repairError = e.toString();
            throw e;
        } finally {
            forgetResolvedPacks(state);
        }
        if (missingPacks.isEmpty()) {
            repairError = "";
            store.releaseUnreadableSegments();
        }
    }

    /**
     * Reads every retained pack, so that damage is repaired while another copy is intact. The master reports a problem until
     * the first call ends, so only later ones have a limited rate.
     */
    public void scrubPacks(CatalogState state) {
        for (CatalogState.Run run : state.listRuns()) {
            for (PackId id : run.listRetainedPacks()) {
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                try {
                    Pack pack = store.readPack(run.getNumber(), id);
                    if (scrubbed) {
                        scrubLimiter.acquire(
                                Math.max(MIN_SCRUB_BYTES, pack.content().size()));
                    }
                } catch (IOException e) {
                    missingPacks.add(new PackKey(run.getNumber(), id));
                }
            }
        }
        scrubbed = true;
    }

    /** Fetches those of {@code packs} that this master lacks, and returns the ones that no master has sent. Thread-safe. */
    public List<FetchPackRequest> fetchPacks(Collection<PackKey> packs) throws IOException {
        List<FetchPackRequest> requests = packs.stream()
                .filter(pack -> !store.holdsPack(pack.runNumber(), pack.id()))
                .map(pack -> pack.toRequest(MAX_CONCURRENT_PACK_BYTES))
                .toList();
        List<FetchPackRequest> remaining = new ArrayList<>();
        for (List<FetchPackRequest> batch : Lists.partition(requests, CONCURRENT_FETCH_COUNT)) {
            remaining.addAll(fetcher.restorePacks(batch).remaining());
        }
        return remaining;
    }

    /** Returns whether every pack has been read since the start. */
    public boolean isScrubbed() {
        return scrubbed;
    }

    /** Describes the retained packs of which this master has no intact copy. */
    public List<String> listMissingPackProblems() {
        List<String> problems = new ArrayList<>();
        int missingCount = missingPacks.size();
        if (missingCount > 0) {
            problems.add("Missing or damaged packs: " + missingCount);
            problems.add(repairError);
            store.listUnreadableSegments().forEach(segment -> problems.add("Cannot read " + segment));
        }
        List<String> runIds = lostRunIdByPack.values().stream()
                .distinct()
                .limit(MAX_REPORTED_RUN_COUNT)
                .toList();
        if (!runIds.isEmpty()) {
            problems.add("Runs with packs of which no master has an intact copy: " + String.join(", ", runIds));
        }
        return problems;
    }

    /** Removes the packs of the due runs that nothing retains, and returns those of the runs that exist. */
    private List<CatalogState.Run> collectPacks(CatalogState state) {
        // Read first: a run below it that is absent afterwards is absent for good.
        long floor = state.getRunNumberFloor();
        List<CatalogState.Run> runs = new ArrayList<>();
        for (long runNumber : List.copyOf(dueRunNumbers)) {
            CatalogState.Run run = state.findRun(runNumber).orElse(null);
            if (run != null) {
                Set<PackId> retainedPacks = run.listRetainedPacks();
                store.removePacks(runNumber, id -> id.isCollectable(run.header().getEpoch(), retainedPacks));
                runs.add(run);
            } else if (runNumber < floor) {
                store.removePacks(runNumber, id -> true);
            } else {
                continue;
            }
            dueRunNumbers.remove(runNumber);
        }
        return runs;
    }

    private void restoreMissingPacks(RaftNode node) throws IOException {
        if (System.nanoTime() - retryNanos >= 0) {
            deferredPacks.forEach(pack -> store.checkPack(pack.runNumber(), pack.id()));
            store.retryUnreadableSegments(deferredPacks);
            retryNanos = System.nanoTime() + MIN_RETRY_NANOS + deferredPacks.size() * RETRY_NANOS_PER_PACK;
            deferredPacks.clear();
        }
        forgetResolvedPacks(node.getState());
        List<FetchPackRequest> requests = missingPacks.stream()
                .filter(pack -> !deferredPacks.contains(pack))
                .map(pack -> pack.toRequest(MAX_CONCURRENT_PACK_BYTES))
                .toList();
        for (List<FetchPackRequest> batch : Lists.partition(requests, CONCURRENT_FETCH_COUNT)) {
            PackFetcher.Result result = fetcher.restorePacks(batch);
            if (!result.errorByPeer().isEmpty()) {
                // A master may be lost for good, so nothing waits for one that is excluded, or that a majority can
                // spare.
                LogState log = node.describeLog();
                long failedMemberCount = result.errorByPeer().keySet().stream()
                        .filter(peer -> !MasterExclusion.excludesMaster(log, peer.getMasterIndex()))
                        .count();
                Quorum quorum = members.get().getQuorum();
                if (failedMemberCount > 0 && quorum.getPeerCount() - failedMemberCount < quorum.getWitnessCount()) {
                    throw new IOException("A pack is missing or damaged on this master; " + result.describeErrors());
                }
                repairError = result.describeErrors();
            }
            for (FetchPackRequest request : result.remaining()) {
                PackKey pack = PackKey.fromRequest(request);
                deferredPacks.add(pack);
                Optional<PackReadException> readError = store.checkPack(pack.runNumber(), pack.id());
                if (readError.isPresent()) {
                    repairError = String.valueOf(readError.get().getMessage());
                } else if (result.errorByPeer().isEmpty() && !store.holdsPack(pack.runNumber(), pack.id())) {
                    node.getState().findRun(pack.runNumber()).ifPresent(run -> reportLoss(pack, run));
                }
            }
        }
    }

    private void reportLoss(PackKey pack, CatalogState.Run run) {
        String runId = run.header().getRunId();
        if (lostRunIdByPack.put(pack, runId) == null) {
            LOGGER.error("No master has an intact copy of pack {} of run {}", pack.id(), runId);
        }
    }

    private void forgetResolvedPacks(CatalogState state) {
        missingPacks.removeIf(pack -> store.holdsPack(pack.runNumber(), pack.id())
                || state.findRun(pack.runNumber()).isEmpty());
        deferredPacks.retainAll(missingPacks);
        lostRunIdByPack.keySet().retainAll(missingPacks);
    }
}
