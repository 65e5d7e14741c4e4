package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run of 120 s has 67 s left, and the outputs of the other runs are estimated at 20 s. */
class BurstScheduleTest {
    private static final Deadline RESULT = Deadline.after(67, SECONDS, new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return 0;
        }
    });

    private static RunDeadlines createDeadlines(int reserveSeconds) {
        return new RunDeadlines(
                RESULT.offset(-reserveSeconds, SECONDS),
                RESULT.offset(-reserveSeconds * 3L / 4, SECONDS),
                RESULT,
                Duration.ofSeconds(reserveSeconds / 2));
    }

    private static Optional<BurstSchedule> createSchedule(int reserveSeconds, int ownReserveSeconds) {
        return BurstSchedule.create(
                createDeadlines(reserveSeconds),
                createDeadlines(ownReserveSeconds),
                Duration.ofSeconds(20),
                Duration.ofSeconds(120));
    }

    @ParameterizedTest
    @CsvSource({"4, 40, 56", "4, 20, 56", "4, 15, 42", "4, 5, 24", "4, 0, 24", "40, 0, 40"})
    void theReserveShrinksWithThePendingOutputsToAFifthOrTheRunsOwn(
            int ownReserveSeconds, int pendingSeconds, int expectedReserveSeconds) {
        RunDeadlines deadlines =
                createSchedule(56, ownReserveSeconds).orElseThrow().createDeadlines(Duration.ofSeconds(pendingSeconds));

        assertThat(67 - deadlines.search().timeRemaining(SECONDS)).isEqualTo(expectedReserveSeconds);
        assertThat(deadlines.cutoff()).isBetween(deadlines.search(), RESULT);
    }

    @Test
    void aShortReserveAndThatOfASlowDiskStayFixed() {
        assertThat(createSchedule(20, 4)).isEmpty();
        assertThat(createSchedule(56, 56)).isEmpty();
    }
}
