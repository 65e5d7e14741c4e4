package io.roundpack.store.replicated.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Ordering;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.catalog.CatalogState.ClockHistory;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.ClockRecord;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.RaftMessage;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time in which deadlines are stored. It advances with the monotonic clock and passes from master to master in
 * probes and Raft requests, so it ignores wall clocks as long as one master stays up. A master receives it no later than
 * the first log entry that depends on it. After a restart of all masters it resumes from the time that
 * a majority of their machines' clocks has reached (journal/cluster-clock.md).
 */
public final class ClusterClock {
    /** A slower probe, such as one that spans a pause of this process, says too little about the peer's clocks. */
    private static final long MAX_ROUND_TRIP_MILLIS = 1000;

    private static final long SKEW_TOLERANCE_MILLIS = 500;
    /** Bounds the running time that is mistaken for a part of an outage. */
    private static final long MAX_RECORD_AGE_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Covers one probe that the suspension has interrupted, and the next one. */
    private static final long WITNESS_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    private final InstantSource wallClock;
    private final String bootId;
    private final Supplier<Optional<Uptime>> uptimeClock;
    private int masterIndex;
    private Set<Integer> voterIndexes;
    // Each offset is a clock's reading minus this process's monotonic clock.
    private final Map<Integer, Long> wallOffsetByPeer = new HashMap<>();
    private @Nullable Long clusterOffset;

    private final Map<Integer, String> machineByMaster = new HashMap<>();
    /** A leader of a lower term has been replaced. If its machine was suspended, its clock has stood still. */
    private long highestPeerTerm;
    /** The part of the last outage that only one wall clock has measured, until the log has it. */
    private long unconfirmedOutageMillis;

    private final SuspensionDetector suspensionDetector;
    /** A suspension that only this machine has measured. One hardware clock must not move the clock of several machines. */
    private long unwitnessedSuspensionMillis;

    private long suspensionDetectionNanos = System.nanoTime();
    /** The offsets from before that suspension, of the peers that have not been probed since. */
    private final Map<Integer, Long> earlierWallOffsetByPeer = new HashMap<>();

    private long suspensionCount;
    /** The part of {@code unconfirmedOutageMillis} for which this machine was suspended. */
    private long suspensionMillis;

    public ClusterClock(ReplicaOptions options, InstantSource wallClock, Supplier<Optional<Uptime>> uptimeClock) {
        masterIndex = options.masterIndex();
        this.uptimeClock = uptimeClock;
        bootId = uptimeClock.get().map(Uptime::bootId).orElse("");
        recordMachine(masterIndex, bootId);
        this.wallClock = wallClock;
        voterIndexes = ContiguousSet.closedOpen(0, options.masterAddresses().size());
        suspensionDetector = new SuspensionDetector(wallClock, uptimeClock, ClusterClock::readMonotonicMillis);
    }

    /** Only the clocks of voters count. */
    public synchronized void setMembers(MemberView view) {
        masterIndex = view.ownIndex();
        voterIndexes = view.getAllVoters();
        wallOffsetByPeer.keySet().retainAll(voterIndexes);
        wallOffsetByPeer.remove(masterIndex);
        machineByMaster.keySet().retainAll(wallOffsetByPeer.keySet());
        recordMachine(masterIndex, bootId);
    }

    public synchronized void observeProbe(Peer.Probe probe) {
        long roundTripMillis = NANOSECONDS.toMillis(probe.receivedNanos() - probe.sentNanos());
        ProbeReply reply = probe.reply();
        if (!voterIndexes.contains(reply.getMasterIndex())) {
            return;
        }
        if (reply.getLog().getTermVerified()) {
            highestPeerTerm = Math.max(highestPeerTerm, reply.getLog().getTerm());
        }
        if (roundTripMillis > MAX_ROUND_TRIP_MILLIS && wallOffsetByPeer.containsKey(reply.getMasterIndex())) {
            return;
        }
        detectSuspension();
        long replyMillis = NANOSECONDS.toMillis(probe.sentNanos()) + roundTripMillis / 2;
        wallOffsetByPeer.put(reply.getMasterIndex(), reply.getWallClockMillis() - replyMillis);
        recordMachine(reply.getMasterIndex(), reply.getBootId());
        if (reply.hasClusterClockMillis()
                && (clusterOffset == null
                        || (reply.getLog().getLeader() && reply.getLog().getTerm() >= highestPeerTerm))) {
            adoptClusterOffset(reply.getClusterClockMillis() - replyMillis);
        } else if (probe.sentNanos() - suspensionDetectionNanos > 0) {
            witnessSuspension(reply.getMasterIndex(), reply.getWallClockMillis() - replyMillis);
        }
    }

