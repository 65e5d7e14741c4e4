package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's known issues of clients, with a single master in this process and no worker. */
class KnownClientIssueTest {
    private static final InputOptions HOST = InputOptions.forHost(Map.of("cpu", "10"));

    private final ProcessHarness harness;
    private final TestCluster cluster;
    private final MasterNode master;
    private final Path directory;

    KnownClientIssueTest(@TempDir Path parent) throws IOException {
        harness = new ProcessHarness(parent);
        cluster = new TestCluster(harness, 1);
        master = InProcessMaster.startMaster(cluster);
        directory = harness.resolvePath("run");
    }

    @AfterEach
    void stopMaster() throws Exception {
        try (harness;
                master) {
            cluster.close();
        }
    }

    @Test
    @ExpectedFailure("the limit of the resume")
    void aNewDirectoryHasTheLastLimitOnTheGap() throws Exception {
        String runId = finishRun();
        try (Run run = Run.open(directory, new SolveOptions().setMaxGap(0))) {
            run.submit();
        }

        assertThat(Run.fetch(cluster.getBackend(), runId, harness.resolvePath("copy"))
                        .maxGap())
                .as("the limit of the resume")
                .hasValue(0);
    }

    @Test
    @ExpectedFailure("the wait for the first status")
    void aResumeWithAShortDeadlineWaitsForItsCluster() throws Exception {
        var unusedId = finishRun();
        try (Run run = Run.open(directory, new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
            // The cutoff has passed, but not the deadline of the result.
            Duration remainingTime = Duration.ofHours(1);
            RunDeadlines deadlines = RunDeadlines.create(
                            System.currentTimeMillis() + remainingTime.toMillis(),
                            run.getSetup().workload(),
                            Duration.ZERO)
                    .reserveTime(remainingTime);
            Execution execution = new RunLauncher(run.getSetup()).startExecution(round -> {}, deadlines);

            assertThat(execution.isAttaching())
                    .as("the wait for the first status")
                    .isTrue();
        }
    }

    @Test
    @ExpectedFailure("the time of the cluster's search")
    void aDetachedSearchLeavesTheMeasuredReserve() throws Exception {
        // No run of another test is due then.
        Duration deadline = Duration.ofDays(44);
        try (Run run = createRun(new SolveOptions().setDeadline(deadline));
                PendingOutput unused = PendingOutput.registerOutput(
                        run.getSetup().createDeadlines().result(),
                        Duration.ofDays(Runtime.getRuntime().availableProcessors()))) {
            run.submit();

            assertThat(cluster.getClient().getRunStatus(run.getId()).getRemainingMillis())
                    .as("the time of the cluster's search")
                    .isLessThan(deadline.minusDays(1).toMillis());
        }
    }

    @Test
    @ExpectedFailure("the reserve beyond the runs' deadlines")
    void aPlainResumeReservesTheOutputOfAFleetOnce() throws Exception {
        solveFleet();

        try (FleetRun fleet = FleetRun.open(directory, new SolveOptions())) {
            assertThat(fleet.estimateOutputDelay())
                    .as("the reserve beyond the runs' deadlines")
                    .isLessThan(fleet.estimateOutputTime());
        }
    }

    private void solveFleet() throws IOException, InterruptedException {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"), "name,cpu,cluster\na,6,x\nb,6,x\nc,7,x\nd,7,x\ne,1,y\n");
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(input, HOST),
                directory,
                new SolveOptions().setWorkerCount(1).setMaxRounds(0))) {
            fleet.solve(name -> round -> {});
        }
    }

    /** Returns the id of a run that has stopped after round 0. */
    private String finishRun() throws IOException {
        try (Run run = createRun(new SolveOptions().setMaxRounds(0))) {
            run.submit();
            waitUntil(
                    "the end of the run",
                    () -> cluster.getClient().getRunStatus(run.getId()).hasStop());
            return run.getId();
        }
    }

    private Run createRun(SolveOptions options) throws IOException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\na,6\nb,6\nc,7\nd,7\n");
        return Run.create(
                WorkloadReader.readWorkload(input, HOST),
                directory,
                options.setBackend(cluster.getBackend()).setClusterRequired(true));
    }
}
