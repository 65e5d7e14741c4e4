package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.grpc.Status;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Limits the bytes of the submissions that this process sends to one cluster at once. They share a link, so without a limit all of them
 * reach their timeout unfinished.
 */
final class UploadLimiter {
    /** A link of 2 Mbit/s carries this within the default timeout. */
    static final int MAX_BYTES = 4 << 20;

    /** 0.13 Mbit/s. Below that, a probe that waits behind the upload takes longer than its timeout. */
    private static final int MIN_BYTES_PER_MILLISECOND = 16;

    private final BooleanSupplier isLeaderReachable;
    private final DeadlineSemaphore freeBytes = new DeadlineSemaphore(MAX_BYTES);

    private volatile Deadline lastSuccessTime = Deadline.after(0, NANOSECONDS);

    interface Upload {
        void sendRequest(Deadline deadline) throws IOException;
    }

    UploadLimiter(BooleanSupplier isLeaderReachable) {
        this.isLeaderReachable = isLeaderReachable;
    }

    /**
     * While {@code upload} waits, the success of another restarts its {@code timeout}. An outage thus ends all within one timeout.
     *
     * @param runDeadline of the uploads that wait, that with the earliest starts first
     */
    void runUpload(int byteCount, Deadline runDeadline, Duration timeout, Upload upload) throws IOException {
        Deadline startTime = Deadline.after(0, NANOSECONDS);
        // One large upload that stalls must not block all others.
        int chargedByteCount = Math.min(byteCount, MAX_BYTES / 2);
        acquireBytes(chargedByteCount, runDeadline, startTime, timeout);
        try {
            // With only the rest of its timeout, each upload that follows a failed one would fail too.
            Deadline timeoutStart = isLeaderReachable.getAsBoolean() ? Deadline.after(0, NANOSECONDS) : startTime;
            upload.sendRequest(computeDeadline(timeoutStart, timeout));
            lastSuccessTime = Deadline.after(0, NANOSECONDS);
        } finally {
            freeBytes.release(chargedByteCount);
        }
    }

    /** An upload that times out starts again from its first byte, so it gets the time that the slowest link takes. */
    static Deadline extendDeadline(Deadline deadline, long byteCount, Deadline runDeadline) {
        return Comparators.max(
                deadline,
                deadline.offset(byteCount / MIN_BYTES_PER_MILLISECOND, MILLISECONDS)
                        .minimum(runDeadline));
    }

    private void acquireBytes(int byteCount, Deadline runDeadline, Deadline startTime, Duration timeout)
            throws IOException {
        try {
            if (!freeBytes.tryAcquire(byteCount, runDeadline, () -> computeDeadline(startTime, timeout))) {
                throw new ClusterUnreachableException(
                        "The cluster is unreachable or has no leader: it has acknowledged no submission for "
                                + timeout.toSeconds() + " s.",
                        Status.DEADLINE_EXCEEDED.asException());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("A call to the cluster was interrupted.");
        }
    }

    private Deadline computeDeadline(Deadline startTime, Duration timeout) {
        return Comparators.max(startTime, lastSuccessTime).offset(timeout.toNanos(), NANOSECONDS);
    }
}
