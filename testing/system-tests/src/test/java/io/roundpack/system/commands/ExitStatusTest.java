package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a script that runs unattended learns from the exit status and from outcome in result.json. */
class ExitStatusTest extends CommandTestBase {
    /** On hosts of 10, round 0 has 3 hosts and a bound of 2. */
    private static final List<Integer> OPEN_DEMANDS = List.of(5, 4, 4, 3, 2, 2);

    private Path writeClusters(int clusterCount) throws IOException {
        StringBuilder text = new StringBuilder("name,cpu,cluster\n");
        for (int cluster = 0; cluster < clusterCount; cluster++) {
            for (int vmIndex = 0; vmIndex < OPEN_DEMANDS.size(); vmIndex++) {
                text.append("vm" + vmIndex + "," + OPEN_DEMANDS.get(vmIndex) + ",c" + cluster + "\n");
            }
        }
        return Files.writeString(harness.resolvePath("vms.csv"), text);
    }

    private RoundpackProcess startSmallSolve(Path input, Object... options) {
        return harness.startCommand("solve", input, "-o", output, "--workers=1", "--quiet", List.of(options));
    }

    private void assertOutcome(RoundpackProcess command, int expectedStatus, String expectedOutcome)
            throws IOException {
        command.expectExit(expectedStatus);
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo(expectedOutcome);
    }

    private static TestCluster startWithoutWorkers(TestCluster cluster) {
        cluster.startMasters();
        cluster.waitUntilHealthy(0);
        return cluster;
    }

    @ParameterizedTest
    @CsvSource({"maintenance, 0, 7, hosts_missing", "on, 1, 7, hosts_missing", "on, 0, 0, executable"})
    void aPlanMayUseOnlyTheHostsOfACompleteInventory(
            String state, int spareHostCount, int expectedStatus, String expectedOutcome) throws IOException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,cpu,current_host\na,6,h1\nb,7,h2\n");
        Path hosts = Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2," + state + "\n");

        assertOutcome(
                startSmallSolve(input, "--host=cpu=10", "--hosts", hosts, "--spare-hosts", spareHostCount),
                expectedStatus,
                expectedOutcome);
        assertOutcome(harness.startCommand("resume", output), expectedStatus, expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({
        "80, on, 0, executable, power_off_after_relocation",
        "81, on, 0, executable, keep",
        "101, maintenance, 9, storage_missing, maintenance"
    })
    void aStoppedVmMustHaveStorageOnAHostThatStaysOn(
            int disk, String state, int expectedStatus, String expectedOutcome, String expectedAction)
            throws IOException {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,disk,current_host,state,pinned\na,10,h1,running,yes\nb,10,h2,running,\ns," + disk
                        + ",h2,stopped,\n");

        Path hosts = Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2," + state + "\n");

        assertOutcome(startSmallSolve(input, "--host=disk=100", "--hosts", hosts), expectedStatus, expectedOutcome);
        assertThat(output.directory().resolve("hosts.csv")).content().contains("h2," + expectedAction);
    }

