package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whole runs in which the hosts that exist decide which plan is delivered. */
class ExecutablePlanTest extends CommandTestBase {
    /** Two hosts suffice only if two VMs of the full hosts swap, and neither fits the small host. */
    private static final String SWAPPING_VMS = """
            name,cpu,current_host,required_labels
            a,60,h1,disk=nvme
            b,25,h1,disk=nvme
            c,55,h2,disk=nvme
            d,40,h2,disk=nvme
            e,20,small,
            """;

    private static final String FULL_HOSTS = """
            name,state,cpu,labels
            h1,on,100,disk=nvme
            h2,on,100,disk=nvme
            small,on,20,disk=nvme
            """;

    private void solveTables(String vms, String hosts, int expectedStatus, String... options) throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), vms);
        Files.writeString(harness.resolvePath("hosts.csv"), hosts);
        harness.startCommand(
                        "solve", "vms.csv", "--hosts=hosts.csv", "--workers=1", "--output", output, List.of(options))
                .expectExit(expectedStatus);
        harness.runCommand("verify", output, "--full");
        harness.startStandaloneChecker(output).expectExit(0);
    }

    private List<String> readFields(String... names) throws IOException {
        var result = output.readResult();
        return List.of(names).stream().map(name -> result.get(name).asText()).toList();
    }

    private List<String> readHostActions() throws IOException {
        return Files.readAllLines(output.directory().resolve("hosts.csv"));
    }

    @Test
    void optimalPlacementOnALargeHostIsKept() throws IOException {
        solveTables(
                "name,cpu,current_host\na,28,large\nb,28,large\nc,28,large\n",
                "name,state,cpu\nlarge,on,96\nold1,off,32\nold2,off,32\n",
                0,
                "--max-gap=0");

        assertThat(readFields("hosts", "migrations", "status")).containsExactly("1", "0", "optimal");
    }

    @Test
    void planThatNeedsAMissingHostGivesWayToOneOnMoreHosts() throws IOException {
        solveTables(SWAPPING_VMS, FULL_HOSTS, 0);

        assertThat(readFields("hosts", "migrations", "gap", "status", "stop_reason"))
                .containsExactly("3", "0", "1", "feasible", "existing_hosts");
    }

    @Test
    void temporaryHostIsTheFirstThatFitsAndAcceptsTheVm() throws IOException {
        solveTables(SWAPPING_VMS, FULL_HOSTS + "tiny,off,10,disk=nvme\nplain,off,45,\nfitting,off,45,disk=nvme\n", 0);

        assertThat(readFields("hosts", "status")).containsExactly("2", "optimal");
        assertThat(readHostActions()).contains("tiny,off", "plain,off", "fitting,temporary");
    }

    @Test
    void hostsAreMissingIfEveryPlanNeedsATemporaryOne() throws IOException {
        solveTables(
                "name,cpu,current_host\na,70,h1\nb,40,h1\nc,60,h2\nd,30,h2\n",
                "name,state,cpu\nh1,on,100\nh2,on,100\ntiny,off,20\n",
                7);

        assertThat(readHostActions()).contains("new-1,temporary");
    }

    @Test
    void emptyHostThatIsKeptOnIsFilledFirst() throws IOException {
        solveTables(
                "name,cpu,current_host\na,30,h1\nb,30,h2\n",
                "name,state,cpu,keep_on\nh1,on,100,\nh2,on,100,\nkept,on,100,true\n",
                0);

        assertThat(readFields("hosts", "migrations", "migrations_lower_bound")).containsExactly("1", "2", "2");
        assertThat(readHostActions()).contains("kept,keep");
    }

    @Test
    void hostStaysOnIfTheOthersNeedTheirStorageForStoppedVms() throws IOException {
        solveTables("""
                name,cpu,disk,current_host,state
                web,10,400,h1,running
                db,10,400,h2,running
                archive1,2,500,h1,stopped
                archive2,2,500,h2,stopped
                """, "name,state,cpu,disk\nh1,on,32,1000\nh2,on,32,1000\n", 0);

        assertThat(readFields("hosts", "migrations", "stop_reason")).containsExactly("2", "0", "optimal");
    }
}
