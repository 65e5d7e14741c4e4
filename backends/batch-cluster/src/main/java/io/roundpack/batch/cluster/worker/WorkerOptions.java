package io.roundpack.batch.cluster.worker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;

/**
 * The configuration of a worker.
 *
 * @param name identifies the worker in status output and attempt histories
 * @param masters all masters of the cluster
 * @param peerAddress empty if the worker serves no blobs, so that all its data crosses the master
 */
public record WorkerOptions(String name, List<HostAndPort> masters, int slotCount, Optional<PeerAddress> peerAddress) {
    /**
     * Where other workers read this one's blobs.
     *
     * @param bindAddress port 0 selects a free port
     */
    public record PeerAddress(HostAndPort bindAddress, String advertisedHost) {}

    public WorkerOptions {
        masters = masters.stream().distinct().toList();
        checkArgument(!masters.isEmpty(), "masters must not be empty.");
        checkArgument(slotCount >= 1, "slotCount (%s) must be at least 1.", slotCount);
    }
}
