package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import io.grpc.Deadline;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.system.harness.RealTime;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterRunTest extends CommandTestBase {
    private final HostAndPort metricsAddress = TestCluster.reserveAddress();

    @AutoClose
    private TestCluster cluster;

    private RoundpackProcess worker;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(harness, 1);
        cluster.startMasters("--metrics", metricsAddress);
        worker = cluster.startWorker(2);
        cluster.waitUntilHealthy(1);
    }

    @Test
    void aRunOutlivesItsClientsMachineAndLeaksNoName() throws IOException {
        TestInstance instance = TestInstance.createEasyInstance();
        Path file = instance.writeCsv(harness.resolvePath("easy.csv"));
        Path lostDirectory = harness.resolvePath("lost");
        String runId = harness.runCommand(
                        "solve",
                        file,
                        TestInstance.HOST_OPTION,
                        "-o",
                        lostDirectory,
                        cluster.getClusterOption(),
                        "--detach")
                .readStdout()
                .strip();
        MoreFiles.deleteRecursively(lostDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        ClusterClient client = cluster.getClient();
        waitUntil("the end of the run", () -> client.getRunStatus(runId).hasStop());

        harness.runCommand("fetch", runId, "-o", output, cluster.getClusterOption(), "--max-gap=0");

        assertThat(instance.checkResult(output).get("run_id").textValue()).isEqualTo(runId);
        harness.runCommand("verify", output, "--input", file);

        client.submitRun(
                client.getRunDefinition(runId),
                Deadline.after(1, TimeUnit.HOURS),
                RunMetadata.newBuilder().setMaxRound(Integer.MAX_VALUE).build());
        assertThat(RunOutput.parseJson(harness.runCommand("list", "--json", cluster.getClusterOption())
                        .readStdout()))
                .as("the runs after a resent submission")
                .extracting(run -> run.get("state").textValue())
                .containsExactly("finished");

        String metrics = Resources.toString(
                URI.create("http://" + metricsAddress + "/metrics").toURL(), UTF_8);
        assertThat(metrics)
                .contains("roundpack_runs_stopped_total{reason=\"optimal\"} 1.0", "roundpack_driver_starts_total 1.0");
        String masterLog = cluster.getMaster(0).readStderr();
        String commitLine = masterLog
                .lines()
                .filter(line -> line.contains("Committed a round"))
                .findFirst()
                .orElseThrow();
        assertThat(RunOutput.parseJson(commitLine).at("/mdc/run_id").textValue())
                .isEqualTo(runId);
        assertThat(metrics + masterLog + worker.readStderr()).doesNotContain(TestInstance.NAME_PREFIX);
    }

    @Test
    void theClusterFinishesTheMigrationPhaseOfADetachedRun() throws IOException {
        Path file = Files.writeString(
                harness.resolvePath("swap.csv"), "name,memory,current_host\na,60,h1\nb,45,h1\nc,55,h2\nd,40,h2\n");
        String runId = harness.runCommand(
                        "solve",
                        file,
                        "--host=memory=100",
                        "-o",
                        harness.resolvePath("submitted"),
                        cluster.getClusterOption(),
                        "--detach")
                .readStdout()
                .strip();
        ClusterClient client = cluster.getClient();
        waitUntil("the end of the run", () -> client.getRunStatus(runId).hasStop());
        assertThat(client.getRunStatus(runId).getLastManifest().getRefinement())
                .matches(refinement -> refinement.getFinished() && refinement.getObjective() == 3);

        harness.runCommand("fetch", runId, "-o", output, cluster.getClusterOption());

        assertThat(output.readResult().get("stop_reason").textValue()).isEqualTo("optimal");
        assertThat(harness.runCommand("verify", output).readStdout()).contains("Replayed the 3 moves");
    }

    @Test
    void aRunContinuesUntilItIsCancelledAndExistsUntilItIsDeleted() throws IOException {
        RoundpackProcess solve = startSolve(output, cluster.getClusterOption());
        output.waitForRound(1);
        solve.sendSignal("TERM");
        solve.expectExit(0);
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("detached");
        String runId = output.readResult().get("run_id").textValue();
        assertThatThrownBy(() -> cluster.getClient().deleteRun(runId)).hasMessageContaining("still running");

        harness.runCommand("cancel", output);
        JsonNode status = readStatus(runId, cluster.getClusterOption());
        assertThat(status.get("state").textValue()).isEqualTo("cancelled");

        int lastRound = status.get("rounds").intValue() + 2;
        harness.runCommand("resume", output, "--max-rounds", lastRound);
        assertThat(HARD_INSTANCE.checkResult(output).get("rounds").intValue()).isEqualTo(lastRound);

        harness.runCommand("delete", output);
        assertThat(cluster.getClient().listRuns()).isEmpty();
        harness.runCommand("verify", output);
    }

    @Test
    @RealTime
    void anAttachedClientMeetsTheDeadlineWhileTheClusterHangs() throws IOException {
        Instant deadline = Instant.now().plusSeconds(40);
        RoundpackProcess solve = startSolve(output, cluster.getClusterOption(), "--deadline=40s");
        output.waitForRound(0);

        cluster.getMaster(0).sendSignal("STOP");

        waitUntil("the end of the command", () -> !solve.getHandle().isAlive());
        boolean searched = output.readResult().get("complete_tasks").intValue() > 0;
        assertThat(solve.expectExit(searched ? 0 : 5).readStderr()).contains("warning: The cluster is unreachable");
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("cluster_unreachable");
        assertResultWrittenBy(deadline);
        int lastRound = output.readRounds().size();
        harness.runCommand("resume", output, "--backend=local", "--deadline=10m", "--max-rounds", lastRound);
        assertThat(HARD_INSTANCE.checkResult(output).get("rounds").intValue()).isEqualTo(lastRound);
    }

    @Test
    void otherCredentialsAreRefusedBeforeADirectoryIsCreated() throws IOException {
        harness.runCommand("credentials", "other");

        RoundpackProcess solve = startSolve(output, cluster.getClusterOption(), "--credentials=other");

        assertThat(solve.expectExit(1).readStderr()).contains("--credentials");
        assertThat(output.directory()).doesNotExist();
        assertThat(cluster.getClient().listRuns()).isEmpty();
    }
}
