package io.roundpack.batch.cluster.worker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The configuration of a worker.
 *
 * @param name identifies the worker in status output and attempt histories
 * @param masters all masters of the cluster
 * @param peerAddress empty if the worker serves no blobs, so that all its data crosses the master
 * @param machineId workers with equal ids fail together, so they cannot confirm each other's results
 */
public record WorkerOptions(
        String name, List<HostAndPort> masters, int slotCount, Optional<PeerAddress> peerAddress, String machineId) {
    /** Creates the options of a worker on this machine. Containers share the boot id of their host. */
    public WorkerOptions(String name, List<HostAndPort> masters, int slotCount, Optional<PeerAddress> peerAddress) {
        this(name, masters, slotCount, peerAddress, readBootId());
    }

    private static String readBootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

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
