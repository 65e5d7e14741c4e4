package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ResultStagerTest {
    @Test
    @Timeout(120)
    void aSearchThatEndsBeforeTheFirstStagingStillGetsOneBesideASlowResult() throws Exception {
        AtomicLong clockNanos = new AtomicLong();
        Deadline deadline = Deadline.after(60, MINUTES, new Deadline.Ticker() {
            @Override
            public long nanoTime() {
                return clockNanos.get();
            }
        });
        Deadline search = deadline.offset(-40, MINUTES);
        StagingSchedule schedule = StagingSchedule.create(
                        new RunDeadlines(search, search, deadline, Duration.ZERO),
                        Duration.ofMinutes(10),
                        Duration.ZERO)
                .orElseThrow();
        CountDownLatch testEnd = new CountDownLatch(1);

        try (StagingGroup group = StagingGroup.createForSingleRun();
                ResultStager<String> stager = new ResultStager<>(schedule, group, () -> {
                    clockNanos.set(MINUTES.toNanos(55));
                    return "staged";
                })) {
            String result = stager.selectResult(
                    () -> {
                        stager.markOutdated();
                        Uninterruptibles.awaitUninterruptibly(testEnd);
                        return "late";
                    },
                    staged -> true);

            assertThat(result).isEqualTo("staged");
        } finally {
            testEnd.countDown();
        }
    }
}
