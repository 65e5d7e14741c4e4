package io.roundpack.store.replicated.raft;

import com.google.common.base.Stopwatch;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.membership.VoterHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the leadership to another master without an election timeout. */
public final class LeaderHandover {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHandover.class);
    /** No write succeeds during an attempt, and an election timeout would take about as long. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(1200);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private LeaderHandover() {}

    /** Returns whether the term of {@code leader} has ended. None of {@code excludedIndexes} is asked to take over. */
    public static boolean transferLeadership(Leadership leader, Members members, Set<Integer> excludedIndexes)
            throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        RaftNode node = leader.node();
        for (int failureCount = 0; leader.isCurrent(); failureCount++) {
            Optional<Peer> successor = selectSuccessor(node, members.get(), excludedIndexes);
            if (stopwatch.elapsed().compareTo(TIMEOUT) > 0
                    || members.get().peers().stream()
                            .allMatch(peer -> peer.getLastProbe().isEmpty())) {
                return false;
            }
            if (successor.isEmpty()) {
                // A peer may have caught up since its last probe.
                Waiting.sleepBeforeRetry(failureCount);
                continue;
            }
            try {
                node.getClient().transferLeadership(successor.get(), ATTEMPT_TIMEOUT);
                LOGGER.info("Handed the leadership to {}", successor.get());
            } catch (IOException e) {
                // Ratis also refuses while the configuration changes.
                LOGGER.info("Cannot hand the leadership to {}: {}", successor.get(), e.getMessage());
                Waiting.sleepBeforeRetry(failureCount);
            }
        }
        return true;
    }

    /** Writes wait until the successor has the whole log. */
    private static Optional<Peer> selectSuccessor(RaftNode leader, MemberView view, Set<Integer> excludedIndexes) {
        Map<Peer, String> problemByPeer = VoterHealth.findProblems(leader, view);
        return view.peers().stream()
                .filter(peer -> !problemByPeer.containsKey(peer) && !excludedIndexes.contains(peer.getMasterIndex()))
                .max(Comparator.comparing(Peer::isResponsive)
                        .thenComparingLong(peer -> leader.getTransport().getMatchIndex(peer)));
    }
}
