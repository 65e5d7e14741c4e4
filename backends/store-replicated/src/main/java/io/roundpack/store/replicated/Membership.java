package io.roundpack.store.replicated;

import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.ProbeReply;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes an absent master from the Raft configuration, and readmits it when it returns. While one is excluded, every
 * quorum holds both others, so either of them can restart without hearing from it (see {@link RecoveryGuard}). No
 * safety property depends on when these changes are made. See journal/master-exclusion.md.
 */
final class Membership {
    private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);

    private Membership() {}

    /** Makes at most one change. */
    static void updateMembers(RaftNode leader, List<Peer> peers) throws IOException {
        LogState log = leader.describeLog();
        if (log.getChangingMembers()) {
            return;
        }
        for (Peer peer : peers) {
            int index = peer.getMasterIndex();
            if (!log.hasExcludedIndex()) {
                if (peer.isAbsent() && peers.stream().anyMatch(other -> confirmsAbsence(other, index))) {
                    leader.setExcludedMaster(OptionalInt.of(index));
                    LOGGER.warn("Excluded the absent {} from the quorum", peer);
                    return;
                }
            } else if (log.getExcludedIndex() == index && acceptsEntries(peer)) {
                leader.setExcludedMaster(OptionalInt.empty());
                LOGGER.info("Readmitted {} to the quorum", peer);
            }
        }
    }

    /** Returns whether the last configuration in {@code log} consists of these two masters. */
    static boolean holdsOnly(LogState log, int firstIndex, int secondIndex) {
        return log.hasExcludedIndex() && log.getExcludedIndex() != firstIndex && log.getExcludedIndex() != secondIndex;
    }

    /** A master of release 0.1.0 confirms nothing. As the next leader it would never readmit the absent one. */
    private static boolean confirmsAbsence(Peer peer, int absentIndex) {
        return peer.findRecentReply()
                .filter(reply -> reply.getLog().getCaughtUp())
                .filter(reply -> reply.getAbsentIndexesList().contains(absentIndex))
                .isPresent();
    }

    private static boolean acceptsEntries(Peer peer) {
        return peer.findRecentReply()
                .map(ProbeReply::getLog)
                .filter(LogState::getTermVerified)
                .isPresent();
    }
}
