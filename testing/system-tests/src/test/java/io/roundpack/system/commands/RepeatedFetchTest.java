package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.service.master.MasterNode;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RepeatedFetchTest extends ApiTestBase {
    @Test
    void aFetchDeliversNewRoundsThatEndWithTheSameStopReason() throws Exception {
        try (TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster)) {
            cluster.startWorker(1);
            RunResult first =
                    solveRun(new SolveOptions().setBackend(cluster.getBackend()).setMaxRounds(1));
            String runId = OutputDirectory.readRunFile(output.directory())
                    .getDefinition()
                    .getRunId();
            Path copy = harness.resolvePath("copy");
            assertThat(Run.fetch(cluster.getBackend(), runId, copy).lastRound().round())
                    .isOne();
            try (Run run = Run.open(output.directory(), new SolveOptions().setMaxRounds(2))) {
                assertThat(run.solve(round -> {}).stop()).isEqualTo(first.stop());
            }

            assertThat(Run.fetch(cluster.getBackend(), runId, copy).lastRound().round())
                    .isEqualTo(2);
            auditDirectory(copy);
        }
    }
}
