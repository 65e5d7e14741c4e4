package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.FleetRun;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShortDeadlineTest extends ApiTestBase {
    /** Each cluster needs its run's directory, its round 0 and its result files, with about 30 fsyncs. */
    @Test
    @ExpectedFailure("result.json must be on disk by the deadline")
    void aDeadlineShorterThanRoundZeroAndTheOutputIsMet() throws Exception {
        List<Workload> workloads = WorkloadReader.readFleet(writeCurrentHosts(20, 6), HOST);
        Duration deadline = Duration.ofMillis(1);
        Instant start = Instant.now();

        try (FleetRun fleet = FleetRun.create(
                workloads,
                output.directory(),
                new SolveOptions().setWorkerCount(1).setDeadline(deadline))) {
            assertThat(fleet.solve(cluster -> round -> {}).clusterResults()).hasSize(20);
        }

        assertThat(Files.getLastModifiedTime(output.directory().resolve("result.json"))
                        .toInstant())
                .as("result.json must be on disk by the deadline")
                .isBefore(start.plus(deadline));
    }
}
