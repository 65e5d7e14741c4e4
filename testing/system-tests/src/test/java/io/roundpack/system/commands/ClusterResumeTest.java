package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.Deadline;
import io.grpc.Status;
import io.roundpack.api.Backend;
import io.roundpack.api.Run;
import io.roundpack.api.RunDeletedException;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.SettingsChange;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the requests of an output directory change of a run that other clients change too. */
class ClusterResumeTest extends InProcessMasterTestBase {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    @AutoClose
    private RunServiceProxy proxy;

    @BeforeEach
    void startProxy() throws IOException {
        proxy = new RunServiceProxy(cluster.getBackend());
    }

    @Test
    void aResumeWhoseResponseIsLostUndoesNoLaterCancellation() throws Exception {
        String runId = submitRun(new SolveOptions());
        client.cancelRun(runId);
        proxy.loseNextResponse("ResumeRun", () -> client.cancelRun(runId));

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).hasStop()).isTrue();
    }

    @Test
    void aResumeThatSubmitsTheRunUndoesNoLaterCancellation() throws Exception {
        String runId;
        try (Run run = createRun(new SolveOptions())) {
            runId = run.getId();
        }
        proxy.loseNextResponse("SubmitRun", () -> client.cancelRun(runId));

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).hasStop()).isTrue();
    }

    @Test
    void aResumeKeepsTheLimitsAndTheDeadlineThatAnotherClientHasSet() throws Exception {
        String runId = submitRun(new SolveOptions().setMaxRounds(0));
        waitForStop(runId);
        var unused = Run.fetch(proxy.getBackend(), runId, output.directory());
        client.resumeRun(runId, Deadline.after(3, TimeUnit.HOURS), createLimits(7, 90_000));

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(7);
        assertThat(client.getRunStatus(runId).getMaxWorkerSeconds()).isEqualTo(90_000);
        assertThat(OutputDirectory.readRunFile(output.directory()).getDeadlineUnixMillis())
                .isGreaterThan(System.currentTimeMillis() + 2 * HOUR_MILLIS);
    }

    @Test
    void aResumeRemovesTheLimitAtWhichItsResultHasStopped() throws Exception {
        String runId = submitRun(new SolveOptions().setMaxRounds(0));
        waitForStop(runId);
        var unused = Run.fetch(proxy.getBackend(), runId, output.directory());

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void theNextResumeSendsTheChangesOfOneThatEndedWithoutACall() throws Exception {
        String runId = submitRun(new SolveOptions().setMaxRounds(0));
        waitForStop(runId);
        var unused = Run.fetch(proxy.getBackend(), runId, output.directory());
        Run.open(
                        output.directory(),
                        new SolveOptions().setDeadline(Duration.ofHours(3)).setMaxRounds(7))
                .close();

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).getRemainingMillis()).isGreaterThan(2 * HOUR_MILLIS);
        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(7);
    }

    @Test
    void theNextResumeRepeatsNoChangeThatTheClusterHasApplied() throws Exception {
        String runId = submitRun(new SolveOptions());
        Path runFile = output.directory().resolve("run.pb");
        byte[] unacknowledged;
        try (Run run = Run.open(output.directory(), new SolveOptions().setMaxRounds(7))) {
            unacknowledged = Files.readAllBytes(runFile);
            run.submit();
        }
        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(7);
        Files.write(runFile, unacknowledged);
        client.resumeRun(runId, null, createLimits(9, 0));

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(9);
    }

    @Test
    void submitResumesAnOpenedRunAndRefusesADeletedOne() throws Exception {
        String runId = submitRun(new SolveOptions());
        client.cancelRun(runId);

        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            run.submit();
        }

        assertThat(client.getRunStatus(runId).hasStop()).isFalse();
        client.cancelRun(runId);
        client.deleteRun(runId);
        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            assertThatThrownBy(run::submit).isInstanceOf(RunDeletedException.class);
        }
    }

    @Test
    void aResumeDoesNotRestartAnOptimalRun() throws Exception {
        Path input = Files.writeString(harness.resolvePath("two.vbp"), "1\n10\n1\n6 2\n");
        try (Run run = createRun(input, new SolveOptions())) {
            run.submit();
            waitForStop(run.getId());
        }

        try (Run run = Run.open(output.directory(), new SolveOptions().setDeadline(Duration.ofHours(2)))) {
            assertThat(run.solve(round -> {}).isOptimal()).isTrue();
        }

        assertThat(registry.get("roundpack.driver.starts").counter().count()).isOne();
    }

    @Test
    void aDelayedRequestDoesNotMoveItsDeadline() throws Exception {
        createRun(new SolveOptions()).close();
        RunDefinition definition =
                OutputDirectory.readRunFile(output.directory()).getDefinition();
        proxy.setRequestHook("SubmitRun", () -> Thread.sleep(2000));
        proxy.setRequestHook("ResumeRun", () -> Thread.sleep(2000));

        try (ClusterClient delayed = proxy.getBackend().openClient()) {
            delayed.submitRun(definition, Deadline.after(1, TimeUnit.HOURS), createLimits(1, 0));
            assertThat(client.getRunStatus(definition.getRunId()).getRemainingMillis())
                    .isBetween(HOUR_MILLIS / 2, HOUR_MILLIS - 1000);

            delayed.resumeRun(definition.getRunId(), Deadline.after(2, TimeUnit.HOURS), createLimits(1, 0));
            assertThat(client.getRunStatus(definition.getRunId()).getRemainingMillis())
                    .isBetween(HOUR_MILLIS, 2 * HOUR_MILLIS - 1000);
        }
    }

    @Test
    void aCancellationThatTheClusterHasNotReceivedIsNotReportedAsOne() throws Exception {
        proxy.setRequestHook("CancelRun", () -> {
            throw new IOException("The request was lost.");
        });

        try (Run run = createRun(new SolveOptions())) {
            assertThat(run.solve(round -> run.cancel()).stop().reason()).isEqualTo(StopReason.CLUSTER_UNREACHABLE);
        }
    }

    @Test
    void aFetchKeepsTheChangesThatTheClusterHasNotReceived() throws Exception {
        String runId = submitRun(new SolveOptions());
        Run.open(
                        output.directory(),
                        new SolveOptions().setDeadline(Duration.ofHours(3)).setMaxRounds(7))
                .close();
        var unused = Run.fetch(proxy.getBackend(), runId, output.directory());

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).getRemainingMillis()).isGreaterThan(2 * HOUR_MILLIS);
        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(7);
        assertThat(OutputDirectory.readRunFile(output.directory()).getDeadlineUnixMillis())
                .isGreaterThan(System.currentTimeMillis() + 2 * HOUR_MILLIS);
    }

    @Test
    void aRefusedSubmissionFailsTheRunEvenIfItsInitialPlacementIsOptimal() throws Exception {
        Path input = Files.writeString(harness.resolvePath("two.vbp"), "1\n10\n1\n6 2\n");
        proxy.setRequestHook("SubmitRun", () -> {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("The disks are full.")
                    .asRuntimeException();
        });

        try (Run run = createRun(input, new SolveOptions())) {
            assertThat(run.solve(round -> {}).stop()).isEqualTo(new Stop(StopReason.FAILED, "The disks are full."));
        }
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("failed");

        proxy.setRequestHook("SubmitRun", () -> {});
        harness.runCommand("resume", output);
        assertThat(client.listRuns()).hasSize(1);
        harness.runCommand("verify", output);
    }

    private Run createRun(SolveOptions options) throws IOException {
        return createRun(TestInstance.createEasyInstance().writeVbp(harness.resolvePath("easy.vbp")), options);
    }

    private Run createRun(Path input, SolveOptions options) throws IOException {
        return Run.create(
                WorkloadReader.readWorkload(input, InputOptions.NONE),
                output.directory(),
                options.setBackend(proxy.getBackend()).setWorkerCount(2).setDeadline(Duration.ofHours(1)));
    }

    private String submitRun(SolveOptions options) throws IOException {
        try (Run run = createRun(options)) {
            run.submit();
            return run.getId();
        }
    }

    /** A client watches its run only after the cluster has responded to its resume. */
    private void resumeAndDetach(SolveOptions options) throws IOException, InterruptedException {
        try (Run run = Run.open(output.directory(), options)) {
            proxy.setRequestHook("WatchRun", run::detach);
            var unused = run.solve(round -> {});
        }
    }

    private static RunMetadata createLimits(int maxRound, int maxWorkerSeconds) {
        return RunMetadata.newBuilder()
                .setMaxRound(maxRound)
                .setMaxWorkerSeconds(maxWorkerSeconds)
                .build();
    }

    @Test
    void aResumeStoresOnlyAClusterThatHasItsRun() throws Exception {
        String runId = submitRun(new SolveOptions().setMaxRounds(0));
        waitForStop(runId);
        var unused = Run.fetch(proxy.getBackend(), runId, output.directory());
        JsonNode result = output.readResult();
        harness.runCommand("credentials", "other");
        Backend rejected = new Backend.Cluster(cluster.getBackend().masters(), harness.resolvePath("other"));

        try (Run run = Run.open(output.directory(), new SolveOptions().setBackend(rejected))) {
            assertThat(run.solve(round -> {}).stop().cause()).contains("--credentials");
        }

        assertThat(readStoredBackend()).isEqualTo(proxy.getBackend());
        assertThat(output.readResult()).isEqualTo(result);

        try (Run run = Run.open(output.directory(), new SolveOptions().setBackend(cluster.getBackend()))) {
            run.submit();
        }

        assertThat(readStoredBackend()).isEqualTo(cluster.getBackend());
    }

    @Test
    void aResultAtAFormerDeadlineIsNotFinalEvenIfTheLaterOneHasPassed() throws Exception {
        String runId = submitRun(new SolveOptions());
        try (Run run = Run.open(
                output.directory(),
                new SolveOptions().setDeadline(Duration.ofSeconds(1)).setElapsedTime(Duration.ofSeconds(2)))) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.DEADLINE_WITHOUT_SEARCH);
        }
        client.resumeRun(runId, Deadline.after(2, TimeUnit.SECONDS), createLimits(7, 0));
        StopReason expectedReason = client.cancelRun(runId).getStop().getReason();
        waitUntil("the later deadline", () -> client.getRunStatus(runId).getRemainingMillis() < -2000);

        try (Run run = Run.open(output.directory(), new SolveOptions())) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(expectedReason);
        }
    }

    @Test
    void aSlowClientGivesItsFirstProbeMoreTime() {
        Deadline responseTime = Deadline.after(6, TimeUnit.SECONDS);
        proxy.setRequestHook("GetLeaderStatus", () -> {
            throw (responseTime.isExpired() ? Status.UNAUTHENTICATED : Status.UNAVAILABLE).asRuntimeException();
        });

        assertThatThrownBy(() -> createRun(new SolveOptions().setElapsedTime(Duration.ofSeconds(30)))
                        .close())
                .isInstanceOf(IOException.class);
        assertThat(output.directory()).doesNotExist();
    }

    private Backend readStoredBackend() throws IOException {
        return Backend.readSettings(OutputDirectory.readRunFile(output.directory()));
    }

    @Test
    void optionsThatChangeAfterTheCreationOfARunDoNotChangeIt() throws Exception {
        proxy.setRequestHook("GetLeaderStatus", () -> {
            throw new IOException("The request was lost.");
        });
        SolveOptions options = new SolveOptions().setMaxRounds(7);
        try (Run run = createRun(options)) {
            options.setMaxRounds(9);
            proxy.setRequestHook("GetLeaderStatus", () -> {});

            run.submit();

            assertThat(client.getRunStatus(run.getId()).getMaxRound()).isEqualTo(7);
        }
    }

    @Test
    void aResumeOfSeveralClustersKeepsTheBackendOfEach() throws Exception {
        cluster.startWorker(1);
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"), "name,cpu,current_host,cluster\na,1,h1,east\nb,1,h2,west\n");
        harness.runCommand("solve", input, "--host=cpu=4", "-o", output, "--detach", cluster.getClusterOption());
        List<Path> directories = SiteIndex.findRunDirectories(output.directory());
        Run.open(directories.get(0), new SolveOptions().setBackend(Backend.createDefault()))
                .close();

        harness.runCommand("resume", output);

        assertThat(directories)
                .map(directory -> OutputDirectory.readRunFile(directory).hasCluster())
                .containsExactly(false, true);
    }

    @Test
    void anUnsentDeadlineThatHasExpiredEndsNoRun() throws Exception {
        String runId = submitRun(new SolveOptions());
        Run.open(
                        output.directory(),
                        new SolveOptions()
                                .setDeadline(Duration.ofSeconds(1))
                                .setElapsedTime(Duration.ofSeconds(2))
                                .setMaxRounds(7))
                .close();

        resumeAndDetach(new SolveOptions());

        assertThat(client.getRunStatus(runId).getRemainingMillis()).isGreaterThan(HOUR_MILLIS / 2);
        assertThat(client.getRunStatus(runId).getMaxRound()).isEqualTo(7);
        assertThat(OutputDirectory.readRunFile(output.directory()).getDeadlineUnixMillis())
                .isGreaterThan(System.currentTimeMillis() + HOUR_MILLIS / 2);
    }

    @Test
    void aResumeThatHasWaitedUntilItsDeadlineDoesNotLeaveItToTheNextOne() throws Exception {
        String runId = submitRun(new SolveOptions());
        proxy.setRequestHook("GetLeaderStatus", () -> {
            throw new IOException("The request was lost.");
        });

        try (Run run = Run.open(output.directory(), new SolveOptions().setDeadline(Duration.ofSeconds(3)))) {
            assertThat(run.solve(round -> {}).stop().reason()).isEqualTo(StopReason.CLUSTER_UNREACHABLE);
        }

        // The next one may start before that deadline, because this one has ended by a reserve earlier.
        assertThat(OutputDirectory.readRunFile(output.directory()).getUnsentChangesList())
                .noneMatch(SettingsChange::hasDeadlineUnixMillis);
        proxy.setRequestHook("GetLeaderStatus", () -> {});
        resumeAndDetach(new SolveOptions());
        assertThat(client.getRunStatus(runId).getRemainingMillis()).isGreaterThan(HOUR_MILLIS / 2);
    }

    @Test
    void commandsOnSeveralClustersSkipARunThatContinuedLocally() throws Exception {
        List<Path> directories = submitFleet();
        harness.runCommand("resume", directories.get(0), "--backend=local");

        harness.runCommand("cancel", output);
        harness.runCommand("fetch", output);
        harness.runCommand("delete", output);

        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(2);
        assertThat(client.listRuns()).hasSize(1);
    }

    @Test
    void aFetchAppliesItsLimitOnTheGapToARunThatContinuedLocally() throws Exception {
        // Round 0 proves no bound of 4 hosts for the first cluster.
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"), "name,cpu,cluster\na,6,east\nb,6,east\nc,7,east\nd,7,east\ne,1,west\n");
        harness.runCommand("solve", input, "--host=cpu=10", "-o", output, "--max-rounds=0", cluster.getClusterOption());
        harness.runCommand(
                "resume", SiteIndex.findRunDirectories(output.directory()).get(0), "--backend=local", "--max-rounds=0");

        harness.startCommand("fetch", output, "--max-gap=0").expectExit(1);

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("max_gap_exceeded");
        harness.runCommand("verify", output);
    }

    @Test
    void aFetchOfSeveralClustersKeepsTheMastersOfEach() throws Exception {
        List<Path> directories = submitFleet();
        try (Run run = Run.open(directories.get(0), new SolveOptions().setBackend(proxy.getBackend()))) {
            run.submit();
        }

        harness.runCommand("fetch", output);

        assertThat(directories)
                .map(directory -> Backend.readSettings(OutputDirectory.readRunFile(directory)))
                .containsExactly(proxy.getBackend(), cluster.getBackend());
    }

    /** Returns the directories of two runs that have stopped as optimal. */
    private List<Path> submitFleet() throws IOException {
        cluster.startWorker(1);
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"), "name,cpu,current_host,cluster\na,1,h1,east\nb,1,h2,west\n");
        harness.runCommand("solve", input, "--host=cpu=4", "-o", output, "--detach", cluster.getClusterOption());
        waitUntil("the end of all runs", () -> client.listRuns().stream().allMatch(RunStatus::hasStop));
        return SiteIndex.findRunDirectories(output.directory());
    }
}
