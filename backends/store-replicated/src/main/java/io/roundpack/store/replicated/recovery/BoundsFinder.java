package io.roundpack.store.replicated.recovery;

import com.google.common.collect.Maps;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.membership.MasterExclusion;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.DirectoryOrigin;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.raft.RaftNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Derives the bounds and the fence term of a {@link RecoveryGuard} from the probes since the start of its node. */
public final class BoundsFinder {
    private static final String EXCLUDED_PROBLEM =
            "Waiting for the excluded master, since a data directory is new, a copy or that of a replaced master. Check --cluster."
                    + " If the excluded master is lost too, and the remaining one was never replaced, restart that once with --trust-disk";
    private static final String SUPERSEDED_PROBLEM =
            "Most masters have empty data directories or those of replaced masters, so commits may be lost. Stop the"
                    + " replaced masters, and check --cluster and the mounts";

    private final RaftNode node;
    private final RecoveryGuard guard;
    private final Supplier<MemberView> members;
    private final PartialRecovery partialRecovery = new PartialRecovery(System.nanoTime());
    private final ProbeRounds probeRounds = new ProbeRounds();

    public BoundsFinder(RaftNode node, RecoveryGuard guard, Supplier<MemberView> members) {
        this.node = node;
        this.guard = guard;
        this.members = members;
    }

    /**
     * Passes the latest probes to the guard. The data directory must be known to belong to this cluster.
     *
     * @param knownBounds take effect once one peer has compared its history with that of this node
     */
    public void observePeers(MemberBinding binding, Optional<RecoveryGuard.Bounds> knownBounds) {
        MemberView view = members.get();
        List<Peer> peers = view.peers();
        guard.observeResponsivePeers(peers.stream()
                .flatMap(peer -> peer.findLiveReply().stream())
                .map(ProbeReply::getLog)
                .toList());
        List<Peer.Probe> probes = listProbesSinceStart(peers);
        List<ProbeReply> replies = listRepliesWithLog(probes);
        if (members.get().list().getVersion() != view.list().getVersion()) {
            // One of these probes may have brought the newer list.
            return;
        }
        Consumer<RecoveryGuard.Bounds> applyBounds = bounds -> {
            // Once this master takes part, a peer may confirm its directory, and a restart needs the witnesses.
            if (guard.findTermBound().isEmpty()) {
                binding.recordWitnesses(replies);
            }
            guard.lowerBounds(bounds);
        };
        if (replies.stream().anyMatch(reply -> reply.getOrigin() == DirectoryOrigin.ORIGIN_VERIFIED)) {
            knownBounds.ifPresent(applyBounds);
        }
        ProbeReply.Builder ownReply =
                ProbeReply.newBuilder().setMasterIndex(node.getMasterIndex()).setLog(node.describeLog());
        view.list().findMember(node.getMasterIndex()).ifPresent(member -> ownReply.setAddress(member.getAddress()));
        binding.describeBinding(ownReply);
        List<ProbeReply> witnessReplies = new ArrayList<>(replies);
        if (MasterExclusion.appliesTo(view) && replies.size() == 1) {
            // The third master may be a member whose full disk keeps it from loading its log.
            probes.stream()
                    .map(Peer.Probe::reply)
                    .filter(ProbeReply::hasStoredLog)
                    .forEach(reply -> witnessReplies.add(
                            reply.toBuilder().setLog(reply.getStoredLog()).build()));
        }
        Witnesses witnesses = new Witnesses(ownReply.build(), witnessReplies);
        boolean hasProbedAllPeers = peers.stream()
                .allMatch(peer -> node.findProbeSinceStart(peer).isPresent()
                        || !peer.getProbeError().isEmpty());
        // The excluded master is the only one that can show a replacement to an image of this master's disk.
        if (MasterExclusion.appliesTo(view)
                && hasProbedAllPeers
                && peers.stream().noneMatch(Peer::hasAddressConflict)) {
            replies.forEach(reply -> findPairBounds(witnesses, reply, binding).ifPresent(applyBounds));
        }
        if (view.voterSets().stream().anyMatch(witnesses::hasSupersededMajority)) {
            guard.setProblem(SUPERSEDED_PROBLEM);
            return;
        }
        Quorum quorum = view.getQuorum();
        Map<Integer, LogState> logByIndex = witnesses.getLogByIndex();
        List<LogState> logs = List.copyOf(logByIndex.values());
        Set<Integer> emptyIndexes = Maps.filterValues(logByIndex, log -> log.getLastEntryIndex() < 0)
                .keySet();
        if (view.voterSets().size() > 1
                && view.voterSets().stream().anyMatch(voters -> Quorum.includesMajority(emptyIndexes, voters))) {
            // The guard counts the empty logs among all voters only.
            return;
        }
        if (logs.size() == quorum.masterCount() && quorum.toleratesSeveralLostDisks()) {
            long firstSentNanos =
                    probes.stream().mapToLong(Peer.Probe::sentNanos).min().orElseThrow();
            probeRounds
                    .recordRound(logs, firstSentNanos, System.nanoTime())
                    .flatMap(previousLogs -> guard.deriveBounds(logs, previousLogs))
                    .ifPresent(applyBounds);
        } else if (logs.size() == quorum.masterCount()) {
            guard.deriveBounds(logs, List.of()).ifPresent(applyBounds);
        } else if (quorum.allowsPartialRecovery()) {
            partialRecovery
                    .findBounds(view.voterSets(), logByIndex, hasProbedAllPeers, System.nanoTime())
                    .ifPresent(applyBounds);
        }
    }

