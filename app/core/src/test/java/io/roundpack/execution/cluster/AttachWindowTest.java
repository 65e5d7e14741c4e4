package io.roundpack.execution.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttachWindowTest {
    @ParameterizedTest
    @CsvSource({
        "RESUME,                   -1, 3600,   1,  4030",
        "RESUME,                   -1, 3600, 400, 16000",
        "RESUME,                   -1, 3600, 900, 20000",
        "RESUME,                   -2,   -1, 900, 47000",
        "RESUME_WITH_NEW_DEADLINE, -1, 3600,   1,  2030",
        "RESUME_WITH_NEW_DEADLINE, -1, 3600,  20,  2600",
        "RESUME_WITH_NEW_DEADLINE,  3, 3600,   1,  3000",
        "RESUME_WITH_NEW_DEADLINE, 60, 3600,   1,  4030"
    })
    void theTimeForCopyingGrowsWithTheClustersAndYieldsToANewDeadline(
            StartMode mode, int cutoffSeconds, int resultSeconds, int clusterCount, long expectedMillis) {
        Deadline start = Deadline.after(0, SECONDS);
        Deadline cutoff = start.offset(cutoffSeconds, SECONDS);
        RunDeadlines deadlines = new RunDeadlines(cutoff, cutoff, start.offset(resultSeconds, SECONDS), Duration.ZERO);

        assertThat(AttachWindow.selectCopyDeadline(mode, deadlines, Duration.ofMillis(500), clusterCount))
                .isBetween(start.offset(expectedMillis, MILLISECONDS), Deadline.after(expectedMillis, MILLISECONDS));
    }
}
