package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.roundpack.deadline.PendingOutput;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.Execution;
import io.roundpack.execution.ExecutionMonitor;
import io.roundpack.execution.RunLauncher;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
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
    void aResumeWithASlowStartWaitsForTheEndOfTheDetachedSearch() throws Exception {
        try (Run run = createRun(new SolveOptions().setDeadline(Duration.ofHours(1)))) {
            run.submit();
        }
        try (Run run = Run.open(directory, new SolveOptions())) {
            RunDeadlines own = run.getSetup().createDeadlines();
            // The reserve of a slow start puts the cutoff long before the end of the search.
            Deadline cutoff = Deadline.after(0, TimeUnit.SECONDS);
            Execution execution = new RunLauncher(run.getSetup())
                    .startExecution(round -> {}, new RunDeadlines(cutoff, cutoff, own.result(), own.outputTime()));
            AtomicInteger watchCount = new AtomicInteger();
            proxy.setRequestHook("WatchRun", () -> watchCount.incrementAndGet());
            FutureTask<Stop> stop = new FutureTask<>(
                    () -> new ExecutionMonitor().runExecution(execution, cutoff, Duration.ZERO, false, () -> {}));
            new Thread(stop).start();
            waitUntil(
                    "the copy of round 0",
                    () -> watchCount.get() > 1
                            && !execution.explainTimeout(StopReason.DEADLINE).equals(Stop.INCOMPLETE_COPY));

            assertThat(execution.isCollectingRounds()).isTrue();
            var unused = client.cancelRun(run.getId());
            assertThat(stop.get().reason()).isEqualTo(StopReason.CANCELLED);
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
