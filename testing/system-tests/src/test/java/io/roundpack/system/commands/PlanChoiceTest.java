package io.roundpack.system.commands;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.Conditions;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The options that choose among plans, and the files that a planner decides by. */
class PlanChoiceTest extends CommandTestBase {
    private static final String HOST_OPTION = "--host=cpu=64,memory=512GiB";

    /**
     * Writes clusters in which all VMs fit one host. Each host of a cluster runs as many VMs as its entry of {@code
     * vmCounts} says, so that is what it costs to power it off.
     */
    private Path writeClusters(List<List<Integer>> vmCounts) throws IOException {
        StringBuilder csv = new StringBuilder("name,cpu,memory,cluster,current_host\n");
        for (int cluster = 0; cluster < vmCounts.size(); cluster++) {
            for (int host = 0; host < vmCounts.get(cluster).size(); host++) {
                String hostName = "c" + cluster + "h" + host;
                for (int vm = 0; vm < vmCounts.get(cluster).get(host); vm++) {
                    csv.append(hostName + "v" + vm + ",1,2GiB,c" + cluster + "," + hostName + "\n");
                }
            }
        }
        return Files.writeString(harness.resolvePath("vms.csv"), csv);
    }

    private Path writeSite() throws IOException {
        return writeClusters(List.of(List.of(9, 5, 1), List.of(9, 4, 2)));
    }

    private RoundpackProcess startSolve(Path input, Object... options) {
        return harness.startCommand("solve", input, HOST_OPTION, "-o", output, "--workers=2", List.of(options));
    }

    private JsonNode assertPlan(int expectedHostCount, int expectedMoveCount) throws IOException {
        JsonNode result = output.readResult();
        assertThat(List.of(
                        result.get("hosts").intValue(), result.get("migrations").intValue()))
                .containsExactly(expectedHostCount, expectedMoveCount);
        harness.runCommand("verify", output);
        return result;
    }

    private List<String> readRows(String fileName) throws IOException {
        return Files.readAllLines(output.directory().resolve(fileName));
    }

    @ParameterizedTest
    @CsvSource({"--power-off-price=4, 2, 5", "--power-off-price=3, 3, 1", "--fewest-moves --max-hosts=3, 3, 1"})
    void aHostIsPoweredOffOnlyWithinItsPrice(String options, int expectedHostCount, int expectedMoveCount)
            throws IOException {
        startSolve(writeClusters(List.of(List.of(9, 7, 4, 1))), List.of(options.split(" ")))
                .expectExit(0);

        JsonNode result = assertPlan(expectedHostCount, expectedMoveCount);
        assertThat(result.get("lower_bound").intValue()).isEqualTo(1);
        assertThat(result.get("status").textValue()).isEqualTo("feasible");
    }

    @Test
    void aLimitOnMovesHasItsOwnBoundWhichVerifyChecks() throws IOException {
        RoundpackProcess solve = startSolve(writeClusters(List.of(List.of(9, 7, 4, 1))), "--max-moves=6")
                .expectExit(0);

        JsonNode result = assertPlan(2, 5);
        assertThat(result.get("lower_bound").intValue()).isEqualTo(1);
        assertThat(result.get("lower_bound_within_max_moves").intValue()).isEqualTo(2);
        assertThat(solve.readStdout()).contains("needs at least 2 hosts, so this plan is optimal for that limit");
        Path file = output.directory().resolve("result.json");
        Files.writeString(file, Files.readString(file).replaceFirst("(within_max_moves\"\\s*:\\s*)2", "$13"));
        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("lower_bound_within_max_moves is 3, expected 2");
    }

    @Test
    void theFewestMovesUseNoMoreHostsThanTheyNeed() throws IOException {
        Path input = writeClusters(List.of(List.of(9, 7)));
        Files.writeString(input, "n1,1,2GiB,c0,\nn2,1,2GiB,c0,\nn3,1,2GiB,c0,\nn4,1,2GiB,c0,\n", APPEND);

        startSolve(input, "--fewest-moves", "--max-hosts=12").expectExit(0);

        assertPlan(2, 0);
    }

