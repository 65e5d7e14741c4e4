package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.Execution;
import io.roundpack.execution.ExecutionMonitor;
import io.roundpack.execution.RunLauncher;
import io.roundpack.execution.cluster.AttachWindow;
import io.roundpack.execution.cluster.ClusterExecution;
import io.roundpack.execution.cluster.ClusterExecution.StartMode;
import io.roundpack.execution.cluster.ClusterSubmission;
import io.roundpack.execution.cluster.ClusterWarnings;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.Stop;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.RunFollower;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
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
                if (expectedReason == StopReason.DEADLINE) {
                    // The copy of an open run counts as incomplete if its last response has brought a round. So the
                    // client's own round 0 must not race with that of the cluster.
                    var unusedStatus = new RunFollower(
                                    client, run.getId(), run.getDirectory().getStore(), () -> {})
                            .copyResult();
                }
                if (!isMasterUp) {
                    proxy.close();
                }
                waitUntil("the probe of the leader", () -> client.isLeaderReachable() == isMasterUp);

                assertThat(attachRun(run, client).reason()).isEqualTo(expectedReason);
            }
        }
    }

    @Test
    void aResumeWaitsForItsFirstConnection(@TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend())) {
            Path path = finishRun(harness, cluster, proxy);
            CountDownLatch connectionAllowed = new CountDownLatch(1);
            proxy.setRequestHook("GetMasterStatus", connectionAllowed::await);
            Deadline earliestEnd = Deadline.after(1, TimeUnit.SECONDS);
            try (Run run = Run.open(path, new SolveOptions().setDeadline(Duration.ofHours(1)))) {
                var unusedFuture = CompletableFuture.runAsync(
                        connectionAllowed::countDown, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
                ClusterClient client = Objects.requireNonNull(run.getSetup().client());

                assertThat(AttachWindow.create(run.getSetup(), client).getEnd()).isGreaterThan(earliestEnd);
                assertThat(attachRun(run, client).reason())
                        .isIn(StopReason.MAX_ROUNDS, StopReason.DEADLINE, StopReason.DEADLINE_WITHOUT_SEARCH);
                assertThat(cluster.getClient().getRunStatus(run.getId()).getResumeIdsCount())
                        .isOne();
            }
        }
    }

    @Test
    void aLeaderThatHadNoTimeToRespondIsNotUnreachable(@TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend());
                Run opened = Run.open(finishRun(harness, cluster, proxy), new SolveOptions());
                Run created = createRun(
                        harness, harness.resolvePath("new"), new SolveOptions().setBackend(proxy.getBackend()))) {
            waitForStop(opened, StopReason.DEADLINE, Stop.INCOMPLETE_COPY::equals);
            waitForStop(opened, StopReason.DETACHED, new Stop(StopReason.DETACHED)::equals);
            waitForStop(created, StopReason.DEADLINE, new Stop(StopReason.DEADLINE)::equals);

            proxy.close();

            Predicate<Stop> isOutage = stop -> stop.reason() == StopReason.CLUSTER_UNREACHABLE;
            waitForStop(opened, StopReason.DEADLINE, isOutage);
            waitForStop(opened, StopReason.DETACHED, isOutage);
            waitForStop(created, StopReason.DEADLINE, isOutage);
        }
    }

    /** Waits until an execution that has made no call explains {@code timeoutReason} as expected. */
    private static void waitForStop(Run run, StopReason timeoutReason, Predicate<Stop> isExpected) {
        waitUntil(
                "the stop after " + timeoutReason,
                () -> isExpected.test(new RunLauncher(run.getSetup())
                        .startExecution(round -> {}, run.getSetup().createDeadlines())
                        .explainTimeout(timeoutReason)));
    }

    /** Returns the directory of a submitted run that has stopped after round 0. */
    private static Path finishRun(ProcessHarness harness, TestCluster cluster, RunServiceProxy proxy) throws Exception {
        Path path = harness.resolvePath("run");
        try (Run run = createRun(
                harness, path, new SolveOptions().setBackend(proxy.getBackend()).setMaxRounds(0))) {
            run.submit();
            waitUntil(
                    "the end of the run",
                    () -> cluster.getClient().getRunStatus(run.getId()).hasStop());
        }
        return path;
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
        Deadline windowEnd = Deadline.after(10, TimeUnit.MINUTES);
        boolean hasRound = run.getDirectory().getStore().countCommits() > 0;
        Execution execution = new ClusterExecution(
                client,
                run.getDirectory().getStore(),
                run.getId(),
                new ClusterSubmission(run.getSetup(), client),
                () -> deadlines,
                new AttachWindow(client, windowEnd, windowEnd),
                StartMode.RESUME,
                new ClusterWarnings(round -> {}));
        try {
            return new ExecutionMonitor()
                    .runExecution(execution, deadlines.cutoff(), Duration.ZERO, hasRound, () -> {});
        } finally {
            var unused = execution.shutDown();
        }
    }
}
