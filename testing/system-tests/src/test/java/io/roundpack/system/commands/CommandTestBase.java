package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A harness in a temporary directory, and an instance that is still being searched when a fault occurs. */
@Execution(ExecutionMode.CONCURRENT)
abstract class CommandTestBase {
    static final TestInstance HARD_INSTANCE = TestInstance.createHardInstance();

    ProcessHarness harness;
    RunOutput output;
    private Path hardFile;

    @BeforeEach
    void createHarness(@TempDir Path directory) throws IOException {
        harness = new ProcessHarness(directory);
        output = new RunOutput(harness.resolvePath("run"));
        hardFile = HARD_INSTANCE.writeVbp(harness.resolvePath("hard.vbp"));
    }

    @AfterEach
    void closeHarness() {
        harness.close();
    }

    /** Starts solving the hard instance in short rounds. */
    RoundpackProcess startSolve(RunOutput target, Object... options) {
        return harness.startCommand(
                "solve", hardFile, "--output", target, "--workers=2", "--max-budget=50ms", List.of(options));
    }

    JsonNode readStatus(Object... arguments) throws IOException {
        return RunOutput.parseJson(
                harness.runCommand("status", "--json", List.of(arguments)).readStdout());
    }

    void assertResultWrittenBy(Instant deadline) throws IOException {
        assertThat(Files.getLastModifiedTime(output.directory().resolve("result.json"))
                        .toInstant())
                .isBefore(deadline);
    }

    /** Copies {@code source} to {@link #output}. */
    void copyDirectory(Path source) throws IOException {
        for (Path path : listPaths(source)) {
            Files.copy(path, output.directory().resolve(source.relativize(path)));
        }
    }

    /** Returns {@code directory} and everything in it. */
    static List<Path> listPaths(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }

    static Map<Path, String> hashFiles(Path directory) throws IOException {
        Map<Path, String> hashes = new TreeMap<>();
        for (Path path : listPaths(directory)) {
            if (Files.isRegularFile(path)) {
                hashes.put(
                        path,
                        Hashing.sha256().hashBytes(Files.readAllBytes(path)).toString());
            }
        }
        return hashes;
    }
}
