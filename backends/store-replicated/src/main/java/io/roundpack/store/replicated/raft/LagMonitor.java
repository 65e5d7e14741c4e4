package io.roundpack.store.replicated.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.proto.LogState;

/** Detects that this master has not applied an entry that the leader had some time ago. */
public final class LagMonitor {
    private static final long MAX_LAG_NANOS = SECONDS.toNanos(2);

    private final Members members;
    /** An index of the leader's log, first seen at {@code targetNanos}. */
    private long targetIndex = -1;

    private long targetNanos;
    private volatile String problem = "";

    public LagMonitor(Members members) {
        this.members = members;
    }

    /** Only one thread calls this method. */
    public void observeProgress(long appliedIndex) {
        long leaderIndex = members.getPeers().stream()
                .flatMap(peer -> peer.getLastProbe().stream())
                .map(probe -> probe.reply().getLog())
                .filter(LogState::getLeader)
                .mapToLong(LogState::getLastEntryIndex)
                .max()
                .orElse(-1);
        // A later leader may lack the target.
        if (appliedIndex >= Math.min(targetIndex, leaderIndex)) {
            targetIndex = leaderIndex;
            targetNanos = System.nanoTime();
        }
        problem = System.nanoTime() - targetNanos > MAX_LAG_NANOS
                ? "The log lags behind the leader's: entry %d of %d is applied".formatted(appliedIndex, leaderIndex)
                : "";
    }

    /** Returns the empty string if the log is current. */
    public String getProblem() {
        return problem;
    }
}
