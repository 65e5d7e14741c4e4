package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Spread groups and tolerated failures, from the input to both checkers. Slashes separate rows. */
class FailureRulesRunTest extends CommandTestBase {
    private static final int LAST_SEARCH_ROUND = 2;

    private List<String> writeInput(String vms, String hosts) throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), vms.replace('/', '\n'));
        Files.writeString(harness.resolvePath("hosts.csv"), hosts.replace('/', '\n'));
        return List.of("solve", "vms.csv", "--hosts=hosts.csv");
    }

    private void assertOptimalResult(int expectedHostCount) throws IOException {
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(expectedHostCount);
        assertThat(output.readResult().get("status").asText()).isEqualTo("optimal");
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    private String readFile(String name) throws IOException {
        return Files.readString(output.directory().resolve(name));
    }

    @Test
    void restartHasAStandbyHostWithoutCurrentHosts() throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\ndb,4\n");

        String summary = harness.runCommand(
                        "solve", "vms.csv", "--host=cpu=32", "--tolerate-failures=1", "--workers=1", "--output", output)
                .readStdout();

        assertOptimalResult(2);
        assertThat(readFile("restarts.csv")).isEqualTo("name,host,restart_host\ndb,0,1\n");
        assertThat(summary).contains("Empty hosts that restarts need");
    }

    /** The cluster spread repairs its group, headroom restarts within its headroom, and full lacks a host. */
    @Test
    void eachClusterMeetsItsOwnPolicy() throws IOException {
        Files.writeString(harness.resolvePath("schema.yaml"), """
                clusters:
                  spread: {tolerate_failures: 0}
                  headroom: {headroom: {cpu: 50%}}
                """);
        List<String> solve = writeInput(
                "name,cpu,current_host,spread_group,pinned/db1,2,s1,db,/db2,2,s2,db,"
                        + "/a,5,h1,,/b,4,h2,,/licence,1,h2,,true/c,6,f1,,/d,6,f2,,",
                "name,cluster,cpu,failure_domain/s1,spread,10,r1/s2,spread,10,r1/s3,spread,10,r2"
                        + "/h1,headroom,10,/h2,headroom,10,/h3,headroom,10,/f1,full,10,/f2,full,10,");

        RoundpackProcess process = harness.startCommand(
                        solve, "--schema=schema.yaml", "--tolerate-failures=1", "--workers=1", "--output", output)
                .expectExit(7);

        assertThat(output.readResult().get("clusters").findValuesAsText("hosts"))
                .containsExactly("2", "2", "3");
        assertThat(output.readResult().get("exempt_vms").intValue()).isOne();
        assertThat(process.readStderr()).contains("exempts", "\"licence\"");
        assertThat(readFile("migrations.csv")).contains(",s3,");
        assertThat(readFile("restarts.csv"))
                .contains("a,h1,h2,headroom", "licence,h2,,headroom", "c,f1,full-new-1,full")
                .doesNotContain("db1");
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void restartsLeaveAStoppedVmItsStorage() throws IOException {
        List<String> solve = writeInput(
                "name,disk,current_host,state/a,20,h1,running/b,20,h1,running/c,40,h2,running/old,30,h2,stopped",
                "name,disk/h1,100/h2,100/h3,100");

        harness.startCommand(solve, "--tolerate-failures=1", "--workers=1", "--output", output)
                .expectExit(0);

        assertThat(readFile("unplanned.csv")).contains("old,stopped,h2,stay");
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(3);
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    /** The hosts have two sizes in four racks, and every third VM is in a spread group of two. */
    private List<String> writeNight() throws IOException {
        int hostCount = 60;
        List<String> hosts = new ArrayList<>(List.of("name,failure_domain,r0,r1,r2,r3,r4,r5,r6,r7"));
        for (int host = 0; host < hostCount; host++) {
            hosts.add("host-" + host + ",rack-" + host % 4 + (host % 3 == 0 ? ",1300" : ",1000").repeat(8));
        }
        Random random = new Random(1);
        List<String> vms = new ArrayList<>(List.of("name,current_host,spread_group,r0,r1,r2,r3,r4,r5,r6,r7"));
        for (int vm = 0; vm < 3 * hostCount; vm++) {
            StringBuilder row = new StringBuilder("vm-" + vm + ",host-" + vm % hostCount + ",")
                    .append(vm % 3 == 0 ? "group-" + vm / 6 : "");
            random.ints(8, 20, 330).forEach(demand -> row.append(',').append(demand));
            vms.add(row.toString());
        }
        List<String> arguments = new ArrayList<>(writeInput(String.join("/", vms), String.join("/", hosts)));
        arguments.addAll(List.of(
                "--host=r0=1300,r1=1300,r2=1300,r3=1300,r4=1300,r5=1300,r6=1300,r7=1300",
                "--tolerate-failures=1",
                "--workers=2",
                "--max-rounds=" + LAST_SEARCH_ROUND,
                "--launch-cost=1s",
                "--max-budget=100ms"));
        return arguments;
    }

    private void assertEqualResult(RunOutput actual, RunOutput expected) throws IOException {
        assertThat(actual.readStateDigests()).isEqualTo(expected.readStateDigests());
        for (String name : List.of("placement.csv", "restarts.csv", "migrations.csv", "hosts.csv")) {
            assertThat(actual.directory().resolve(name))
                    .hasSameTextualContentAs(expected.directory().resolve(name));
        }
        harness.runCommand("verify", actual);
        harness.startStandaloneChecker(actual).expectExit(0);
    }

    @Test
    void clusterUnderFaultsGivesTheResultOfAResumedLocalRun() throws IOException {
        List<String> solve = writeNight();
        RunOutput resumed = new RunOutput(harness.resolvePath("resumed"));
        RoundpackProcess killed = harness.startCommand(solve, "--output", resumed);
        resumed.waitForRound(1);
        killed.kill();
        harness.runCommand("resume", resumed);
        assertThat(resumed.readRounds()).hasSizeGreaterThan(LAST_SEARCH_ROUND);

        try (TestCluster cluster = new TestCluster(harness, 3)) {
            cluster.startMasters();
            RoundpackProcess firstWorker = cluster.startWorker(2);
            cluster.waitUntilHealthy(1);
            RoundpackProcess client = harness.startCommand(solve, "--output", output, cluster.getClusterOption());
            output.waitForRound(1);

            // Without a worker, the run cannot end before the second fault.
            firstWorker.kill();
            cluster.getMaster(cluster.waitForLeader()).kill();
            cluster.startWorker(2);

            client.expectExit(0);
        }
        assertEqualResult(output, resumed);
    }
}
