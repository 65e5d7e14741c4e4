package io.roundpack.api;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.Execution;
import io.roundpack.execution.RunLauncher;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.Stop;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleDeadlineTest {
    @Test
    void aResumeThatCouldNotReadTheLaterDeadlineOfItsRunDetaches(@TempDir Path directory) throws Exception {
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            Path path = harness.resolvePath("run");
            try (Run run = Run.create(
                    WorkloadReader.readWorkload(
                            TestInstance.createEasyInstance().writeVbp(harness.resolvePath("easy.vbp")),
                            InputOptions.NONE),
                    path,
                    new SolveOptions().setBackend(cluster.getBackend()))) {
                run.submit();
            }
            try (Run run = Run.open(path, new SolveOptions())) {
                RunDeadlines expired = RunDeadlines.create(
                        System.currentTimeMillis(), run.getSetup().workload(), Duration.ZERO);
                // Only the deadline of the result has passed, so a slow response does not end the search.
                RunDeadlines deadlines = new RunDeadlines(
                        run.getSetup().createDeadlines().search(), expired.cutoff(), expired.result(), Duration.ZERO);
                Execution execution = new RunLauncher(run.getSetup()).startExecution(round -> {}, deadlines);
                FutureTask<Stop> search = new FutureTask<>(() -> execution.runSearch(() -> {}));

                new Thread(search).start();

                waitUntil("the first status", () -> {
                    Stop stop = execution.explainTimeout(StopReason.DEADLINE);
                    assertThat(stop.reason()).isNotEqualTo(StopReason.DEADLINE);
                    return stop.equals(new Stop(StopReason.DETACHED));
                });
                cluster.getClient().cancelRun(run.getId());
                assertThat(search.get().reason()).isEqualTo(StopReason.CANCELLED);
            }
        }
    }
}
