package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.service.master.MasterNode;
import io.roundpack.service.master.RunPolicy;
import io.roundpack.system.harness.InProcessMaster;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmissionSizeTest {
    private static final long MAX_DEFINITION_BYTES = 50_000;

    @TempDir
    private Path directory;

    @Test
    void theClusterLimitsAnInputByItsCompressedSize() throws IOException {
        RunPolicy policy = new RunPolicy(Optional.empty(), 16 * MAX_DEFINITION_BYTES, List.of());
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1);
                MasterNode unused = InProcessMaster.startMaster(cluster, policy)) {
            submitRun(cluster, "fitting", 1000);
            assertThatThrownBy(() -> submitRun(cluster, "excessive", 10_000))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("this cluster accepts at most");

            assertThat(Files.size(directory.resolve("fitting/instance.json"))).isGreaterThan(MAX_DEFINITION_BYTES);
            assertThat(cluster.getClient().listRuns()).hasSize(1);
        }
    }

    private void submitRun(TestCluster cluster, String name, int vmCount) throws IOException {
        Path input = Files.writeString(
                directory.resolve(name + ".csv"),
                IntStream.range(0, vmCount)
                        .mapToObj(index -> "vm-" + index + "," + (1 + index % 7) + "\n")
                        .collect(Collectors.joining("", "name,cpu\n", "")));
        try (Run run = Run.create(
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "100"))),
                directory.resolve(name),
                new SolveOptions().setBackend(cluster.getBackend()).setClusterRequired(true))) {
            run.submit();
        }
    }
}
