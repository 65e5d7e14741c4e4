package io.roundpack.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RunDeadlinesTest {
    @Test
    void aRunThatIsJustLateHasNoTimeForItsResult() {
        assertThat(createExpiredDeadlines(1).getTimeForResult()).isZero();
    }

    @Test
    void aResultThatIsCollectedLongAfterTheDeadlineHasAnAllowance() {
        assertThat(createExpiredDeadlines(60).getTimeForResult()).isEqualTo(Duration.ofSeconds(20));
    }

    private static RunDeadlines createExpiredDeadlines(int elapsedSeconds) {
        Deadline deadline = Deadline.after(-elapsedSeconds, SECONDS);
        return new RunDeadlines(deadline, deadline, deadline);
    }
}
