package io.roundpack.cli;

import java.lang.management.ManagementFactory;
import java.time.Duration;

/** The timeouts of commands that make one short call to a cluster. */
public final class Timeouts {
    private Timeouts() {}

    /**
     * Adds this command's start-up time to {@code timeout}. The first connection runs about as much cold code, so on an
     * overloaded client a fixed timeout would report a healthy cluster as unreachable.
     */
    public static Duration addStartUpTime(Duration timeout) {
        return timeout.plusMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    }
}
