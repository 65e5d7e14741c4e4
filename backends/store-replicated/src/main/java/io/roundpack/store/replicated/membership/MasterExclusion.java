package io.roundpack.store.replicated.membership;

import com.google.common.collect.Sets;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.raft.RaftNode;
import io.roundpack.store.replicated.raft.RaftVoters;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes an absent one of three masters from the Raft configuration, and readmits it when it returns. While one is excluded, every
 * quorum holds both others, so either of them can restart without hearing from it (see {@code RecoveryGuard}). No
 * safety property depends on when these changes are made. See journal/master-exclusion.md.
 *
 * <p>Each change passes through a provisional exclusion, which proves nothing to a restarting master. A leader that Ratis
 * elects during a change appends the new configuration although the joint one may not be committed. With this step, that
 * can neither complete an exclusion nor end one on only one of the two members.
 */
public final class MasterExclusion {
    private static final Logger LOGGER = LoggerFactory.getLogger(MasterExclusion.class);
    private static final int MASTER_COUNT = 3;
    private static final Command NO_OP_COMMAND =
            Command.newBuilder().setBatch(Command.Batch.getDefaultInstance()).build();

    private volatile boolean preparingExclusion;

    public static boolean appliesTo(MemberView view) {
        return view.getAllVoters().size() == MASTER_COUNT;
    }

    /** Returns the one of three masters that {@code voters} lacks, if it consists of the other two. */
    public static Optional<Integer> findExcludedIndex(MemberView view, RaftVoters voters) {
        Set<Integer> missingIndexes = Sets.difference(view.getAllVoters(), voters.getAllVoters());
        return appliesTo(view)
                        && missingIndexes.size() == 1
                        && voters.getAllVoters().size() == MASTER_COUNT - 1
                ? missingIndexes.stream().findFirst()
                : Optional.empty();
    }

    /** Returns whether the last configuration in {@code log} consists of these two masters, and is not provisional. */
    public static boolean holdsOnly(LogState log, int firstIndex, int secondIndex) {
        return log.hasExcludedIndex()
                && !log.getChangingMembers()
                && log.getExcludedIndex() != firstIndex
                && log.getExcludedIndex() != secondIndex;
    }

    public static boolean excludesMaster(LogState log, int index) {
        return log.hasExcludedIndex() && log.getExcludedIndex() == index;
    }

    /** Returns whether a master may be about to be excluded, although the log does not show it yet. */
    boolean isPreparingExclusion() {
        return preparingExclusion;
    }

    /** Excludes or readmits at most one master. */
    void updateVoters(RaftNode leader, MemberView view) throws IOException {
        LogState log = leader.describeLog();
        for (Peer peer : view.peers()) {
            Set<Integer> otherIndexes = Sets.difference(view.getAllVoters(), Set.of(peer.getMasterIndex()));
            if (!log.hasExcludedIndex()) {
                if (!log.getChangingMembers() && peer.isAbsent()) {
                    startExclusion(leader, view, peer);
                }
            } else if (log.getExcludedIndex() == peer.getMasterIndex()) {
                if (log.getChangingMembers()) {
                    leader.setVoters(otherIndexes, /* provisional= */ false);
                    LOGGER.warn("Excluded the absent {} from the quorum", peer);
                } else if (acceptsEntries(peer)) {
                    leader.setVoters(otherIndexes, /* provisional= */ true);
                    leader.setVoters(view.getAllVoters(), /* provisional= */ false);
                    LOGGER.info("Readmitted {} to the quorum", peer);
                }
            }
        }
    }

    /**
     * Asks both peers again. The periodic probes lag, so the absent one may have caught up since, and the cluster would
     * stop if the other one were then taken down.
     */
    private void startExclusion(RaftNode leader, MemberView view, Peer absentPeer) throws IOException {
        int absentIndex = absentPeer.getMasterIndex();
        Peer otherPeer = view.peers().get(1 - view.peers().indexOf(absentPeer));
        if (otherPeer
                .findRecentReply()
                .filter(reply -> confirmsAbsence(reply, absentIndex))
                .isEmpty()) {
            return;
        }
        // The exclusion makes every commit depend on the disk of otherPeer, which a probe does not test.
        var unused = leader.getClient().appendEntry(NO_OP_COMMAND, leader::checkLeadership);
        preparingExclusion = true;
        try {
            if (!requestReply(absentPeer).hasLog()
                    && absentPeer.isAbsent()
                    && confirmsAbsence(requestReply(otherPeer), absentIndex)) {
                leader.setVoters(Sets.difference(view.getAllVoters(), Set.of(absentIndex)), /* provisional= */ true);
            }
        } finally {
            preparingExclusion = false;
        }
    }

    private static ProbeReply requestReply(Peer peer) throws IOException {
        return Waiting.awaitResult(peer.sendProbe().exceptionally(error -> ProbeReply.getDefaultInstance()));
    }

    private static boolean confirmsAbsence(ProbeReply reply, int absentIndex) {
        return reply.getLog().getCaughtUp() && reply.getAbsentIndexesList().contains(absentIndex);
    }

    private static boolean acceptsEntries(Peer peer) {
        return peer.findRecentReply()
                .map(ProbeReply::getLog)
                .filter(LogState::getTermVerified)
                .isPresent();
    }
}
