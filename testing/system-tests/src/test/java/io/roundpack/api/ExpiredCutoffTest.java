package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.api.ClusterExecution.StartMode;
import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.Stop;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A resume before the deadline, whose reserve for the output exceeds the remaining time. */
class ExpiredCutoffTest {
    @ParameterizedTest
    @CsvSource({"0, true, MAX_ROUNDS", "1, true, DEADLINE", "0, false, CLUSTER_UNREACHABLE"})
    void onlyAnOutageMakesTheClusterUnreachable(
            int maxRounds, boolean isMasterUp, StopReason expectedReason, @TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend())) {
            Path path = harness.resolvePath("run");
            try (Run run = createRun(
                    harness,
                    path,
                    new SolveOptions().setBackend(proxy.getBackend()).setMaxRounds(maxRounds))) {
                run.submit();
                waitUntil("round 0", () -> {
                    RunStatus status = cluster.getClient().getRunStatus(run.getId());
                    return maxRounds == 0 ? status.hasStop() : status.hasLastManifest();
                });
            }
            try (Run run = Run.open(path, new SolveOptions())) {
                ClusterClient client = Objects.requireNonNull(run.getSetup().client());
                if (!isMasterUp) {
                    proxy.close();
                }
                waitUntil("the probe of the leader", () -> client.isLeaderReachable() == isMasterUp);

                assertThat(attachRun(run, client).reason()).isEqualTo(expectedReason);
            }
        }
    }

    @Test
    void aDeadlineThatTheResumeSetsEndsTheWaitForTheFirstStatus(@TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            Path path = harness.resolvePath("run");
            createRun(harness, path, new SolveOptions().setBackend(cluster.getBackend()))
                    .close();
            try (Run run = Run.open(path, new SolveOptions().setDeadline(Duration.ofMillis(1)))) {
                waitUntil("the leader", Objects.requireNonNull(run.getSetup().client())::isLeaderReachable);

                assertThat(new RunLauncher(run.getSetup())
                                .startExecution(round -> {}, run.getSetup().createDeadlines())
                                .isAttaching())
                        .isFalse();
            }
        }
    }

    private static Run createRun(ProcessHarness harness, Path path, SolveOptions options) throws Exception {
        return Run.create(
                WorkloadReader.readWorkload(
                        TestInstance.createEasyInstance().writeVbp(harness.resolvePath("easy.vbp")), InputOptions.NONE),
                path,
                options);
    }

    private static Stop attachRun(Run run, ClusterClient client) throws Exception {
        RunDeadlines deadlines = run.getSetup().createDeadlines().reserveTime(Duration.ofHours(1));
        Execution execution = new ClusterExecution(
                client,
                run.getDirectory().getStore(),
                run.getId(),
                new ClusterSubmission(run.getSetup(), client),
                deadlines,
                Deadline.after(10, TimeUnit.MINUTES),
                StartMode.RESUME,
                new ClusterWarnings(round -> {}));
        try {
            return new ExecutionMonitor().runExecution(execution, deadlines.cutoff(), Duration.ZERO, false, () -> {});
        } finally {
            var unused = execution.shutDown();
        }
    }
}
