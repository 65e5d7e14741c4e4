package io.roundpack.system.exactness;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.ProcessHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs --time-series through the commands and both checkers. */
class TimeSeriesRunTest {
    private static final int CAPACITY = 20;
    private static final int SAMPLE_COUNT = 24;
    private static final int CLUSTER_COUNT = 12;
    private static final int VM_COUNT = 9;

    @TempDir
    Path directory;

    @Test
    void matchesBruteForce() throws IOException {
        Random random = new Random(1);
        StringBuilder table = new StringBuilder("name,cluster,current_host")
                .append(IntStream.range(0, SAMPLE_COUNT)
                        .mapToObj(sample -> ",cpu_h" + sample)
                        .collect(joining()));
        List<int[][]> clusters = new ArrayList<>();
        for (int cluster = 0; cluster < CLUSTER_COUNT; cluster++) {
            int[][] demands = new int[VM_COUNT][];
            for (int vm = 0; vm < VM_COUNT; vm++) {
                int[] samples =
                        random.ints(SAMPLE_COUNT, 1, 4 + random.nextInt(12)).toArray();
                // Some samples are dominated by their predecessors, or equal to them.
                for (int sample = 1; sample < 2 * cluster; sample += 2) {
                    samples[sample] = samples[sample - 1] - random.nextInt(1 + cluster % 2);
                }
                demands[vm] = samples;
                table.append("\nv%d-%d,c%d,h%d-%d".formatted(cluster, vm, cluster, cluster, vm));
                Arrays.stream(samples).forEach(sample -> table.append(',').append(sample));
            }
            clusters.add(demands);
        }
        ProcessHarness harness = new ProcessHarness(directory);
        Path run = solveTable(harness, table + "\n");
        harness.startCommand("verify", "--full", run).expectExit(0);
        harness.startStandaloneChecker(run).expectExit(0);

        List<String[]> rows = Files.readAllLines(run.resolve("placement.csv")).stream()
                .map(line -> line.split(",", -1))
                .toList();
        for (int cluster = 0; cluster < CLUSTER_COUNT; cluster++) {
            String prefix = "v" + cluster + "-";
            List<String> hosts = rows.stream()
                    .filter(row -> row[0].startsWith(prefix))
                    .map(row -> row[1])
                    .toList();
            int[][] demands = clusters.get(cluster);
            assertThat(hosts.stream().distinct())
                    .hasSize(countMinHosts(demands))
                    .allMatch(host -> fitsHost(
                            demands,
                            IntStream.range(0, VM_COUNT)
                                    .filter(vm -> hosts.get(vm).equals(host))
                                    .map(vm -> 1 << vm)
                                    .sum()));
        }
    }

    @Test
    void showsPeaksAndChecksEverySample() throws IOException {
        ProcessHarness harness = new ProcessHarness(directory);
        // Only a and b fit one host, and a and c exceed it only in the least busy sample.
        Path run = solveTable(harness, """
                name,current_host,cpu_h0,cpu_h1,cpu_h2
                a,h1,10,2,11
                b,h2,10,17.5,1
                c,h3,10,10,10
                """);
        assertThat(Files.readAllLines(run.resolve("migrations.csv")))
                .hasSize(2)
                .first()
                .isEqualTo("name,from_host,to_host,step,cpu peak");
        assertThat(Files.readString(run.resolve("report.html")))
                .contains("cpu_h0, the busiest of 3 samples")
                .doesNotContain("cpu_h2");

        Files.writeString(run.resolve("placement.csv"), "name,host\na,h1\nb,h2\nc,h1\n");
        assertThat(harness.startCommand("verify", run).expectExit(1).readStderr())
                .contains("cpu_h2");
        assertThat(harness.startStandaloneChecker(run).expectExit(1).readStderr())
                .contains("overloaded");
    }

    private Path solveTable(ProcessHarness harness, String table) throws IOException {
        Path run = directory.resolve("run");
        harness.startCommand(
                        "solve",
                        Files.writeString(directory.resolve("vms.csv"), table),
                        List.of(
                                "--host=cpu=" + CAPACITY,
                                "--time-series=cpu=cpu_h*",
                                "--max-gap=0",
                                "--workers=1",
                                "--output",
                                run))
                .expectExit(0);
        return run;
    }

    private static int countMinHosts(int[][] demands) {
        int[] hostCounts = new int[1 << VM_COUNT];
        boolean[] fits = new boolean[hostCounts.length];
        for (int vms = 1; vms < hostCounts.length; vms++) {
            fits[vms] = fitsHost(demands, vms);
            hostCounts[vms] = VM_COUNT;
            for (int subset = vms; subset > 0; subset = (subset - 1) & vms) {
                if (fits[subset]) {
                    hostCounts[vms] = Math.min(hostCounts[vms], 1 + hostCounts[vms ^ subset]);
                }
            }
        }
        return hostCounts[hostCounts.length - 1];
    }

    private static boolean fitsHost(int[][] demands, int vmMask) {
        return IntStream.range(0, SAMPLE_COUNT)
                .allMatch(sample -> IntStream.range(0, VM_COUNT)
                                .map(vm -> (vmMask >> vm & 1) * demands[vm][sample])
                                .sum()
                        <= CAPACITY);
    }
}
