package io.roundpack.system.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.RunOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stopped VMs constrain the search, and their relocations are moves. Slashes separate rows. */
class StoppedVmRunTest extends CommandTestBase {
    private static final Path STORED_RUNS = Path.of("src/test/resources/stopped-vms-0.8.0");
    private static final String THREE_HOSTS = "name,cpu,disk/h1,16,1000/h2,16,1000/h3,16,1000";

    /** Returns the result, which both checkers have accepted. */
    private JsonNode solveTables(int expectedExitStatus, String vms, String hosts, String... options)
            throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), vms.replace('/', '\n'));
        Files.writeString(harness.resolvePath("hosts.csv"), hosts.replace('/', '\n'));
        harness.startCommand(
                        "solve", "vms.csv", "--hosts=hosts.csv", "--workers=1", "--output", output, List.of(options))
                .expectExit(expectedExitStatus);
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
        return output.readResult();
    }

    private String readFile(String name) throws IOException {
        return Files.readString(output.directory().resolve(name));
    }

    @Test
    void onlyHostThatAcceptsAStoppedVmStaysOn() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,current_host,state,required_labels/web,4,h1,running,/db,4,h1,running,/wiki,4,h2,running,"
                        + "/oracle,2,h2,stopped,licence=oracle",
                "name,cpu,labels/h1,16,/h2,16,licence=oracle");

        assertThat(result.get("status").asText()).isEqualTo("optimal");
        assertThat(readFile("hosts.csv")).contains("h1,power_off", "h2,keep");
    }

    /** Host a must stay on and has room for all VMs of b, but shares its failure domain with x. */
    private void solveWithFilteredPartner(
            String partnerState, String standbyState, String partnerCluster, String filter) throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,spread_group,cluster/primary,2,x," + partnerState + ",db," + partnerCluster
                        + "/standby,2,b," + standbyState + ",db,east/web,4,a,running,,east/mail,4,b,running,,east",
                "name,cpu,failure_domain,keep_on,cluster/x,16,r1,," + partnerCluster
                        + "/a,16,r1,true,east/b,16,r2,,east",
                filter);
    }

    @ParameterizedTest
    @CsvSource({"east, --exclude=current_host=x", "west, --exclude=cluster=west", "west, --include=cluster=east"})
    void stoppedVmAvoidsTheDomainOfAFilteredPartner(String partnerCluster, String filter) throws IOException {
        solveWithFilteredPartner("running", "stopped", partnerCluster, filter);

        assertThat(readFile("unplanned.csv")).contains("standby,stopped,b,stay");
    }

    @Test
    @ExpectedFailure("the moves")
    void runningVmAvoidsTheDomainOfAFilteredStoppedPartner() throws IOException {
        solveWithFilteredPartner("stopped", "running", "east", "--exclude=current_host=x");

        assertThat(readFile("migrations.csv")).as("the moves").doesNotContain("standby,b,a");
    }

    @Test
    @ExpectedFailure("but was: 9")
    void stoppedVmLeavesAHostInMaintenanceWithinTheDomainOfAFilteredPartner() throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,spread_group/primary,2,x,running,db/standby,2,b,stopped,db"
                        + "/web,2,a,running,/mail,2,b,running,",
                "name,cpu,state,failure_domain/x,16,on,r1/a,16,on,r1/b,16,maintenance,r1",
                "--exclude=current_host=x");

        assertThat(readFile("unplanned.csv")).contains("standby,stopped,b,relocate,a");
    }

    @Test
    @ExpectedFailure("the hosts if app restarts on a")
    void restartIgnoresTheSpreadGroupOfAStoppedAffinityPartner() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,current_host,state,spread_group,affinity_group/primary,2,x,running,db,/web,2,a,running,,"
                        + "/standby,2,b,stopped,db,pair/app,2,b,running,,pair",
                "name,cpu,failure_domain,keep_on/x,16,r1,/a,16,r1,true/b,16,r2,/c,16,r3,",
                "--tolerate-failures=1",
                "--exclude=current_host=x");

        assertThat(result.get("hosts").intValue())
                .as("the hosts if app restarts on a")
                .isEqualTo(2);
    }

    @Test
    @ExpectedFailure("the relocations")
    void stoppedVmLeavesTheDomainOfAPartnerOutsideThePlan() throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,spread_group/primary,2,x,running,db/standby,2,a,stopped,db"
                        + "/web,10,a,running,/mail,10,b,running,",
                "name,cpu,state,failure_domain/x,16,disconnected,r1/a,16,on,r1/b,16,on,r2");

        assertThat(readFile("unplanned.csv")).as("the relocations").contains("standby,stopped,a,relocate,b");
    }

    @Test
    void stoppedVmLeavesBeforeAnotherVmWaitsOnItsHost() throws IOException {
        solveTables(
                0,
                "name,cpu,memory,disk,current_host,state/web,10,32,200,h1,running/db,10,32,200,h1,running"
                        + "/mail,4,32,200,h2,running/wiki,4,32,200,h2,running/archive,2,4,450,h3,stopped",
                "name,cpu,memory,disk/h1,16,64,1000/h2,16,64,1000/h3,16,48,500");

        assertThat(readFile("migrations.csv").lines().skip(1).findFirst().orElseThrow())
                .startsWith("archive,h3,");
    }

    @Test
    void relocationDependsOnTheDepartureThatFreesItsStorage() throws IOException {
        solveTables(
                0,
                "name,cpu,disk,current_host,state,allowed_hosts/web,4,100,h1,running,h1/db,4,600,h1,running,h2"
                        + "/wiki,4,400,h2,running,h2/archive,2,600,h3,stopped,",
                THREE_HOSTS);

        assertThat(readFile("migrations.csv")).contains("db,h1,h2,1,", "archive,h3,h1,2,");
        assertThat(readFile("schedule.csv").lines()).last().asString().endsWith(",1");
        assertThat(readFile("placement.csv")).doesNotContain("archive");
    }

    @ParameterizedTest
    @CsvSource({"--max-moves=1, 2", "--max-moves=2, 1", "--window=30s, 2"})
    void relocationsCountTowardTheLimits(String limit, int expectedHostCount) throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,memory,current_host,state/wiki,4,1MiB,h1,running/web,4,1MiB,h2,running/mail,4,1MiB,h2,running"
                        + "/a,4,1MiB,h1,stopped/b,4,1MiB,h1,stopped/c,4,1MiB,h1,stopped",
                "name,cpu,memory/h1,16,64GiB/h2,16,64GiB",
                limit,
                "--link-speed=10Gbit/s",
                "--max-parallel-moves=1");

        assertThat(result.get("hosts").intValue()).isEqualTo(expectedHostCount);
    }

    @Test
    void stoppedVmsWithoutStorageSpreadOverTheTargets() throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,count/a,9,h1,running,1/b,10,h2,running,1/c,11,h3,running,1/old,1,h4,stopped,60",
                "name,cpu,state/h1,16,on/h2,16,on/h3,16,on/h4,16,maintenance",
                "--max-rounds=0");

        assertThat(readFile("migrations.csv").lines().filter(line -> line.contains(",h4,h2,")))
                .hasSize(20);
    }

    @Test
    void thousandsOfStoppedVmsWithoutStorageAreFewItems() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,current_host,state,count/a,4,h1,running,1/b,5,h2,running,1/old,1,h1,stopped,600/older,1,h2,stopped,2400",
                "name,cpu/h1,16/h2,12",
                "--max-parallel-moves=100");

        assertThat(result.get("migrations").intValue()).isEqualTo(601);
        assertThat(RunOutput.parseJson(readFile("instance.json")).get("items")).hasSize(1002);
    }

    @Test
    void stoppedVmNeedsNoRestartAndHindersNone() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,disk,current_host,state,anti_affinity_group/db1,4,100,h1,running,db/db2,4,100,h2,running,db"
                        + "/db3,4,900,h3,stopped,db",
                THREE_HOSTS,
                "--tolerate-failures=1");

        assertThat(result.get("status").asText()).isEqualTo("optimal");
        assertThat(result.get("exempt_vms").intValue()).isZero();
        assertThat(readFile("restarts.csv")).contains("db1,h1,h3", "db2,h2,h3").doesNotContain("db3");
    }

    @Test
    void hostThatIsPoweredOnKeepsTheStorageOfItsStoppedVm() throws IOException {
        solveTables(
                0,
                "name,cpu,disk,current_host,state/db,4,600,h1,running/old,4,500,h2,stopped",
                "name,cpu,disk,state/h1,16,1000,maintenance/h2,16,1000,off/h3,16,700,off");

        assertThat(readFile("hosts.csv")).contains("h3,power_on", "h2,off");
    }

    @Test
    void noPartnerEntersTheDomainOfAStoppedVmOnAHostThatIsOff() throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,spread_group/db,4,h1,running,g/web,4,h2,running,/mail,4,h2,running,/old,4,h3,stopped,g",
                "name,cpu,state,failure_domain/h1,16,on,r1/h2,16,on,r2/h3,16,off,r2");

        assertThat(readFile("hosts.csv")).contains("h1,keep", "h2,power_off");
    }

    /** The restart of the affinity group would need a second host with the label. */
    @Test
    void stoppedVmWithContradictoryRulesFixesNoOther() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,disk,current_host,state,affinity_group,required_labels/render,2,20,h1,stopped,g,gpu/queue,2,20,h1,running,g,"
                        + "/old2,2,20,h2,stopped,,/old3,2,20,h3,stopped,,/old4,2,20,h4,stopped,,",
                "name,cpu,disk,state,labels/h1,16,1000,on,gpu/h2,16,1000,on,/h3,16,1000,on,/h4,16,1000,maintenance,",
                "--tolerate-failures=1");

        assertThat(result.get("hosts").intValue()).isEqualTo(2);
        assertThat(readFile("unplanned.csv")).contains("render,stopped,h1,stay,");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--tolerate-failures=1", "--schema=schema.yaml"})
    void runningPartnerOfAStoppedVmThatStaysKeepsItsRestart(String option) throws IOException {
        Files.writeString(harness.resolvePath("schema.yaml"), "clusters: {a: {tolerate_failures: 1}}");

        JsonNode result = solveTables(
                0,
                "name,cpu,current_host,state,affinity_group,spread_group,cluster/db1,6,h1,running,,db,a"
                        + "/db2,6,h2,running,,db,a/standby,2,h3,stopped,shop,db,a/app,12,h3,running,shop,,a",
                "name,cpu,failure_domain,cluster/h1,16,r1,a/h2,16,r2,a/h3,16,r2,a/h4,16,r2,a",
                option);

        assertThat(result.get("exempt_vms").intValue()).isZero();
    }

    @Test
    void standbyOfAFullSpreadGroupIsEvacuatedWithinItsDomain() throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,spread_group/a,2,h1,running,g/b,2,h3,running,g/standby,2,h2,stopped,g",
                "name,cpu,state,failure_domain/h3,10,on,B/h1,10,on,A/h2,10,maintenance,A");

        assertThat(readFile("migrations.csv")).contains("standby,h2,h1");
    }

    /** The group "apart" has more members than there are hosts, and h0 is overloaded. */
    @Test
    void runningPartnerOfAStoppedVmThatStaysKeepsItsHost() throws IOException {
        solveTables(
                0,
                "name,cpu,memory,current_host,state,affinity_group,anti_affinity_group/queue,6,4,h0,running,g,"
                        + "/batch,6,16,h0,running,,/mail,6,16,h0,running,,/web,2,4,h1,running,,apart/db,2,4,h2,running,,apart"
                        + "/archive,2,4,h0,stopped,,apart/render,2,4,h0,stopped,g,apart",
                "name,cpu,memory/h0,16,64/h1,16,64/h2,16,64");

        assertThat(readFile("migrations.csv")).doesNotContain("queue");
    }

    @Test
    void partnerThatNeedsARestartKeepsTheHostOfAStoppedVm() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,memory,current_host,state,affinity_group,required_labels/queue,6,4,h0,running,g,"
                        + "/render,2,4,h0,stopped,g,gpu/batch,6,16,h0,running,,/web,10,16,h1,running,,/db,10,16,h2,running,,",
                "name,cpu,memory,labels/h0,16,64,gpu/h1,16,64,/h2,16,64,/h3,16,64,",
                "--tolerate-failures=1");

        assertThat(result.get("outcome").textValue())
                .as("the outcome if only batch moves")
                .isEqualTo("executable");
        assertThat(readFile("restarts.csv")).containsPattern("queue,h0,h[123]");
    }

    @Test
    void stoppedPartnerOnAHostThatIsOffHindersNoRestart() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,current_host,state,spread_group,pinned/db,2,h1,running,db,/standby,2,h4,stopped,db,"
                        + "/ldap,1,h3,running,,true/web,1,h2,running,,",
                "name,cpu,state,failure_domain/h1,8,on,r1/h2,8,on,r1/h3,8,on,r2/h4,8,off,r2",
                "--tolerate-failures=1");

        assertThat(result.get("hosts").intValue())
                .as("the hosts if db restarts on h3")
                .isEqualTo(2);
        assertThat(readFile("restarts.csv")).containsPattern("db,h[12],h3");

        Files.writeString(
                output.directory().resolve("placement.csv"),
                readFile("placement.csv").replaceFirst("db,h.", "db,h3"));
        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("placement.csv");
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains("placement_hosts");
    }

    /** With more than 64 hosts, instance.json stores the hosts of db as a bitmap. */
    @ParameterizedTest
    @CsvSource({"0, allowed_hosts", "1, placement_hosts"})
    void bothCheckersReadTheBitmapOfAVmWithAFixedPartner(int failureCount, String field) throws IOException {
        solveTables(
                0,
                "name,cpu,current_host,state,spread_group,pinned/db,2,h1,running,db,/standby,2,cold,stopped,db,"
                        + "/ldap,1,near,running,,true",
                "name,cpu,state,failure_domain/near,8,on,r2/cold,8,off,r2"
                        + IntStream.range(0, 70)
                                .mapToObj(host -> "/h" + host + ",8,on,r1")
                                .collect(joining()),
                "--tolerate-failures=" + failureCount);

        assertThat(readFile("instance.json")).contains("\"" + field + "\":0");
        assertThat(readFile("placement.csv")).contains("db,h1");

        Files.writeString(
                output.directory().resolve("placement.csv"),
                readFile("placement.csv").replace("db,h1", "db,near"));
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains(field);
    }

    @ParameterizedTest
    @CsvSource({"max-moves, 1", "no-target, 9", "waiting-vm, 11", "dependencies, 11", "late-storage, 11"})
    void resumeDoesNotConfirmAnUnsafePlanOfRelease080(String name, int expectedExitStatus) throws IOException {
        copyDirectory(STORED_RUNS.resolve(name));

        harness.startCommand("resume", output).expectExit(expectedExitStatus);

        assertThat(output.readResult().get("outcome").textValue()).isNotEqualTo("executable");
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    @Test
    void stoppedVmsOfAGroupThatExceedsTheHostsStay() throws IOException {
        JsonNode result = solveTables(
                0,
                "name,cpu,current_host,state,anti_affinity_group/a,4,h1,running,g/b,4,h1,stopped,g/c,4,h1,stopped,g"
                        + "/web,4,h2,running,",
                "name,cpu/h1,16/h2,16");

        assertThat(result.get("hosts").intValue()).isOne();
        assertThat(readFile("unplanned.csv")).contains("b,stopped,h1,stay,", "c,stopped,h1,stay,");
    }

    @Test
    void stoppedNamesakeAndFractionalStorageAreMovedExactly() throws IOException {
        solveTables(
                0,
                "name,cpu,disk,current_host,state/web,4,999,h1,running/web,4,0.5,h2,stopped/old,4,0.5,h3,stopped",
                THREE_HOSTS);

        assertThat(readFile("migrations.csv")).contains("web (row 3),h2,h1,", "old,h3,h1,");
    }

    @Test
    void safePlanOfRelease080StaysExecutable() throws IOException {
        copyDirectory(STORED_RUNS.resolve("safe"));

        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
        harness.runCommand("resume", output);

        assertThat(readFile("unplanned.csv")).contains("old,stopped,esx1,relocate,esx2");
        harness.runCommand("verify", output);
    }

    @Test
    void standaloneCheckerRejectsTheOwnHostAsATargetInARunOfRelease080() throws IOException {
        copyDirectory(STORED_RUNS.resolve("safe"));
        Files.writeString(
                output.directory().resolve("unplanned.csv"),
                readFile("unplanned.csv").replace("relocate,esx2", "relocate,esx1"));

        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains("is its own host");
    }

    @ParameterizedTest
    @CsvSource({
        "waiting-vm, capacity x overcommit",
        "dependencies, capacity x overcommit",
        "late-storage, has no storage left",
        "no-target, has no to_host",
        "max-moves, exceed max_moves"
    })
    void unsafePlanOfRelease080OpensAndFailsBothCheckers(String name, String expectedMessage) throws IOException {
        copyDirectory(STORED_RUNS.resolve(name));

        assertThat(readStatus(output).get("hosts").intValue()).isPositive();
        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains(expectedMessage);
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains(expectedMessage);
    }
}
