package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both checkers reject edits of a run with a spread group and a tolerated failure. */
class FailureRuleFilesTest {
    /** The current placement is optimal. Only the empty host standby has room for the restart of big. */
    private static final String VMS = """
            name,cpu,disk,current_host,spread_group,anti_affinity_group,affinity_group,allowed_hosts,pinned,state
            big,8,5,h1,,,,h1;h2;standby,,running
            db1,3,0,h2,db,apart,,,,running
            db2,1,0,h3,db,,,,true,running
            cache,1,0,h1,,apart,,,,running
            web,1,0,h2,,,pair,,,running
            proxy,1,0,h2,,,pair,,,running
            archive,1,6,closed,,,,,,stopped
            """;

    private static final String HOSTS = """
            name,state,cpu,disk,failure_domain,keep_on
            h1,on,10,10,r1,true
            h2,on,10,5,r1,true
            h3,on,10,10,r2,
            standby,on,10,10,r2,
            closed,maintenance,10,10,r3,
            """;

    private static ProcessHarness harness;
    private static Path original;

    @TempDir
    Path copy;

    @BeforeAll
    static void solveInput(@TempDir Path directory) throws IOException {
        harness = new ProcessHarness(directory);
        original = directory.resolve("run");
        harness.runCommand(
                "solve",
                Files.writeString(directory.resolve("vms.csv"), VMS),
                List.of("--hosts", Files.writeString(directory.resolve("hosts.csv"), HOSTS), "--output", original),
                List.of("--tolerate-failures=1", "--max-moves=1", "--max-rounds=2", "--workers=1"));
        EditedFiles.auditFiles(original, original);
        assertThat(harness.startStandaloneChecker(original).expectExit(0).readStdout())
                .contains("on 4 hosts", "apart from 1 that a pin exempts");
    }

    @AfterAll
    static void stopProcesses() {
        harness.close();
    }

    private void assertRejection(String expectedVerifierMessage, String expectedScriptMessage) {
        assertThatThrownBy(() -> EditedFiles.auditFiles(original, copy))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedVerifierMessage);
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains(expectedScriptMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            restarts.csv  | big,h1,standby   | big,h1,h2         | no valid restart      | exceed capacity
            restarts.csv  | big,h1,standby   | big,h1,h3         | no valid restart      | allowed_hosts
            restarts.csv  | big,h1,standby   | big,h1,h1         | no valid restart      | no usable host
            restarts.csv  | big,h1,standby   | big,h1,           | no valid restart      | no usable host
            restarts.csv  | big,h1,standby   | big,h1,new-1      | hosts                 | hosts is 4
            restarts.csv  | cache,h1,.*      | cache,h1,closed   | no valid restart      | no usable host
            restarts.csv  | cache,h1,.*      | cache,h1,h2       | no valid restart      | anti-affinity group
            restarts.csv  | db2,h3,          | db2,h3,h1         | no valid restart      | violates a pin
            restarts.csv  | web,h2,.*        | web,h2,new-1      | several restart hosts | splits an affinity group
            restarts.csv  | web,h2,          | web,h3,           | the restart must be   | with its host
            hosts.csv     | standby,keep     | standby,power_off | hosts.csv             | hosts.csv
            unplanned.csv | relocate,h3      | relocate,standby  | no valid restart      | exceed capacity
            """)
    void bothCheckersRejectAnEditedFile(
            String fileName,
            String pattern,
            String replacement,
            String expectedVerifierMessage,
            String expectedScriptMessage)
            throws IOException {
        EditedFiles.copyWithEdit(original, copy, fileName, pattern, replacement);

        assertRejection(expectedVerifierMessage, expectedScriptMessage);
    }

    /** The standalone checker reads no ledger, so it derives what the restarts need from the named hosts and VMs. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "min_host_count":\\d+          | "min_host_count":4 | no failure rule needs 4 hosts
            \\[8,5]                        | [9,5]              | no restart leaves room
            (\\{"demands":\\[8,5][^}]*})   | $1,$1              | no restart leaves room
            (\\{"demands":\\[0,0][^}]*})   | $1,$1              | does not need 3 hosts
            """)
    void bothCheckersRejectAStricterRelaxation(String pattern, String replacement, String expectedMessage)
            throws IOException {
        EditedFiles.copyWithEdit(original, copy, "root-prices.json", pattern, replacement);

        assertRejection("root-prices.json", expectedMessage);
    }

    @Test
    void bothCheckersRejectASpreadGroupInOneDomain() throws IOException {
        EditedFiles.copyWithEdit(original, copy, "placement.csv", "db1,h2", "db1,standby");
        EditedFiles.editFile(copy, "restarts.csv", "db1,h2,.*", "db1,standby,h2");
        EditedFiles.editFile(copy, "restarts.csv", "cache,h1,.*", "cache,h1,h3");

        assertRejection("spread_group", "spread group");
    }
}
