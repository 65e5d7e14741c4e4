package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueuedRunTest extends CommandTestBase {
    /** What a leader without workers admits. None of them ends, so any further run stays queued. */
    private static final int ADMITTED_RUN_COUNT = 64;

    @Test
    void fetchWritesTheInitialPlacementOfAQueuedRunAlsoAfterItsCancellation() throws Exception {
        TestInstance instance = TestInstance.createHardInstance();
        Workload workload =
                WorkloadReader.readWorkload(instance.writeVbp(harness.resolvePath("vms.vbp")), InputOptions.NONE);
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            var unused = cluster.waitForLeader();
            for (int index = 0; index < ADMITTED_RUN_COUNT; index++) {
                submitRun(cluster, workload, harness.resolvePath("admitted-" + index), Duration.ofHours(1));
            }
            submitRun(cluster, workload, output.directory(), Duration.ofHours(2));
            assertThat(harness.runCommand("status", output).readStdout()).contains("The run is queued");

            harness.startCommand("fetch", output).expectExit(5);
            assertThat(instance.checkResult(output).get("rounds").intValue()).isZero();

            harness.runCommand("cancel", output);
            harness.startCommand("fetch", output).expectExit(6);
            harness.runCommand("verify", output);
        }
    }

    private static void submitRun(TestCluster cluster, Workload workload, Path directory, Duration deadline)
            throws Exception {
        SolveOptions options = new SolveOptions()
                .setBackend(cluster.getBackend())
                .setWorkerCount(2)
                .setDeadline(deadline);
        try (Run run = Run.create(workload, directory, options)) {
            run.submit();
        }
    }
}
