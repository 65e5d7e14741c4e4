package io.roundpack.store.replicated.recovery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.membership.MasterExclusion;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.proto.DirectoryOrigin;
import io.roundpack.store.replicated.proto.LogHistory;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.raft.RaftNode;
import io.roundpack.store.replicated.raft.RaftSupervisor;
import io.roundpack.store.replicated.recovery.LogHistories.Conflict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies that a starting master's data directory belongs to the same cluster as those of the other masters of a
 * majority. The evidence is the cluster id and the log. If one of the two has none, as after an upgrade, it is a run that both know.
 * One thread calls {@link #verifyOrigin}.
 */
public final class OriginVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(OriginVerifier.class);
    /** No master can tell which directory the operator needs, so no remedy discards one. */
    private static final String REMEDY = ". Delete no data directory, since each may hold the only copy of some runs."
            + " Start each master with its own directory of the cluster that is to continue, or with a new, empty one";

    /** What one peer's reply says about this directory. */
    private enum Evidence {
        SAME_CLUSTER,
        /** The peer has an id, and this directory has another, or predates ids and shares no run with the peer. */
        OTHER_CLUSTER,
        /** The peer has no id. It may be a copy of this cluster so old that none of its runs is remembered. */
        NO_COMMON_RUN,
        /** The peer has this id, and an entry that this log contradicts. That entry need not be committed. */
        OTHER_HISTORY,
        /** The peer has this id, but too few peers have reached the fork term that this directory has recorded. */
        BEFORE_FORK,
        /** The peer's log is empty. */
        EMPTY_PEER,
        /** The peer may have packs, and this master has none to compare. */
        NO_OWN_PACKS,
        NONE
    }

    private final ReplicaOptions options;
    private final ClusterIdentity identity;
    private final RaftSupervisor supervisor;
    private final PackStore store;
    private final Members members;
    // The members as of the start of the present pass.
    private Quorum quorum;
    private List<Peer> peers;

    private long generation;
    /** Whether the origin stays verified until this process ends. */
    private boolean settled;

    /** Whether the log is that of a copy of the cluster. Later terms of the others would hide that. */
    private boolean diverged;

    private volatile String problem = "";

    public OriginVerifier(
            ReplicaOptions options,
            ClusterIdentity identity,
            RaftSupervisor supervisor,
            PackStore store,
            Members members) {
        this.options = options;
        quorum = members.get().getQuorum();
        this.identity = identity;
        this.supervisor = supervisor;
        this.store = store;
        this.members = members;
        peers = members.getPeers();
    }

    /** Returns the conflict for which this master waits; empty if there is none. */
    public String getProblem() {
        return problem;
    }

    /** Updates the origin, and stores the cluster's id once it is known. */
    public void verifyOrigin() throws IOException {
        RaftNode node = supervisor.findNode().orElse(null);
        if (node == null) {
            return;
        }
        if (node.getGeneration() != generation) {
            generation = node.getGeneration();
            settled = false;
        }
        MemberView view = members.get();
        quorum = view.getQuorum();
        peers = view.peers();
        if (identity.getClusterId().isEmpty() && !node.getState().getClusterId().isEmpty()) {
            identity.storeClusterId(node.getState().getClusterId());
        }
        settled |= node.getGuard().findTermBound().isPresent();
        if (reportDuplicatePeers(node) || reportDivergedPeers(node)) {
            return;
        }
        if (node.getGuard().isCaughtUp()) {
            identity.getBinding()
                    .confirmDirectory(
                            peers.stream()
                                    .map(peer -> peer.getLastProbe()
                                            .map(Peer.Probe::reply)
                                            .orElse(ProbeReply.getDefaultInstance()))
                                    .toList(),
                            node.findLeaderTerm());
        }
        if (settled) {
            setOrigin(DirectoryOrigin.ORIGIN_VERIFIED, "");
        } else if (!diverged) {
            compareWithPeers(node);
        }
        Set<String> peerIds = listVerifiedPeerIds();
        if (identity.isVerified() && identity.getClusterId().isEmpty() && peerIds.size() == 1) {
            identity.storeClusterId(peerIds.iterator().next());
        }
    }

    /** Returns the id that the leader should commit if the catalog has none; empty until it has taken a peer's id. */
    public Optional<String> proposeClusterId() {
        if (!identity.getClusterId().isEmpty()) {
            return Optional.of(identity.getClusterId());
        }
        return !listVerifiedPeerIds().isEmpty()
                ? Optional.empty()
                : Optional.of(UUID.randomUUID().toString());
    }

    /** Sets the origin and returns true if this starting master and a peer have copies of one directory. */
    private boolean reportDuplicatePeers(RaftNode node) {
        for (Peer peer : peers) {
            if (node.getGuard().findTermBound().isEmpty()
                    && peer.getLastProbe()
                            .filter(probe -> identity.getBinding().sharesSource(probe.reply()))
                            .isPresent()) {
                setOrigin(
                        DirectoryOrigin.ORIGIN_UNVERIFIED,
                        "The data directories of this master and of " + peer
                                + " are copies of one directory. To start a"
                                + " cluster from a backup, run `roundpack cluster restore` for one master, and start the"
                                + " others with new, empty directories");
                return true;
            }
        }
        return false;
    }

    /**
     * Sets the origin and returns true if the {@link TermHistory} of a peer contradicts this master's. Of two such
     * masters either may have the copy, so both wait unless a majority contradicts one of them.
     */
    private boolean reportDivergedPeers(RaftNode node) {
        int divergedCount = 0;
        Peer undecidedPeer = null;
        for (Peer peer : peers) {
            ProbeReply reply =
                    peer.getLastProbe().map(Peer.Probe::unfilteredReply).orElse(null);
            if (reply != null && identity.isDivergedCopy(reply)) {
                divergedCount++;
                if (reply.getOrigin() != DirectoryOrigin.ORIGIN_FOREIGN) {
                    undecidedPeer = peer;
                }
            }
        }
        if (quorum.isMajority(divergedCount)) {
            setOrigin(DirectoryOrigin.ORIGIN_FOREIGN, describeMissingEntries());
            return true;
        }
        if (undecidedPeer == null || diverged) {
            return false;
        }
        setOrigin(
                node.getGuard().findTermBound().isPresent()
                        ? DirectoryOrigin.ORIGIN_VERIFIED
                        : DirectoryOrigin.ORIGIN_UNVERIFIED,
                "This master and " + undecidedPeer
                        + " hold different commits, so a second cluster was started from copies of the data directories"
                        + REMEDY);
        return true;
    }

    private String describeMissingEntries() {
        return "The log in " + options.dataDirectory() + " lacks entries that most other masters hold,"
                + " as after a second cluster was started from copies of the data directories" + REMEDY;
    }

    private void compareWithPeers(RaftNode node) throws IOException {
        LogState ownLog = node.describeLog();
        List<Evidence> evidence = new ArrayList<>();
        boolean onlyOtherMemberIsEmpty = false;
        for (Peer peer : peers) {
            Evidence peerEvidence = compareWithPeer(peer, node, ownLog);
            evidence.add(peerEvidence);
            if (Collections.frequency(evidence, Evidence.SAME_CLUSTER) == quorum.getRequiredPeerCount()) {
                settled = true;
                setOrigin(DirectoryOrigin.ORIGIN_VERIFIED, "");
                return;
            }
            onlyOtherMemberIsEmpty |= peerEvidence == Evidence.EMPTY_PEER
                    && MasterExclusion.holdsOnly(ownLog, members.get().ownIndex(), peer.getMasterIndex());
        }
        int conflictCount = Collections.frequency(evidence, Evidence.OTHER_CLUSTER);
        if (quorum.isMajority(conflictCount)) {
            setOrigin(
                    DirectoryOrigin.ORIGIN_FOREIGN,
                    "The data directory " + options.dataDirectory() + " belongs to another cluster than those of most"
                            + " other masters" + REMEDY);
        } else if (evidence.contains(Evidence.OTHER_HISTORY)) {
            resolveHistoryConflict(node, evidence);
        } else if (conflictCount > 0) {
            setOrigin(
                    DirectoryOrigin.ORIGIN_UNVERIFIED,
                    "The data directories of this master and of " + peers.get(evidence.indexOf(Evidence.OTHER_CLUSTER))
                            + " are from different clusters" + REMEDY);
        } else if (evidence.contains(Evidence.NO_COMMON_RUN)) {
            setOrigin(
                    DirectoryOrigin.ORIGIN_UNVERIFIED,
                    "The data directories of this master and of " + peers.get(evidence.indexOf(Evidence.NO_COMMON_RUN))
                            + " have no run in common" + REMEDY);
        } else if (identity.getClusterId().isEmpty() && listVerifiedPeerIds().size() > 1) {
            setOrigin(DirectoryOrigin.ORIGIN_UNVERIFIED, "The other masters are in different clusters");
        } else if (isEmpty(ownLog)
                || onlyOtherMemberIsEmpty
                || quorum.isMajorityOrAllPeers(Collections.frequency(evidence, Evidence.EMPTY_PEER))) {
            // The guard lets no empty log form a quorum without the others.
            setOrigin(DirectoryOrigin.ORIGIN_VERIFIED, "");
        } else if (evidence.contains(Evidence.BEFORE_FORK)) {
            setOrigin(DirectoryOrigin.ORIGIN_UNVERIFIED, describeUnconfirmedFork());
        } else {
            setOrigin(DirectoryOrigin.ORIGIN_UNVERIFIED, "");
            if (evidence.contains(Evidence.NO_OWN_PACKS) && supervisor.replaceUnverifiedLog()) {
                identity.storeClusterId("");
            }
        }
    }

    /** A quorum has committed an entry in the fork term, so the other masters of a majority have reached it. */
    private boolean isForkConfirmed() {
        long forkTerm = identity.getBinding().getForkTerm();
        return options.startMode() == StartMode.TRUST_DISK
                || listPeerLogs().stream()
                                .filter(log -> log.getTerm() >= forkTerm)
                                .count()
                        >= quorum.getRequiredPeerCount();
    }

    /** Has the default instance for a peer that has answered without a log. */
    private List<LogState> listPeerLogs() {
        return peers.stream()
                .flatMap(peer -> peer.getLastProbe().stream())
                .map(Peer.Probe::unfilteredReply)
                .filter(reply -> !identity.namesOtherCluster(reply.getClusterId()))
                .map(ProbeReply::getLog)
                .toList();
    }

    /** A new cluster has a fork term too, so only a log from before it shows a copy. Otherwise too few masters answer. */
    private String describeUnconfirmedFork() {
        if (listPeerLogs().stream()
                .noneMatch(log -> log.getLastEntryTerm() > 0
                        && log.getTerm() < identity.getBinding().getForkTerm())) {
            return "";
        }
        return "The log in " + options.dataDirectory() + " continues a cluster that was started from copies of the data"
                + " directories in term " + identity.getBinding().getForkTerm()
                + ", and no majority of the masters that answer"
                + " has taken part in that" + REMEDY;
    }

    private Evidence compareWithPeer(Peer peer, RaftNode node, LogState ownLog) throws IOException {
        ProbeReply reply =
                node.findProbeSinceStart(peer).map(Peer.Probe::unfilteredReply).orElse(null);
        if (reply == null) {
            return Evidence.NONE;
        }
        String clusterId = identity.getClusterId();
        if (!clusterId.isEmpty() && !reply.getClusterId().isEmpty()) {
            return clusterId.equals(reply.getClusterId())
                    ? compareHistories(peer, reply, node)
                    : Evidence.OTHER_CLUSTER;
        }
        if (isEmpty(ownLog)) {
            return Evidence.NONE;
        }
        // A run may have been submitted to two clusters.
        Evidence matchEvidence = reply.getContradictsCaller()
                ? Evidence.OTHER_CLUSTER
                : isForkConfirmed() ? Evidence.SAME_CLUSTER : Evidence.BEFORE_FORK;
        if (reply.getHoldsPacks() && sharesRun(peer)) {
            return matchEvidence;
        }
        if (!reply.hasLog()) {
            return Evidence.NONE;
        }
        if (isEmpty(reply.getLog())) {
            return Evidence.EMPTY_PEER;
        }
        // The packs of a deleted run are gone, but its id is remembered.
        if (!Collections.disjoint(
                Set.copyOf(node.readHistory().getRunIdsList()),
                peer.readHistory().getRunIdsList())) {
            return matchEvidence;
        }
        if (store.holdsPacks()) {
            return reply.getClusterId().isEmpty() ? Evidence.NO_COMMON_RUN : Evidence.OTHER_CLUSTER;
        }
        // Two masters without packs have no run to lose.
        return reply.getHoldsPacks() ? Evidence.NO_OWN_PACKS : Evidence.SAME_CLUSTER;
    }

    private Evidence compareHistories(Peer peer, ProbeReply reply, RaftNode node) throws IOException {
        if (!reply.hasLog()) {
            return Evidence.NONE;
        }
        if (LogHistories.findConflict(node.readHistory(), peer.readHistory()) != Conflict.NONE) {
            return Evidence.OTHER_HISTORY;
        }
        if (isForkConfirmed()) {
            return Evidence.SAME_CLUSTER;
        }
        return isEmpty(reply.getLog()) ? Evidence.EMPTY_PEER : Evidence.BEFORE_FORK;
    }

    /** The entries of a minority may be uncommitted, so only those that a majority holds count against this log. */
    private void resolveHistoryConflict(RaftNode node, List<Evidence> evidence) throws IOException {
        int unknownCount = Collections.frequency(evidence, Evidence.NONE);
        int conflictCount = Collections.frequency(evidence, Evidence.OTHER_HISTORY);
        if (unknownCount > 0
                && quorum.isMajority(conflictCount + unknownCount)
                && options.startMode() != StartMode.TRUST_DISK) {
            setOrigin(
                    DirectoryOrigin.ORIGIN_UNVERIFIED,
                    "The logs of this master and of " + peers.get(evidence.indexOf(Evidence.OTHER_HISTORY))
                            + " differ, so the remaining masters have to answer");
            return;
        }
        Conflict conflict = quorum.isMajority(conflictCount) ? findMajorityConflict(node, evidence) : Conflict.NONE;
        if (conflict == Conflict.NONE && !isForkConfirmed()) {
            setOrigin(DirectoryOrigin.ORIGIN_UNVERIFIED, describeUnconfirmedFork());
            return;
        }
        settled = conflict == Conflict.NONE;
        diverged = !settled;
        String description = describeMissingEntries();
        switch (conflict) {
            case NONE -> setOrigin(DirectoryOrigin.ORIGIN_VERIFIED, "");
            case LIKELY -> setOrigin(DirectoryOrigin.ORIGIN_UNVERIFIED, description);
            case CERTAIN -> setOrigin(DirectoryOrigin.ORIGIN_FOREIGN, description);
        }
    }

    private Conflict findMajorityConflict(RaftNode node, List<Evidence> evidence) throws IOException {
        LogHistory ownHistory = node.readHistory();
        Map<Peer, LogHistory> historyByPeer = new HashMap<>();
        for (int index = 0; index < peers.size(); index++) {
            if (evidence.get(index) == Evidence.OTHER_HISTORY) {
                historyByPeer.put(peers.get(index), peers.get(index).readHistory());
            }
        }
        return Sets.combinations(historyByPeer.keySet(), quorum.getMajority()).stream()
                .map(majority -> Maps.filterKeys(historyByPeer, majority::contains).values().stream()
                        .reduce(LogHistories::intersectHistories)
                        .orElseThrow())
                .map(sharedHistory -> LogHistories.findConflict(ownHistory, sharedHistory))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** A run's first pack holds its random id, and is stored under a number that the cluster has assigned. */
    private boolean sharesRun(Peer peer) throws IOException {
        for (PackKey pack : store.listFirstPacks()) {
            if (Waiting.awaitResult(peer.fetchPack(pack.toRequest(/* maxBytes= */ 0)))
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private Set<String> listVerifiedPeerIds() {
        return members.getPeers().stream()
                .flatMap(peer -> peer.getLastProbe().stream())
                .map(Peer.Probe::reply)
                .filter(reply -> reply.getOrigin() == DirectoryOrigin.ORIGIN_VERIFIED)
                .map(ProbeReply::getClusterId)
                .filter(clusterId -> !clusterId.isEmpty())
                .collect(Collectors.toSet());
    }

    private void setOrigin(DirectoryOrigin origin, String newProblem) {
        if (!newProblem.isEmpty() && !newProblem.equals(problem)) {
            LOGGER.warn("{}", newProblem);
        }
        problem = newProblem;
        identity.setOrigin(origin);
    }

    private static boolean isEmpty(LogState log) {
        return log.getLastEntryIndex() < 0;
    }
}
