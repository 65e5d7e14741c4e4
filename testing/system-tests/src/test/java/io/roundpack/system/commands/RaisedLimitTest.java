package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.output.OutputDirectory;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RaisedLimitTest extends ApiTestBase {
    @Test
    void aResumeKeepsARaisedLimitOnWorkerTimeThatTheRunHasNotReached() throws IOException, InterruptedException {
        assertThat(solveRun(new SolveOptions().setMaxWorkerSeconds(1)).stop().reason())
                .isEqualTo(StopReason.MAX_WORKER_SECONDS);
        Run.open(output.directory(), new SolveOptions().setMaxWorkerSeconds(1000))
                .close();

        Run.open(output.directory(), new SolveOptions()).close();

        assertThat(OutputDirectory.readRunFile(output.directory()).getMaxWorkerSeconds())
                .as("the raised limit")
                .isEqualTo(1000);
    }
}
