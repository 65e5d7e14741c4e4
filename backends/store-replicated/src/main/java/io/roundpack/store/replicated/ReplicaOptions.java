package io.roundpack.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.roundpack.store.replicated.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The configuration of one master's replica.
 *
 * @param masterAddresses the gRPC address of every master, in the same order on each of them. Once the members have changed,
 *     the list in the data directory takes precedence ({@code InitialMembers})
 * @param address this master's address. If {@code masterAddresses} lacks it, a new master waits to be added
 * @param reservedBytes the free space that packs never take, so that the log can still record the deletion of a run
 * @param clusterFile the source of {@code masterAddresses}, if they are from a file that the next start reads too
 */
public record ReplicaOptions(
        Path dataDirectory,
        List<HostAndPort> masterAddresses,
        HostAndPort address,
        StartMode startMode,
        long reservedBytes,
        Optional<Path> clusterFile) {
    public static final long DEFAULT_RESERVED_BYTES = 128L << 20;

    /** What a starting master may assume about the cluster. */
    public enum StartMode {
        /** Joins an existing cluster, with a current, old or empty disk. */
        JOIN,
        /** Like {@link #JOIN}, but creates the cluster if the disks of all masters are empty. */
        CREATE,
        /**
         * Trusts this disk without hearing from a majority of other masters, so that a bare majority can restart when the
         * rest is lost. It is not the default because it loses commits if the disk is an old copy. Use it only when no further
         * master can be started, not even an empty one (journal/master-recovery.md).
         */
        TRUST_DISK
    }

    public ReplicaOptions {
        masterAddresses = List.copyOf(masterAddresses);
        checkArgument(
                !masterAddresses.isEmpty()
                        && masterAddresses.size() <= Quorum.MAX_MASTER_COUNT
                        && Set.copyOf(masterAddresses).size() == masterAddresses.size(),
                "masterAddresses (%s) must hold 1 to %s distinct addresses",
                masterAddresses,
                Quorum.MAX_MASTER_COUNT);
    }

    public ReplicaOptions(
            Path dataDirectory,
            List<HostAndPort> masterAddresses,
            HostAndPort address,
            StartMode startMode,
            long reservedBytes) {
        this(dataDirectory, masterAddresses, address, startMode, reservedBytes, Optional.empty());
    }

    public ReplicaOptions(
            Path dataDirectory,
            List<HostAndPort> masterAddresses,
            int masterIndex,
            StartMode startMode,
            long reservedBytes) {
        this(dataDirectory, masterAddresses, masterAddresses.get(masterIndex), startMode, reservedBytes);
    }

    public ReplicaOptions(Path dataDirectory, List<HostAndPort> masterAddresses, int masterIndex, StartMode startMode) {
        this(dataDirectory, masterAddresses, masterIndex, startMode, DEFAULT_RESERVED_BYTES);
    }

    /**
     * Reads addresses that are separated by commas or white space.
     *
     * @throws IllegalArgumentException if one of them is no HOST:PORT
     */
    public static List<HostAndPort> readClusterFile(Path file) throws IOException {
        List<HostAndPort> addresses = Splitter.onPattern("[,\\s]")
                .omitEmptyStrings()
                .splitToStream(Files.readString(file))
                .map(HostAndPort::fromString)
                .toList();
        addresses.forEach(address -> checkArgument(address.hasPort(), "%s is no HOST:PORT", address));
        return addresses;
    }

    /** Returns whether {@code masterAddresses} can be the first list of a cluster that has this master. */
    public boolean canCreateCluster() {
        return masterAddresses.contains(address) && Quorum.isSupported(masterAddresses.size());
    }

    public boolean hasLog() {
        return Files.exists(dataDirectory.resolve(DataDirectory.RAFT_DIRECTORY));
    }

    /** Returns the position of {@code address} in {@code masterAddresses}, or {@code MemberView.NO_INDEX}. */
    public int masterIndex() {
        return masterAddresses.indexOf(address);
    }

    public boolean isSingleMaster() {
        return masterAddresses.equals(List.of(address));
    }
}
