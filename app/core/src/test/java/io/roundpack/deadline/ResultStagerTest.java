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
    /** The staging of another run of its site has taken half of the time, and its own has not begun. */
    @Test
    void aRunWithoutAStagedResultHasOvertime() {
        Deadline deadline = Deadline.after(60, MINUTES);
        Deadline expired = deadline.offset(-60, MINUTES);
        StagingSchedule schedule = StagingSchedule.create(
                        new RunDeadlines(expired, expired, deadline, Duration.ZERO), Duration.ZERO, Duration.ZERO)
                .orElseThrow();
        try (StagingGroup group = StagingGroup.createForSingleRun();
                ResultStager<String> stager = new ResultStager<>(schedule, group, () -> "staged")) {
            group.recordTime("other run", Duration.ofMinutes(30));

            assertThat(stager.getDeadlines().search()).isLessThan(deadline.offset(-30, MINUTES));
            assertThat(stager.getExtendedDeadlines().search()).isGreaterThan(deadline.offset(-15, MINUTES));
        }
    }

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
