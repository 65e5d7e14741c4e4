package io.roundpack.store.replicated.recovery;

import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.proto.DirectoryOrigin;
import io.roundpack.store.replicated.proto.ProbeReply;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster that this master's data directory belongs to. Every probe reply, Raft request and upload that this master
 * receives passes this class, since Raft would merge the logs of two clusters. {@link OriginVerifier} decides on the
 * origin. Thread-safe.
 */
public final class ClusterIdentity {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterIdentity.class);

    private final DataDirectory directory;
    private final MemberBinding binding;
    private volatile String clusterId = "";
    private volatile DirectoryOrigin origin = DirectoryOrigin.ORIGIN_UNVERIFIED;

    public ClusterIdentity(DataDirectory directory, MemberBinding binding) {
        this.binding = binding;
        this.directory = directory;
        try {
            clusterId = directory.readClusterId();
        } catch (IOException e) {
            LOGGER.warn("Restoring the cluster id of {}: {}", directory, e.toString());
        }
    }

    /** Returns the empty string until the directory has an id. */
    public String getClusterId() {
        return clusterId;
    }

    /** Stores {@code newClusterId} durably. The empty string removes the id. */
    void storeClusterId(String newClusterId) throws IOException {
        directory.writeClusterId(newClusterId);
        clusterId = newClusterId;
    }

    public MemberBinding getBinding() {
        return binding;
    }

    public DirectoryOrigin getOrigin() {
        return origin;
    }

    public void setOrigin(DirectoryOrigin newOrigin) {
        origin = newOrigin;
    }

    public boolean isVerified() {
        return origin == DirectoryOrigin.ORIGIN_VERIFIED;
    }

    /** Removes the log and the cluster clock from the reply of a master that may belong to another cluster. */
    public ProbeReply filterReply(ProbeReply reply) {
        DirectoryOrigin peerOrigin = resolveOrigin(reply.getClusterId(), reply.getOrigin());
        if (peerOrigin == DirectoryOrigin.ORIGIN_VERIFIED && (isDivergedCopy(reply) || binding.sharesSource(reply))) {
            peerOrigin = DirectoryOrigin.ORIGIN_UNVERIFIED;
        }
        ProbeReply.Builder filtered = reply.toBuilder().setOrigin(peerOrigin);
        if (peerOrigin != DirectoryOrigin.ORIGIN_VERIFIED) {
            filtered.clearLog().clearClusterClockMillis();
        }
        // Its sender has compared its directory with no other, so only the id and the history vouch for it.
        if (clusterId.isEmpty() || !clusterId.equals(reply.getClusterId()) || reply.getContradictsCaller()) {
            filtered.clearStoredLog();
        }
        return filtered.build();
    }

    /** Returns whether {@code reply} is from a master that has this cluster's id and another history. */
    public boolean isDivergedCopy(ProbeReply reply) {
        return reply.getContradictsCaller()
                && !reply.getClusterId().isEmpty()
                && reply.getClusterId().equals(clusterId);
    }

    /** Guards a Raft request or an upload. */
    public void checkSender(String senderClusterId) throws IOException {
        if (resolveOrigin(senderClusterId, origin) != DirectoryOrigin.ORIGIN_VERIFIED) {
            throw new IOException(
                    "The data directory %s is not known to belong to the sender's cluster (ids: '%s', '%s')"
                            .formatted(directory, clusterId, senderClusterId));
        }
    }

    public boolean namesOtherCluster(String otherClusterId) {
        String ownClusterId = clusterId;
        return !ownClusterId.isEmpty() && !otherClusterId.isEmpty() && !ownClusterId.equals(otherClusterId);
    }

    /** Equal ids prove nothing, since copies of the data directories keep the id. */
    private DirectoryOrigin resolveOrigin(String otherClusterId, DirectoryOrigin defaultOrigin) {
        return namesOtherCluster(otherClusterId) ? DirectoryOrigin.ORIGIN_FOREIGN : defaultOrigin;
    }
}
