package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every write to the standard output fails, as on a full disk. */
class UnwritableOutputTest extends CommandTestBase {
    private RoundpackProcess startCommand(Object... arguments) {
        List<String> launcher = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of("-XX:TieredStopAtLevel=1")));
        return harness.startProcess(launcher, arguments);
    }

    @Test
    void aQueryFailsAndASolveKeepsTheExitStatusOfItsPlan() throws IOException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\nweb,3\ndb,4\n");

        startCommand("solve", input, "--host=cpu=8", "--workers=1", "--output", output)
                .expectExit(0);

        assertThat(startCommand("status", "--json", output).expectExit(1).readStderr())
                .contains("standard output");
    }
}