    @Test
    void aPricePowersNoHostOn() throws IOException {
        // A third host would take one VM of h1. Without it, h1 and h2 exchange VMs.
        Path input = Files.writeString(harness.resolvePath("vms.csv"), """
                name,cpu,memory,current_host
                a,34,1GiB,h1
                b,34,1GiB,h1
                c,20,1GiB,h2
                d,20,1GiB,h2
                """);
        Path hosts = Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,on\nh3,off\n");

        startSolve(input, "--hosts", hosts, "--power-off-price=0").expectExit(0);

        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(2);
        assertThat(output.readResult().get("power_off_price").intValue()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 384", "0.01, 2, 4"})
    void aCostForMemoryMovesSmallVmsInsteadOfALargeOne(String cost, int expectedMoveCount, int expectedMemory)
            throws IOException {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,memory,current_host\nlarge,16,384GiB,h1\na,1,2GiB,h2\nb,1,2GiB,h2\n");

        RoundpackProcess solve = startSolve(input, "--move-cost-per-gib", cost).expectExit(0);

        JsonNode result = assertPlan(1, expectedMoveCount);
        assertThat(result.get("memory_moved").intValue()).isEqualTo(expectedMemory);
        assertThat(result.get("memory_unit").textValue()).isEqualTo("GiB");
        assertThat(result.get("migrations_lower_bound").intValue()).isEqualTo(1);
        assertThat(solve.readStdout()).contains("memory: " + expectedMemory + " GiB");
    }

    @Test
    void theSmallestVmsMoveAmongPlansWithEqualMovesAndBothCheckersRejectAnotherSize() throws IOException {
        // Each host has one VM too many for its cpu, and any of them fits the last host.
        StringBuilder csv = new StringBuilder("name,cpu,memory,current_host\nlast,1,1GiB,h9\n");
        for (int vm = 0; vm < 27; vm++) {
            csv.append("v" + vm + ",8," + (2 + 5 * ((vm + 4) % 9)) + "GiB,h" + vm / 9 + "\n");
        }
        startSolve(Files.writeString(harness.resolvePath("vms.csv"), csv)).expectExit(0);

        assertThat(assertPlan(4, 3).get("memory_moved").intValue()).isEqualTo(6);
        Path moves = output.directory().resolve("migrations.csv");
        Files.writeString(moves, Files.readString(moves).replaceFirst(",8,2\n", ",8,1\n"));
        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("migrations.csv");
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains("sizes");
    }

    @Test
    void optionsThatLackTheirSubjectAreRefused() throws IOException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), "name,memory,current_host\na,1,h\n");
        List<Object> solve = List.of("solve", input, "--host=memory=4", "-o", output);

