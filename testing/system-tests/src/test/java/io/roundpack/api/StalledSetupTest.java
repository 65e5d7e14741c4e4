package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It holds all CPU permits of the process")
class StalledSetupTest {
    @Test
    @ExpectedFailure("the time after a stall must be used for the search")
    void oneStallDuringTheSetupCostsOnlyItsOwnTime(@TempDir Path parent) throws Exception {
        // Round 0 proves no bound of 4 hosts for the first cluster.
        List<Workload> workloads = WorkloadReader.readFleet(
                Files.writeString(parent.resolve("vms.csv"), "name,cpu,cluster\na,6,x\nb,6,x\nc,7,x\nd,7,x\ne,1,y\n"),
                InputOptions.forHost(Map.of("cpu", "10")));
        SolveOptions options =
                new SolveOptions().setWorkerCount(1).setMaxHosts(4).setDeadline(Duration.ofSeconds(12));
        List<CpuPermit> permits = Stream.generate(() -> CpuPermit.acquire(Duration.ZERO))
                .limit(2L * Runtime.getRuntime().availableProcessors())
                .toList();
        FleetRun fleet;
        try {
            fleet = FleetRun.create(workloads, parent.resolve("run"), options);
        } finally {
            permits.forEach(CpuPermit::close);
        }

        try (fleet) {
            assertThat(fleet.solve(cluster -> round -> {})
                            .clusterResults()
                            .get(0)
                            .stop()
                            .reason())
                    .as("the time after a stall must be used for the search")
                    .isNotEqualTo(StopReason.DEADLINE_WITHOUT_SEARCH);
        }
    }
}
