package io.roundpack.store.replicated.pack;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.raft.Leadership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Makes one master hold every pack that the leader's catalog retains. One thread at a time uses it. */
public final class PackCopier {
    private static final int MAX_PACKS_PER_REQUEST = 1024;
    /** A request must end within the timeout of a transfer. */
    private static final int MAX_BYTES_PER_REQUEST = 32 << 20;

    private static final int MAX_ATTEMPT_COUNT = 3;

    /** The master that fetches the packs. */
    @FunctionalInterface
    public interface Target {
        /** Returns those of {@code packs} that it lacks afterwards. */
        List<FetchPackRequest> fetchPacks(List<PackKey> packs) throws IOException;
    }

    private final PackStore store;
    private final Target target;
    private final Set<PackKey> copiedPacks = new HashSet<>();

    public PackCopier(PackStore store, Target target) {
        this.store = store;
        this.target = target;
    }

    /**
     * Copies the packs that the catalog of {@code leader} retains and that are not yet copied.
     *
     * @param isRequired whether to fail for a retained pack that no master has sent
     */
    public void copyPacks(Leadership leader, Predicate<PackKey> isRequired) throws IOException {
        Set<PackKey> pendingPacks =
                new HashSet<>(Sets.difference(leader.getState().listRetainedPacks(), copiedPacks));
        for (int attemptCount = 1; ; attemptCount++) {
            Set<PackKey> missingPacks = new HashSet<>();
            for (List<PackKey> batch : splitIntoRequests(pendingPacks)) {
                leader.checkCurrent();
                missingPacks.addAll(Lists.transform(target.fetchPacks(batch), PackKey::fromRequest));
            }
            copiedPacks.addAll(Sets.difference(pendingPacks, missingPacks));
            missingPacks.removeIf(
                    pack -> leader.getState().findRun(pack.runNumber()).isEmpty() || !isRequired.test(pack));
            if (missingPacks.isEmpty()) {
                return;
            }
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                PackKey pack = missingPacks.iterator().next();
                throw new IOException("No master that answers has sent %d packs, such as %s of run %s"
                        .formatted(
                                missingPacks.size(),
                                pack.id(),
                                leader.getState()
                                        .findRun(pack.runNumber())
                                        .map(run -> run.header().getRunId())
                                        .orElse("")));
            }
            pendingPacks = missingPacks;
            Waiting.sleepBeforeRetry(/* failureCount= */ Integer.MAX_VALUE);
        }
    }

    private List<List<PackKey>> splitIntoRequests(Set<PackKey> packs) {
        List<List<PackKey>> requests = new ArrayList<>();
        List<PackKey> request = new ArrayList<>();
        long byteCount = 0;
        for (PackKey pack : packs) {
            if (request.isEmpty()) {
                requests.add(request);
            }
            request.add(pack);
            byteCount += estimateBytes(pack);
            if (request.size() == MAX_PACKS_PER_REQUEST || byteCount >= MAX_BYTES_PER_REQUEST) {
                request = new ArrayList<>();
                byteCount = 0;
            }
        }
        return requests;
    }

    private long estimateBytes(PackKey pack) {
        try {
            return store.getPackBytes(pack.runNumber(), pack.id());
        } catch (IOException e) {
            // The leader lacks the pack, so it may have any size.
            return MAX_BYTES_PER_REQUEST;
        }
    }
}
