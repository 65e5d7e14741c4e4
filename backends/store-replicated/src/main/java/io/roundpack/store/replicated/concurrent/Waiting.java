package io.roundpack.store.replicated.concurrent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.rpc.Backoff;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/** Blocking waits that a condition ends, instead of a timeout that overload would exceed. */
public final class Waiting {
    /** For the callers of the store. There may be thousands, whose checks must not add to an overload. */
    public static final Duration CALLER_CHECK_INTERVAL = Duration.ofSeconds(1);

    public static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(4);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(200);

    /** Ends a wait by throwing. */
    @FunctionalInterface
    public interface Check {
        void checkCondition() throws IOException;
    }

    private Waiting() {}

    @CanIgnoreReturnValue
    public static <T> T awaitResult(Future<T> future) throws IOException {
        return awaitResult(future, CALLER_CHECK_INTERVAL, () -> {});
    }

    /** Runs {@code check} after each {@code interval} until {@code future} is done. */
    @CanIgnoreReturnValue
    public static <T> T awaitResult(Future<T> future, Duration interval, Check check) throws IOException {
        while (true) {
            try {
                return future.get(interval.toMillis(), MILLISECONDS);
            } catch (TimeoutException e) {
                check.checkCondition();
            } catch (ExecutionException | CancellationException e) {
                Throwable cause = e.getCause() == null ? e : e.getCause();
                Throwables.throwIfInstanceOf(cause, IOException.class);
                throw new IOException(cause.toString(), cause);
            } catch (InterruptedException e) {
                throw restoreInterrupt();
            }
        }
    }

    /** Completes with true once {@code requiredCount} of {@code results} are true, and with false once that is impossible. */
    public static CompletableFuture<Boolean> combineResults(
            List<CompletableFuture<Boolean>> results, int requiredCount) {
        if (requiredCount == 0 || requiredCount > results.size()) {
            return CompletableFuture.completedFuture(requiredCount == 0);
        }
        CompletableFuture<Boolean> combinedResult = new CompletableFuture<>();
        AtomicInteger successCount = new AtomicInteger();
        AtomicInteger failureCount = new AtomicInteger();
        for (CompletableFuture<Boolean> result : results) {
            var unused = result.whenComplete((value, error) -> {
                boolean success = error == null && value;
                if (success
                        ? successCount.incrementAndGet() == requiredCount
                        : failureCount.incrementAndGet() > results.size() - requiredCount) {
                    combinedResult.complete(success);
                }
            });
        }
        return combinedResult;
    }

    public static void sleepBeforeRetry(int failureCount) throws InterruptedIOException {
        try {
            Thread.sleep(Backoff.computeDelay(
                            INITIAL_RETRY_DELAY, MAX_RETRY_DELAY, failureCount, ThreadLocalRandom.current())
                    .toMillis());
        } catch (InterruptedException e) {
            throw restoreInterrupt();
        }
    }

    public static InterruptedIOException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new InterruptedIOException("Interrupted while waiting for a disk or another master");
    }
}
