package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.service.master.MidnightSimulation.NightOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tenth of 10,000 nights on 200 workers. With a leader's heap of 1 GiB, the memory limits the admission too. */
class MidnightSimulationTest {
    private static final int NIGHT_COUNT = 1000;

    @ParameterizedTest
    @CsvSource({"16, 1", "1, 2"})
    void anOverloadLeavesOnlyAFewCostlyNightsWithoutAPlan(long heapGibibytes, long seed) throws IOException {
        List<NightOutcome> outcomes =
                new MidnightSimulation(NIGHT_COUNT, 20, Duration.ofSeconds(120), heapGibibytes << 30, seed).runNights();

        assertThat(outcomes)
                .hasSize(NIGHT_COUNT)
                .filteredOn(outcome -> !outcome.hasPlan())
                .extracting(outcome -> outcome.night().getFirstPlanSeconds())
                .hasSizeBetween(1, NIGHT_COUNT / 20)
                .allMatch(seconds -> seconds >= 2, "needs at least 2 worker-seconds");
    }
}
