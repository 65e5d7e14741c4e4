package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.TimeForecast;
import io.roundpack.execution.Execution;
import io.roundpack.execution.RunLauncher;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.Finisher;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a run on a cluster gets of its input's limit on moves, and of its time. */
class ClusterShareTest extends SingleMasterTestBase {
    ClusterShareTest(@TempDir Path parent) throws IOException {
        super(parent);
    }

    /** Each cluster frees a host with one move. */
    @Test
    void clustersThatAreFetchedByIdStayWithinTheLimitOnTheirTotal() throws Exception {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,current_host,cluster\na,1,h1,x\nb,1,h2,x\nc,1,h3,y\nd,1,h4,y\n");
        List<String> runIds;
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(input, HOST),
                directory,
                new SolveOptions()
                        .setBackend(proxy.getBackend())
                        .setClusterRequired(true)
                        .setMaxMoves(1))) {
            fleet.submit();
            runIds = fleet.listRunIds();
        }

        int moveCount = 0;
        for (String runId : List.of(runIds.get(0), runIds.get(1), runIds.get(1))) {
            RunResult result = Run.fetch(
                    proxy.getBackend(), runId, directory.resolve("fetched").resolve(runId));
            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            moveCount += result.plan().listMigrations().size();
        }

        assertThat(moveCount).isLessThanOrEqualTo(1);
        harness.runCommand("verify", directory.resolve("fetched").resolve(runIds.get(1)));
    }

    @Test
    void anEstimateThatExceedsTheDeadlineLeavesTheSearchItsTime() throws Exception {
        try (Run run = createRun(new SolveOptions().setDeadline(Duration.ofMinutes(30)))) {
            run.submitRun(StagedResultTest.HIGH_ESTIMATE);

            assertThat(Duration.ofMillis(client.getRunStatus(run.getId()).getRemainingMillis()))
                    .as("the search must get its share of the time")
                    .isGreaterThan(Duration.ofMinutes(5));
        }
    }

    /** The run has had no worker when its client measures an output that leaves no time, so its next round is its last. */
    @Test
    void aMeasuredOutputEndsTheSearchOfTheClusterBeforeItsSubmittedEnd() throws Exception {
        try (Run run = Run.create(
                WorkloadReader.readWorkload(
                        TestInstance.createHardInstance().writeVbp(harness.resolvePath("hard.vbp")), InputOptions.NONE),
                directory,
                new SolveOptions().setBackend(proxy.getBackend()).setMaxRounds(3))) {
            RunDeadlines deadlines = run.getSetup().createDeadlines();
            CountDownLatch secondCall = new CountDownLatch(2);
            proxy.setRequestHook("LimitSearch", secondCall::countDown);
            Execution execution = new RunLauncher(run.getSetup()).startExecution(round -> {}, new Finisher() {
                @Override
                public RunDeadlines getDeadlines() {
                    return deadlines;
                }

                @Override
                public boolean measuresOutput() {
                    return true;
                }

                @Override
                public TimeForecast forecastTime(double slowdown) {
                    return new TimeForecast(Duration.ZERO, Optional.empty(), slowdown);
                }
            });
            FutureTask<Stop> stop = new FutureTask<>(() -> execution.runSearch(() -> {}));
            new Thread(stop).start();
            waitUntil("the limit to arrive", () -> secondCall.getCount() == 0 || stop.isDone());
            cluster.startWorker(1);

            assertThat(stop.get().reason()).isIn(StopReason.DEADLINE, StopReason.DEADLINE_WITHOUT_SEARCH);
            assertThat(client.getRunStatus(run.getId()).getCommitCount()).isLessThanOrEqualTo(2);
        }
    }
}
