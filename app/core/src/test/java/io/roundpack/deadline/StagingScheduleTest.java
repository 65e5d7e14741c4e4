package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StagingScheduleTest {
    private static final Deadline.Ticker FIXED_TICKER = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return 0;
        }
    };

    private static Optional<StagingSchedule> createSchedule(
            long availableMillis, long reserveMillis, long writeMillis) {
        Deadline result = Deadline.after(availableMillis, MILLISECONDS, FIXED_TICKER);
        Deadline search = result.offset(-reserveMillis, MILLISECONDS);
        return StagingSchedule.create(
                new RunDeadlines(search, search, result, Duration.ofMillis(reserveMillis / 2)),
                Duration.ofMillis(writeMillis),
                Duration.ZERO);
    }

    @Test
    void whateverTheEstimateTheSearchGetsAThirdAndLessThanAQuarterStaysUnused() {
        Random random = new Random(1);
        for (int index = 0; index < 1000; index++) {
            long availableMillis = random.nextLong(4000, 300_000);
            long stagingMillis = random.nextLong(1, availableMillis);
            long writeMillis = random.nextLong(availableMillis / 10);
            long estimateMillis = random.nextLong(availableMillis / 9, 3 * availableMillis);
            StagingSchedule schedule =
                    createSchedule(availableMillis, estimateMillis, writeMillis).orElseThrow();

            RunDeadlines deadlines = schedule.createDeadlines(Duration.ofMillis(stagingMillis));

            long searchMillis = deadlines.search().timeRemaining(MILLISECONDS);
            long endMillis = searchMillis + stagingMillis + writeMillis;
            assertThat(searchMillis).isGreaterThanOrEqualTo(availableMillis / 3);
            assertThat(availableMillis - endMillis).isLessThan(availableMillis / 4);
            assertThat(deadlines.cutoff()).isBetween(deadlines.search(), schedule.getPublication());
            assertThat(schedule.getStagingStart().timeRemaining(MILLISECONDS))
                    .isLessThanOrEqualTo(availableMillis - 2 * estimateMillis);
            if (stagingMillis + writeMillis < availableMillis / 2) {
                assertThat(endMillis).isLessThan(availableMillis);
            }
        }
    }

    @Test
    void theOutputOfRoundZeroCountsTwiceAsFarAsTheEstimateAgrees() {
        Duration stagingTime = Duration.ofSeconds(3);

        assertThat(createSchedule(30_000, 26_000, 100).orElseThrow().extrapolateFirstStaging(stagingTime))
                .isEqualTo(Duration.ofSeconds(6));
        assertThat(createSchedule(30_000, 4000, 100).orElseThrow().extrapolateFirstStaging(stagingTime))
                .isEqualTo(stagingTime);
    }

    @Test
    void aRunWithAmpleTimeStagesNothing() {
        assertThat(createSchedule(1_800_000, 11_000, 100)).isEmpty();
    }

    @Test
    void aRunWhoseWritesTakeMostOfItsTimeKeepsItsEstimate() {
        assertThat(createSchedule(30_000, 26_000, 25_000)).isEmpty();
    }
}