    /** The delay of a request is unknown, so it only sets a missing clock. The next probe of the leader corrects it. */
    public synchronized void observeRequest(RaftMessage request) {
        if (clusterOffset == null && request.hasClusterClockMillis()) {
            detectSuspension();
            adoptClusterOffset(request.getClusterClockMillis() - readMonotonicMillis());
        }
    }

    public synchronized void describeClocks(ProbeReply.Builder reply) {
        reply.setWallClockMillis(wallClock.millis()).setBootId(bootId);
        findMillis().ifPresent(reply::setClusterClockMillis);
    }

    /** Returns empty until this master has received the clock, or has read it as the leader and recorded the outage. */
    public synchronized OptionalLong findMillis() {
        return clusterOffset == null || unconfirmedOutageMillis > 0
                ? OptionalLong.empty()
                : OptionalLong.of(readMonotonicMillis() + clusterOffset);
    }

    /** Only the leader reads the clock, since only its {@code history} is known to be current. */
    public synchronized long readMillis(ClockHistory history) throws NotLeaderException {
        if (hasUnrecordedOutage(history)) {
            throw new NotLeaderException("The leader has not yet recorded the last outage");
        }
        return readMonotonicMillis() + Objects.requireNonNull(clusterOffset);
    }

    /** No call may read the age of a run until the log says how much of the outage is confirmed. Only for the leader. */
    public synchronized boolean hasUnrecordedOutage(ClockHistory history) {
        var unused = resolveClusterOffset(history);
        // A deadline that is set before a peer has witnessed the suspension would lose that time.
        return unconfirmedOutageMillis > 0 || !earlierWallOffsetByPeer.isEmpty();
    }

    /** Returns the command that records the relation of this clock to the masters' clocks. */
    public synchronized Command createRecordCommand(ClockHistory history) {
        long offset = resolveClusterOffset(history);
        ClockRecord.Builder record = ClockRecord.newBuilder()
                .setClockMillis(readMonotonicMillis() + offset)
                .setUnconfirmedOutageMillis(unconfirmedOutageMillis)
                .setSuspensionMillis(suspensionMillis)
                .putAllSkewMillisByMaster(
                        Maps.filterKeys(history.record().getSkewMillisByMasterMap(), voterIndexes::contains));
        Map<Integer, Long> wallOffsets = readWallOffsets();
        wallOffsets.forEach((index, wallOffset) -> record.putSkewMillisByMaster(index, offset - wallOffset));
        uptimeClock
                .get()
                .filter(uptime -> isSingleMachine())
                .ifPresent(uptime -> record.setBootId(uptime.bootId())
                        .setUptimeSkewMillis(readMonotonicMillis() + offset - uptime.millis()));
        return Command.newBuilder()
                .setClockSkewMillis(offset - computeLowerMedian(wallOffsets.values()))
                .setClockRecord(record)
                .build();
    }

    /** Takes note that the log holds {@code command}, a result of {@link #createRecordCommand}. */
    public synchronized void markRecorded(Command command) {
        unconfirmedOutageMillis =
                Math.max(0, unconfirmedOutageMillis - command.getClockRecord().getUnconfirmedOutageMillis());
        suspensionMillis =
                Math.max(0, suspensionMillis - command.getClockRecord().getSuspensionMillis());
    }

    /** Returns how often this machine was suspended, which outdates every deadline in monotonic time. */
    public synchronized long getSuspensionCount() {
        return suspensionCount;
    }

    /** Returns whether {@code current} should replace {@code recorded} in the log. */
    public static boolean isOutdated(ClockRecord recorded, ClockRecord current) {
        return current.getClockMillis() - recorded.getClockMillis() > MAX_RECORD_AGE_MILLIS
                || Math.abs(current.getUptimeSkewMillis() - recorded.getUptimeSkewMillis()) > SKEW_TOLERANCE_MILLIS
                || current.getSkewMillisByMasterMap().entrySet().stream()
                        .anyMatch(skew -> !recorded.containsSkewMillisByMaster(skew.getKey())
                                || Math.abs(skew.getValue() - recorded.getSkewMillisByMasterOrThrow(skew.getKey()))
                                        > SKEW_TOLERANCE_MILLIS);
    }

    private long resolveClusterOffset(ClockHistory history) {
        detectSuspension();
        long monotonicMillis = readMonotonicMillis();
        long offset =
                clusterOffset == null ? estimateMillis(history, monotonicMillis) - monotonicMillis : clusterOffset;
        ClockRecord record = history.record();
        if (record.getSuspensionMillis() > 0
                && record.getClockMillis() > monotonicMillis + offset + SKEW_TOLERANCE_MILLIS) {
            // The previous leader has recorded a suspension, and failed before its next probe.
            offset = record.getClockMillis() - monotonicMillis;
            adoptClusterOffset(offset);
        }
        clusterOffset = offset;
        return offset;
    }