    @Test
    void anInfeasibleClusterLeavesTheOthersTheirPlans() throws IOException {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,cluster,current_host,pinned\na,6,full,h1,yes\nb,7,full,h1,yes\nc,1,idle,h2,\nd,2,idle,h3,\n");

        RoundpackProcess solve = startSmallSolve(input, "--host=cpu=10");

        assertOutcome(solve, 8, "clusters_refused");
        assertThat(solve.readStderr()).contains("Cluster \"full\" gets no plan");
        assertThat(output.readResult().at("/clusters/0/outcome").textValue()).isEqualTo("executable");
        assertThat(output.readResult().get("migrations").intValue()).isOne();
        assertOutcome(harness.startCommand("resume", output), 8, "clusters_refused");
        harness.runCommand("verify", output, "--input", input);
        assertThat(readStatus(output).findValuesAsText("status")).containsExactly("feasible", "optimal");
        assertThat(output.directory().resolve("report.html"))
                .content()
                .contains("clusters without a plan: 1")
                .doesNotContain(">proven optimal<");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @ParameterizedTest
    @CsvSource({
        "10, --max-gap=0, 5, not_searched",
        "10, --max-hosts=2, 5, not_searched",
        "10, --max-hosts=3, 0, executable",
        "10, --max-rounds=0, 0, executable",
        "20, --max-gap=0, 0, executable"
    })
    void anUnreachableClusterMattersOnlyIfASearchIsNeeded(
            int capacity, String option, int expectedStatus, String expectedOutcome) throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            assertOutcome(
                    startSmallSolve(
                            writeClusters(1),
                            "--host=cpu=" + capacity,
                            cluster.getClusterOption(),
                            "--deadline=1s",
                            option),
                    expectedStatus,
                    expectedOutcome);
        }
    }

    /** Round 0 is optimal. Each pair of hosts must swap two VMs, of which the counting bound sees one. */
    private Path writeSwappedPairs() throws IOException {
        StringBuilder text = new StringBuilder("name,cpu,count,current_host\n");
        for (int pair = 0; pair < 12; pair++) {
            text.append("large" + pair + ",6,2,a" + pair + "\nsmall" + pair + ",4,2,b" + pair + "\n");
        }
        return Files.writeString(harness.resolvePath("vms.csv"), text);
    }

    /** Round 0 has a gap and the plan needs moves, so the night needs the only slot, for which another run always has a task. */
    @Test
    void aNightOnABusyClusterIsExecutable() throws IOException {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder("name,a,b,c,d,e,current_host\n");
        for (int index = 0; index < 48; index++) {
            text.append("vm%d,%s,h%d\n"
                    .formatted(index, Ints.join(",", random.ints(5, 50, 333).toArray()), index / 3));
        }
        Path input = Files.writeString(harness.resolvePath("vms.csv"), text);
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.startWorker(1);
            cluster.waitUntilHealthy(1);
            RunOutput other = new RunOutput(harness.resolvePath("other"));
            RoundpackProcess otherSolve = startSolve(other, cluster.getClusterOption());
            other.waitForRound(1);

            assertOutcome(
                    startSmallSolve(
                            input,
                            "--host=a=1000,b=1000,c=1000,d=1000,e=1000",
                            cluster.getClusterOption(),
                            "--max-rounds=1",
                            "--deadline=90s"),
                    0,
                    "executable");
            assertThat(otherSolve.getHandle().isAlive()).isTrue();
        }

        JsonNode initial = output.readRounds().get(0);
        assertThat(initial.get("hosts").intValue())
                .isGreaterThan(initial.get("lower_bound").intValue());
        assertThat(output.readResult().get("complete_tasks").intValue()).isPositive();
        harness.runCommand("verify", output);
    }

    /** The launch delay stands for a queue that outlasts the deadline. The client's own cores are idle meanwhile. */
    @Test
    @ExpectedFailure("the night must get a search")
    void aNightOnASaturatedClusterIsExecutable() throws IOException {
        Path input = writeSwappedPairs();
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters("--launch-delay=1m");
            cluster.startWorker(1);
            cluster.waitUntilHealthy(1);
            RoundpackProcess solve =
                    startSmallSolve(input, "--host=cpu=10", cluster.getClusterOption(), "--deadline=3s");
            Conditions.waitUntil("the end of solve", () -> !solve.getHandle().isAlive());
        }

        harness.runCommand("verify", output);
        assertThat(output.readResult().get("outcome").asText())
                .as("the night must get a search")
                .isEqualTo("executable");
    }

    @Test
    void aPlanFarAboveItsBoundNeedsTheMigrationPhase() throws IOException {
        Path input = writeSwappedPairs();
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            assertOutcome(
                    startSmallSolve(input, "--host=cpu=10", cluster.getClusterOption(), "--deadline=1s"),
                    5,
                    "moves_not_searched");
        }
        harness.runCommand("verify", output);

        assertOutcome(harness.startCommand("resume", output, "--backend=local", "--deadline=10m"), 0, "executable");
    }

    @Test
    void everyClusterOfAnInputGetsRound0FromBehindAListenerThatNeverResponds() throws IOException {
        try (TestCluster unused = new TestCluster(harness, 1);
                ServerSocket listener = new ServerSocket(0, 1000, InetAddress.getByName("127.0.0.1"))) {
            String clusterOption = "--cluster=127.0.0.1:" + listener.getLocalPort();

            startSmallSolve(writeClusters(12), "--host=cpu=10", clusterOption, "--deadline=2s")
                    .expectExit(5);

            assertThat(output.readResult().findValuesAsText("outcome"))
                    .hasSize(13)
                    .containsOnly("not_searched");
            assertThat(output.readResult().findValuesAsText("stop_reason")).containsOnly("cluster_unreachable");
            harness.runCommand("verify", output);
        }
    }

    @Test
    void aClusterWithoutAQuorumIsUnreachable() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 3)) {
            cluster.startMaster(0);
            waitUntil(
                    "a response",
                    () -> cluster.getClient().getSnapshot().masters().values().stream()
                            .anyMatch(master -> !master.getCodeVersion().isEmpty()));

            assertOutcome(
                    startSmallSolve(writeClusters(1), "--host=cpu=10", cluster.getClusterOption(), "--deadline=2s"),
                    5,
                    "not_searched");
        }
    }

    @Test
    void aDetachedFleetThatFindsNoClusterLeavesNothingBehind() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            startSmallSolve(writeClusters(2), "--host=cpu=10", cluster.getClusterOption(), "--deadline=1s", "--detach")
                    .expectExit(1);

            assertThat(output.directory()).doesNotExist();
        }
    }

    @Test
    void aRunThatIsCancelledAndDeletedElsewhereIsReportedAndStaysDeleted() throws IOException {
        try (TestCluster cluster = startWithoutWorkers(new TestCluster(harness, 1))) {
            RoundpackProcess solve = startSmallSolve(writeClusters(1), "--host=cpu=10", cluster.getClusterOption());
            output.waitForRound(0);

            harness.runCommand("cancel", output);

            assertOutcome(solve, 6, "cancelled");
            assertThat(output.readResult().get("stop_reason").textValue()).isEqualTo("cancelled");
            harness.runCommand("delete", output);
            String result = Files.readString(output.directory().resolve("result.json"));
            assertThat(harness.startCommand("resume", output).expectExit(1).readStderr())
                    .contains("has been deleted");
            assertThat(cluster.getClient().listRuns()).isEmpty();
            JsonNode status = readStatus(output);
            assertThat(status.get("cause").textValue()).contains("has been deleted");
            assertThat(status.get("next_command").textValue()).endsWith("--backend local");
            assertThat(output.directory().resolve("result.json")).hasContent(result);
            assertOutcome(harness.startCommand("resume", output, "--backend=local"), 0, "executable");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletedRunStaysDeletedIfSolveWasKilledBeforeItRecordedTheSubmission(boolean deletesByAge) throws IOException {
        try (TestCluster cluster = startWithoutWorkers(new TestCluster(harness, 1))) {
            startSmallSolve(writeClusters(1), "--host=cpu=10", cluster.getClusterOption(), "--detach")
                    .expectExit(0);
            Files.delete(output.directory().resolve("submitted"));
            harness.runCommand("cancel", output);
            waitUntil(
                    "the end of the run",
                    () -> cluster.getClient().listRuns().get(0).hasStop());
            harness.runCommand(
                    "delete", deletesByAge ? List.of("--older-than=0s", cluster.getClusterOption()) : output);

            assertThat(harness.startCommand("resume", output, "--deadline=10m")
                            .expectExit(1)
                            .readStderr())
                    .contains("has been deleted");
            assertThat(cluster.getClient().listRuns()).isEmpty();
        }
    }

    @Test
    void aDetachedRunKeepsItsMaxGapForEveryClient() throws IOException {
        try (TestCluster cluster = startWithoutWorkers(new TestCluster(harness, 1))) {
            String runId = startSmallSolve(
                            writeClusters(1),
                            "--host=cpu=10",
                            cluster.getClusterOption(),
                            "--max-rounds=0",
                            "--max-gap=0",
                            "--detach")
                    .expectExit(0)
                    .readStdout()
                    .strip();

            assertOutcome(harness.startCommand("resume", output), 1, "max_gap_exceeded");
            assertOutcome(harness.startCommand("fetch", output, "--max-gap=1"), 0, "executable");
            assertOutcome(harness.startCommand("fetch", output), 0, "executable");
            harness.startCommand("fetch", runId, "-o", "copy", cluster.getClusterOption())
                    .expectExit(1);
        }
    }

    @Test
    void aClusterWithoutWorkersIsNotHealthyAndSearchesNothing() throws IOException {
        try (TestCluster cluster = startWithoutWorkers(new TestCluster(harness, 1))) {
            JsonNode status =
                    RunOutput.parseJson(harness.startCommand("cluster", "status", "--json", cluster.getClusterOption())
                            .expectExit(1)
                            .readStdout());
            assertThat(status.get("health").textValue()).isEqualTo("no_workers");

            startSmallSolve(writeClusters(1), "--host=cpu=10", cluster.getClusterOption(), "--detach")
                    .expectExit(0);

            assertOutcome(harness.startCommand("fetch", output), 5, "not_searched");
        }
    }
}