        assertThat(harness.startCommand(solve, "--move-cost-per-gib=1")
                        .expectExit(2)
                        .readStderr())
                .contains("that has a unit");
        assertThat(harness.startCommand(solve, "--power-off-price=1", "--ignore-column=current_host")
                        .expectExit(2)
                        .readStderr())
                .contains("power-off-price requires current hosts");
        assertThat(output.directory()).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({
        "--max-moves=7, 0, 3, 7",
        "--max-hosts=4 --fewest-moves, 0, 4, 3",
        "--max-hosts=4 --power-off-price=1, 0, 4, 3",
        "--max-hosts=1, 3, 2, 12",
        "--max-hosts=3 --max-moves=3, 4, 4, 3"
    })
    void limitsApplyToTheTotalsOfASiteAndResumeKeepsThem(
            String options, int expectedStatus, int expectedHostCount, int expectedMoveCount) throws IOException {
        startSolve(writeSite(), List.of(options.split(" "))).expectExit(expectedStatus);
        List<String> moves = readRows("migrations.csv");
        harness.startCommand("resume", output).expectExit(expectedStatus);

        assertPlan(expectedHostCount, expectedMoveCount);
        assertThat(readRows("migrations.csv")).isEqualTo(moves);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void aSiteExceedsALimitOnMovesThatEachClusterMeets() throws IOException {
        Path input = Files.writeString(harness.resolvePath("vms.csv"), """
                name,cpu,memory,cluster,current_host
                a,40,1GiB,east,e1
                b,40,1GiB,east,e1
                c,1,1GiB,east,e2
                a,40,1GiB,west,w1
                b,40,1GiB,west,w1
                c,1,1GiB,west,w2
                """);

        RoundpackProcess solve = startSolve(input, "--max-moves=1").expectExit(1);

        assertThat(solve.readStderr()).contains("No plan exists within --max-moves (1)");
        assertThat(assertPlan(4, 2).get("outcome").textValue()).isEqualTo("max_moves_exceeded");
        assertThat(Files.readString(output.directory().resolve("report.html"))).contains("not to be executed");
    }

    @Test
    void aDetachedSiteKeepsItsOptionsUntilItIsFetched() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.startWorker(2);
            cluster.waitUntilHealthy(1);
            startSolve(writeSite(), cluster.getClusterOption(), "--detach", "--max-hosts=4", "--fewest-moves")
                    .expectExit(0);
            Conditions.waitUntil(
                    "the end of both runs",
                    () -> readStatus(output).get("state").textValue().equals("finished"));

            harness.runCommand("fetch", output);
        }

        assertThat(assertPlan(4, 3).get("max_hosts_answer").textValue()).isEqualTo("yes");
    }

    @Test
    void theNextNightStartsFromTheHostsThatAPlanLeaves() throws IOException {
        String header = "name,cpu,memory,cluster,current_host\n";
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                header
                        + "a,20,8GiB,east,e1\nb,2,8GiB,east,e1\nc,10,8GiB,east,-e2\nd,40,8GiB,west,w1\ne,40,8GiB,west,w2\n");
        Path hosts = Files.writeString(harness.resolvePath("hosts.csv"), """
                name,state,cluster,memory
                e1,on,east,512GiB
                -e2,on,east,256GiB
                e3,maintenance,east,
                w1,on,west,512GiB
                w2,on,west,512GiB
                n1,off,north,128GiB
                """);
        RoundpackProcess solve = startSolve(input, "--hosts", hosts).expectExit(0);

        assertThat(solve.readStdout())
                .contains("absorbed without other moves: 0 of 3. Spare hosts that make it all: 2");
        assertThat(assertPlan(3, 1).get("missing_spare_hosts").intValue()).isEqualTo(2);
        assertThat(Files.readString(output.directory().resolve("report.html")))
                .containsSubsequence("Risks", "Changes in east", "-e2", "Changes in west", "The search");
        assertThat(readRows("next-hosts.csv"))
                .containsExactly(
                        "name,state,cluster,memory,plan_action",
                        "e1,on,east,512GiB,keep",
                        "'-e2,off,east,256GiB,power_off",
                        "e3,maintenance,east,,maintenance",
                        "w1,on,west,512GiB,keep",
                        "w2,on,west,512GiB,keep",
                        "n1,off,north,128GiB,unchanged");

        Path nextHosts = output.directory().resolve("next-hosts.csv");
        output = new RunOutput(harness.resolvePath("second-night"));
        Files.writeString(input, header + "a,60,8GiB,east,e1\nc,10,8GiB,east,e1\nd,40,8GiB,west,w1\nf,1,1GiB,north,\n");
        startSolve(input, "--hosts", nextHosts).expectExit(0);

        assertPlan(4, 1);
        assertThat(readRows("hosts.csv"))
                .contains("'-e2,power_on,east", "e3,maintenance,east", "w2,power_off,west", "n1,power_on,north");
    }
}
