package io.roundpack.store.replicated.recovery;

import com.google.common.collect.Maps;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.proto.LogState;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the bounds of a starting master's {@link RecoveryGuard} while another master is absent. The absent one may be a
 * leader that still counts an acknowledgement which this master has forgotten, and needs only one more to commit. So the
 * logs of the others bound nothing until a leader of the highest term is among them, or they have fenced that term.
 * docs/design/replication.md has the argument. Thread-safe. See journal/five-masters.md.
 */
final class PartialRecovery {
    /** Lets a majority that has caught up elect a leader, which a fence would depose. */
    static final Duration FENCE_DELAY = Duration.ofSeconds(4);

    /** At least every term in which this master voted or followed before its start. Each observation gives such a term. */
    private long highestTerm = Long.MAX_VALUE;

    private long lastBoundsNanos;
    private long requestedFenceTerm;

    PartialRecovery(long startNanos) {
        lastBoundsNanos = startNanos;
    }

    /**
     * @param voterSets as in {@code MemberView}
     * @param logByIndex the states of this master and of the peers that have answered, each observed after this master started
     * @param hasProbedAllPeers whether a probe of each peer has ended, so that a missing state is not merely late
     */
    synchronized Optional<RecoveryGuard.Bounds> findBounds(
            List<Set<Integer>> voterSets, Map<Integer, LogState> logByIndex, boolean hasProbedAllPeers, long nowNanos) {
        List<LogState> logs = List.copyOf(logByIndex.values());
        if (!includesWitnesses(voterSets, logByIndex)) {
            return Optional.empty();
        }
        highestTerm = Math.min(
                highestTerm,
                logs.stream()
                        .mapToLong(log -> Math.max(log.getTerm(), log.getRecordedTerm()))
                        .max()
                        .orElseThrow());
        if (logs.stream().anyMatch(log -> log.hasLeaderTerm() && log.getLeaderTerm() >= highestTerm)
                || includesWitnesses(
                        voterSets, Maps.filterValues(logByIndex, log -> log.getFenceTerm() > highestTerm))) {
            lastBoundsNanos = nowNanos;
            return Optional.of(RecoveryGuard.computeBounds(logs));
        }
        Set<Integer> caughtUpIndexes =
                Maps.filterValues(logByIndex, LogState::getCaughtUp).keySet();
        boolean peersCanElect = voterSets.stream().allMatch(voters -> Quorum.includesMajority(caughtUpIndexes, voters));
        if (hasProbedAllPeers && (!peersCanElect || nowNanos - lastBoundsNanos > FENCE_DELAY.toNanos())) {
            requestedFenceTerm = highestTerm + 1;
        }
        return Optional.empty();
    }

    /** Returns the term below which all masters should follow no leader; zero if this master needs no fence. */
    synchronized long getRequestedFenceTerm() {
        return requestedFenceTerm;
    }

    private static boolean includesWitnesses(List<Set<Integer>> voterSets, Map<Integer, LogState> logByIndex) {
        return voterSets.stream()
                .allMatch(voters -> countIntactLogs(
                                Maps.filterKeys(logByIndex, voters::contains).values())
                        >= new Quorum(voters.size()).getWitnessCount());
    }

    /** A master that has caught up has forgotten nothing. Of the other disks that look intact, one may be old. */
    private static long countIntactLogs(Collection<LogState> logs) {
        long caughtUpCount = logs.stream().filter(LogState::getCaughtUp).count();
        long unprovenCount = logs.stream()
                .filter(log -> !log.getCaughtUp() && !log.getReplacedDisk() && log.getLastEntryIndex() >= 0)
                .count();
        return caughtUpCount + Math.max(0, unprovenCount - 1);
    }
}
