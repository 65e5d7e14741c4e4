package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.DirectoryRunStore;
import io.roundpack.system.harness.Distribution;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole runs with excluded rows, stopped rows and rounded demands, and what both checkers make of their files. */
class UnplannedRowRunTest extends CommandTestBase {
    private void solveRows(String rows, String... options) throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), rows);
        harness.runCommand("solve", "vms.csv", "--workers=1", "--output", output, List.of(options));
        harness.startStandaloneChecker(output).expectExit(0);
    }

    /** Applies the standalone checker, and the verifier if {@code includesVerifier}, to a file with one replacement. */
    private void assertEditIsRejected(
            String fileName, String text, String replacement, String expectedMessage, boolean includesVerifier)
            throws IOException {
        Path file = output.directory().resolve(fileName);
        String original = Files.readString(file);
        assertThat(original).contains(text);
        Files.writeString(file, original.replace(text, replacement));
        assertThat(harness.startStandaloneChecker(output).expectExit(1).readStderr())
                .contains(expectedMessage);
        if (includesVerifier) {
            assertThatThrownBy(() -> AuditedOutput.auditFiles(
                            output.directory(),
                            LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(
                                    output.directory().resolve("store")))))
                    .hasMessageContaining(expectedMessage);
        }
        Files.writeString(file, original);
    }

    /** The shell writes the value's bytes, so that the test does not depend on its own locale. */
    @Test
    void filterMatchesUnderALocaleThatIsNotInstalled() throws IOException {
        Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,current_host,customer\na,1,h1,Acme\nb,1,h1,Acme\nc,1,h2,Acme\nd,1,h2,M\u00FCller\ne,1,h1,Acme\n");

        harness.startProcess(
                        List.of(
                                "bash",
                                "-c",
                                "unset LC_ALL LC_CTYPE; LANG=xx_XX.UTF-8 exec \"$@\" --exclude=$'customer=M\\303\\274ller'",
                                "bash",
                                "env",
                                "JAVA_HOME=" + System.getProperty("java.home"),
                                Distribution.findInstallation()
                                        .resolve("bin/roundpack")
                                        .toString()),
                        "solve",
                        "vms.csv",
                        "--host=cpu=10",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(0);

        assertThat(output.directory().resolve("placement.csv")).content().contains("d,h2");
    }

    @Test
    void bothCheckersTestTheGroupsAndTheStorageOfAStoppedVm() throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,maintenance\nh3,on\nh4,on\n");
        solveRows("""
                name,cpu,disk,current_host,state,anti_affinity_group
                a,1,10,h1,running,g
                s,1,5,h2,stopped,g
                t,1,80,h2,stopped,
                u,1,30,h3,stopped,
                """, "--host=cpu=10,disk=100", "--hosts=hosts.csv", "--spare-hosts=1");

        assertEditIsRejected("unplanned.csv", "s,stopped,h2,relocate,h3", "s,stopped,h2,relocate,h1", "affinity", true);
        assertEditIsRejected(
                "unplanned.csv", "s,stopped,h2,relocate,h3", "s,stopped,h2,relocate,", "in maintenance", true);
        assertEditIsRejected(
                "unplanned.csv", "t,stopped,h2,relocate,h1", "t,stopped,h2,relocate,h3", "is overloaded", true);
    }

    @Test
    void stoppedVmThatOnlyItsGroupDisplacesLeavesThePlanExecutable() throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,maintenance\nh3,on\n");
        solveRows("""
                name,cpu,disk,current_host,state,anti_affinity_group,pinned
                p1,1,10,h1,running,,true
                p3,9,10,h3,running,,true
                a,5,10,h2,running,g,
                s,1,60,h1,stopped,g,
                """, "--host=cpu=10,disk=100", "--hosts=hosts.csv");

        assertEditIsRejected("unplanned.csv", "s,stopped,h1,relocate,h3", "s,stopped,h1,stay,", "affinity", true);
    }

    @Test
    void bothCheckersSumTheExactDemandsBesideAHostsOwnAgents() throws IOException {
        solveRows("""
                name,cpu,current_host
                vCLS-1,1,h1
                vCLS-2,3,h2
                x,8,h1
                a,1.500000000000000000000000001,h1
                b,5,h2
                """, "--host=cpu=10", "--exclude=name=x");

        assertEditIsRejected(
                "instance.json",
                "1.500000000000000000000000001",
                "2.000000000000000000000000001",
                "the exact demands",
                true);
    }

    /** Each swap would fit the scaled load limit without a third host, but not the exact one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            999999999 | 10% | large,899999999.1,h2,,/small,99999999.999999999999999,h1,,/p,5,h2,,true
            10        | 0%  | a,3.333333333333333333333333333,h1,g,/b,6.666666666666666666666666667,h2,g,true/x,6.6666667,h2,,
            """)
    void movesFitTheExactDemandsOfAnItemThatFillsAHost(String capacity, String headroom, String rows)
            throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name\nh1\nh2\nh3\n");
        solveRows(
                "name,disk,current_host,affinity_group,pinned\n" + rows.replace('/', '\n'),
                "--host=disk=" + capacity,
                "--headroom=disk=" + headroom,
                "--hosts=hosts.csv");

        assertThat(output.directory().resolve("migrations.csv")).content().contains(",h3,");
    }

    /** If the thirds were rounded down, the stopped VM would get room that does not exist. */
    @ParameterizedTest
    @CsvSource({"disk, 3.333333333333333333333333333, 3.3333334", "vsan, 3, 5"})
    void stoppedVmOverfillsNoHost(String resource, String runningDemand, String stoppedDemand) throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,maintenance\n");
        Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,%1$s,current_host,state\na,%2$s,h1,running\nb,%2$s,h2,running\ns,%3$s,h2,stopped\n"
                        .formatted(resource, runningDemand, stoppedDemand));

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=" + resource + "=10",
                        "--resource-kind=" + resource + "=storage",
                        "--hosts=hosts.csv",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(7);

        harness.startStandaloneChecker(output).expectExit(0);
        assertThat(output.readResult().get("lower_bound").intValue()).isLessThanOrEqualTo(2);
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(2);
        if (Files.readString(output.directory().resolve("unplanned.csv")).contains("relocate,new-1")) {
            assertEditIsRejected("unplanned.csv", "relocate,new-1", "relocate,h1", "is overloaded", true);
        } else {
            assertEditIsRejected("placement.csv", ",new-1", ",h1", "is overloaded", true);
        }
    }

    /** Only h1 accepts archive, and only the move of web frees its storage. */
    @Test
    void relocationsAreOrderedWithTheMoves() throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,on\nh3,on\nh4,maintenance\n");
        Files.writeString(harness.resolvePath("vms.csv"), """
                name,cpu,disk,current_host,state,pinned,allowed_hosts
                web,5,60,h1,running,,
                dns,4,5,h1,running,true,
                mail,1,5,h2,running,true,
                shop,8,20,h3,running,true,
                archive,1,40,h4,stopped,,h1;h4
                backup,1,30,h2,stopped,,
                """);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=10,disk=100",
                        "--hosts=hosts.csv",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(0);

        harness.startStandaloneChecker(output).expectExit(0);
        assertThat(output.directory().resolve("migrations.csv"))
                .content()
                .endsWith("step,cpu,disk\nweb,h1,h2,1,5,60\narchive,h4,h1,2,0,40\n");
        assertEditIsRejected("migrations.csv", "archive,h4,h1,2", "archive,h4,h1,1", "capacity x overcommit", true);
    }

    @Test
    void stoppedVmThatOverloadsItsHostNeedsAMove() throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), """
                name,cpu,disk,current_host,state
                web,20,100,h1,running
                db,20,100,h2,running
                mail,10,300,h1,running
                archive,2,550,h1,stopped
                """);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=32,disk=1000",
                        "--headroom=disk=10%",
                        "--max-moves=0",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(1);

        assertThat(output.readResult().get("outcome").asText()).isEqualTo("max_moves_exceeded");
        assertThat(output.readResult().get("migrations").intValue()).isOne();
        harness.runCommand("verify", output, "--full");
    }

    /** Saving a host takes one move, and another to leave the stopped VM its storage. */
    @Test
    void maxMovesSavesNoHostByOverfillingAnother() throws IOException {
        solveRows("""
                name,cpu,disk,current_host,state,pinned
                ldap,2,50,h1,running,true
                web,10,300,h1,running,
                erp,20,600,h2,running,true
                db,18,200,h3,running,
                archive,2,600,h1,stopped,
                """, "--host=cpu=32,disk=1000", "--max-moves=1");

        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(3);
    }

    @Test
    void displacedVmsWithoutStorageNeedAFurtherHost() throws IOException {
        solveOnFiveHosts("""
                name,cpu,disk,current_host,state,pinned,anti_affinity_group
                ldap,2,50,h1,running,true,
                erp,30,850,h2,running,true,
                crm,30,850,h3,running,true,
                shop,30,1000,h4,running,true,
                web,4,200,h5,running,,front
                mail,4,200,h5,running,,post
                db,4,250,h5,running,,data
                web-standby,2,150,h1,stopped,,front
                mail-standby,2,150,h1,stopped,,post
                db-standby,2,250,h1,stopped,,data
                archive,2,50,h5,stopped,,
                """, 7);
    }

    @Test
    void bothCheckersRejectABlockedPlanBesideAnOutcomeThatAllowsIt() throws IOException {
        solveOnFiveHosts("""
                name,cpu,disk,current_host,state
                ldap,2,190,h1,running
                image,2,1500,h5,stopped
                """, 9);

        assertEditIsRejected("result.json", "storage_missing", "executable", "has no to_host", true);
    }

    @Test
    void verifyRejectsTheOwnHostAsATarget() throws IOException {
        solveOnFiveHosts("""
                name,cpu,disk,current_host,state,pinned,anti_affinity_group
                ldap,2,50,h1,running,true,
                erp,30,50,h3,running,true,
                db,10,100,h5,running,,data
                standby,2,100,h1,stopped,,data
                """, 0);
        Path file = output.directory().resolve("unplanned.csv");
        Files.writeString(file, Files.readString(file).replace("relocate,h3", "relocate,h1"));

        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("anti_affinity_group");
    }

    @Test
    void verifyRejectsAResultWithoutItsNextHosts() throws IOException {
        solveRows("name,cpu,current_host\na,1,h1\n", "--host=cpu=10");
        Files.delete(output.directory().resolve("next-hosts.csv"));

        assertThat(harness.startCommand("verify", output).expectExit(1).readStderr())
                .contains("next-hosts.csv is missing");
    }

    /** Each cluster needs one move. */
    @ParameterizedTest
    @CsvSource({"1, 1, max_moves_exceeded", "2, 0, executable"})
    void exchangesForStorageMeetASharedLimitOnMoves(int maxMoves, int expectedStatus, String expectedOutcome)
            throws IOException {
        String rows = """
                web-%1$s,20,100,%1$s1,running,%1$s
                db-%1$s,20,100,%1$s2,running,%1$s
                mail-%1$s,10,300,%1$s1,running,%1$s
                archive-%1$s,2,550,%1$s1,stopped,%1$s
                """;
        Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,disk,current_host,state,cluster\n" + rows.formatted("a") + rows.formatted("b"));

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=32,disk=1000",
                        "--headroom=disk=10%",
                        "--max-moves=" + maxMoves,
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(expectedStatus);

        assertThat(output.readResult().get("outcome").asText()).isEqualTo(expectedOutcome);
        assertThat(output.readResult().get("migrations").intValue())
                .as("the moves of both clusters")
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, max_moves_exceeded", "2, 0, executable"})
    void exchangeForStorageBesideAnEvacuationMeetsMaxMoves(int maxMoves, int expectedStatus, String expectedOutcome)
            throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,on\nh3,maintenance\n");
        Files.writeString(harness.resolvePath("vms.csv"), """
                name,cpu,disk,current_host,state
                web,20,100,h1,running
                db,20,100,h2,running
                mail,10,300,h1,running
                dns,1,10,h3,running
                archive,2,550,h1,stopped
                """);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=32,disk=1000",
                        "--hosts=hosts.csv",
                        "--headroom=disk=10%",
                        "--max-moves=" + maxMoves,
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(expectedStatus);

        assertThat(output.readResult().get("outcome").asText()).isEqualTo(expectedOutcome);
        assertThat(output.readResult().get("migrations").intValue()).isEqualTo(2);
    }

    /** The group of standby denies it h1, which has storage for one of the two. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "standby,2,400,h2,stopped,data/archive,2,400,h2,stopped,",
                "archive,2,400,h2,stopped,/standby,2,400,h2,stopped,data"
            })
    void hostStaysOnForTheStoppedVmThatNoOtherCanTake(String rows) throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name\nh1\nh2\n");
        Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,disk,current_host,state,anti_affinity_group\ndb,10,500,h1,running,data\n"
                        + rows.replace('/', '\n'));

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=32,disk=1000",
                        "--hosts=hosts.csv",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(0);

        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(2);
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    private void solveOnFiveHosts(String rows, int expectedStatus) throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,on\nh3,on\nh4,on\nh5,maintenance\n");
        Files.writeString(harness.resolvePath("vms.csv"), rows);
        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=32,disk=1000",
                        "--hosts=hosts.csv",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(expectedStatus);
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    /** Round 0 needs three hosts. */
    @Test
    void maxHostsAboveTheUsableHostsAddsNoHost() throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,on\nh3,maintenance\n");

        solveRows("""
                name,cpu,current_host
                web,14,h1
                mail,9,h1
                dns,9,h2
                db,12,h2
                cache,10,h2
                build,10,h3
                """, "--host=cpu=32", "--hosts=hosts.csv", "--max-hosts=3");

        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(2);
        assertThat(output.readResult().get("max_hosts").intValue()).isEqualTo(3);
        harness.runCommand("verify", output, "--full");
    }

    /** Round 0 needs more hosts than the 20 that suffice. */
    @Test
    void maxHostsAboveTheUsableHostsWithoutASearchIsNotSearched() throws IOException {
        Random random = new Random(1);
        StringBuilder hosts = new StringBuilder("name,state\n");
        StringBuilder vms = new StringBuilder("name,cpu,memory,current_host\n");
        for (int host = 0; host < 20; host++) {
            hosts.append("h%d,on\n".formatted(host));
            int[] cuts = random.ints(4, 260, 370).toArray();
            vms.append("a%d,%d,%d,h%d\n".formatted(host, cuts[0], cuts[1], random.nextInt(20)));
            vms.append("b%d,%d,%d,\n".formatted(host, cuts[2], cuts[3]));
            vms.append("c%d,%d,%d,\n".formatted(host, 1000 - cuts[0] - cuts[2], 1000 - cuts[1] - cuts[3]));
        }
        Files.writeString(harness.resolvePath("hosts.csv"), hosts);
        Files.writeString(harness.resolvePath("vms.csv"), vms);

        harness.startCommand(
                        "solve",
                        "vms.csv",
                        "--host=cpu=1000,memory=1000",
                        "--hosts=hosts.csv",
                        "--max-hosts=30",
                        "--deadline=1ms",
                        "--workers=1",
                        "--output",
                        output)
                .expectExit(5);

        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("not_searched");
        harness.runCommand("verify", output);
        harness.startStandaloneChecker(output).expectExit(0);
    }

    /** Emptying the nearly full host would save a move. */
    @Test
    void noHostIsAddedInPlaceOfOneWithStoppedVms() throws IOException {
        Files.writeString(harness.resolvePath("hosts.csv"), "name,state\nh1,on\nh2,off\nh3,maintenance\n");

        solveRows("""
                name,cpu,disk,current_host,state
                web,10,100,h1,running
                db,8,300,h1,running
                backup,8,850,h2,stopped
                mail,6,300,h3,running
                wiki,10,300,h3,running
                """, "--host=cpu=32,disk=1000", "--hosts=hosts.csv");

        assertThat(output.directory().resolve("hosts.csv"))
                .content()
                .contains("h2,power_on")
                .doesNotContain(",add");
    }
}
