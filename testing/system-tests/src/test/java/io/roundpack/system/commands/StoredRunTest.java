package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Users keep their output directories, so every later release must read this one. It was written by {@code solve vms.csv
 * --host cpu=64,memory=512GiB,disk=100 --workers 2 --no-heuristics --max-budget 1ms}; its logs and report are omitted.
 */
class StoredRunTest extends CommandTestBase {
    private static final Path DIRECTORY = Path.of("src/test/resources/format-1").toAbsolutePath();

    @Test
    void aRunOfFormatVersion1OpensAndVerifiesUnchanged() throws IOException {
        Map<Path, String> files = hashFiles(DIRECTORY);

        JsonNode status = readStatus(DIRECTORY.resolve("run"));
        RoundpackProcess verify =
                harness.runCommand("verify", DIRECTORY.resolve("run"), "--input", DIRECTORY.resolve("vms.csv"));

        assertThat(status.get("state").textValue()).isEqualTo("finished");
        assertThat(status.get("rounds").intValue()).isEqualTo(4);
        assertThat(verify.readStdout()).contains("13 hosts, lower bound 13, optimal");
        assertThat(hashFiles(DIRECTORY)).isEqualTo(files);
    }
}
