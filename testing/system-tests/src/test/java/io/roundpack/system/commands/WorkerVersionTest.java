package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WorkerVersionTest extends InProcessMasterTestBase {
    @Test
    void aDriverPlansOnlyForTheWorkersOfItsCodeVersion() throws IOException {
        cluster.startWorker(1);
        harness.startOtherVersion("worker", cluster.getClusterOption(), "--slots=8");
        cluster.waitUntilHealthy(2);

        startSolve(output, cluster.getClusterOption(), "--max-rounds=1").expectExit(0);

        assertThat(output.readRounds().get(1).get("workers").intValue()).isOne();
    }
}
