package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.DirectoryRunStore;
import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits the files of a plan with unplanned VMs and hosts of every state, and applies both checkers. */
class HostFilesTest {
    /** The excluded rows keep h1 and h3 on, and the moves take b to h3, d to h1 and two stopped VMs to h3. */
    private static final String VMS = """
            name,cpu,disk,current_host,state,team,cluster,allowed_hosts
            a,7,10,h1,running,x,P,h1
            b,3,10,h2,running,x,P,
            d,2,10,m1,running,x,P,h1;m1
            foreign1,2,10,h1,running,y,P,
            foreign3,8,10,h3,running,y,P,
            vCLS-1,1,1,h1,running,x,P,
            vCLS-2,1,1,h2,running,x,P,
            s1,4,60,h1,stopped,x,P,
            s2,4,60,h2,stopped,x,P,
            s3,4,10,h1,stopped,x,P,
            s4,4,500,m1,stopped,x,P,
            stuck,2,5,m1,running,y,P,
            lost,2,5,x1,running,x,P,
            """;

    private static final String HOSTS = """
            name,state,cpu,disk,cluster
            h1,on,12,100,P
            h2,on,12,100,P
            h3,on,16,200,P
            o1,off,12,100,P
            m1,maintenance,8,50,P
            x1,disconnected,8,50,P
            q1,on,12,100,Q
            """;

    private static ProcessHarness harness;
    private static Path original;

    @BeforeAll
    static void solveInput(@TempDir Path directory) throws IOException {
        harness = new ProcessHarness(directory);
        original = directory.resolve("run");
        // No host has storage for s4.
        harness.startCommand(
                        "solve",
                        Files.writeString(directory.resolve("vms.csv"), VMS),
                        List.of(
                                "--hosts",
                                Files.writeString(directory.resolve("hosts.csv"), HOSTS),
                                "--output",
                                original),
                        List.of("--host=cpu=16,disk=200", "--exclude=team=y", "--workers=1"))
                .expectExit(9);
        EditedFiles.auditFiles(original, original);
        harness.startStandaloneChecker(original).expectExit(0);
    }

    @AfterAll
    static void stopProcesses() {
        harness.close();
    }

    /** The edited order takes b to h1 before a leaves, which with s needs 130 of its 100 units of disk. */
    @Test
    void bothCheckersRejectAStoppedVmThatStaysOnAHostThatTheMovesFill(@TempDir Path directory) throws IOException {
        Path run = directory.resolve("run");
        Path input = Files.writeString(directory.resolve("vms.csv"), """
                name,cpu,disk,current_host,state,anti_affinity_group,pinned
                p1,1,0,h1,running,g,true
                p2,6,0,h2,running,,true
                a,4,40,h1,running,g,
                b,5,40,h3,running,,
                s,1,50,h1,stopped,,
                """);
        harness.runCommand("solve", input, List.of("--host=cpu=10,disk=100", "--workers=1", "--output", run));
        harness.startStandaloneChecker(run).expectExit(0);
        Path file = run.resolve("migrations.csv");
        assertThat(file).content().endsWith("a,h1,h2,1,4,40\nb,h3,h1,2,5,40\n");
        Files.writeString(file, Files.readAllLines(file).get(0) + "\nb,h3,h1,1,5,40\na,h1,h2,2,4,40\n");

        assertThatThrownBy(() -> AuditedOutput.auditFiles(
                        run, LedgerAudit.auditRun(DirectoryRunStore.openReadOnly(run.resolve("store")))))
                .hasMessageContaining("capacity x overcommit");
        assertThat(harness.startStandaloneChecker(run).expectExit(1).readStderr())
                .contains("capacity x overcommit");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            unplanned.csv  | agent,h1,stay         | agent,h1,stop         | the action of
            unplanned.csv  | agent,h2,stop         | agent,h2,stay         | the action of
            unplanned.csv  | h2,relocate,h3        | h2,stay,              | hosts is 2
            unplanned.csv  | h2,relocate,h3        | h2,stay,h3            | must be relocate
            unplanned.csv  | stopped,m1,relocate   | stopped,m1,stay       | must be relocate
            unplanned.csv  | stopped,h1,stay       | stopped,h1,relocate   | to_host
            unplanned.csv  | x1,stay               | x1,relocate           | the action of
            unplanned.csv  | x1,stay               | x1,delete             | the action of
            unplanned.csv  | immovable,m1,relocate | immovable,m1,stay     | the action of
            unplanned.csv  | (stuck.*)             | $1h3                  | to_host
            unplanned.csv  | h2,relocate,h3        | h2,relocate,o1        | hosts is 2
            unplanned.csv  | h2,relocate,h3        | h2,relocate,h1        | is overloaded
            unplanned.csv  | (s4.*)                | $1h3                  | to_host
            unplanned.csv  | h1,relocate,h3        | h1,stay,              | is overloaded
            unplanned.csv  | h2,relocate,h3        | h2,relocate,          | hosts is 2
            unplanned.csv  | stopped,h1,stay,      | stopped,h1,relocate,h3 | does not take VM
            unplanned.csv  | lost.*\\n             | ''                    | unplanned.csv
            unplanned.csv  | lost,immovable        | lost,finished         | unplanned.csv
            hosts.csv      | o1,off                | o1,spare              | hosts.csv
            hosts.csv      | o1,off                | o1,temporary          | hosts.csv
            hosts.csv      | o1,off                | o1,power_on           | hosts.csv
            hosts.csv      | o1,off\\n             | ''                    | hosts.csv
            hosts.csv      | m1,maintenance        | m1,unchanged          | hosts.csv
            hosts.csv      | q1,unchanged          | q1,power_off          | hosts.csv
            hosts.csv      | (h1,keep)             | h1,power_off;$1       | hosts.csv
            migrations.csv | b,h2,h3               | b,h2,q1               | in maintenance or unavailable
            result.json    | (to_relocate"\\D*)4   | $13                   | vms_to_relocate is 3
            result.json    | (rary_hosts"\\D*)0    | $11                   | temporary_hosts is 1
            result.json    | (to_add"\\D*)0        | $11                   | hosts_to_add is 1
            result.json    | (moved_vms"\\D*)4     | $11                   | moved_vms is 1
            """)
    void bothCheckersRejectAnEditedFile(
            String fileName, String pattern, String replacement, String expectedMessage, @TempDir Path copy)
            throws IOException {
        try (Stream<Path> files = Files.list(original)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        Path file = copy.resolve(fileName);
        Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement.replace(';', '\n')));

        assertRejection(copy, expectedMessage);
    }

    /** Each edit needs a third host. With totals that say so, only the moves contradict it. */
    @ParameterizedTest
    @ValueSource(strings = {"h2,stay,", "h2,relocate,", "h2,relocate,o1"})
    void bothCheckersRejectAnotherHostOfAStoppedVmAlthoughTheTotalsAgree(String replacement, @TempDir Path copy)
            throws IOException {
        EditedFiles.copyWithEdit(original, copy, "unplanned.csv", "h2,relocate,h3", replacement);
        EditedFiles.editFile(copy, "result.json", "(\"hosts\"\\D*)2", "$13");
        EditedFiles.editFile(copy, "result.json", "(\"gap\"\\D*)0", "$11");
        EditedFiles.editFile(copy, "result.json", "(\"status\"\\W*)optimal", "$1feasible");

        assertRejection(copy, "does not take VM");
    }

    private static void assertRejection(Path copy, String expectedMessage) {
        assertThatThrownBy(() -> EditedFiles.auditFiles(original, copy))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains(expectedMessage);
    }
}
