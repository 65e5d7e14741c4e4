package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.api.Backend;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.cli.Main;
import io.roundpack.engine.RunOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.master.RunPolicy;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.system.harness.RealTime;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients of a cluster whose master is not running, or not where they expect it. */
class ClusterOutageTest extends CommandTestBase {
    @AutoClose
    private TestCluster cluster;

    @BeforeEach
    void assignAddresses() throws IOException {
        cluster = new TestCluster(harness, 1);
    }

    @Test
    @RealTime
    void withoutAClusterRound0IsOnDiskByTheDeadlineAndTheClusterContinuesIt() throws IOException {
        Instant deadline = Instant.now().plusSeconds(12);
        RoundpackProcess solve = startSolve(output, cluster.getClusterOption(), "--deadline=12s");

        assertThat(solve.expectExit(5).readStderr()).contains("warning: The cluster is unreachable");
        assertResultWrittenBy(deadline);
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("cluster_unreachable");
        assertThat(output.readRounds()).hasSize(1);

        cluster.startMasters();
        cluster.startWorker(1);
        harness.runCommand("resume", output, "--deadline=10m", "--max-rounds=1");
        assertThat(HARD_INSTANCE.checkResult(output).get("rounds").intValue()).isOne();
        harness.runCommand("verify", output);
    }

    @Test
    void aRunThatStartsDuringAnOutageIsPlannedForTheClusterThatReturns() throws IOException {
        RoundpackProcess solve = startSolve(output, cluster.getClusterOption(), "--max-rounds=1");
        waitUntil("a warning", () -> solve.readStderr().contains("Retrying until the deadline"));

        cluster.startMasters("--launch-delay=100ms");
        cluster.startWorker(1);

        solve.expectExit(0);
        String runId = HARD_INSTANCE.checkResult(output).get("run_id").textValue();
        assertThat(RunOptions.fromSpec(
                                cluster.getClient().getRunDefinition(runId).getSpec())
                        .planning()
                        .launchCost())
                .hasMillis(100);
        harness.runCommand("verify", output);
    }

    @Test
    @RealTime
    void aLateResumeDuringAnOutageReturnsRound0AndALaterFetchTheRest() throws IOException {
        cluster.startMasters();
        cluster.startWorker(1);
        cluster.waitUntilHealthy(1);
        String runId = startSolve(output, cluster.getClusterOption(), "--max-rounds=2", "--detach")
                .expectExit(0)
                .readStdout()
                .strip();
        waitUntil(
                "the end of the run",
                () -> cluster.getClient().getRunStatus(runId).hasStop());
        cluster.getMaster(0).kill();

        RoundpackProcess resume =
                harness.startCommand("resume", output, "--deadline=1ms").expectExit(5);

        assertThat(resume.readStderr()).contains("the cluster may hold a better one");
        assertThat(HARD_INSTANCE.checkResult(output).get("cause").textValue()).contains("Connection refused");
        cluster.startMasters();
        var unused = cluster.waitForLeader();
        harness.runCommand("fetch", output);
        assertThat(HARD_INSTANCE.checkResult(output).get("rounds").intValue()).isEqualTo(2);
        harness.runCommand("verify", output);
    }

    @Test
    void statusNamesAFullDiskWhileAClientIsAttached() throws IOException {
        cluster.startMasters();
        cluster.startWorker(1);
        RoundpackProcess solve = startSolve(output, cluster.getClusterOption());
        output.waitForRound(1);
        cluster.getMaster(0).kill();
        Backend.Cluster backend = cluster.getBackend();
        ReplicaOptions withoutFreeSpace = new ReplicaOptions(
                cluster.getDataDirectory(0), backend.masters(), 0, ReplicaOptions.StartMode.JOIN, Long.MAX_VALUE);

        try (MasterNode unused = MasterNode.start(
                new MasterNode.Options(
                        backend.masters().get(0), withoutFreeSpace, SchedulerOptions.DEFAULT, RunPolicy.DEFAULT),
                Credentials.readFiles(backend.credentialsDirectory()),
                TaskCode.createTaskFunction(),
                new SimpleMeterRegistry())) {
            waitUntil("a warning", () -> solve.readStderr().contains("is full"));

            waitUntil(
                    "the cause in the status",
                    () -> readStatus(output).get("cause").textValue().contains("is full"));
            assertThat(readStatus(output).get("state").textValue()).isEqualTo("running");
        }
    }

    @Test
    void aMasterWhoseNameResolvesToLoopbackListensOnItsOtherAddresses() throws IOException {
        Path hostsFile = Files.writeString(harness.resolvePath("hosts"), "127.0.1.1 m1\n");
        Backend.Cluster backend = cluster.getBackend();
        int port = backend.masters().get(0).getPort();

        harness.startProcess(
                JavaCommand.createCommand(Main.class, List.of("-Djdk.net.hosts.file=" + hostsFile)),
                "master",
                "--address=m1:" + port);

        cluster.waitUntilHealthy(0);
        assertThat(cluster.getClient().getSnapshot().findLeader()).contains(HostAndPort.fromParts("127.0.0.1", port));
    }
}
