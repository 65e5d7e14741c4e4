package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.service.master.MidnightSimulation.NightOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tenth of 10,000 nights on 200 workers. With the smaller heaps of the leader, down to a tenth of 2 GiB, the memory limits the admission too. */
class MidnightSimulationTest {
    private static final int NIGHT_COUNT = 1000;

    @ParameterizedTest
    @CsvSource({"16384, 1", "1024, 2", "205, 3"})
    void anOverloadLeavesOnlyAFewCostlyNightsWithoutAPlan(long heapMebibytes, long seed) throws IOException {
        List<NightOutcome> outcomes =
                new MidnightSimulation(NIGHT_COUNT, 20, Duration.ofSeconds(120), heapMebibytes << 20, seed).runNights();

        assertThat(outcomes)
                .hasSize(NIGHT_COUNT)
                .filteredOn(outcome -> !outcome.hasPlan())
                .extracting(outcome -> outcome.night().getFirstPlanSeconds())
                .hasSizeBetween(1, NIGHT_COUNT / 20)
                .allMatch(seconds -> seconds >= 2, "needs at least 2 worker-seconds");
    }
}
