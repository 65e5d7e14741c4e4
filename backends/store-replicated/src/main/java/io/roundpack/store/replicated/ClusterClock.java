package io.roundpack.store.replicated;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.RaftMessage;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The time in which deadlines are stored. It advances with the monotonic clock and passes from master to master in
 * probes and Raft requests, so it ignores wall clocks as long as one master stays up. A master receives it no later than
 * the first log entry that depends on it. After a restart of all masters it resumes from their
 * median wall clock plus the skew that the log last recorded (journal/cluster-clock.md).
 */
final class ClusterClock {
    /** A slower probe, such as one that spans a pause of this process, says too little about the peer's clocks. */
    private static final long MAX_ROUND_TRIP_MILLIS = 1000;

    private final InstantSource wallClock;
    // Each offset is a clock's reading minus this process's monotonic clock.
    private final Map<Integer, Long> wallOffsetByPeer = new HashMap<>();
    private @Nullable Long clusterOffset;

    ClusterClock(InstantSource wallClock) {
        this.wallClock = wallClock;
    }

    synchronized void observeProbe(Peer.Probe probe) {
        long roundTripMillis = NANOSECONDS.toMillis(probe.receivedNanos() - probe.sentNanos());
        ProbeReply reply = probe.reply();
        if (roundTripMillis > MAX_ROUND_TRIP_MILLIS && wallOffsetByPeer.containsKey(reply.getMasterIndex())) {
            return;
        }
        long replyMillis = NANOSECONDS.toMillis(probe.sentNanos()) + roundTripMillis / 2;
        wallOffsetByPeer.put(reply.getMasterIndex(), reply.getWallClockMillis() - replyMillis);
        if (reply.hasClusterClockMillis()
                && (clusterOffset == null || reply.getLog().getLeader())) {
            clusterOffset = reply.getClusterClockMillis() - replyMillis;
        }
    }

    /** The delay of a request is unknown, so it only sets a missing clock. The next probe of the leader corrects it. */
    synchronized void observeRequest(RaftMessage request) {
        if (clusterOffset == null && request.hasClusterClockMillis()) {
            clusterOffset = request.getClusterClockMillis() - readMonotonicMillis();
        }
    }

    synchronized void describeClocks(ProbeReply.Builder reply) {
        reply.setWallClockMillis(wallClock.millis());
        findMillis().ifPresent(reply::setClusterClockMillis);
    }

    /** Returns empty until this master has received the clock, or has read it as the leader. */
    synchronized OptionalLong findMillis() {
        return clusterOffset == null ? OptionalLong.empty() : OptionalLong.of(readMonotonicMillis() + clusterOffset);
    }

    /** Only the leader reads the clock, since only its {@code recordedSkewMillis} is known to be current. */
    synchronized long readMillis(long recordedSkewMillis) {
        return readMonotonicMillis() + resolveClusterOffset(recordedSkewMillis);
    }

    /** Returns this clock minus the median wall clock. */
    synchronized long measureSkewMillis(long recordedSkewMillis) {
        return resolveClusterOffset(recordedSkewMillis) - computeMedianWallOffset();
    }

    private long resolveClusterOffset(long recordedSkewMillis) {
        if (clusterOffset == null) {
            clusterOffset = computeMedianWallOffset() + recordedSkewMillis;
        }
        return clusterOffset;
    }

    private long computeMedianWallOffset() {
        List<Long> offsets = new ArrayList<>(wallOffsetByPeer.values());
        offsets.add(wallClock.millis() - readMonotonicMillis());
        Collections.sort(offsets);
        return offsets.get(offsets.size() / 2);
    }

    private static long readMonotonicMillis() {
        return NANOSECONDS.toMillis(System.nanoTime());
    }
}
