package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.batch.slurm.PrivateSlurmCluster;
import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.Logging;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One night with host types, rules and moves has equal rounds and equal plans on every backend, under faults. */
class HostTypeDigestTest extends CommandTestBase {
    private static final int HOST_COUNT = 60;
    private static final int VM_COUNT = 180;
    private static final int DIMENSION_COUNT = 8;
    private static final int LAST_SEARCH_ROUND = 3;

    @TempDir
    private static Path inputDirectory;

    @AutoClose
    private static ProcessHarness localHarness;

    private static RunOutput localOutput;
    private static List<Object> solveArguments;

    @BeforeAll
    static void solveLocally() throws IOException {
        localHarness = new ProcessHarness(inputDirectory);
        localOutput = new RunOutput(localHarness.resolvePath("local"));
        solveArguments = List.of(
                "solve",
                writeVms(),
                "--hosts=" + writeHosts(),
                "--host="
                        + IntStream.range(0, DIMENSION_COUNT)
                                .mapToObj(dimension -> "r" + dimension + "=1300")
                                .collect(Collectors.joining(",")),
                "--workers=2",
                "--max-rounds=" + LAST_SEARCH_ROUND,
                "--launch-cost=1s",
                "--max-budget=300ms");
        localHarness.runCommand(solveArguments, "--output", localOutput);
        assertThat(localOutput.readRounds()).hasSizeGreaterThan(LAST_SEARCH_ROUND);
        assertThat(localOutput.readResult().get("migrations").intValue()).isPositive();
    }

    private static String formatResourceCells(IntStream quantities, String prefix) {
        return quantities.mapToObj(quantity -> prefix + quantity).collect(Collectors.joining(","));
    }

    /** The hosts have three sizes, and every second one has a label. */
    private static Path writeHosts() throws IOException {
        List<String> lines = new ArrayList<>();
        lines.add("name,labels,keep_on," + formatResourceCells(IntStream.range(0, DIMENSION_COUNT), "r"));
        for (int host = 0; host < HOST_COUNT; host++) {
            int size = host % 3;
            IntStream capacities =
                    IntStream.range(0, DIMENSION_COUNT).map(dimension -> 1000 + 150 * ((size + dimension / 4) % 3));
            lines.add("host-%d,%s,%s,%s"
                    .formatted(host, host % 2 == 0 ? "disk=nvme" : "", host == 7, formatResourceCells(capacities, "")));
        }
        return Files.write(localHarness.resolvePath("hosts.csv"), lines);
    }

    private static Path writeVms() throws IOException {
        Random random = new Random(1);
        List<String> lines = new ArrayList<>();
        lines.add("name,current_host,required_labels,allowed_hosts,pinned,"
                + formatResourceCells(IntStream.range(0, DIMENSION_COUNT), "r"));
        for (int vm = 0; vm < VM_COUNT; vm++) {
            lines.add("vm-%d,host-%d,%s,%s,%s,%s"
                    .formatted(
                            vm,
                            vm % HOST_COUNT,
                            vm % 8 == 0 ? "disk=nvme" : "",
                            vm % 50 == 1 ? "host-1;host-11;host-31;host-41" : "",
                            vm == 5,
                            formatResourceCells(random.ints(DIMENSION_COUNT, 20, 330), "")));
        }
        return Files.write(localHarness.resolvePath("vms.csv"), lines);
    }

    private void assertLocalResult() throws IOException {
        assertThat(output.readStateDigests()).isEqualTo(localOutput.readStateDigests());
        for (String name : List.of("placement.csv", "migrations.csv", "hosts.csv")) {
            assertThat(output.directory().resolve(name))
                    .hasSameTextualContentAs(localOutput.directory().resolve(name));
        }
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void clusterThatLosesAWorkerAndItsLeaderGivesTheLocalResult() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 3)) {
            cluster.startMasters();
            RoundpackProcess firstWorker = cluster.startWorker(2);
            cluster.waitUntilHealthy(1);
            RoundpackProcess solve =
                    harness.startCommand(solveArguments, "--output", output, cluster.getClusterOption());
            output.waitForRound(1);

            // Without a worker, the run cannot end before the second fault.
            firstWorker.kill();
            cluster.getMaster(cluster.waitForLeader()).kill();
            cluster.startWorker(2);

            solve.expectExit(0);
        }
        assertLocalResult();
    }

    @Test
    void slurmRunWhoseDriverIsKilledGivesTheLocalResult(@TempDir Path slurmDirectory) throws Exception {
        Logging.redirectLog(OutputStream.nullOutputStream());
        try (PrivateSlurmCluster cluster = PrivateSlurmCluster.startCluster(slurmDirectory)) {
            List<String> launcher = new ArrayList<>(List.of("env"));
            cluster.getEnvironment().forEach((name, value) -> launcher.add(name + "=" + value));
            launcher.addAll(JavaCommand.createCommand(Main.class, List.of()));
            RoundpackProcess solve =
                    harness.startProcess(launcher, solveArguments, "--output", output, "--backend=slurm");
            output.waitForRound(1);

            solve.kill();

            harness.startProcess(launcher, "resume", output).expectExit(0);
        }
        assertLocalResult();
    }
}