    /** Returns bounds if the sender of {@code reply} is the only other member of the newer log's configuration. */
    private Optional<RecoveryGuard.Bounds> findPairBounds(
            Witnesses witnesses, ProbeReply reply, MemberBinding binding) {
        LogState ownLog = witnesses.getOwnLog();
        LogState newestLog = RecoveryGuard.isNewer(ownLog, reply.getLog()) ? ownLog : reply.getLog();
        if (!MasterExclusion.holdsOnly(newestLog, node.getMasterIndex(), reply.getMasterIndex())) {
            return Optional.empty();
        }
        if (witnesses.isCurrentPair(reply, binding)) {
            return Optional.of(RecoveryGuard.computeBounds(List.of(reply.getLog(), ownLog)));
        }
        if (witnesses.getLogByIndex().size() == 2) {
            guard.setProblem(EXCLUDED_PROBLEM);
        }
        return Optional.empty();
    }

    /** Adopts the highest fence term that this master or a peer needs. It is stored first, so that it outlasts a restart. */
    public void raiseFenceTerm() throws IOException {
        long term = listRepliesSinceStart().stream()
                .mapToLong(reply -> reply.getLog().getFenceTerm())
                .reduce(partialRecovery.getRequestedFenceTerm(), Math::max);
        if (term > guard.getFenceTerm()) {
            node.recordTerm(term);
            guard.raiseFenceTerm(term);
        }
    }

    public List<ProbeReply> listRepliesSinceStart() {
        return listRepliesWithLog(listProbesSinceStart(members.get().peers()));
    }

    private List<Peer.Probe> listProbesSinceStart(List<Peer> peers) {
        return peers.stream()
                .flatMap(peer -> node.findProbeSinceStart(peer).stream())
                .toList();
    }

    private static List<ProbeReply> listRepliesWithLog(List<Peer.Probe> probes) {
        return probes.stream()
                .map(probe -> replaceForeignLog(probe.reply()))
                .filter(ProbeReply::hasLog)
                .toList();
    }

    /** A master with the directory of another cluster has lost its disk, so it counts as an empty one. */
    private static ProbeReply replaceForeignLog(ProbeReply reply) {
        return reply.getOrigin() == DirectoryOrigin.ORIGIN_FOREIGN
                ? reply.toBuilder()
                        .setLog(LogState.newBuilder().setLastEntryIndex(RecoveryGuard.EMPTY_LOG.getIndex()))
                        .build()
                : reply;
    }
}
