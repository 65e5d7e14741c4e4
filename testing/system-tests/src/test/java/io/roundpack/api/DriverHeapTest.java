package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.MigrationProblem;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.runtime.DriverTrialMain;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.TaskCode;
import io.roundpack.search.Refinement;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.system.harness.Distribution;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.File;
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

    /** Builds what a driver retains, and merges a pass of the migration phase without results, which orders its moves. */
    public static final class MergeMain {
        private MergeMain() {}

        /** @param arguments the file of a placement */
        public static void main(String[] arguments) throws IOException {
            ByteString definition = RunSpec.parseFrom(System.in).getProblem();
            SearchProblem problem = PackingProblem.parse(definition);
            ByteString placement = ByteString.copyFrom(Files.readAllBytes(Path.of(arguments[0])));
            Solution incumbent =
                    new Solution(PackingRecords.toPlacement(placement).getHostCount(), placement);
            Refinement refinement = MigrationProblem.parse(definition).orElseThrow();
            var unused = refinement.mergeResults(new SearchState(incumbent, 0, ByteString.EMPTY), List.of());
            problem.checkSolution(incumbent);
        }
    }

    @Test
    void theDriverOfAFileWithShortRowsFitsTheDocumentedHeap() throws IOException, InterruptedException {
        assertFitsHeap(createProblem(), DriverTrialMain.createCommand());
    }

    @Test
    @ExpectedFailure("the exit status of the trial")
    void orderingTheMovesOfAFileWithShortRowsFitsTheDocumentedHeap() throws IOException, InterruptedException {
        ProblemRecord problem = createProblem();
        Solution firstFit = new PackingProblem(
                        problem.toBuilder().clearCurrentHosts().build())
                .createInitialState()
                .state()
                .incumbent();
        List<String> command = new ArrayList<>(JavaCommand.createCommand(MergeMain.class, List.of()));
        command.add(
                Files.write(directory.resolve("placement"), firstFit.content().toByteArray())
                        .toString());

        assertFitsHeap(problem, command);
    }

    private Path getInputPath() {
        return directory.resolve("vms.csv");
    }

    private ProblemRecord createProblem() throws IOException {
        Path input = Files.writeString(
                getInputPath(),
                IntStream.range(0, VM_COUNT)
                        .mapToObj(index -> "v%d,%d,%d,g%d,h%d\n"
                                .formatted(index, 1 + index % 7, 1 + index % 11, index / 3, index % (VM_COUNT / 8)))
                        .collect(Collectors.joining("", "name,cpu,iops,anti_affinity_group,current_host\n", "")));
        Workload workload =
                WorkloadReader.readWorkload(input, InputOptions.forHost(Map.of("cpu", "100", "iops", "100")));
        return MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT);
    }

    private void assertFitsHeap(ProblemRecord problem, List<String> javaCommand)
            throws IOException, InterruptedException {
        RunOptions options = new RunOptions(problem.toByteString(), 0, 2, PlanningOptions.DEFAULT);
        Path spec = Files.write(
                directory.resolve("spec"), options.toSpec(TaskCode.getVersion()).toByteArray());
        List<String> command = new ArrayList<>(javaCommand);
        // The indexes of the tests' own jars would take several MiB of the heap. The class archive requires those jars'
        // order.
        command.removeIf(argument -> argument.startsWith("-XX:SharedArchiveFile="));
        command.set(
                command.indexOf("-cp") + 1,
                Distribution.findInstallation().resolve("lib/roundpack-cli.jar")
                        + File.pathSeparator
                        + Path.of("target/test-classes").toAbsolutePath());
        command.addAll(
                1,
                List.of(
                        "-Xmx" + RUN_HEAP_BYTES_PER_CSV_BYTE * Files.size(getInputPath()),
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
