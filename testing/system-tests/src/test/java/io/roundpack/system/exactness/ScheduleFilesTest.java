package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A window selects the plan, and both checkers reject edits of its schedule. */
class ScheduleFilesTest {
    /** The VM of the host in maintenance fits only where the blocker runs. Emptying slow takes over ten minutes. */
    private static final String VMS = """
            name,cpu,memory (GiB),current_host,required_labels,pinned
            blocked,6,8,closed,gpu=yes,
            blocker,6,8,gpu,,
            base,1,8,plain,,true
            quick,1,2,fast,,
            large,1,40,slow,,
            """;

    private static final String HOSTS = """
            name,cpu,memory (GiB),state,labels,link_speed
            closed,8,64,maintenance,gpu=yes,10 Gbit/s
            gpu,8,64,on,gpu=yes,10 Gbit/s
            plain,8,64,on,,10 Gbit/s
            fast,8,64,on,,10 Gbit/s
            slow,4,64,on,,1 Gbit/s
            """;

    private static ProcessHarness harness;
    private static List<Object> input;
    private static Path original;

    @TempDir
    Path copy;

    @BeforeAll
    static void solveInput(@TempDir Path directory) throws IOException {
        harness = new ProcessHarness(directory);
        original = directory.resolve("run");
        input = List.of(
                Files.writeString(directory.resolve("vms.csv"), VMS),
                "--hosts",
                Files.writeString(directory.resolve("hosts.csv"), HOSTS),
                "--workers=1");
        harness.runCommand("solve", input, "--window=5m", "--max-total-parallel-moves=2", "--output", original);
    }

    @AfterAll
    static void stopProcesses() {
        harness.close();
    }

    @Test
    void planEmptiesOnlyTheHostsThatFitTheWindow() throws IOException {
        EditedFiles.auditFiles(original, original);
        assertThat(harness.startStandaloneChecker(original).expectExit(0).readStdout())
                .contains("on 3 hosts");
        assertThat(Files.readAllLines(original.resolve("hosts.csv"))).contains("slow,keep", "fast,power_off");
    }

    @Test
    void windowBelowTheUnavoidableMovesIsAnError() throws IOException {
        Path output = copy.resolve("run");

        assertThat(harness.startCommand("solve", input, "--window=30s", "--output", output)
                        .expectExit(1)
                        .readStderr())
                .contains("No plan was found within --window (30 s)");
        assertThat(output.resolve("result.json")).content().contains("window_exceeded");
    }

    @Test
    void windowWithoutALinkSpeedIsRefused() throws IOException {
        Path vms = Files.writeString(copy.resolve("vms.csv"), "name,memory (GiB),current_host\na,1,h1\nb,2,h2\n");

        assertThat(harness.startCommand(
                                "solve", vms, "--host=memory=8GiB", "--window=1h", "--output", copy.resolve("run"))
                        .expectExit(2)
                        .readStderr())
                .contains("--link-speed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            schedule.csv | (blocked,.*,)1                        | $1  | schedule.csv             | capacity x overcommit
            result.json  | ("estimated_seconds"\\D*)\\d+         | $15 | estimated_seconds        | estimated_seconds
            result.json  | ("window_seconds"\\D*)\\d+            | $15 | window_seconds           | window_seconds
            result.json  | ("max_total_parallel_moves"\\D*)\\d+  | $11 | max_total_parallel_moves | 2 moves at once
            """)
    void bothCheckersRejectAnEditedFile(
            String fileName,
            String pattern,
            String replacement,
            String expectedMessage,
            String expectedStandaloneMessage)
            throws IOException {
        EditedFiles.copyWithEdit(original, copy, fileName, pattern, replacement);

        assertThatThrownBy(() -> EditedFiles.auditFiles(original, copy))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains(expectedStandaloneMessage);
    }
}
