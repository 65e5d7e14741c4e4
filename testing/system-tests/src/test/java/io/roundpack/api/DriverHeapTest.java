package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.runtime.DriverTrialMain;
import io.roundpack.runtime.TaskCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DriverHeapTest {
    private static final int VM_COUNT = 100_000;
    /** docs/operations.md gives a master 48 times the CSV file, and a run may take half of that. */
    private static final int RUN_HEAP_BYTES_PER_CSV_BYTE = 24;

    private static final int OUT_OF_MEMORY_STATUS = 3;

    @TempDir
    private Path directory;

    @Test
    void theDriverOfAFileWithShortRowsFitsTheDocumentedHeap() throws IOException, InterruptedException {
        Path input = Files.writeString(
                directory.resolve("vms.csv"),
                IntStream.range(0, VM_COUNT)
                        .mapToObj(index -> "v%d,%d,%d,g%d,h%d\n"
                                .formatted(index, 1 + index % 7, 1 + index % 11, index / 3, index % (VM_COUNT / 8)))
                        .collect(Collectors.joining("", "name,cpu,iops,anti_affinity_group,current_host\n", "")));
        Workload workload =
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "100", "iops", "100")));
        RunOptions options = new RunOptions(
                MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT)
                        .toByteString(),
                0,
                2,
                PlanningOptions.DEFAULT);
        Path spec = Files.write(
                directory.resolve("spec"), options.toSpec(TaskCode.getVersion()).toByteArray());
        List<String> command = new ArrayList<>(DriverTrialMain.createCommand());
        command.addAll(
                1,
                List.of(
                        "-Xmx" + RUN_HEAP_BYTES_PER_CSV_BYTE * Files.size(input),
                        "-XX:+UseG1GC",
                        "-XX:+ExitOnOutOfMemoryError"));

        Process trial = new ProcessBuilder(command)
                .redirectInput(spec.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(trial.waitFor()).as("only a full heap may end it").isIn(0, OUT_OF_MEMORY_STATUS);
        assertThat(trial.exitValue()).as("the exit status of the trial").isZero();
    }
}
