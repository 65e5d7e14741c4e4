package io.roundpack.batch;

import com.google.protobuf.ByteString;
import io.roundpack.store.BlobId;
import java.util.HexFormat;
import java.util.Optional;

/** When every backend retries, duplicates and compares the attempts of a task. See journal/stragglers.md. */
public final class AttemptPolicy {
    /** A task is abandoned after this many attempts in which its function threw. */
    public static final int MAX_FAILURE_COUNT = 4;
    /** Bounds the damage from a task that crashes its worker process. Unrelated losses practically never reach it. */
    public static final int MAX_LOSS_COUNT = 24;

    public static final int MAX_ACTIVE_ATTEMPTS_PER_TASK = 3;
    /** A duplicate must be predicted to win by this factor, plus the backend's cost of starting it. */
    public static final double MIN_SPECULATION_SPEEDUP = 1.2;
    /** An overdue attempt is predicted to need this multiple of its delay so far. */
    public static final double OVERDUE_FACTOR = 2;

    private AttemptPolicy() {}

    /** Returns whether a task gets another attempt. A preempted attempt counts as neither failed nor lost. */
    public static boolean allowsRetry(int failureCount, int lossCount) {
        return failureCount < MAX_FAILURE_COUNT && lossCount < MAX_LOSS_COUNT;
    }

    /** Returns how much longer an attempt will take that was predicted to take {@code runNanos} in all. */
    public static double predictRemainingNanos(double runNanos, double elapsedNanos) {
        return Math.max(runNanos - elapsedNanos, OVERDUE_FACTOR * (elapsedNanos - runNanos));
    }

    public static ByteString computeChecksum(ByteString result, BlobId summaryId) {
        return BlobId.hashContent(summaryId.bytes().concat(result)).bytes();
    }

    /** Returns the error that ends a job with {@link JobResult.Status#CHECKSUM_MISMATCH}, if the checksums differ. */
    public static Optional<String> findMismatch(
            CombineTree.Node task, ByteString checksum, ByteString earlierChecksum) {
        return checksum.equals(earlierChecksum)
                ? Optional.empty()
                : Optional.of("The output checksum of %s is %s, but an earlier attempt returned %s."
                        .formatted(task, formatChecksum(checksum), formatChecksum(earlierChecksum)));
    }

    private static String formatChecksum(ByteString checksum) {
        return HexFormat.of().formatHex(checksum.toByteArray());
    }
}
