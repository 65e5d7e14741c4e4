package io.roundpack.store.replicated.clock;

import java.time.InstantSource;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Measures the suspensions of this machine, which advance the wall clock and the uptime, but not the monotonic clock. */
final class SuspensionDetector {
    /** Far above the resolution of the clocks. */
    private static final long MIN_SUSPENSION_MILLIS = 1000;
    /** Keeps separate steps of the wall clock and the uptime from confirming each other. */
    private static final long MAX_SAMPLE_AGE_MILLIS = 500;

    private final InstantSource wallClock;
    private final Supplier<Optional<Uptime>> uptimeClock;
    private final LongSupplier monotonicClock;
    private Sample lastSample;

    /** The monotonic clock is read before and after the others, since the process can pause between any two readings. */
    private record Sample(long startMillis, long wallMillis, Optional<Uptime> uptime, long endMillis) {}

    /** @param monotonicClock returns milliseconds */
    SuspensionDetector(InstantSource wallClock, Supplier<Optional<Uptime>> uptimeClock, LongSupplier monotonicClock) {
        this.wallClock = wallClock;
        this.uptimeClock = uptimeClock;
        this.monotonicClock = monotonicClock;
        lastSample = readSample();
    }

    /** Returns a lower bound of the suspended time since the last call. */
    long pollSuspendedMillis() {
        Sample previous = lastSample;
        if (wallClock.millis() - previous.wallMillis() < MAX_SAMPLE_AGE_MILLIS
                && monotonicClock.getAsLong() - previous.startMillis() < MAX_SAMPLE_AGE_MILLIS) {
            return 0;
        }
        Sample current = readSample();
        if (wallClock.millis() - current.wallMillis() >= MIN_SUSPENSION_MILLIS) {
            // A suspension between its readings would be in only one of them. The next call measures it.
            return 0;
        }
        lastSample = current;
        if (previous.uptime().isEmpty()
                || current.uptime().isEmpty()
                || !previous.uptime()
                        .get()
                        .bootId()
                        .equals(current.uptime().get().bootId())) {
            return 0;
        }
        long elapsedMillis = Math.min(
                current.wallMillis() - previous.wallMillis(),
                current.uptime().get().millis() - previous.uptime().get().millis());
        long suspendedMillis = elapsedMillis - (current.endMillis() - previous.startMillis());
        return suspendedMillis < MIN_SUSPENSION_MILLIS ? 0 : suspendedMillis;
    }

    private Sample readSample() {
        return new Sample(
                monotonicClock.getAsLong(), wallClock.millis(), uptimeClock.get(), monotonicClock.getAsLong());
    }
}
