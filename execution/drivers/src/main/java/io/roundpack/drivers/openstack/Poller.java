package io.roundpack.drivers.openstack;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Polls at intervals that double from an eighth of {@code maxInterval}. */
record Poller(Duration maxInterval) {
    interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    /** Returns whether {@code condition} was met within {@code timeout}. */
    boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (long intervalNanos = maxInterval.toNanos() / 8;
                !condition.isMet();
                intervalNanos = Math.min(2 * intervalNanos, maxInterval.toNanos())) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.sleep(Math.min(intervalNanos, remainingNanos));
        }
        return true;
    }
}
