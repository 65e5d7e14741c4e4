package io.roundpack.api;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PendingOutputTest {
    /** No run of another test is due then. */
    private final Deadline deadline = Deadline.after(777, DAYS);

    @Test
    void onlyOpenOutputsWithANearbyDeadlineShareTheCores() {
        registerOutput(0).close();
        try (PendingOutput own = registerOutput(0);
                PendingOutput earlier = registerOutput(-5);
                PendingOutput later = registerOutput(5);
                PendingOutput distant = registerOutput(60)) {
            assertThat(own.estimateDelay(4)).isEqualTo(Duration.ofSeconds(3));
            assertThat(earlier.estimateDelay(1)).isEqualTo(later.estimateDelay(1));
            assertThat(distant.estimateDelay(1)).isZero();
        }
    }

    private PendingOutput registerOutput(int offsetSeconds) {
        return PendingOutput.registerOutput(deadline.offset(offsetSeconds, SECONDS), Duration.ofSeconds(6));
    }
}
