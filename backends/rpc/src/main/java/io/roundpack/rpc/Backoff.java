package io.roundpack.rpc;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** The delays of retries. They are jittered, so that the callers that one fault hit do not return together. */
public final class Backoff {
    private static final Duration INITIAL_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_DELAY = Duration.ofSeconds(1);

    private Backoff() {}

    /** Returns the delay for a fault that may last seconds, such as a change of the leader. */
    public static Duration computeDelay(int earlierFailureCount, RandomGenerator random) {
        return computeDelay(INITIAL_DELAY, MAX_DELAY, earlierFailureCount, random);
    }

    /** Returns between half and all of a delay that doubles with each of {@code earlierFailureCount}, up to {@code maxDelay}. */
    public static Duration computeDelay(
            Duration initialDelay, Duration maxDelay, int earlierFailureCount, RandomGenerator random) {
        double delayNanos =
                Math.min((double) maxDelay.toNanos(), Math.scalb((double) initialDelay.toNanos(), earlierFailureCount));
        return Duration.ofNanos((long) (delayNanos * random.nextDouble(0.5, 1)));
    }
}
