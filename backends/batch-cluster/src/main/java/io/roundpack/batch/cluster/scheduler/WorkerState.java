package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.cluster.protocol.MasterMessage;
import io.roundpack.batch.cluster.protocol.Registration;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerHealth;
import io.roundpack.store.BlobId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One session of a worker process. A worker that reconnects gets a new state. */
final class WorkerState {
    /** The run time over which old speed samples lose half their weight. */
    private static final double SPEED_WINDOW_NANOS = 3e9;

    /** The reference time of the samples from which a worker's speed is known. The first ones are mostly of cold code. */
    private static final long MIN_KNOWN_SPEED_NANOS = 8_000_000_000L;

    private static final int MAX_INLINED_BLOB_COUNT = 256;

    final long id;
    final Registration registration;
    final WorkerLink link;
    final WorkerGroup group;
    final long registrationNanos;
    /** The attempts that occupy a slot: those not yet reported, including stopped ones. */
    final Map<Long, AttemptState> attempts = new LinkedHashMap<>();

    boolean connected = true;
    WorkerHealth health = WorkerHealth.AVAILABLE;
    long lastMessageNanos;
    long lastHeartbeatSentNanos;
    long exclusionEndNanos;
    int consecutiveFailureCount;

    private final List<Long> closedJobIds = new ArrayList<>();
    /** Least recently used first. */
    private final Set<BlobId> inlinedBlobIds = new LinkedHashSet<>();

    private double weightedRunNanos;
    private double weightedReferenceNanos;
    private long totalReferenceNanos;

    WorkerState(long id, Registration registration, WorkerLink link, WorkerGroup group, long nowNanos) {
        this.id = id;
        this.registration = registration;
        this.link = link;
        this.group = group;
        registrationNanos = nowNanos;
        lastMessageNanos = nowNanos;
        lastHeartbeatSentNanos = nowNanos;
    }

    void sendMessage(MasterMessage.Builder message) {
        if (connected) {
            link.sendMessage(message.addAllClosedJobIds(closedJobIds).build());
        }
        closedJobIds.clear();
    }

    /** Tells the worker with the next message, at the latest with a heartbeat. */
    void closeJob(long jobId) {
        closedJobIds.add(jobId);
    }

    /** Records that the worker gets {@code id} inline, and returns false if it has recently. */
    boolean addInlinedBlob(BlobId id) {
        boolean isNew = !inlinedBlobIds.remove(id);
        inlinedBlobIds.add(id);
        if (inlinedBlobIds.size() > MAX_INLINED_BLOB_COUNT) {
            inlinedBlobIds.remove(inlinedBlobIds.iterator().next());
        }
        return isNew;
    }

    String getMachineId() {
        return registration.getMachineId();
    }

    boolean isAvailable() {
        return connected && health == WorkerHealth.AVAILABLE;
    }

    boolean hasIdleSlot() {
        return isAvailable() && attempts.size() < registration.getSlotCount();
    }

    boolean isPeer() {
        return !registration.getPeerAddress().isEmpty();
    }

    boolean hasSpeedSample() {
        return weightedReferenceNanos > 0;
    }

    /** Returns whether the samples suffice to call an attempt slow before it is overdue. */
    boolean hasKnownSpeed() {
        return totalReferenceNanos >= MIN_KNOWN_SPEED_NANOS;
    }

    /** Returns the estimated run time per unit of reference time. */
    double getSlowdown() {
        return hasSpeedSample() ? weightedRunNanos / weightedReferenceNanos : group.getInitialSlowdown();
    }

    /** Returns whether a typical worker could run two tasks in less time than this one needs for one. */
    boolean isSlow() {
        return getSlowdown() > 2 * group.getMedianSlowdown();
    }

    void addSpeedSample(long runNanos, long referenceNanos) {
        double decay = SPEED_WINDOW_NANOS / (SPEED_WINDOW_NANOS + runNanos);
        weightedRunNanos = weightedRunNanos * decay + runNanos;
        weightedReferenceNanos = weightedReferenceNanos * decay + referenceNanos;
        totalReferenceNanos += referenceNanos;
    }
}
