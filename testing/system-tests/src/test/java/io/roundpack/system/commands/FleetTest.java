package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.api.FleetRun;
import io.roundpack.api.SolveOptions;
import io.roundpack.model.InputOptions;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pins, host states and several clusters, through the commands. */
class FleetTest extends CommandTestBase {
    private static final Path EXAMPLES = Path.of("../../examples").toAbsolutePath();

    private List<String> readRows(String fileName) throws IOException {
        return Files.readAllLines(output.directory().resolve(fileName));
    }

    /** Writes two clusters with equal VMs. One has a name that is neither a file name nor safe in a spreadsheet. */
    private Path writeTwinClusters() throws IOException {
        Path file = TestInstance.createEasyInstance().writeCsv(harness.resolvePath("twins.csv"));
        List<String> lines = Files.readAllLines(file);
        List<String> rows = new ArrayList<>(List.of(lines.get(0) + ",cluster"));
        for (String cluster : List.of("east", "=../west")) {
            lines.subList(1, lines.size()).forEach(line -> rows.add(line + "," + cluster));
        }
        return Files.write(file, rows);
    }

    /** Returns the run ids. */
    private List<String> submitTwinClusters(TestCluster cluster) throws IOException {
        return harness.runCommand(
                        "solve",
                        writeTwinClusters(),
                        TestInstance.HOST_OPTION,
                        "-o",
                        output,
                        cluster.getClusterOption(),
                        "--detach")
                .readStdout()
                .lines()
                .toList();
    }

    private void assertEditIsRejected(
            String fileName,
            String pattern,
            String replacement,
            String expectedMessage,
            String expectedStandaloneMessage)
            throws IOException {
        Path file = output.directory().resolve(fileName);
        String original = Files.readString(file);
        Files.writeString(file, original.replaceFirst(pattern, replacement));

        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains(expectedMessage);
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains(expectedStandaloneMessage);
        Files.writeString(file, original);
    }

    @Test
    void exampleKeepsPinsAndClustersAndBothCheckersRejectAPlanThatDoesNot() throws IOException {
        Path input = EXAMPLES.resolve("vms.csv");
        RoundpackProcess solve = harness.runCommand(
                "solve",
                input,
                "--hosts",
                EXAMPLES.resolve("hosts.csv"),
                "--host=cpu=64,memory=512GiB",
                "-o",
                output,
                "--workers=1");

        assertThat(solve.readStdout()).containsPattern("\"prod\" +4 +2 +2 +0").containsPattern("Total +6 +3 +3 +0");
        assertThat(solve.readStderr()).doesNotContain("warning:");
        assertThat(readRows("placement.csv")).contains("name,host,cluster", "dongle,esx-1,prod", "db-2,esx-3,prod");
        assertThat(readRows("hosts.csv")).contains("esx-3,power_on,prod", "esx-2,maintenance,prod");
        assertThat(output.readResult().get("migrations").intValue()).isEqualTo(3);
        assertThat(harness.runCommand("verify", output, "--full", "--input", input)
                        .readStdout())
                .contains("2 clusters, which share no host: 3 hosts, lower bound 3");
        harness.startStandaloneChecker(output).expectExit(0);

        String production = "clusters/1-prod/placement.csv";
        assertEditIsRejected(production, "dongle,esx-1", "dongle,esx-3", "is pinned", "pinned VM");
        assertEditIsRejected(production, "db-2,esx-3", "db-2,esx-2", "is in maintenance", "is in maintenance");
        assertEditIsRejected(
                "placement.csv",
                "web-1,esx-.",
                "web-1,esx-1",
                "placement.csv is missing or differs",
                "placement.csv differs");
        assertEditIsRejected(
                "result.json", "(lower_bound\\D*)3", "$12", "result.json is missing or differs", "lower_bound");
        assertEditIsRejected("clusters.json", "(?s), \\{.*?}", "", "is not one of 1 clusters", "every cluster");
    }

