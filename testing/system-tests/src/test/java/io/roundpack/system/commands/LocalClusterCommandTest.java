package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LocalClusterCommandTest extends CommandTestBase {
    /** The nodes are not descendants of any running command, so the harness cannot kill them. */
    @AfterEach
    void stopCluster() {
        harness.runCommand("cluster", "stop");
    }

    @Test
    void oneCommandStartsAClusterThatWorksWithTheDefaultCredentials() throws IOException {
        String startText = harness.runCommand(
                        "cluster",
                        "start",
                        "--workers=2",
                        "--port",
                        TestCluster.reserveAddress().getPort(),
                        "--duplicate-attempts")
                .readStdout();
        Matcher address = Pattern.compile("127\\.0\\.0\\.1:\\d+").matcher(startText);
        assertThat(address.find()).as(startText).isTrue();

        startSolve(output, "--cluster", address.group(), "--max-rounds=1").expectExit(0);

        HARD_INSTANCE.checkResult(output);
        JsonNode round = output.readRounds().get(1);
        assertThat(round.get("attempts").intValue())
                .isGreaterThanOrEqualTo(2 * round.get("tasks").intValue());
        assertThat(harness.runCommand("cluster", "status").readStdout()).contains(address.group(), "healthy", "leader");
        assertThat(harness.runCommand("cluster", "stop").readStdout()).contains("Stopped 2 processes");
        assertThat(harness.startCommand("cluster", "status").expectExit(1).readStdout())
                .contains("unavailable");
    }
}
