package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command that submits a run, and the one that collects it, reserve the same time for the output. */
class DetachedReserveTest extends SingleMasterTestBase {
    DetachedReserveTest(@TempDir Path parent) throws IOException {
        super(parent);
    }

    @Test
    void aDetachedSearchLeavesTheMeasuredReserve() throws Exception {
        // No run of another test is due then.
        Duration deadline = Duration.ofDays(44);
        try (Run run = createRun(new SolveOptions().setDeadline(deadline));
                PendingOutput unused = registerOutputOfOneDay(directory)) {
            run.submit();

            assertThat(client.getRunStatus(run.getId()).getRemainingMillis())
                    .isLessThan(deadline.minusDays(1).toMillis());
        }
    }

    @Test
    void aDetachedFleetLeavesTheMeasuredReserve() throws Exception {
        Duration deadline = Duration.ofDays(45);
        try (FleetRun fleet = createFleet(1, new SolveOptions().setDeadline(deadline));
                PendingOutput unused = registerOutputOfOneDay(directory.resolve("clusters/1-x"))) {
            fleet.submit();

            for (String runId : fleet.listRunIds()) {
                assertThat(client.getRunStatus(runId).getRemainingMillis())
                        .isLessThan(deadline.minusDays(1).toMillis());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPlainResumeReservesTheOutputOfAFleetOnce(boolean isFetched) throws Exception {
        try (FleetRun fleet = createFleet(1, new SolveOptions())) {
            fleet.submit();
        }
        if (isFetched) {
            var unused = FleetRun.fetch(directory, new SolveOptions());
        }

        try (FleetRun fleet = FleetRun.open(directory, new SolveOptions())) {
            // By this much, the deadline of each of two runs precedes the fleet's.
            Duration reserve = Duration.ofMillis(360);
            assertThat(reserve.plus(fleet.estimateOutputDelay()))
                    .isEqualTo(Comparators.max(reserve, fleet.estimateOutputTime()));
        }
    }

    @Test
    void theReserveCountsTheClustersThatKeepTheirDeadline() throws Exception {
        createFleet(1000, new SolveOptions()).close();
        Run.open(directory.resolve("clusters/1-x"), new SolveOptions().setDeadline(Duration.ofDays(46)))
                .close();

        try (FleetRun fleet = FleetRun.open(directory, new SolveOptions())) {
            assertThat(fleet.estimateOtherOutputs())
                    .isEqualTo(Duration.ofMillis(100)
                            .dividedBy(Runtime.getRuntime().availableProcessors()));
        }
    }

    @Test
    @ExpectedFailure("the cutoff of the resume")
    void aResumeWithASlowStartWaitsForTheEndOfTheDetachedSearch() throws Exception {
        try (Run run = createRun(new SolveOptions())) {
            Workload workload = run.getSetup().workload();
            long deadlineMillis = System.currentTimeMillis() + 120_000;
            RunDeadlines submitted = RunDeadlines.create(deadlineMillis, workload, Duration.ofSeconds(1));
            RunDeadlines resumed = RunDeadlines.create(deadlineMillis, workload, Duration.ofSeconds(9));

            assertThat(resumed.cutoff()).as("the cutoff of the resume").isGreaterThanOrEqualTo(submitted.search());
        }
    }

    private static PendingOutput registerOutputOfOneDay(Path runDirectory) throws IOException {
        long remainingMillis =
                OutputDirectory.readRunFile(runDirectory).getDeadlineUnixMillis() - System.currentTimeMillis();
        return PendingOutput.registerOutput(
                Deadline.after(remainingMillis, TimeUnit.MILLISECONDS),
                Duration.ofDays(Runtime.getRuntime().availableProcessors()));
    }

    /** Returns two clusters of {@code vmCount} VMs each. */
    private FleetRun createFleet(int vmCount, SolveOptions options) throws IOException {
        String rows = IntStream.range(0, vmCount)
                .mapToObj(index -> "a" + index + ",1,x\nb" + index + ",1,y\n")
                .collect(Collectors.joining());
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu,cluster\n" + rows);
        return FleetRun.create(
                WorkloadReader.readFleet(input, HOST),
                directory,
                options.setBackend(proxy.getBackend()).setClusterRequired(true));
    }
}
