package io.roundpack.store.replicated.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.FileSyncer;
import io.roundpack.store.replicated.disk.LogCheckpoint;
import io.roundpack.store.replicated.disk.LogScrubber;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.membership.MasterExclusion;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.DirectoryOrigin;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.recovery.ClusterIdentity;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import io.roundpack.store.replicated.recovery.StoredLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link RaftNode} running: restarts it after a storage failure, and replaces a log that is damaged. */
public final class RaftSupervisor implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
    /** Long enough for the other masters to elect a leader with a healthy disk. */
    private static final long RESTART_DELAY_NANOS = SECONDS.toNanos(3);

    /** Several probes of each other master, and the set-up of their connections. */
    private static final Duration COPY_START_DELAY = Duration.ofSeconds(2);

    private static final String LOADING = "Loading the log";
    private static final String RELOADING = "Reloading the log to wait for a readmission to the quorum";

    private final ReplicaOptions options;
    private final DataDirectory directory;
    private final FileSyncer syncer;
    private final ClusterIdentity identity;
    private final Members members;
    private final int snapshotInterval;
    private volatile @Nullable RaftNode node;
    /** Present from a load that a full disk has prevented until the next load begins. */
    private volatile Optional<StoredLog> storedLog = Optional.empty();

    private volatile String failure = LOADING;
    private long nextStartNanos = System.nanoTime();
    private OptionalLong firstLoadFailureNanos = OptionalLong.empty();
    private volatile boolean awaitsMembers;
    /** That of the view for which {@code node} and {@code knownBounds} are valid. */
    private long generation;

    /** The last generation in which a node with bounds was closed. */
    private volatile long boundsGeneration = -1;

    private boolean closed;
    private boolean hasOpenedLog;
    /** The bounds that need no probe: those of an earlier node, or the first log if the operator trusts it. */
    private Optional<RecoveryGuard.Bounds> knownBounds = Optional.empty();

    /** The last entry of the first log, if the operator trusts it. */
    private volatile Optional<TermIndex> trustedEntry = Optional.empty();

    public RaftSupervisor(
            ReplicaOptions options,
            DataDirectory directory,
            FileSyncer syncer,
            ClusterIdentity identity,
            Members members,
            int snapshotInterval) {
        this.syncer = syncer;
        this.identity = identity;
        this.options = options;
        this.directory = directory;
        this.members = members;
        generation = members.get().generation();
        this.snapshotInterval = snapshotInterval;
    }

    public Optional<RaftNode> findNode() {
        return Optional.ofNullable(node);
    }

    public Optional<StoredLog> findStoredLog() {
        return storedLog;
    }

    /** Returns whether the operator vouches for {@code log}. That ends with its next entry, since the process may be replaced later. */
    public boolean isTrusted(LogState log) {
        return trustedEntry.equals(Optional.of(RecoveryGuard.getLastEntry(log)));
    }

    /** Returns whether this master has taken bounds in {@code viewGeneration}. They outlast a reload of the log. */
    public boolean hasBounds(long viewGeneration) {
        return findNode()
                        .filter(current -> current.getGeneration() == viewGeneration
                                && current.getGuard().findTermBound().isPresent())
                        .isPresent()
                || boundsGeneration == viewGeneration;
    }

    /** Returns false while this master can neither vote nor be an intact witness. */
    public boolean hasLogOrBounds() {
        return hasBounds(members.get().generation())
                || findNode()
                        .filter(current -> current.getLastEntry().getIndex() >= 0)
                        .isPresent();
    }

    /** Returns why {@link #findNode} is empty. */
    public String getFailure() {
        return failure;
    }

    /** Returns whether {@link #findNode} is empty for another reason than a failure. */
    public boolean isLoading() {
        return awaitsMembers || Set.of(LOADING, RELOADING).contains(failure);
    }

    public Leadership getLeadership() throws NotLeaderException {
        RaftNode current = findNode().orElseThrow(() -> new NotLeaderException(failure));
        long term = current.findLeaderTerm().orElseThrow(() -> new NotLeaderException("This master is not the leader"));
        // A new leader has applied every list for which the configuration has changed, but may not have adopted it yet.
        members.observeAppliedList(current.getState().getMemberList());
        return new Leadership(current, term);
    }

    /** A leader that cannot store packs gives way if the others can. Otherwise it still serves reads and deletions. */
    public void handlePackWriteFailure(IOException error) {
        boolean peersCanCommit = members.get()
                .getQuorum()
                .isMajority(members.getPeers().stream()
                        .flatMap(peer -> peer.findRecentReply().stream())
                        .filter(reply -> reply.getLog().getCaughtUp()
                                && reply.getDiskProblem().isEmpty())
                        .count());
        findNode()
                .filter(current -> peersCanCommit && current.isElected())
                .ifPresent(current -> current.recordFailure(error));
    }

    /** Starts the first node. Only a single master fails here: one of several can be repaired by the others. */
    public synchronized void startFirstNode() throws IOException {
        if (members.get().isAlone() && identity.getBinding().mayBeCopy()) {
            // If the cluster has grown since the copy was made, only a probe of a later member shows that.
            Uninterruptibles.sleepUninterruptibly(COPY_START_DELAY);
        }
        if (members.get().isAlone() && findStartProblem().isEmpty()) {
            startNode();
        } else {
            superviseNode();
        }
    }

    public synchronized void superviseNode() {
        try {
            applyGeneration();
            RaftNode current = node;
            if (current == null) {
                Optional<String> problem = findStartProblem();
                awaitsMembers = problem.isPresent();
                if (problem.isPresent() && !closed) {
                    if (!problem.get().equals(failure)) {
                        LOGGER.warn("{}", problem.get());
                    }
                    failure = problem.get();
                } else if (!closed && System.nanoTime() - nextStartNanos >= 0) {
                    startNode();
                }
                return;
            }
            if (identity.isVerified()) {
                members.observeAppliedList(current.getState().getMemberList());
            }
            Optional<String> nodeFailure = current.findFailure();
            Optional<LogScrubber.Damage> damage = current.getScrubber().findDamage();
            if (nodeFailure.isPresent()) {
                if (current.hasStoppedForExclusion()) {
                    failure = RELOADING;
                } else {
                    recordFailure("The storage in " + directory + " has failed: " + nodeFailure.get());
                }
                closeNode(current);
            } else if (damage.isPresent()
                    && current.getScrubber().hasLostVote()
                    && members.get()
                            .getQuorum()
                            .isMajorityOrAllPeers(listRepliesWithLog().size())) {
                // A reload restores the file, and the other masters form a quorum meanwhile.
                current.recordFailure(new IOException(damage.get().description()));
            } else if (damage.isPresent() && shouldReplaceRunningLog(damage.get())) {
                failure = LOADING;
                closeNode(current);
                replaceLog(damage.get().description());
            } else {
                if (!current.getGuard().isCaughtUp() && identity.isVerified()) {
                    current.getBoundsFinder().observePeers(identity.getBinding(), knownBounds);
                }
                current.enableElections();
            }
        } catch (IOException e) {
            recordFailure(String.valueOf(e.getMessage()));
        }
    }

    /** Replaces a log whose origin cannot be verified if the other masters can restore it, and returns whether it did. */
    public synchronized boolean replaceUnverifiedLog() throws IOException {
        RaftNode current = node;
        if (current == null || !canRestoreLog(listRepliesWithLog())) {
            return false;
        }
        failure = LOADING;
        closeNode(current);
        // A trusted log of another cluster bounds nothing in this one.
        boundsGeneration = -1;
        knownBounds = Optional.empty();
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

    private Optional<String> findStartProblem() {
        return members.findStartProblem(options.startMode() == StartMode.TRUST_DISK || knownBounds.isPresent());
    }

    /** What this master has done as another member, or with an outdated list, bounds nothing. */
    private void applyGeneration() throws IOException {
        long newGeneration = members.get().generation();
        if (newGeneration != generation && !closed) {
            RaftNode current = node;
            failure = LOADING;
            try {
                if (current != null) {
                    closeNode(current);
                }
            } finally {
                knownBounds = Optional.empty();
                identity.setOrigin(DirectoryOrigin.ORIGIN_UNVERIFIED);
                generation = newGeneration;
            }
        }
    }

    private void startNode() throws IOException {
        // Without a leader, the others may need this log to restart, or to change the members.
        boolean isNeeded = !members.get().isAlone()
                && listRepliesWithLog().stream()
                        .noneMatch(reply -> reply.getLog().getLeader());
        try {
            directory.checkWritable(syncer, /* mayUseReserve= */ isNeeded);
        } catch (IOException e) {
            storedLog = isNeeded && !directory.hasSpaceForLog() ? readStoredLog() : Optional.empty();
            throw e;
        }
        try {
            openNode();
        } catch (IOException e) {
            if (e.getCause() instanceof LogCheckpoint.CreationException) {
                firstLoadFailureNanos = OptionalLong.empty();
                throw e;
            }
            long sinceNanos = firstLoadFailureNanos.orElse(System.nanoTime());
            firstLoadFailureNanos = OptionalLong.of(sinceNanos);
            boolean isUnusable = (LogStorage.showsDamage(e) && !LogStorage.isSystemError(e))
                    || System.nanoTime() - sinceNanos > LogStorage.ACCESS_TIMEOUT_NANOS;
            if (!isUnusable || !canRestoreLog(listRepliesWithLog(this::getReplyBeforeVerification))) {
                throw e;
            }
            // A full disk can fail the loading of an intact log, and has no space for a second one.
            directory.checkWritable(syncer, /* mayUseReserve= */ false);
            replaceLog(String.valueOf(e.getMessage()));
        }
        firstLoadFailureNanos = OptionalLong.empty();
    }

    private Optional<StoredLog> readStoredLog() {
        try {
            return Optional.of(StoredLog.readFiles(new LogStorage(directory, syncer, members), generation));
        } catch (IOException e) {
            LOGGER.warn("Cannot read the log in {} without loading it: {}", directory, e.toString());
            return Optional.empty();
        }
    }

    private void openNode() throws IOException {
        storedLog = Optional.empty();
        RaftNode newNode = new RaftNode(
                options, directory, identity.getBinding().isUnconfirmed(), syncer, members, snapshotInterval);
        node = newNode;
        newNode.recordStart();
        if (!hasOpenedLog) {
            hasOpenedLog = true;
            LogState log = newNode.describeLog();
            // An empty log has forgotten everything, and two of them would create a new cluster.
            if (options.startMode() == StartMode.TRUST_DISK && log.getLastEntryIndex() >= 0) {
                knownBounds = Optional.of(RecoveryGuard.computeBounds(List.of(log)));
                trustedEntry = Optional.of(RecoveryGuard.getLastEntry(log));
            }
        }
    }

    private void closeNode(RaftNode current) throws IOException {
        if (current.getGuard().findTermBound().isPresent()) {
            boundsGeneration = current.getGeneration();
        }
        node = null;
        current.getGuard().revokeBounds().ifPresent(bounds -> knownBounds = Optional.of(bounds));
        try (current) {
            current.stopLogWriter();
        }
    }

    /** The memory of a running master is intact, so it gives that up only if it can be restored, and one at a time. */
    private boolean shouldReplaceRunningLog(LogScrubber.Damage damage) {
        List<ProbeReply> replies = listRepliesWithLog();
        return damage.isConfirmed()
                && directory.hasSpaceForLog()
                && canRestoreLog(replies)
                && replies.stream()
                        .map(ProbeReply::getLog)
                        .anyMatch(log -> log.getCaughtUp() && log.getLastEntryIndex() >= damage.committedIndex())
                && replies.stream()
                        .noneMatch(reply -> reply.getLog().getDamaged()
                                && reply.getMasterIndex() < members.get().ownIndex());
    }

    private void replaceLog(String problem) throws IOException {
        Path target = directory.quarantineLog();
        LOGGER.warn("{}. Moved it to {}; restoring the log from the other masters", problem, target);
        openNode();
    }

    /** Returns whether a majority of the masters, or the only other member, has a log. */
    private boolean canRestoreLog(List<ProbeReply> replies) {
        return members.get().getQuorum().isMajorityOrAllPeers(replies.size())
                || replies.stream()
                        .anyMatch(reply -> MasterExclusion.holdsOnly(
                                reply.getLog(), members.get().ownIndex(), reply.getMasterIndex()));
    }

    /** Keeps the log of a peer that has this cluster's id, and that may need this master's log to verify its own. */
    private ProbeReply getReplyBeforeVerification(Peer.Probe probe) {
        boolean awaitsVerification = probe.reply().getOrigin() == DirectoryOrigin.ORIGIN_UNVERIFIED
                && !identity.getClusterId().isEmpty()
                && identity.getClusterId().equals(probe.reply().getClusterId());
        return awaitsVerification ? probe.unfilteredReply() : probe.reply();
    }

    private List<ProbeReply> listRepliesWithLog() {
        return listRepliesWithLog(Peer.Probe::reply);
    }

    private List<ProbeReply> listRepliesWithLog(Function<Peer.Probe, ProbeReply> replySelector) {
        return members.getPeers().stream()
                .flatMap(peer -> peer.findRecentProbe().map(replySelector).stream())
                .filter(reply -> reply.hasLog() && reply.getLog().getLastEntryIndex() >= 0)
                .toList();
    }

    private void recordFailure(String message) {
        LOGGER.error("{}", message);
        failure = message;
        nextStartNanos = System.nanoTime() + RESTART_DELAY_NANOS;
    }
}
