package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.StopReason;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.Stop;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RunServiceProxy;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.nio.file.Path;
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
}
