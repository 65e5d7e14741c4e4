package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.ExpectedFailure;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Examples of real host sizes and of the rules on hosts, from the input to both checkers. Slashes separate rows. */
class HostRulesRunTest extends CommandTestBase {
    private RoundpackProcess startSolve(String vms, String hosts, String... options) throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), vms.replace('/', '\n'));
        Files.writeString(harness.resolvePath("hosts.csv"), hosts.replace('/', '\n'));
        return harness.startCommand(
                "solve", "vms.csv", "--hosts=hosts.csv", "--workers=1", "--output", output, List.of(options));
    }

    private void assertOptimalResult(int expectedHostCount) throws IOException {
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(expectedHostCount);
        assertThat(output.readResult().get("status").asText()).isEqualTo("optimal");
        assertThat(readStatus(output).get("hosts").intValue()).isEqualTo(expectedHostCount);
        assertThat(readStatus(output).has("bound_caveat")).isFalse();
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    private String readFile(String name) throws IOException {
        return Files.readString(output.directory().resolve(name));
    }

    @Test
    void validPlacementOnALargeHostIsKept() throws IOException {
        String summary = startSolve(
                        "name,cpu,current_host/web,20,large/db,35,large/app,7,large",
                        "name,state,cpu/large,on,64/small,off,32",
                        "--max-hosts=1",
                        "--max-moves=0")
                .expectExit(0)
                .readStdout();

        assertOptimalResult(1);
        assertThat(summary).contains("32 to 64", "proven minimal for this host count.");
        assertThat(readFile("report.html")).contains("proven optimal", "Host types", "--load:96.8%");
    }

    @Test
    void hostsThatAreTooFewAtTheirRealSizesAreProvenInsufficient() throws IOException {
        startSolve(
                        "name,cpu,current_host/web,30,large/db,30,large/app,20,small/mail,20,third",
                        "name,cpu/large,64/small,32/third,32",
                        "--max-hosts=2")
                .expectExit(3);

        harness.runCommand("verify", output, "--full");
    }

    /** Of the placements on these hosts, only one with more than the fewest moves can be reached. */
    @Test
    void fullHostsTakeTheVmsOfAHostInMaintenanceWithoutATemporaryHost() throws IOException {
        startSolve(
                        "name,cpu,memory,disk,current_host/a,2,2GiB,20,h1/b,10,8GiB,50,h3/c,4,6GiB,50,h2/d,3,8GiB,80,h1"
                                + "/e,3,12GiB,50,h3/f,6,12GiB,10,h2",
                        "name,state,cpu,memory,disk/h1,on,8,48GiB,100/h2,on,16,24GiB,400/h3,maintenance,16,24GiB,400",
                        "--overcommit=cpu=1.5",
                        "--headroom=memory=2GiB")
                .expectExit(0);

        assertOptimalResult(2);
    }

    @Test
    void emptyHostsBesideAnAddedOneAreNotSaidToBeKeptOnByARule() throws IOException {
        String summary = startSolve(
                        "name,cpu,current_host,required_labels/a,20,h1,fast/b,20,h1,fast",
                        "name,cpu,labels/h1,32,fast/h2,32,")
                .expectExit(7)
                .readStdout();

        assertThat(List.of(summary, readFile("report.html")))
                .allSatisfy(text -> assertThat(text)
                        .contains("Empty hosts that are counted because the plan adds a host")
                        .doesNotContain("Empty hosts that a rule keeps on"));
    }

    @Test
    void hostStaysOnIfNoOtherHasStorageForItsStoppedVm() throws IOException {
        startSolve("name,disk,current_host,state/db,90,h1,running/old,50,h2,stopped", "name,disk/h1,100/h2,100")
                .expectExit(0);
    }

    @Test
    void hostStaysOnIfRestartsLeaveNoStorageForItsStoppedVm() throws IOException {
        startSolve(
                        "name,disk,current_host,state/db,60,h1,running/web,30,h2,running/old,50,h3,stopped",
                        "name,disk/h1,100/h2,100/h3,100",
                        "--tolerate-failures=1")
                .expectExit(0);
    }

    @Test
    void assumedAgentsOfAHostThatIsOffAreStated() throws IOException {
        RoundpackProcess solve = startSolve(
                "name,cpu,current_host,state/web,4,h1,running/probe,2,h1,agent", "name,cpu,state/h1,8,on/h2,8,off");

        assertThat(solve.expectExit(0).readStderr()).contains("a host that is off starts agents");
    }

    @Test
    void hostInSeveralFailureDomainsIsRefused() throws IOException {
        RoundpackProcess solve = startSolve(
                "name,cpu,current_host,spread_group/db1,2,h1,db/db2,2,h2,db",
                "name,cpu,failure_domain/h1,8,rack1;rack2/h2,8,rack1");

        assertThat(solve.expectExit(2).readStderr()).contains("lists several domains");
    }

    @Test
    @ExpectedFailure("the hosts of a valid current placement")
    void hostThatLongDecimalsFillExactlyKeepsItsVms() throws IOException {
        startSolve(
                        "name,cpu,current_host/web,40.1234567890123456789012345,h1/db,59.8765432109876543210987655,h1",
                        "name,cpu/h1,100/h2,100")
                .expectExit(0);

        assertThat(output.readResult().get("hosts").intValue())
                .as("the hosts of a valid current placement")
                .isEqualTo(1);
    }

    @Test
    void wideVmDoesNotMoveToASmallerHostUnderOvercommit() throws IOException {
        startSolve(
                        "name,cpu,current_host/build,12,large/dns,1,small/mail,1,small",
                        "name,cpu/large,32/small,8",
                        "--overcommit=cpu=4")
                .expectExit(0);

        assertOptimalResult(1);
        assertThat(readFile("hosts.csv")).contains("large,keep", "small,power_off");
    }

    @Test
    void stoppedVmIsRelocatedOnlyToAHostOnWhichItCanStart() throws IOException {
        startSolve(
                        "name,cpu,gpu,memory,current_host,state,pinned/dns,1,0,1,small,running,true/db,1,0,1,medium,running,true"
                                + "/build,12,0,1,large,stopped,/render,2,1,1,large,stopped,/test,2,,12,large,stopped,",
                        "name,state,cpu,gpu,memory/small,on,8,0,16/medium,on,16,0,8/large,maintenance,32,1,32",
                        "--overcommit=cpu=4")
                .expectExit(9);

        assertOptimalResult(2);
        assertThat(readFile("unplanned.csv").lines())
                .contains(
                        "build,stopped,large,relocate,medium",
                        "render,stopped,large,relocate,",
                        "test,stopped,large,relocate,small");
        assertThat(readFile("migrations.csv"))
                .contains("build,large,medium,", "test,large,small,")
                .doesNotContain("render");
    }

    @Test
    void bothCheckersApplyThePolicyOfACluster() throws IOException {
        Files.writeString(harness.resolvePath("schema.yaml"), "clusters: {prod: {min_hosts: 2, spare_hosts: 1}}\n");

        startSolve(
                        "name,cluster,cpu,current_host/web,prod,4,h1",
                        "name,cpu/h1,32/h2,32/h3,16/h4,16",
                        "--schema=schema.yaml")
                .expectExit(0);

        assertOptimalResult(2);
        assertThat(readFile("hosts.csv")).contains("h2,keep", "h3,spare", "h4,power_off");
    }

    @Test
    void vmLeavesAHostThatItsRulesBarAndStoppedVmsKeepTheirs() throws IOException {
        startSolve(
                        "name,cpu,current_host,state,required_labels,allowed_hosts/db,4,h1,running,licence=oracle,"
                                + "/web,4,h3,running,,h3/standby,4,h1,stopped,,h3",
                        "name,cpu,labels/h1,32,/h2,32,licence=oracle/h3,32,")
                .expectExit(0);

        assertOptimalResult(2);
        assertThat(readFile("migrations.csv")).contains("db,h1,h2");
        assertThat(readFile("unplanned.csv")).contains("standby,stopped,h1,relocate,h3");
    }

    @Test
    void stoppedVmWithALabelMayLeaveForAnAddedSpare() throws IOException {
        startSolve(
                        "name,disk,current_host,state,required_labels/db,90,h1,running,fast/old,50,h2,stopped,fast",
                        "name,state,disk,labels/h1,on,100,fast/h2,maintenance,100,fast",
                        "--spare-hosts=1")
                .expectExit(7);

        assertThat(readFile("unplanned.csv")).contains("old,stopped,h2,relocate,new-1");
        harness.runCommand("verify", output);
    }

    @Test
    void emptyHostsThatRulesKeepOnAreCountedApartFromTheSpares() throws IOException {
        String summary = startSolve(
                        "name,cpu,current_host/web,4,h1/db,4,h1",
                        "name,cpu,keep_on/h1,32,/h2,32,/h3,32,/h4,32,/standby,0,true",
                        "--min-hosts=3",
                        "--spare-hosts=1")
                .expectExit(0)
                .readStdout();

        assertOptimalResult(3);
        assertThat(readFile("hosts.csv")).contains("h1,keep", "standby,keep", "h2,keep", "h3,spare", "h4,power_off");
        assertThat(summary).contains("Empty hosts that a rule keeps on");
    }

    @Test
    void minimumAppliesWithoutAnyHost() throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), "name,cpu\nweb,4\ndb,4\n");

        harness.runCommand("solve", "vms.csv", "--host=cpu=32", "--min-hosts=3", "--workers=1", "--output", output);

        assertOptimalResult(3);
    }

    @Test
    void refusalOfAnOversizeVmNamesTheLargestHostThatAcceptsVms() throws IOException {
        RoundpackProcess solve = startSolve(
                "name,cpu,current_host/db,20,large", "name,state,cpu/large,maintenance,32/small,on,8/medium,on,16");

        assertThat(solve.expectExit(2).readStderr())
                .contains("\"db\"", "(16)", "No host that accepts VMs has more than \"medium\".");
    }

    @Test
    void contradictionRefusesOnlyItsCluster() throws IOException {
        String vms = "name,cluster,cpu,current_host,allowed_hosts/db,a,40,a1,a2";
        String hosts = "name,cluster,cpu/a1,a,64/a2,a,32/b1,b,32";

        assertThat(startSolve(vms, hosts).expectExit(2).readStderr()).contains("\"db\"", "\"a2\"");
        assertThat(startSolve(vms + "/web,b,4,b1,", hosts).expectExit(8).readStderr())
                .contains("\"db\"", "\"a2\"");
        assertThat(readFile("hosts.csv")).contains("a1,unchanged", "b1,keep");
    }
}
