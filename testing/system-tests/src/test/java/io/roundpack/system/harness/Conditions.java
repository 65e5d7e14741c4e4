package io.roundpack.system.harness;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;

/** Waits for other processes. The timeout only ends a hung test, so it suits a slow, loaded machine. */
public final class Conditions {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    private Conditions() {}

    public static void waitUntil(String description, Callable<Boolean> condition) {
        waitUntil(() -> description, condition);
    }

    /** Evaluates {@code description} after the timeout, so that it can quote a process's output. */
    static void waitUntil(Supplier<String> description, Callable<Boolean> condition) {
        try {
            Awaitility.await()
                    .atMost(TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(10))
                    .pollInSameThread()
                    .until(condition);
        } catch (ConditionTimeoutException e) {
            throw new AssertionError("Timeout while waiting for " + description.get(), e);
        }
    }
}
