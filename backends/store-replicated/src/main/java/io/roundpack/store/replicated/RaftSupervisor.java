package io.roundpack.store.replicated;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.roundpack.store.replicated.proto.ProbeReply;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link RaftNode} running: restarts it after a storage failure, and replaces a log that is damaged. */
final class RaftSupervisor implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
    /** Long enough for the other masters to elect a leader with a healthy disk. */
    private static final long RESTART_DELAY_NANOS = SECONDS.toNanos(3);

    private final ReplicaOptions options;
    private final DataDirectory directory;
    private final ClusterIdentity identity;
    private final List<Peer> peers;
    private final int snapshotInterval;
    private volatile @Nullable RaftNode node;
    private volatile String failure = "The log is not loaded yet";
    private long nextStartNanos = System.nanoTime();
    private boolean closed;

    RaftSupervisor(
            ReplicaOptions options,
            DataDirectory directory,
            ClusterIdentity identity,
            List<Peer> peers,
            int snapshotInterval) {
        this.identity = identity;
        this.options = options;
        this.directory = directory;
        this.peers = peers;
        this.snapshotInterval = snapshotInterval;
    }

    Optional<RaftNode> findNode() {
        return Optional.ofNullable(node);
    }

    /** Returns why {@link #findNode} is empty. */
    String getFailure() {
        return failure;
    }

    Leadership getLeadership() throws NotLeaderException {
        RaftNode current = findNode().orElseThrow(() -> new NotLeaderException(failure));
        long term = current.findLeaderTerm().orElseThrow(() -> new NotLeaderException("This master is not the leader"));
        return new Leadership(current, term);
    }

    /** Starts the first node. Only a single master fails here: one of three can be repaired by the others. */
    synchronized void startFirstNode() throws IOException {
        if (peers.isEmpty()) {
            startNode();
        } else {
            superviseNode();
        }
    }

    synchronized void superviseNode() {
        try {
            RaftNode current = node;
            if (current == null) {
                if (!closed && System.nanoTime() - nextStartNanos >= 0) {
                    startNode();
                }
                return;
            }
            Optional<String> nodeFailure = current.findFailure();
            if (nodeFailure.isPresent()) {
                if (current.hasStoppedForExclusion()) {
                    failure = "Reloading the log to wait for a readmission to the quorum";
                } else {
                    recordFailure("The storage in " + directory + " has failed: " + nodeFailure.get());
                }
                node = null;
                current.close();
            } else if (!current.getGuard().isCaughtUp() && identity.isVerified()) {
                if (current.hasObsoleteMembers(peers)) {
                    node = null;
                    current.close();
                    replaceLog("The log in " + directory + " has obsolete members");
                } else {
                    current.observePeers(peers);
                }
            }
        } catch (IOException e) {
            recordFailure(String.valueOf(e.getMessage()));
        }
    }

    /** Replaces a log whose origin cannot be verified if the other masters can restore it, and returns whether it did. */
    synchronized boolean replaceUnverifiedLog() throws IOException {
        RaftNode current = node;
        if (current == null || !canRestoreLog()) {
            return false;
        }
        node = null;
        current.close();
        replaceLog("The log in " + directory + " has neither an id nor a run in common with the other masters");
        return true;
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        RaftNode current = node;
        failure = "The master has stopped";
        node = null;
        if (current != null) {
            current.close();
        }
    }

    private void startNode() throws IOException {
        directory.checkWritable();
        try {
            node = new RaftNode(options, directory, peers, snapshotInterval);
        } catch (IOException e) {
            if (!canRestoreLog()) {
                throw e;
            }
            replaceLog(String.valueOf(e.getMessage()));
        }
    }

    private void replaceLog(String problem) throws IOException {
        Path target = directory.quarantineLog();
        LOGGER.warn("{}. Moved it to {}; restoring the log from the other masters", problem, target);
        node = new RaftNode(options, directory, peers, snapshotInterval);
    }

    /** Returns whether every other member of the quorum has a log. */
    private boolean canRestoreLog() {
        List<ProbeReply> replies = peers.stream()
                .flatMap(peer -> peer.getLastProbe().stream())
                .map(Peer.Probe::reply)
                .filter(reply -> reply.hasLog() && reply.getLog().getLastEntryIndex() >= 0)
                .toList();
        return replies.size() == 2
                || replies.stream()
                        .anyMatch(reply ->
                                Membership.holdsOnly(reply.getLog(), options.masterIndex(), reply.getMasterIndex()));
    }

    private void recordFailure(String message) {
        LOGGER.error("{}", message);
        failure = message;
        nextStartNanos = System.nanoTime() + RESTART_DELAY_NANOS;
    }
}
