package io.roundpack.check;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.roundpack.service.client.DeadlineSemaphore;
import io.roundpack.verifier.ledger.AuditedRun;
import java.time.Duration;

/**
 * Lets the proof checks of one process take turns, the smallest first. Threads that run the same code before it is
 * optimized slow each other down tenfold. See journal/client-path.md.
 */
final class ProofPermit implements AutoCloseable {
    /** Leaves half of the cores to the other steps of a busy client, and to the compiler. */
    private static final DeadlineSemaphore PERMITS =
            new DeadlineSemaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
    /** A search's work grows with the square of its items. So does its longest wait: 5 s at 1,000 items. */
    private static final long WAIT_NANOS_PER_SQUARED_ITEM = 5000;
    /** The work for recorded trees grows with their size: the longest wait is 10 s for 1 MB. */
    private static final long WAIT_NANOS_PER_BYTE = 10_000;
    /** The caller of the decoding does not see a request to stop meanwhile. */
    private static final long MAX_DECODING_WAIT_NANOS = 5_000_000_000L;

    private static final int TIME_LIMIT_DIVISOR = 4;

    private final boolean acquired;

    private ProofPermit(boolean acquired) {
        this.acquired = acquired;
    }

    /** Acquires a permit to check the claims of {@code run}, and waits for at most a quarter of {@code timeLimit}. */
    static ProofPermit acquireForCheck(AuditedRun run, Duration timeLimit) {
        long itemCount = run.rules().getInstance().getItemCount();
        return acquire(
                Math.max(
                        WAIT_NANOS_PER_SQUARED_ITEM * itemCount * itemCount,
                        WAIT_NANOS_PER_BYTE * getRefinementBytes(run)),
                timeLimit);
    }

    /** As {@link #acquireForCheck}, to decode the recorded trees of {@code run}. */
    static ProofPermit acquireForDecoding(AuditedRun run, Duration timeLimit) {
        return acquire(Math.min(MAX_DECODING_WAIT_NANOS, WAIT_NANOS_PER_BYTE * getRefinementBytes(run)), timeLimit);
    }

    /** Goes ahead without a permit after its longest wait, or at an interrupt. */
    private static ProofPermit acquire(long maxWaitNanos, Duration timeLimit) {
        Duration maxWait = Duration.ofNanos(maxWaitNanos);
        Deadline dueTime = Deadline.after(
                Comparators.min(maxWait, timeLimit.dividedBy(TIME_LIMIT_DIVISOR))
                        .toNanos(),
                NANOSECONDS);
        try {
            return new ProofPermit(PERMITS.tryAcquire(1, dueTime, () -> dueTime));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new ProofPermit(false);
        }
    }

    /** Returns the size of the blob that holds the recorded trees of {@code run}. */
    static long getRefinementBytes(AuditedRun run) {
        return run.manifests()
                .get(run.manifests().size() - 1)
                .getRefinement()
                .getContent()
                .getSize();
    }

    @Override
    public void close() {
        if (acquired) {
            PERMITS.release(1);
        }
    }
}
