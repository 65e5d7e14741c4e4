package io.roundpack.system.bench;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.system.harness.ProcessHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarkCommandTest {
    @TempDir
    Path directory;

    @Test
    void failsTheSuiteIfAResultContradictsAKnownOptimum() throws IOException {
        try (ProcessHarness harness = new ProcessHarness(directory)) {
            // Ten VMs at 40 per host fit one host.
            harness.startProcess(locateScript("generate"), "public", "--vms=10", "--density=40")
                    .expectExit(0);
            Files.writeString(directory.resolve("public/reference.csv"), """
                    file,published_lower,published_upper,optimum
                    replicas-n10-k40-b5-s1.vbp,,,1
                    flavors-n10-k40-b5-s1.vbp,,,2
                    uniform-n10-k40-b5-s1.vbp,,,
                    """);

            String report = harness.startProcess(
                            locateScript("run"),
                            ".",
                            "--suite=public",
                            "--where=optimum=.+",
                            "--workers=1",
                            "--output=runs",
                            "--launcher=" + writeLauncher())
                    .expectExit(1)
                    .readStdout();

            assertThat(report)
                    .contains("1 of 2 proven optimal, 1 failed", "FAILED: flavors-n10-k40-b5-s1 (hosts 1 < optimum 2)");
        }
    }

    @Test
    void runsOneShardOfTheHostingSuiteWithTheHostOfTheIndex() throws IOException {
        try (ProcessHarness harness = new ProcessHarness(directory)) {
            harness.startProcess(locateScript("generate"), "nights", "--suite=hosting", "--vms=30")
                    .expectExit(0);

            harness.startProcess(
                            locateScript("run"),
                            "nights",
                            "--shard=7/27",
                            "--workers=1",
                            "--solve-options=--max-rounds=1",
                            "--output=runs",
                            "--launcher=" + writeLauncher())
                    .expectExit(0);

            assertThat(Files.readAllLines(directory.resolve("nights/index.csv")))
                    .hasSize(28);
            assertThat(Files.readAllLines(directory.resolve("runs/results.csv")))
                    .hasSize(2)
                    .last()
                    .asString()
                    .startsWith("cloud-groups-n30-s1,");
        }
    }

    /** The runner fails if a bound exceeds the planted optimum, or if any of three checkers rejects the plan. */
    @Test
    void provesPlantedOptimaOnMixedHostsWithRules() throws IOException {
        try (ProcessHarness harness = new ProcessHarness(directory)) {
            harness.startProcess(locateScript("generate"), "nights", "--suite=planted", "--vms=40")
                    .expectExit(0);

            String report = harness.startProcess(
                            locateScript("run"),
                            List.of("nights", "--name=k0[35]-t.-rules", "--workers=1", "--full", "--output=runs"),
                            List.of("--deadline=600", "--launcher=" + writeLauncher()))
                    .expectExit(0)
                    .readStdout();

            assertThat(report).contains("2 of 2 proven optimal, 0 failed", "hosts 21, bound 21");
        }
    }

    private static List<String> locateScript(String name) {
        return List.of(Path.of("../../bench", name).toAbsolutePath().toString());
    }

    private Path writeLauncher() throws IOException {
        String script = JavaCommand.createCommand(Main.class, List.of("-XX:TieredStopAtLevel=1")).stream()
                .collect(joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n"));
        Path launcher = Files.writeString(directory.resolve("roundpack"), script);
        return Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    }
}
