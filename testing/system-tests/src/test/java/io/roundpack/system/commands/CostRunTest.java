package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The commands with --minimize cost. */
class CostRunTest extends CommandTestBase {
    private static final int HOST_COUNT = 45;

    private Path writeFile(String name, String content) throws IOException {
        return Files.writeString(harness.resolvePath(name), content);
    }

    /** In each cluster, the large host alone suffices, and the two small ones cost less. */
    private List<Object> writeFleet() throws IOException {
        return List.of(
                "solve",
                writeFile("vms.csv", """
                        name,cpu,current_host
                        a1,8,a-large
                        a2,8,a-large
                        b1,8,b-large
                        b2,8,b-small1
                        """),
                "--hosts=" + writeFile("hosts.csv", """
                        name,cluster,cpu,cost
                        a-large,a,20,9.5
                        a-small1,a,10,2.25
                        a-small2,a,10,2.5
                        b-large,b,20,9
                        b-small1,b,10,4
                        b-small2,b,10,4
                        """),
                "--workers=2",
                "--output",
                output);
    }

    private void checkOutput() {
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void fleetHasTheTotalCostUnderALimitOnMoves() throws IOException {
        harness.runCommand(writeFleet(), "--minimize=cost", "--max-moves=2");

        // Two moves save 4.75 in cluster a. One saves 5.00 in cluster b, but leaves too few for cluster a.
        JsonNode result = output.readResult();
        assertThat(result.get("cost").decimalValue()).isEqualByComparingTo("17.5");
        assertThat(result.get("cost_lower_bound").decimalValue()).isEqualByComparingTo("12.75");
        assertThat(result.get("gap").intValue()).isEqualTo(475);
        assertThat(result.get("hosts").intValue()).isEqualTo(3);
        assertThat(Files.readString(output.directory().resolve("report.html"))).contains("at most 4.75 in cost");
        assertThat(Files.readString(output.directory().resolve("next-hosts.csv")))
                .contains("cost", "2.25");
        checkOutput();
        harness.startCommand("resume", output, "--max-gap=474").expectExit(1);
    }

    @Test
    void policyOfAClusterReplacesTheOption() throws IOException {
        harness.runCommand(writeFleet(), "--schema", writeFile("schema.yaml", "clusters: {a: {minimize: cost}}"));

        JsonNode result = output.readResult();
        assertThat(result.get("status").asText()).isEqualTo("optimal");
        assertThat(result.has("cost")).isFalse();
        assertThat(result.at("/clusters/0/cost").decimalValue()).isEqualByComparingTo("4.75");
        assertThat(result.at("/clusters/1/hosts").intValue()).isEqualTo(1);
        checkOutput();
    }

    @Test
    void gapsOfHostsAndOfCostsHaveNoTotal() throws IOException {
        Path schema = writeFile("schema.yaml", "clusters: {a: {minimize: cost}}");
        harness.startCommand(writeFleet(), "--schema", schema, "--max-gap=5").expectExit(2);

        harness.runCommand(writeFleet(), "--schema", schema, "--max-moves=0");

        JsonNode result = output.readResult();
        assertThat(result.get("status").asText()).isEqualTo("feasible");
        assertThat(result.has("gap")).isFalse();
        assertThat(result.at("/clusters/0/gap").intValue()).isEqualTo(475);
        assertThat(result.at("/clusters/1/gap").intValue()).isEqualTo(1);
        assertThat(Files.readString(output.directory().resolve("report.html"))).contains("not proven optimal");
        checkOutput();
        harness.startCommand("resume", output, "--max-gap=476").expectExit(2);
        harness.startCommand("resume", output, "--max-gap=0").expectExit(1);
    }

    @Test
    void hostsWithACostOfZeroStayOnAndAddNothing() throws IOException {
        harness.runCommand(
                "solve",
                writeFile("vms.csv", "name,cpu,current_host\na,8,large\nb,8,large\n"),
                "--hosts=" + writeFile("hosts.csv", """
                        name,cpu,cost
                        large,20,9.5
                        small,10,2.5
                        paid1,10,0
                        paid2,4,0
                        """),
                "--minimize=cost",
                "--workers=1",
                "--output",
                output);

        JsonNode result = output.readResult();
        assertThat(result.get("cost").decimalValue()).isEqualByComparingTo("2.5");
        assertThat(result.get("cost_lower_bound").decimalValue()).isEqualByComparingTo("2.5");
        assertThat(Files.readAllLines(output.directory().resolve("hosts.csv")))
                .contains("small,keep", "paid1,keep", "paid2,keep", "large,power_off");
        assertThat(Files.readString(output.directory().resolve("next-hosts.csv")))
                .doesNotContain("keep_on");
        checkOutput();
    }

    @Test
    void checkersRejectACostThatCountsASpareInsteadOfARestartHost() throws IOException {
        harness.runCommand(
                "solve",
                writeFile("vms.csv", "name,cpu,current_host\na,8,h1\n"),
                "--hosts=" + writeFile("hosts.csv", "name,cpu,cost,state\nh1,10,5,on\nh2,10,9,off\nh3,2,1,off\n"),
                List.of("--minimize=cost", "--tolerate-failures=1", "--spare-hosts=1", "--workers=1"),
                "--output",
                output);
        Files.writeString(output.directory().resolve("hosts.csv"), "host,action\nh1,keep\nh3,power_on\nh2,power_on\n");
        Path resultFile = output.directory().resolve("result.json");
        Files.writeString(resultFile, Files.readString(resultFile).replaceAll("(\"cost\\w*\" : )14", "$16"));

        harness.startCommand("verify", output).expectExit(1);
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains("the cost omits a host");
    }

    private List<Object> writeNight() throws IOException {
        Random random = new Random(1);
        List<String> hosts = new ArrayList<>(List.of("name,a,b,c,d,cost"));
        List<String> vms = new ArrayList<>(List.of("name,a,b,c,d,current_host"));
        for (int host = 0; host < HOST_COUNT; host++) {
            hosts.add("h" + host
                    + List.of(",1000,1000,1000,1000,301", ",1500,1000,1500,1000,377", ",1500,1500,1500,1500,463")
                            .get(host % 3));
        }
        for (int vm = 0; vm < 3 * HOST_COUNT; vm++) {
            int[] demands = random.ints(4, 20, 330).toArray();
            vms.add("v%d,%d,%d,%d,%d,h%d".formatted(vm, demands[0], demands[1], demands[2], demands[3], vm / 3));
        }
        return List.of(
                "solve",
                Files.write(harness.resolvePath("vms.csv"), vms),
                "--hosts=" + Files.write(harness.resolvePath("hosts.csv"), hosts),
                "--host=a=1500,b=1500,c=1500,d=1500",
                "--minimize=cost",
                "--workers=2",
                "--max-rounds=3",
                "--launch-cost=1s",
                "--max-budget=100ms");
    }

    @Test
    void clusterThatLosesItsWorkerGivesTheLocalResultAndResumesToNoHigherCost() throws IOException {
        List<Object> arguments = writeNight();
        RunOutput localOutput = new RunOutput(harness.resolvePath("local"));
        harness.runCommand(arguments, "--output", localOutput);

        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            RoundpackProcess firstWorker = cluster.startWorker(2);
            cluster.waitUntilHealthy(1);
            RoundpackProcess solve = harness.startCommand(arguments, "--output", output, cluster.getClusterOption());
            output.waitForRound(1);
            firstWorker.kill();
            cluster.startWorker(2);
            solve.expectExit(0);

            JsonNode listed = RunOutput.parseJson(harness.runCommand("list", "--json", cluster.getClusterOption())
                            .readStdout())
                    .get(0);
            assertThat(listed.get("cost")).isEqualTo(output.readResult().get("cost"));
        }
        assertThat(output.readStateDigests()).isEqualTo(localOutput.readStateDigests());
        checkOutput();

        harness.runCommand("resume", localOutput, "--max-rounds=2");
        assertThat(localOutput.readResult().get("cost").intValue())
                .isLessThanOrEqualTo(output.readResult().get("cost").intValue());
        harness.runCommand("verify", localOutput);
    }

