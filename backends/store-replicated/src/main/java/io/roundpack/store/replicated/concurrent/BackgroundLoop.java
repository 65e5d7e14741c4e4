package io.roundpack.store.replicated.concurrent;

import io.roundpack.store.replicated.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step until its executor shuts down. A failure is logged, and delays the next step. */
public final class BackgroundLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

    /** One iteration of a loop. */
    @FunctionalInterface
    public interface Step {
        /** Returns the delay before the next iteration. */
        Duration runOnce() throws IOException;
    }

    private BackgroundLoop() {}

    /**
     * Repeats {@code step} on one of {@code threads} until they shut down.
     *
     * @param action completes the message "Cannot ..."
     */
    public static void startLoop(ExecutorService threads, String action, Step step) {
        threads.execute(() -> {
            while (!threads.isShutdown()) {
                Duration delay = FAILURE_DELAY;
                try {
                    delay = step.runOnce();
                } catch (IOException e) {
                    LOGGER.warn("Cannot {}: {}", action, e.toString());
                } catch (RuntimeException | OutOfMemoryError e) {
                    LOGGER.error("Cannot {}", action, e);
                }
                try {
                    Thread.sleep(threads.isShutdown() ? 0 : delay.toMillis());
                } catch (InterruptedException e) {
                    return;
                }
            }
        });
    }
}
