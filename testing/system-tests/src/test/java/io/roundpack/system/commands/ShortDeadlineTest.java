package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.api.FleetRun;
import io.roundpack.api.SolveOptions;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.Solution;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    /** The interpreter stands for a machine that gives the client a fraction of a core. */
    @Test
    @ExpectedFailure("result.json must be on disk by the deadline")
    void aColdClientOnAnOverloadedMachineMeetsADeadlineOfSeconds() throws Exception {
        Path input = writeCurrentHosts(1, 1000);
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            Instant start = Instant.now();

            harness.startInterpreted(
                            "solve",
                            input,
                            "--host=a=1000,b=1000,c=1000,d=1000,e=1000",
                            "--output",
                            output,
                            cluster.getClusterOption(),
                            "--deadline=2s")
                    .expectExit(5);

            assertThat(Files.getLastModifiedTime(output.directory().resolve("result.json"))
                            .toInstant())
                    .as("result.json must be on disk by the deadline")
                    .isBefore(start.plusSeconds(2));
        }
    }

    /** Ordering the moves obeys no timeout, and takes seconds from 100,000 VMs on. */
    @Test
    void aResultWithoutTimeOrdersNoPlanThatItsLimitOnMovesExcludes() throws Exception {
        int vmCount = 3000;
        int maxMoves = 10;
        String rows = IntStream.range(0, vmCount)
                .mapToObj(vm -> "vm" + vm + ",3,h" + vm / 2 + "\n")
                .collect(Collectors.joining());
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(harness.resolvePath("vms.csv"), "name,cpu,current_host\n" + rows),
                InputOptions.forHost(Map.of("cpu", "10")));
        ProblemRecord problem =
                MigrationRecords.createProblemRecord(workload, new MoveLimits(OptionalInt.of(maxMoves), 2));
        Placement incumbent = new Placement(
                IntStream.range(0, vmCount).map(vm -> vm % (vmCount / 3)).toArray());

        ByteString content = DeliveredPlan.computeContent(
                workload,
                problem,
                new Solution(vmCount / 3, PackingRecords.toRecord(incumbent).toByteString()),
                ByteString.EMPTY,
                0,
                () -> true);

        assertThat(DeliveredPlan.listPlans(workload, content).stream()
                        .map(plan -> plan.listMigrations().size()))
                .isNotEmpty()
                .allMatch(moveCount -> moveCount <= maxMoves);
    }
}
