package io.roundpack.store.replicated.recovery;

import io.roundpack.store.replicated.proto.LogState;
import java.util.List;
import java.util.Optional;

/**
 * Pairs two consecutive observations of all five masters. One alone bounds nothing: a leader may commit with a forgotten
 * acknowledgement after the probes of its followers, and lose its disk before its own. docs/design/replication.md has the argument.
 * Thread-safe.
 */
final class ProbeRounds {
    private List<LogState> lastLogs = List.of();
    private long lastEndNanos;

    /**
     * Returns the states of the previous round if it ended before this one began. A round that overlaps it is ignored.
     *
     * @param startNanos no later than the sending of each probe of {@code logs}
     * @param endNanos no earlier than the arrival of each reply
     */
    synchronized Optional<List<LogState>> recordRound(List<LogState> logs, long startNanos, long endNanos) {
        if (!lastLogs.isEmpty() && startNanos - lastEndNanos <= 0) {
            return Optional.empty();
        }
        Optional<List<LogState>> previousLogs = lastLogs.isEmpty() ? Optional.empty() : Optional.of(lastLogs);
        lastLogs = List.copyOf(logs);
        lastEndNanos = endNanos;
        return previousLogs;
    }
}
