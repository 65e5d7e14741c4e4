package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It holds all CPU permits of the process")
class StalledSetupTest {
    private static final long STALL_MILLIS = 3000;

    @Test
    void oneStallDuringTheSetupCostsOnlyItsOwnTime(@TempDir Path parent) throws Exception {
        List<Workload> workloads = readWorkloads(parent);
        SolveOptions options =
                new SolveOptions().setWorkerCount(1).setMaxHosts(4).setDeadline(Duration.ofDays(333));
        FutureTask<FleetRun> setup = new FutureTask<>(() -> FleetRun.create(workloads, parent.resolve("run"), options));
        List<CpuPermit> permits = acquireAllPermits();
        Stopwatch sinceStall;
        try {
            new Thread(setup).start();
            Thread.sleep(STALL_MILLIS);
            assertThat(setup).as("the setup must wait for a CPU permit").isNotDone();
            sinceStall = Stopwatch.createStarted();
        } finally {
            permits.forEach(CpuPermit::close);
        }

        try (FleetRun fleet = setup.get()) {
            // The output has less than 4 times the fsyncs of the setup, whose stalled step counts at most like the
            // others.
            Duration maxOutputTime =
                    sinceStall.elapsed().multipliedBy(2).plusSeconds(1).multipliedBy(4);

            assertThat(fleet.estimateOutputTime()).isLessThan(maxOutputTime);
        }
    }

    @Test
    void theTimeAfterAStallIsUsedForTheSearch(@TempDir Path parent) throws Exception {
        List<Workload> workloads = readWorkloads(parent);
        SolveOptions options =
                new SolveOptions().setWorkerCount(1).setMaxHosts(4).setDeadline(Duration.ofSeconds(60));
        List<CpuPermit> permits = acquireAllPermits();
        Stopwatch setupTime = Stopwatch.createStarted();
        FleetRun fleet;
        try {
            // The setup waits for a permit during a quarter of the deadline.
            fleet = FleetRun.create(workloads, parent.resolve("run"), options);
        } finally {
            permits.forEach(CpuPermit::close);
        }

        try (fleet) {
            assertThat(setupTime.elapsed()).as("the stall").isGreaterThan(Duration.ofSeconds(10));
            RunResult result =
                    fleet.solve(cluster -> round -> {}).clusterResults().get(0);

            assertThat(result.stop().reason()).isNotEqualTo(StopReason.DEADLINE_WITHOUT_SEARCH);
            assertThat(result.getLowerBound()).isEqualTo(4);
        }
    }

    /** Round 0 proves no bound of 4 hosts for the first cluster. */
    private static List<Workload> readWorkloads(Path parent) throws IOException {
        return WorkloadReader.readFleet(
                Files.writeString(parent.resolve("vms.csv"), "name,cpu,cluster\na,6,x\nb,6,x\nc,7,x\nd,7,x\ne,1,y\n"),
                InputOptions.forHost(Map.of("cpu", "10")));
    }

    private static List<CpuPermit> acquireAllPermits() {
        return Stream.generate(() -> CpuPermit.acquire(Duration.ofHours(1), 0))
                .limit(2L * Runtime.getRuntime().availableProcessors())
                .toList();
    }
}
