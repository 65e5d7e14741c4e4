package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Release 0.7.0 planned a cluster of unequal hosts as its smallest host. */
class StoredSmallestHostTest extends CommandTestBase {
    private static final Path RELEASE_DIRECTORY =
            Path.of("src/test/resources/release-0.7.0").toAbsolutePath();

    @Test
    void bothCheckersAcceptItsRunBeforeAndAfterAResume() throws IOException {
        copyDirectory(RELEASE_DIRECTORY.resolve("unequal-hosts"));

        assertThat(harness.runCommand("verify", output, "--full").readStdout())
                .contains("Verified: 4 hosts, lower bound 4, optimal for the smallest host size.");
        harness.startStandaloneChecker(output).expectExit(0);
        harness.runCommand("resume", output);

        assertThat(output.directory().resolve("placement.csv"))
                .hasSameBinaryContentAs(RELEASE_DIRECTORY.resolve("unequal-hosts/placement.csv"));
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void aMoveToAPhysicallySmallerHostIsRejectedAndTheRunStillOpens() throws IOException {
        copyDirectory(RELEASE_DIRECTORY.resolve("overcommit"));
        Map<Path, String> files = hashFiles(output.directory());

        assertThat(harness.startCommand("verify", output, "--full")
                        .expectExit(1)
                        .readStderr())
                .contains("\"wide\"", "physical cpu");
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains("'wide'", "physical cpu");
        assertThat(harness.startCommand("resume", output).expectExit(1).readStderr())
                .contains("physical cpu", "Do not execute", "Solve the input again");

        assertThat(readStatus(output).get("hosts").intValue()).isEqualTo(1);
        assertThat(hashFiles(output.directory())).containsAllEntriesOf(files);
    }
}
