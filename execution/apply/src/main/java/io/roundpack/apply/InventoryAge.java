package io.roundpack.apply;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;

/**
 * Bounds the age of the inventory behind an action, which a pause of the process or a stalled disk would leave unbounded. The times
 * are those of the wall clock, because a monotonic one stops while the machine is suspended.
 */
final class InventoryAge {
    private static final Duration MIN_LIMIT = Duration.ofSeconds(10);
    /** The tables are parsed after the driver's timeout has stopped running. */
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);

    private final Duration timeout;
    private Duration limit;

    /** The period in which the actions that one inventory permits may be sent. */
    record Validity(Instant start, Instant end) {
        boolean contains(Instant time) {
            return !time.isBefore(start) && !time.isAfter(end);
        }
    }

    InventoryAge(Duration inventoryTimeout) {
        timeout = Comparators.max(inventoryTimeout, MIN_TIMEOUT);
        limit = Comparators.min(MIN_LIMIT, timeout);
    }

    /** Returns the validity of an inventory that begins at {@code start}. Reading may take half of it. */
    Validity createValidity(Instant start) {
        return new Validity(start, start.plus(limit.multipliedBy(2)));
    }

    /** Returns whether a read of {@code duration} is within the limit. It then adapts the limit. */
    boolean acceptRead(Duration duration) {
        boolean isAccepted = !duration.isNegative() && duration.compareTo(limit) <= 0;
        adaptLimit(duration);
        return isAccepted;
    }

    /** Lets the next inventory take twice the {@code age} of the last one, so that a slow platform or disk prevents no action. */
    void adaptLimit(Duration age) {
        limit = Comparators.min(Comparators.max(MIN_LIMIT, age.multipliedBy(2)), timeout);
    }
}
