package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.StopReason;
import io.roundpack.execution.Execution;
import io.roundpack.execution.RunLauncher;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.Stop;
import io.roundpack.service.master.MasterNode;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogTest {
    @Test
    void aBacklogAtTheDeadlineIsNoOutageWhileTheLeaderResponds(@TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                RunServiceProxy proxy = new RunServiceProxy(cluster.getBackend());
                Run run = Run.create(
                        WorkloadReader.readWorkload(
                                TestInstance.createEasyInstance().writeVbp(harness.resolvePath("easy.vbp")),
                                InputOptions.NONE),
                        harness.resolvePath("run"),
                        new SolveOptions().setBackend(proxy.getBackend()).setMaxRounds(0))) {
            run.submit();
            waitUntil(
                    "the end of the run",
                    () -> cluster.getClient().getRunStatus(run.getId()).hasStop());
            Execution execution = new RunLauncher(run.getSetup())
                    .startExecution(round -> {}, run.getSetup().createDeadlines());

            // The commit listener delays the copy, as a slow disk or a long audit does.
            Stop stop = execution.runSearch(() -> {
                waitUntil(
                        "the backlog",
                        () -> execution.explainTimeout(StopReason.DEADLINE).equals(Stop.INCOMPLETE_COPY));
                proxy.close();
                waitUntil(
                        "the outage",
                        () -> execution.explainTimeout(StopReason.DEADLINE).reason() == StopReason.CLUSTER_UNREACHABLE);
            });

            assertThat(stop.reason()).isEqualTo(StopReason.MAX_ROUNDS);
        }
    }

    @Test
    void aTimeoutDuringACopyIsNeverReportedAsTheDeadline(@TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster);
                Run run = Run.create(
                        WorkloadReader.readWorkload(
                                TestInstance.createHardInstance().writeVbp(harness.resolvePath("hard.vbp")),
                                InputOptions.NONE),
                        harness.resolvePath("run"),
                        new SolveOptions()
                                .setBackend(cluster.getBackend())
                                .setWorkerCount(1)
                                .setMaxRounds(2)
                                .setPlanningOverride(planning -> planning.withBudgetRange(1, 1_000_000)))) {
            Execution execution = new RunLauncher(run.getSetup())
                    .startExecution(round -> {}, run.getSetup().createDeadlines());
            RunReader store = DirectoryRunStore.openReadOnly(harness.resolvePath("run/store"));
            List<Stop> timeouts = new CopyOnWriteArrayList<>();
            FutureTask<Stop> stop = new FutureTask<>(
                    () -> execution.runSearch(() -> timeouts.add(execution.explainTimeout(StopReason.DEADLINE))));
            new Thread(stop).start();
            waitUntil("round 0", () -> store.countCommits() > 0);

            // The leader has responded recently whenever one of these rounds is being copied.
            cluster.startWorker(1);

            assertThat(stop.get().reason()).isEqualTo(StopReason.MAX_ROUNDS);
            assertThat(timeouts).hasSizeGreaterThan(1).containsOnly(Stop.INCOMPLETE_COPY);
        }
    }
}
