package io.roundpack.service.master;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the steps of drivers that compute at once, and starts the one with the earliest due time first. With a hundred runnable
 * steps, each takes twice the CPU time, and the threads of the network and of the store wait for a core at every stage of a
 * commit. Thread-safe. See journal/leader-burst.md.
 */
final class StepPermits {
    /** A permit is freed after this time although its step continues, so that no large run or stalled disk blocks the others. */
    static final Duration LEASE_TIME = Duration.ofMillis(250);

    private final int permitCount;
    private final Ticker ticker;

    // Guarded by this.
    private final Queue<Permit> waitingPermits =
            new PriorityQueue<>(Comparator.<Permit>comparingLong(permit -> permit.dueNanos)
                    .thenComparingLong(permit -> permit.sequenceNumber));
    private final Map<Permit, Long> grantNanosByPermit = new LinkedHashMap<>();
    private long nextSequenceNumber;

    /** The request of one step. */
    final class Permit {
        private final long dueNanos;
        private final long sequenceNumber;
        private final CompletableFuture<Permit> grant = new CompletableFuture<>();

        private Permit(long dueNanos, long sequenceNumber) {
            this.dueNanos = dueNanos;
            this.sequenceNumber = sequenceNumber;
        }

        /** Does nothing if the permit has been released or has expired. */
        void release() {
            synchronized (StepPermits.this) {
                grantNanosByPermit.remove(this);
            }
            grantPermits();
        }
    }

    StepPermits(int permitCount, Ticker ticker) {
        this.permitCount = permitCount;
        this.ticker = ticker;
    }

    /** The future completes on the thread that frees the permit, so its dependents must not block. */
    CompletableFuture<Permit> requestPermit(long dueNanos) {
        Permit permit;
        synchronized (this) {
            permit = new Permit(dueNanos, nextSequenceNumber++);
            waitingPermits.add(permit);
        }
        grantPermits();
        return permit.grant;
    }

    /** Grants the free and the expired permits. Call it periodically, since all steps may be long. */
    void grantPermits() {
        List<Permit> grantedPermits = new ArrayList<>();
        synchronized (this) {
            long nowNanos = ticker.read();
            if (grantNanosByPermit.size() == permitCount) {
                grantNanosByPermit.values().removeIf(grantNanos -> nowNanos - grantNanos >= LEASE_TIME.toNanos());
            }
            while (grantNanosByPermit.size() < permitCount && !waitingPermits.isEmpty()) {
                Permit permit = waitingPermits.remove();
                grantNanosByPermit.put(permit, nowNanos);
                grantedPermits.add(permit);
            }
        }
        grantedPermits.forEach(permit -> permit.grant.complete(permit));
    }
}