    @Test
    void everyRowAndHostOfAnExportIsAccountedForAndBothCheckersRejectAnOmission() throws IOException {
        Path input = Files.writeString(harness.resolvePath("vInfo.csv"), """
                VM,Powerstate,CPUs,Memory,Folder,Cluster,Host
                web,poweredOn,2,4096,apps,east,e1
                vCLS-1,poweredOn,1,128,system,east,e1
                archive,poweredOff,2,4096,apps,east,e1
                gateway,poweredOn,2,4096,network,east,e2
                batch,poweredOn,2,4096,apps,west,w1
                """);
        Path hosts = Files.writeString(harness.resolvePath("vHost.csv"), """
                Host,Cluster,# Cores,# Memory,Asset
                e1,east,8,16384,v
                e2,east,8,32768,v
                w1,west,4,8192,v
                n1,north,4,8192,v
                """);

        RoundpackProcess solve = harness.runCommand(
                "solve",
                input,
                "--rvtools",
                "--hosts",
                hosts,
                "--hosts-ignore-column=Asset",
                "--exclude=Folder=network",
                "-o",
                output,
                "--workers=1");

        assertThat(solve.readStdout())
                .containsPattern("\"east\" +memory +MiB +8192 +16384 to 32768 +16256 to 32768")
                .contains("Ignored columns of --hosts: \"Asset\"");
        assertThat(solve.readStderr()).contains("\"archive\" on \"e1\"", "Clusters without a VM to plan: \"north\"");
        assertThat(readRows("migrations.csv"))
                .endsWith("web,e1,e2,1,2,4096,east", "archive,e1,e2,1,0,0,east")
                .hasSize(3);
        assertThat(readRows("hosts.csv")).contains("e1,power_off_after_relocation,east", "n1,unchanged,north");
        assertThat(readRows("unplanned.csv"))
                .endsWith("vCLS-1,agent,e1,stop,,east", "archive,stopped,e1,relocate,e2,east");
        assertThat(output.readResult().get("vms_to_relocate").intValue()).isEqualTo(1);
        assertThat(output.readResult().hasNonNull("bound_caveat")).isFalse();
        assertThat(output.directory().resolve("clusters/1-east/report.html"))
                .content()
                .contains("that the plan relocates");
        harness.runCommand("verify", output, "--full", "--input", input);
        harness.startStandaloneChecker(output).expectExit(0);

        assertEditIsRejected("clusters/1-east/unplanned.csv", "relocate,e2", "stay,", "hosts is 1", "hosts is 1");
        assertEditIsRejected(
                "clusters/1-east/unplanned.csv", "relocate,e2", "stay,e2", "must be relocate", "must be relocate");
        assertEditIsRejected(
                "clusters/1-east/instance.json",
                "(\"name\":\"e2\",\"state\":\"on\")}",
                "$1,\"capacities\":[3,16384]}",
                "do not derive",
                "is overloaded");
        assertEditIsRejected(
                "hosts.csv", "n1,unchanged", "n1,power_off", "hosts.csv is missing or differs", "hosts.csv differs");

        Path index = output.directory().resolve("clusters.json");
        String indexContent = Files.readString(index);
        Files.writeString(index, indexContent.replace("clusters/1-east", "clusters/2-west"));
        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("must be clusters/1-east");
        Files.writeString(index, indexContent);
        Files.delete(output.directory().resolve("next-hosts.csv"));
        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("next-hosts.csv is missing");
    }

