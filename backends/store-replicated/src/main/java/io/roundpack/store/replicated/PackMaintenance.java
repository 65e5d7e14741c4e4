package io.roundpack.store.replicated;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.roundpack.store.Pack;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this master's packs match the catalog: fetches the missing ones, removes those that nothing retains, and
 * replaces damaged ones. It is safe on a catalog that lags: the retained packs of an ended epoch never change, and no run
 * is created with a number below the catalog's floor.
 */
final class PackMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(PackMaintenance.class);
    /** Most packs are small, so a fetch is bound by its round trip and its fsync. */
    private static final int CONCURRENT_FETCH_COUNT = 64;

    private static final int SCRUB_BYTES_PER_SECOND = 16 << 20;
    /** What a small pack is charged for its seek. */
    private static final int MIN_SCRUB_BYTES = 128 << 10;

    private final PackStore store;
    private final PackFetcher fetcher;
    private final RateLimiter scrubLimiter = RateLimiter.create(SCRUB_BYTES_PER_SECOND);

    // Used by the thread that synchronizes.
    /** The runs that the next pass has to check although they may not change. */
    private final Set<Long> dueRunNumbers = new HashSet<>();
    /** The runs as the last pass saw them. The delay lets uploads arrive, which a fetch would duplicate. */
    private List<CatalogState.Run> runsToComplete = List.of();

    PackMaintenance(PackStore store, PackFetcher fetcher) {
        this.store = store;
        this.fetcher = fetcher;
    }

    /**
     * If {@code node} has not caught up, returns once this master holds every pack of the applied log that any master
     * still has. Otherwise it checks only the runs that have changed.
     */
    void synchronizePacks(RaftNode node) throws IOException {
        CatalogState state = node.getState();
        boolean recovering = !node.getGuard().isCaughtUp();
        dueRunNumbers.addAll(state.drainChangedRunNumbers());
        dueRunNumbers.addAll(store.drainWrittenRunNumbers());
        if (recovering) {
            dueRunNumbers.addAll(store.listRunNumbers());
        }
        List<CatalogState.Run> runs = recovering ? Lists.reverse(state.listRuns()) : runsToComplete;
        runsToComplete = collectPacks(state);

        List<FetchPackRequest> requests = new ArrayList<>();
        for (CatalogState.Run run : runs) {
            for (PackId id : run.listRetainedPacks()) {
                if (!(recovering
                        ? store.holdsPackAfterFailure(run.getNumber(), id)
                        : store.holdsPack(run.getNumber(), id))) {
                    requests.add(createRequest(run, id));
                }
            }
        }
        try {
            for (List<FetchPackRequest> batch : Lists.partition(requests, CONCURRENT_FETCH_COUNT)) {
                restorePacks(state, batch);
            }
        } catch (IOException e) {
            requests.forEach(request -> dueRunNumbers.add(request.getRunNumber()));
            throw e;
        }
    }

    /** Reads every retained pack at a limited rate, so that damage is repaired while another copy is intact. */
    void scrubPacks(CatalogState state) throws IOException {
        for (CatalogState.Run run : Lists.reverse(state.listRuns())) {
            for (PackId id : run.listRetainedPacks()) {
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                try {
                    Pack pack = store.readPack(run.getNumber(), id);
                    scrubLimiter.acquire(
                            Math.max(MIN_SCRUB_BYTES, pack.content().size()));
                } catch (IOException e) {
                    if (state.findRun(run.getNumber()).isPresent()) {
                        LOGGER.warn("Repairing from another master: {}", e.toString());
                        restorePacks(state, List.of(createRequest(run, id)));
                    }
                }
            }
        }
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

    private void restorePacks(CatalogState state, List<FetchPackRequest> requests) throws IOException {
        for (FetchPackRequest lost : fetcher.restorePacks(requests, "A pack is missing or damaged on this master")) {
            state.findRun(lost.getRunNumber())
                    .ifPresent(run -> LOGGER.error(
                            "No master has an intact copy of pack {} of run {}",
                            lost.getPackName(),
                            run.header().getRunId()));
        }
    }

    private static FetchPackRequest createRequest(CatalogState.Run run, PackId id) {
        return FetchPackRequest.newBuilder()
                .setRunNumber(run.getNumber())
                .setPackName(id.toString())
                .build();
    }
}
