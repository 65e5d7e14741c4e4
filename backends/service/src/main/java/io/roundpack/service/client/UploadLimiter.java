package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.grpc.Status;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Limits the bytes of the submissions that this process sends to one cluster at once. They share a link, so without a limit all of them
 * reach their timeout unfinished. See journal/bug-concurrent-submissions-time-out-together.md.
 */
final class UploadLimiter {
    /** A link of 2 Mbit/s carries this within the default timeout. */
    static final int MAX_BYTES = 4 << 20;

    private final Semaphore freeBytes = new Semaphore(MAX_BYTES, /* fair= */ true);
    private volatile Deadline lastSuccessTime = Deadline.after(0, NANOSECONDS);

    interface Upload {
        void sendRequest(Deadline deadline) throws IOException;
    }

    /** While {@code upload} waits, the success of another restarts its {@code timeout}. An outage thus ends all within one timeout. */
    void runUpload(int byteCount, Duration timeout, Upload upload) throws IOException {
        Deadline startTime = Deadline.after(0, NANOSECONDS);
        // One large upload that stalls must not block all others.
        int permitCount = Math.min(byteCount, MAX_BYTES / 2);
        try {
            while (!freeBytes.tryAcquire(
                    permitCount, computeDeadline(startTime, timeout).timeRemaining(NANOSECONDS), NANOSECONDS)) {
                if (computeDeadline(startTime, timeout).isExpired()) {
                    throw new ClusterUnreachableException(
                            "The cluster is unreachable or has no leader: it has acknowledged no submission for "
                                    + timeout.toSeconds() + " s.",
                            Status.DEADLINE_EXCEEDED.asException());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("A call to the cluster was interrupted.");
        }
        try {
            upload.sendRequest(computeDeadline(startTime, timeout));
            lastSuccessTime = Deadline.after(0, NANOSECONDS);
        } finally {
            freeBytes.release(permitCount);
        }
    }

    private Deadline computeDeadline(Deadline startTime, Duration timeout) {
        return Comparators.max(startTime, lastSuccessTime).offset(timeout.toNanos(), NANOSECONDS);
    }
}