    @Test
    void resumeContinuesEveryClusterAndEachHasItsOwnBound() throws IOException {
        Path input = writeTwinClusters();
        harness.runCommand("solve", input, TestInstance.HOST_OPTION, "-o", output, "--workers=2", "--max-rounds=0");
        assertThat(output.readResult().get("stop_reason").textValue()).isEqualTo("max_rounds");
        assertThat(readStatus(output).get("next_command").textValue()).endsWith("resume " + output);
        harness.startCommand("solve", input, TestInstance.HOST_OPTION, "-o", output)
                .expectExit(2);

        harness.runCommand("resume", output, "--max-gap=0");

        JsonNode result = output.readResult();
        int hostCount = result.at("/clusters/0/hosts").intValue();
        assertThat(result.get("clusters"))
                .extracting(cluster -> cluster.get("lower_bound").intValue())
                .containsExactly(hostCount, hostCount);
        assertThat(result.get("hosts").intValue()).isEqualTo(2 * hostCount);
        assertThat(result.at("/clusters/1/directory").textValue()).isEqualTo("clusters/2-_west");
        assertThat(readRows("placement.csv")).contains(TestInstance.NAME_PREFIX + "0,'=../west-0,'=../west");
        assertThat(readStatus(output).get("status").textValue()).isEqualTo("optimal");
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void solveRepeatsASetupThatWasKilledBeforeItsIndex() throws IOException {
        Path input = writeTwinClusters();
        InputOptions options = InputOptions.forHost(Map.of("a", "999", "b", "999", "c", "999", "d", "999", "e", "999"));
        FleetRun.create(WorkloadReader.readWorkloads(input, options), output.directory(), new SolveOptions())
                .close();
        Files.delete(output.directory().resolve("clusters.json"));
        // This run was killed before its store was complete, and the other one after it.
        Files.delete(output.directory().resolve("clusters/1-east/rounds.jsonl"));
        Files.delete(output.directory().resolve("clusters/1-east/store/format"));

        harness.runCommand("solve", input, TestInstance.HOST_OPTION, "-o", output, "--max-rounds=0");

        harness.runCommand("verify", output, "--input", input);
    }

    @Test
    void solveKeepsARunWithRoundsInADirectoryWithoutAnIndex() throws IOException {
        Path input = writeTwinClusters();
        Path firstRun = output.directory().resolve("clusters/1-east");
        harness.runCommand(
                "solve", input, TestInstance.HOST_OPTION, "--include=cluster=east", "-o", firstRun, "--max-rounds=0");
        Map<Path, String> hashes = hashFiles(firstRun);

        RoundpackProcess solve = harness.startCommand("solve", input, TestInstance.HOST_OPTION, "-o", output);

        assertThat(solve.expectExit(2).readStderr()).contains("already holds a run");
        assertThat(hashFiles(firstRun)).isEqualTo(hashes);
        assertThat(output.directory().resolve("clusters/2-_west")).doesNotExist();
    }

    @Test
    void maxGapAppliesToTheTotalAndIsKeptUntilItIsReplaced() throws IOException {
        List<String> rows = new ArrayList<>(List.of("name,cpu,cluster"));
        for (String cluster : List.of("east", "west")) {
            Stream.of(5, 4, 4, 3, 2, 2).forEach(demand -> rows.add("vm" + rows.size() + "," + demand + "," + cluster));
        }
        Path input = Files.write(harness.resolvePath("vms.csv"), rows);

        harness.startCommand("solve", input, "--host=cpu=10", "-o", output, "--max-rounds=0", "--max-gap=1")
                .expectExit(1);
        harness.startCommand("resume", output, "--max-rounds=0").expectExit(1);

        assertThat(output.readResult().findValuesAsText("outcome"))
                .containsExactly("max_gap_exceeded", "executable", "executable");
        harness.runCommand("resume", output, "--max-rounds=0", "--max-gap=2");
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("executable");
        harness.runCommand("verify", output);
    }

    @Test
    void detachedClustersAreFinishedByTheServiceAndFetchedTogether() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.startWorker(2);
            cluster.waitUntilHealthy(1);
            List<String> runIds = submitTwinClusters(cluster);
            for (String runId : runIds) {
                waitUntil(
                        "the end of the run",
                        () -> cluster.getClient().getRunStatus(runId).hasStop());
            }
            assertThat(readStatus(output).get("next_command").textValue()).endsWith("fetch " + output);

            harness.runCommand("fetch", output, "--max-gap=0");

            assertThat(output.readResult().get("clusters"))
                    .extracting(run -> run.get("run_id").textValue())
                    .hasSize(2)
                    .isEqualTo(runIds);
            harness.runCommand("verify", output);
            harness.runCommand("delete", output);
            assertThat(RunOutput.parseJson(harness.runCommand("list", "--json", cluster.getClusterOption())
                            .readStdout()))
                    .isEmpty();
        }
    }

    @Test
    void cancelStopsEveryClusterAndResumeContinuesThem() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            // Without a worker both runs stay open.
            List<String> runIds = submitTwinClusters(cluster);

            RoundpackProcess cancel = harness.runCommand("cancel", output);

            assertThat(cancel.readStdout().lines())
                    .hasSize(2)
                    .isEqualTo(runIds.stream()
                            .map(runId -> "Run " + runId + " has stopped: cancelled")
                            .toList());
            assertThat(readStatus(output).get("clusters"))
                    .extracting(run -> run.get("state").textValue())
                    .containsExactly("cancelled", "cancelled");
            harness.startCommand("fetch", output).expectExit(6);
            cluster.startWorker(2);
            harness.runCommand("resume", output, "--max-gap=0");
            harness.runCommand("verify", output);
        }
    }

    @Test
    void cancelAndDeleteContinuePastARunThatTheClusterLacks() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            cluster.startMasters();
            cluster.waitUntilHealthy(0);
            List<String> runIds = submitTwinClusters(cluster);
            assertThat(cluster.getClient().cancelRun(runIds.get(0)).hasStop()).isTrue();
            cluster.getClient().deleteRun(runIds.get(0));

            assertThat(harness.startCommand("cancel", output).expectExit(1).readStdout())
                    .contains(runIds.get(1) + " has stopped: cancelled");
            harness.runCommand("delete", output);

            assertThat(cluster.getClient().listRuns()).isEmpty();
        }
    }

    @Test
    void missingSpareGetsAnAddRowAndAWarningEvenWhenQuiet() throws IOException {
        Path input = Files.writeString(harness.resolvePath("full.csv"), "name,cpu,current_host\na,60,h1\nb,60,h2\n");

        RoundpackProcess solve = harness.runCommand(
                "solve", input, "--host=cpu=64", "--spare-hosts=1", "-o", output, "--quiet", "--workers=1");

        assertThat(solve.readStderr()).contains("warning: The plan needs hosts that do not exist: 1 (\"new-1\")");
        assertThat(readRows("hosts.csv")).containsExactly("host,action", "h1,keep", "h2,keep", "new-1,add");
    }
}