    /** Takes the clock of a leader, which decides on every suspension so far. */
    private void adoptClusterOffset(long offset) {
        clusterOffset = offset;
        unconfirmedOutageMillis = 0;
        suspensionMillis = 0;
        earlierWallOffsetByPeer.clear();
    }

    private void detectSuspension() {
        if (System.nanoTime() - suspensionDetectionNanos > WITNESS_TIMEOUT_NANOS) {
            earlierWallOffsetByPeer.clear();
        }
        long suspendedMillis = suspensionDetector.pollSuspendedMillis();
        // A clock that is yet to be received or estimated will include it.
        if (suspendedMillis == 0 || clusterOffset == null) {
            return;
        }
        suspensionCount++;
        if (isSingleMachine()) {
            countSuspension(suspendedMillis);
        } else {
            unwitnessedSuspensionMillis = suspendedMillis;
            suspensionDetectionNanos = System.nanoTime();
            earlierWallOffsetByPeer.putAll(wallOffsetByPeer);
        }
    }

    /** Counts the suspension as far as the wall clock of another machine has advanced during it. */
    private void witnessSuspension(int peerIndex, long wallOffset) {
        Long earlierWallOffset = earlierWallOffsetByPeer.remove(peerIndex);
        if (earlierWallOffset != null
                && wallOffset - earlierWallOffset > MAX_ROUND_TRIP_MILLIS
                && !Objects.equals(machineByMaster.get(peerIndex), machineByMaster.get(masterIndex))) {
            countSuspension(Math.min(unwitnessedSuspensionMillis, wallOffset - earlierWallOffset));
            earlierWallOffsetByPeer.clear();
        }
    }

    private void countSuspension(long suspendedMillis) {
        clusterOffset = Objects.requireNonNull(clusterOffset) + suspendedMillis;
        // The kernel may take this time from one hardware clock, for both the wall clock and the uptime.
        unconfirmedOutageMillis += suspendedMillis;
        suspensionMillis += suspendedMillis;
    }

    /** Returns the time after a restart of all masters. In doubt the outage is the shorter one, and never negative. */
    private long estimateMillis(ClockHistory history, long monotonicMillis) {
        ClockRecord record = history.record();
        long minMillis = history.lastMillis().orElse(Long.MIN_VALUE);
        Optional<Long> uptimeMillis = uptimeClock
                .get()
                .filter(uptime -> isSingleMachine() && uptime.bootId().equals(record.getBootId()))
                .map(uptime -> uptime.millis() + record.getUptimeSkewMillis())
                // A container can have the boot id of its host and an uptime of its own.
                .filter(millis -> millis + SKEW_TOLERANCE_MILLIS >= minMillis);
        ListMultimap<String, Long> estimatesByMachine = ArrayListMultimap.create();
        readWallOffsets()
                .forEach((index, wallOffset) -> estimatesByMachine.put(
                        Objects.requireNonNull(machineByMaster.get(index)),
                        monotonicMillis
                                + wallOffset
                                + record.getSkewMillisByMasterOrDefault(index, history.medianSkewMillis())));
        List<Long> estimates = estimatesByMachine.asMap().values().stream()
                .map(ClusterClock::computeLowerMedian)
                .toList();
        long millis = Math.max(minMillis, computeLowerMedian(estimates));
        if (uptimeMillis.isPresent()) {
            // Either clock may be wrong, so an outage counts as far as both show it.
            return Math.max(minMillis, Math.min(millis, uptimeMillis.get()));
        }
        // A record with a boot id is from one machine, so one clock has measured the start of the outage.
        if (isSingleMachine() || record.getRestored() || !record.getBootId().isEmpty()) {
            unconfirmedOutageMillis = millis - history.lastMillis().orElse(millis);
        }
        return millis;
    }

    /** A master without a boot id counts as a machine of its own. */
    private void recordMachine(int index, String masterBootId) {
        machineByMaster.put(index, masterBootId.isEmpty() ? "master-" + index : masterBootId);
    }

    /** Several machines check each other's wall clocks, and need no uptime. */
    private boolean isSingleMachine() {
        return Set.copyOf(machineByMaster.values()).size() == 1;
    }

    private Map<Integer, Long> readWallOffsets() {
        Map<Integer, Long> offsetByMaster = new HashMap<>(wallOffsetByPeer);
        offsetByMaster.put(masterIndex, wallClock.millis() - readMonotonicMillis());
        return offsetByMaster;
    }

    /** Returns the highest value that more than half of {@code values} reach. */
    private static long computeLowerMedian(Collection<Long> values) {
        return Ordering.natural().sortedCopy(values).get((values.size() - 1) / 2);
    }

    private static long readMonotonicMillis() {
        return NANOSECONDS.toMillis(System.nanoTime());
    }
}
