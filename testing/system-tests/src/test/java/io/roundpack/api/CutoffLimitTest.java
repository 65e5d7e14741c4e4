package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutoffLimitTest {
    @Test
    void aRunYieldsItsThreadOnlyWithASearchedPlan(@TempDir Path parent) throws Exception {
        Workload workload = WorkloadReader.readWorkload(
                Files.writeString(parent.resolve("vms.csv"), "name,cpu,current_host\na,6,h1\nb,6,h2\nc,7,h3\nd,7,h4\n"),
                InputOptions.forHost(Map.of("cpu", "10")));
        try (Run run = Run.create(workload, parent.resolve("run"), new SolveOptions().setWorkerCount(1))) {
            run.limitCutoff(cutoff -> Deadline.after(-1, TimeUnit.SECONDS));

            assertThat(run.solve(round -> {}).getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }
    }
}
