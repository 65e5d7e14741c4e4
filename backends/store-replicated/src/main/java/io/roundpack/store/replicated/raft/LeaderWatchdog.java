package io.roundpack.store.replicated.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a term in which the leader can never reach a follower, or is restoring packs that a follower holds. A higher term is
 * safe at any time, and its leader starts afresh.
 * One thread calls this class.
 */
public final class LeaderWatchdog {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWatchdog.class);

    /** Far longer than Ratis takes to start or restart an appender. */
    private static final long APPENDER_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** About as long as another election takes. */
    private static final long RESTORE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final Members members;
    private long lastIrreplaceableNanos = System.nanoTime();
    private long lastCompleteNanos = System.nanoTime();

    public LeaderWatchdog(Members members) {
        this.members = members;
    }

    public void checkLeader(RaftNode node) {
        checkRestore(node);
        if (!node.isElected()) {
            lastCompleteNanos = System.nanoTime();
            return;
        }
        long term = node.getCurrentTerm();
        for (Peer peer : members.getPeers()) {
            if (peer.getVerifiedTerm() > term) {
                LOGGER.info("Ending term {}, since {} has reached term {}", term, peer, peer.getVerifiedTerm());
                node.getTransport().stepDown(peer.getVerifiedTerm());
            }
        }
        if (members.getPeers().stream().noneMatch(node::lacksAppender)) {
            lastCompleteNanos = System.nanoTime();
        } else if (System.nanoTime() - lastCompleteNanos > APPENDER_TIMEOUT_NANOS) {
            LOGGER.warn("Ending term {}, since Ratis has stopped replicating to a master", term);
            node.getTransport().stepDown(term + 1);
        }
    }

    /** A leader serves nothing while it restores packs, so it ends its term once another master can lead. */
    private void checkRestore(RaftNode node) {
        if (node.getGuard().isCaughtUp()
                || !node.isLeaderReady()
                || !node.getGuard().hasLivePeerWithEntry(node.getLastEntry())) {
            lastIrreplaceableNanos = System.nanoTime();
        } else if (System.nanoTime() - lastIrreplaceableNanos > RESTORE_TIMEOUT_NANOS) {
            long term = node.getCurrentTerm();
            LOGGER.info("Ending term {}, since another master has the log and is not restoring packs", term);
            node.getTransport().stepDown(term + 1);
        }
    }
}
