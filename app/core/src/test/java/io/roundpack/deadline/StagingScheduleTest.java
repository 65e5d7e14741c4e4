package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

            OutputForecast forecast =
                    new OutputForecast(Duration.ofMillis(stagingMillis), Duration.ZERO, Duration.ZERO, false);
            RunDeadlines deadlines = schedule.createDeadlines(forecast);

            long searchMillis = deadlines.search().timeRemaining(MILLISECONDS);
            long endMillis = searchMillis + stagingMillis + writeMillis;
            assertThat(searchMillis).isGreaterThanOrEqualTo(availableMillis / 3);
            assertThat(availableMillis - endMillis).isLessThan(availableMillis / 4);
            assertThat(deadlines.cutoff()).isBetween(deadlines.search(), schedule.getPublication(forecast));
            assertThat(schedule.getStagingStart().timeRemaining(MILLISECONDS))
                    .isLessThanOrEqualTo(availableMillis - 2 * estimateMillis);
            if (stagingMillis + writeMillis < availableMillis / 2) {
                assertThat(endMillis).isLessThan(availableMillis);
            }
        }
    }

    /** Its staged result may be the last one, so the output after the search may take no time. */
    @Test
    void whateverTheOutputTakesARunThatLacksASearchUsesThreeQuartersOfItsTime() {
        Random random = new Random(2);
        for (int index = 0; index < 1000; index++) {
            long availableMillis = random.nextLong(4000, 300_000);
            StagingSchedule schedule = createSchedule(availableMillis, 3 * availableMillis, availableMillis / 100)
                    .orElseThrow();
            Duration stagingTime = Duration.ofMillis(random.nextLong(1, availableMillis));
            OutputForecast forecast = new OutputForecast(stagingTime, Duration.ZERO, stagingTime, true);

            RunDeadlines deadlines = schedule.createExtendedDeadlines(forecast);

            assertThat(deadlines.search().timeRemaining(MILLISECONDS)).isGreaterThan(availableMillis * 3 / 4);
            assertThat(deadlines.cutoff()).isBetween(deadlines.search(), deadlines.result());
        }
    }

    @Test
    void aMeasurementReplacesAHighEstimate() {
        RunDeadlines deadlines = createSchedule(300_000, 200_000, 100)
                .orElseThrow()
                .createDeadlines(new OutputForecast(Duration.ofSeconds(8), Duration.ZERO, Duration.ZERO, false));

        assertThat(deadlines.search().timeRemaining(MILLISECONDS)).isEqualTo(270_000);
    }

    @Test
    void theRunsOfASiteReserveTheirSharedCoresAndTheTotals() {
        Duration time = Duration.ofSeconds(3);
        try (StagingGroup group = new StagingGroup(2, /* revisesResults= */ true, () -> true)) {
            IntStream.range(0, 6).forEach(run -> group.recordTime(run, time));
            group.removeRun(5);
            group.removeRun(4);

            OutputForecast forecast = group.forecastOutput(0, false);

            assertThat(forecast.stagingTime()).isEqualTo(Duration.ofSeconds(6));
            assertThat(forecast.revisionTime()).isEqualTo(Duration.ofMillis(4500));
            StagingSchedule schedule = createSchedule(100_000, 20_000, 0).orElseThrow();
            OutputForecast withTotals =
                    new OutputForecast(forecast.stagingTime(), Duration.ofSeconds(5), forecast.revisionTime(), false);
            assertThat(schedule.getPublication(withTotals).timeRemaining(MILLISECONDS))
                    .isLessThan(90_500);
            assertThat(schedule.createDeadlines(withTotals).cutoff().timeRemaining(MILLISECONDS))
                    .isLessThan(84_500);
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

    @ParameterizedTest
    @CsvSource({"0, 1, 6000", "0, 0.5, 4500", "0.5, 0.5, 3000", "1, 1, 3000", "1, 0, 3000"})
    void aLaterOutputGrowsWithTheMovesOfItsPlan(double stagedShare, double nextShare, long expectedMillis) {
        assertThat(StagingSchedule.extrapolateStaging(Duration.ofSeconds(3), stagedShare, nextShare))
                .hasMillis(expectedMillis);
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
