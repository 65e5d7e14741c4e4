package io.roundpack.rpc;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The delays of retries. They are jittered, so that the callers that one fault hit do not return together. */
public final class Backoff {
    private static final double INITIAL_DELAY_NANOS = 50e6;
    private static final double MAX_DELAY_NANOS = 1e9;

    private Backoff() {}

    /** Returns between half and all of a delay that doubles with each of {@code earlierFailureCount}, up to a second. */
    public static Duration computeDelay(int earlierFailureCount, RandomGenerator random) {
        double delayNanos = Math.min(MAX_DELAY_NANOS, Math.scalb(INITIAL_DELAY_NANOS, earlierFailureCount));
        return Duration.ofNanos((long) (delayNanos * random.nextDouble(0.5, 1)));
    }
}
