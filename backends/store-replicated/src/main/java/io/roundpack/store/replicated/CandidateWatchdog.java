package io.roundpack.store.replicated;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;

/**
 * Reloads the log of a candidate that has stopped asking for votes. Ratis starts no further election once it has failed to
 * write its own vote, and reports that to nobody. One thread calls this class. See journal/bug-failed-vote-write.md.
 */
final class CandidateWatchdog {
    private boolean wasCandidate;
    private long lastRequestCount;
    private long lastProgressNanos = System.nanoTime();

    void checkCandidate(RaftNode node) {
        long requestCount = node.getTransport().getVoteRequestCount();
        if (!wasCandidate || requestCount != lastRequestCount) {
            lastRequestCount = requestCount;
            lastProgressNanos = System.nanoTime();
        }
        wasCandidate = node.isCandidate();
        if (wasCandidate && System.nanoTime() - lastProgressNanos > SECONDS.toNanos(RaftNode.WRITE_TIMEOUT_SECONDS)) {
            wasCandidate = false;
            node.recordFailure(
                    new IOException("The vote was not written within " + RaftNode.WRITE_TIMEOUT_SECONDS + " s"));
        }
    }
}
