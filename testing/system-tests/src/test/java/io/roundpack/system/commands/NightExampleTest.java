package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NightExampleTest extends CommandTestBase {
    /** Records the command and its first argument, and ends an apply as one whose window is over. */
    private static final String LAUNCHER = """
            #!/bin/sh
            echo "$1 $2" >>calls
            [ "$1" = apply ] && touch "$2/apply/result.json"
            exit 3
            """;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNightFirstEndsTheApplyThatAnEarlierOneLeftUnfinished(boolean hasUnknownMove) throws IOException {
        Path launcher = Files.writeString(harness.resolvePath("launcher"), LAUNCHER);
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        for (String name : List.of(
                "2020-01-01/run/apply/journal.jsonl",
                "2020-01-01/run/apply/result.json",
                "2020-01-02/run/apply/journal.jsonl")) {
            Path file = harness.resolvePath("nights").resolve(name);
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
        if (hasUnknownMove) {
            Files.writeString(
                    harness.resolvePath("nights/2020-01-02/run/apply/result.json"),
                    "The outcome is unknown of: migrate");
        }
        Path script = Distribution.findInstallation().resolve("examples/night/run-night");

        harness.startProcess(List.of("env", "ROUNDPACK=" + launcher, script.toString()), "nights")
                .expectExit(3);

        assertThat(harness.resolvePath("calls")).hasContent("apply nights/2020-01-02/run\nexport --driver");
    }
}
