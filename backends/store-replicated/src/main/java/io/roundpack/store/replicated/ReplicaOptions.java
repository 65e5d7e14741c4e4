package io.roundpack.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The configuration of one master's replica.
 *
 * @param masterAddresses the gRPC address of every master, in the same order on each of them
 * @param masterIndex this master's index in {@code masterAddresses}
 * @param reservedBytes the free space that packs never take, so that the log can still record the deletion of a run
 */
public record ReplicaOptions(
        Path dataDirectory,
        List<HostAndPort> masterAddresses,
        int masterIndex,
        StartMode startMode,
        long reservedBytes) {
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
        int masterCount = masterAddresses.size();
        checkArgument(
                Quorum.isSupported(masterCount) && Set.copyOf(masterAddresses).size() == masterCount,
                "masterAddresses (%s) must hold %s distinct addresses",
                masterAddresses,
                Quorum.MASTER_COUNTS_TEXT);
        checkArgument(
                masterIndex >= 0 && masterIndex < masterCount,
                "masterIndex (%s) is not an index of masterAddresses (%s)",
                masterIndex,
                masterAddresses);
    }

    public ReplicaOptions(Path dataDirectory, List<HostAndPort> masterAddresses, int masterIndex, StartMode startMode) {
        this(dataDirectory, masterAddresses, masterIndex, startMode, DEFAULT_RESERVED_BYTES);
    }

    Quorum getQuorum() {
        return new Quorum(getMasterCount());
    }

    int getMasterCount() {
        return masterAddresses.size();
    }
}
