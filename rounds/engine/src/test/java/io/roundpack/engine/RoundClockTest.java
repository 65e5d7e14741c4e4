package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.roundpack.records.ledger.RoundTimings;
import io.roundpack.search.Refinement.Reserve;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Ten minutes of each run remain. */
class RoundClockTest {
    private static final long DELAY_NANOS = Duration.ofMinutes(11).toNanos();
    private static final Ticker STOPPED_TICKER = new Ticker() {
        @Override
        public long read() {
            return 0;
        }
    };

    private final RoundClock clock =
            new RoundClock(STOPPED_TICKER, 0, new RunLimits(Duration.ofMinutes(10), Integer.MAX_VALUE), Duration.ZERO);

    @Test
    void oneStalledCommitDoesNotEndTheSearchButTwoSetTheReserve() {
        RoundTimings timings =
                RoundTimings.newBuilder().setCommitNanos(DELAY_NANOS).build();

        clock.recordRound(timings, 0, false);
        assertThat(Duration.ofNanos(clock.getSearchNanos())).isGreaterThan(Duration.ofMinutes(9));

        clock.recordRound(timings, 0, false);
        assertThat(clock.getSearchNanos()).isZero();
    }

    @Test
    void theReserveForARefinementIncludesTheQueueingTimeOfTheFirstJob() {
        clock.recordRound(
                RoundTimings.newBuilder()
                        .setWorkerCount(1)
                        .setLaunchNanos(Duration.ofMinutes(1).toNanos())
                        .build(),
                0,
                false);

        clock.reserveRounds(new Reserve(1, 1, 1), 1);
        assertThat(Duration.ofNanos(clock.getSearchNanos()))
                .isBetween(Duration.ofSeconds(539), Duration.ofSeconds(540));

        clock.releaseReserve();
        assertThat(Duration.ofNanos(clock.getSearchNanos())).isGreaterThan(Duration.ofSeconds(599));
    }

    @Test
    void slowLaunchesDoNotEndTheSearch() {
        RoundTimings timings =
                RoundTimings.newBuilder().setLaunchNanos(DELAY_NANOS).build();

        clock.recordRound(timings, 0, false);
        clock.recordRound(timings, 0, false);

        assertThat(Duration.ofNanos(clock.getSearchNanos())).isGreaterThan(Duration.ofMinutes(4));
    }
}
