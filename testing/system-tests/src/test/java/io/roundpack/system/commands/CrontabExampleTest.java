package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.roundpack.system.harness.Distribution;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs examples/crontab as cron does, from the files of the release archive. */
class CrontabExampleTest extends CommandTestBase {
    private static final int TIME_FIELD_COUNT = 5;

    @Test
    void solvesIntoADatedDirectoryWithAnEmptyEnvironmentAndPrintsNothing() throws IOException {
        Path installation = Distribution.findInstallation();
        Path home = Files.createDirectory(harness.resolvePath("user home"));
        Files.createSymbolicLink(home.resolve("roundpack"), installation);
        Files.writeString(home.resolve("vms.csv"), "name,cpu,memory\nweb,40,8GiB\ndb,30,256GiB\ncache,4,64GiB\n");
        String entry = Iterables.getLast(Files.readAllLines(installation.resolve("examples/crontab")));
        String command =
                Iterables.getLast(Splitter.on(' ').limit(TIME_FIELD_COUNT + 1).split(entry));
        assertThat(command)
                .as("cron ends a command at an unescaped percent sign")
                .doesNotContainPattern("[^\\\\]%");

        RoundpackProcess job = harness.startProcess(
                List.of("env", "-i", "HOME=" + home, "JAVA_HOME=" + System.getProperty("java.home"), "/bin/sh", "-c"),
                command.replace("\\%", "%"));

        assertThat(job.expectExit(0).readStdout() + job.readStderr()).isEmpty();
        Path directory = Iterables.getOnlyElement(MoreFiles.listFiles(home.resolve("runs")));
        assertThat(directory.getFileName().toString()).matches("\\d{4}-\\d\\d-\\d\\d");
        assertThat(new RunOutput(directory).readResult().get("hosts").intValue())
                .isEqualTo(2);
    }
}
