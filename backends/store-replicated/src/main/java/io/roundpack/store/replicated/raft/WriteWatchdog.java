package io.roundpack.store.replicated.raft;

import io.roundpack.store.replicated.membership.Members;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Reloads the log of a leader or a candidate that a write holds up, so that another election can take place. A single
 * master only reports the write. One thread calls {@link #checkWrites}.
 */
public final class WriteWatchdog {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(15);
    /** For an entry that a follower has already written. */
    private static final Duration REPLICATED_ENTRY_TIMEOUT = Duration.ofSeconds(5);

    /** @param position changes when the write, or a step of it, ends */
    private record PendingWrite(String description, long position, Duration timeout) {}

    private final Members members;
    private Optional<PendingWrite> lastWrite = Optional.empty();
    /** Counts checks, since the clock also advances while this process is paused. */
    private Duration pendingDuration = Duration.ZERO;

    private volatile String problem = "";

    public WriteWatchdog(Members members) {
        this.members = members;
    }

    public void checkWrites(RaftNode node) {
        Optional<PendingWrite> write = findPendingWrite(node);
        pendingDuration = write.equals(lastWrite) ? pendingDuration.plus(CHECK_INTERVAL) : Duration.ZERO;
        lastWrite = write;
        problem = write.filter(pending -> pendingDuration.compareTo(pending.timeout()) > 0)
                .map(pending -> pending.description() + " took over "
                        + pending.timeout().toSeconds() + " s")
                .orElse("");
        if (!problem.isEmpty() && (!members.getPeers().isEmpty() || node.isCandidate())) {
            lastWrite = Optional.empty();
            node.recordFailure(new IOException(problem));
        }
    }

    /** Returns the empty string unless the last check found a write that has timed out. */
    public String getProblem() {
        return problem;
    }

    private Optional<PendingWrite> findPendingWrite(RaftNode node) {
        if (node.isCandidate() && !node.hasPausedElections()) {
            // Ratis also stops asking for votes if the write has failed, and reports that to nobody.
            return Optional.of(
                    new PendingWrite("A write of the vote", node.getTransport().getVoteRequestCount(), WRITE_TIMEOUT));
        }
        if (!node.isElected()) {
            return Optional.empty();
        }
        long appliedIndex = node.getLastApplied().getIndex();
        if (appliedIndex < node.getCommitIndex()) {
            // A snapshot takes several writes.
            Duration timeout = node.isTakingSnapshot() ? WRITE_TIMEOUT : REPLICATED_ENTRY_TIMEOUT;
            return Optional.of(new PendingWrite("Applying a committed entry", appliedIndex, timeout));
        }
        String description = "A write to the log";
        // The first entry of a segment takes five fsyncs. Their progress counts unless a follower has been faster.
        return node.findUnflushedIndex()
                .map(index -> node.getTransport().isAcknowledged(index)
                        ? new PendingWrite(description, index, REPLICATED_ENTRY_TIMEOUT)
                        : new PendingWrite(description, index + node.getDirectorySyncCount(), WRITE_TIMEOUT));
    }
}
