package io.roundpack.system.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import io.roundpack.bench.sites.ManySitesBenchmark;
import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeBreakdownTest {
    private static final Path BENCH_DIRECTORY = Path.of("../../bench").toAbsolutePath();
    private static final List<String> JVM_OPTIONS = List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

    @Test
    void theCriticalPathOfANightAddsUpToItsTime(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("vms.csv"), "name,cpu\nsecret-a,40\nsecret-b,40\nsecret-c,40\n");
        Files.writeString(directory.resolve("index.csv"), "file,host\nvms.csv,cpu=64\n");
        List<String> launcher = JavaCommand.createCommand(Main.class, JVM_OPTIONS);
        try (ProcessHarness harness = new ProcessHarness(directory);
                TestCluster cluster = new TestCluster(harness, 1)) {
            RoundpackProcess master = harness.startProcess(
                    List.of("env", "ROUNDPACK_LOG_LEVEL=debug"), launcher, cluster.getMasterArguments(0));
            harness.startProcess(
                    List.of(BENCH_DIRECTORY.resolve("sample-machine").toString(), "w.samples", "worker"),
                    launcher,
                    List.of("worker", cluster.getClusterOption(), "--slots=1", "--name=w"));
            cluster.waitUntilHealthy(1);
            harness.startProcess(
                            JavaCommand.createCommand(ManySitesBenchmark.class, JVM_OPTIONS),
                            cluster.getClusterOption(),
                            "--credentials=" + cluster.getBackend().credentialsDirectory(),
                            "--output=client",
                            "night=" + directory)
                    .expectExit(0);
            Conditions.waitUntil(
                    "a sample", () -> directory.resolve("w.samples").toFile().length() > 0);
            Files.writeString(directory.resolve("master.log"), master.readStderr());

            String tables = harness.startProcess(
                            List.of(BENCH_DIRECTORY.resolve("time-breakdown").toString()), directory)
                    .expectExit(0)
                    .readStdout();

            assertThat(master.readStderr()).contains("Merged a round").doesNotContain("secret");
            double nightSeconds = readFirstColumn(tables, "Seconds of a night").get(0);
            assertThat(readFirstColumn(tables, "Seconds of a night")).allMatch(seconds -> seconds <= nightSeconds);
            assertThat(readFirstColumn(tables, "Mean seconds on the critical path").stream()
                            .mapToDouble(seconds -> seconds)
                            .sum())
                    .isPositive()
                    .isCloseTo(nightSeconds, within(0.05));
            assertThat(tables).contains("| `opening` | 1 |");
        }
    }

    private static List<Double> readFirstColumn(String tables, String heading) {
        return tables.lines()
                .dropWhile(line -> !line.startsWith("| " + heading))
                .skip(2)
                .takeWhile(line -> !line.isEmpty())
                .map(line -> Double.valueOf(Splitter.on('|').splitToList(line).get(2)))
                .toList();
    }
}
