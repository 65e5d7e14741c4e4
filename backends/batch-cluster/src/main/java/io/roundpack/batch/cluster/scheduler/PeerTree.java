package io.roundpack.batch.cluster.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The tree along which workers relay shared inputs, in heap layout below the master. A departure moves only the last
 * worker, so nearly all connections between peers stay open from one job to the next.
 */
final class PeerTree {
    private static final int FAN_OUT = 3;

    private final List<WorkerState> peers = new ArrayList<>();
    private final Map<WorkerState, Integer> indexes = new HashMap<>();

    void addWorker(WorkerState worker) {
        if (worker.isPeer()) {
            indexes.put(worker, peers.size());
            peers.add(worker);
        }
    }

    void removeWorker(WorkerState worker) {
        Integer index = indexes.remove(worker);
        if (index == null) {
            return;
        }
        WorkerState lastPeer = peers.remove(peers.size() - 1);
        if (index < peers.size()) {
            peers.set(index, lastPeer);
            indexes.put(lastPeer, index);
        }
    }

    /** Returns the addresses of the ancestors of {@code worker} that are fit to relay, parent first. */
    List<String> getAncestorAddresses(WorkerState worker) {
        List<String> addresses = new ArrayList<>();
        for (int index = getParentIndex(indexes.getOrDefault(worker, 0)); index >= 0; index = getParentIndex(index)) {
            WorkerState ancestor = peers.get(index);
            if (canServePeers(ancestor)) {
                addresses.add(ancestor.registration.getPeerAddress());
            }
        }
        return addresses;
    }

    /** Returns an eligible peer. An equal {@code key} selects the same one for as long as the tree is unchanged. */
    Optional<WorkerState> selectPeer(int key, Predicate<WorkerState> isEligible) {
        // Counts from the end, because leaves relay nothing.
        return IntStream.range(0, peers.size())
                .mapToObj(offset -> peers.get(Math.floorMod(-1 - key - offset, peers.size())))
                .filter(peer -> canServePeers(peer) && isEligible.test(peer))
                .findFirst();
    }

    private static boolean canServePeers(WorkerState worker) {
        return worker.isAvailable() && !worker.isSlow() && worker.consecutiveFailureCount == 0;
    }

    private static int getParentIndex(int index) {
        return index / FAN_OUT - 1;
    }
}