    /** Twenty hosts suffice if four of them are large, but the cheapest placement takes 30 small ones. */
    @Test
    void cheapestPlanLeavesTheSpares() throws IOException {
        StringBuilder hosts = new StringBuilder("name,cpu,cost\n");
        StringBuilder vms = new StringBuilder("name,cpu,current_host\n");
        for (int host = 0; host < 50; host++) {
            hosts.append("h" + host + (host < 40 ? ",16,10\n" : ",64,100\n"));
        }
        for (int vm = 0; vm < 120; vm++) {
            vms.append("vm%d,%d,h%d\n".formatted(vm, 3 + vm * 7 % 11 % 3, vm / 3));
        }
        Files.writeString(harness.resolvePath("hosts.csv"), hosts);
        Files.writeString(harness.resolvePath("vms.csv"), vms);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--hosts=hosts.csv",
                        "--minimize=cost",
                        "--spare-hosts=30",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(0);
    }

    /** Nine large hosts meet all rules. */
    @Test
    void cheapestPlanThatToleratesAFailureLeavesTheSpares() throws IOException {
        StringBuilder hosts = new StringBuilder("name,cpu,memory,cost,state\n");
        StringBuilder vms = new StringBuilder("name,cpu,memory,current_host\n");
        for (int host = 0; host < 40; host++) {
            hosts.append("s%d,16,64,10,%s\n".formatted(host, host == 0 ? "maintenance" : host > 30 ? "off" : "on"));
        }
        for (int host = 0; host < 10; host++) {
            hosts.append("l%d,64,256,100,%s\n".formatted(host, host > 6 ? "off" : "on"));
        }
        for (int vm = 0; vm < 120; vm++) {
            vms.append("v%d,4,16,s%d\n".formatted(vm, vm / 4));
        }
        Files.writeString(harness.resolvePath("hosts.csv"), hosts);
        Files.writeString(harness.resolvePath("vms.csv"), vms);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--hosts=hosts.csv",
                        "--minimize=cost",
                        "--spare-hosts=28",
                        "--tolerate-failures=1",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(0);

        harness.runCommand("verify", output);
    }
}
