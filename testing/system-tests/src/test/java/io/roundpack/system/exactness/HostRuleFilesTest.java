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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both checkers reject edits of a run on hosts of several sizes, with rules on where a VM may run. */
class HostRuleFilesTest {
    /** The only plan on three hosts with one move takes plain to large, and keeps the empty host kept on. */
    private static final String VMS = """
            name,cpu,memory,disk,current_host,required_labels,allowed_hosts,state
            wide,12,8,0,large,,,running
            oracle,2,30,0,licensed,licence=oracle,,running
            listed,2,8,0,large,,large;small,running
            plain,2,40,0,small,,,running
            archive,1,1,10,small,licence=oracle,,stopped
            """;

    private static final String HOSTS = """
            name,cpu,memory,disk,labels,keep_on
            large,16,64,100,,
            small,8,48,100,,
            licensed,8,40,100,licence=oracle,
            kept,4,16,100,,true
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
                List.of("--overcommit=cpu=4", "--workers=1"));
        EditedFiles.auditFiles(original, original);
        assertThat(harness.startStandaloneChecker(original).expectExit(0).readStdout())
                .contains("on 3 hosts", "At least 3 hosts are needed");
    }

    @AfterAll
    static void stopProcesses() {
        harness.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            placement.csv    | wide,large          | wide,licensed                  | physical
            placement.csv    | oracle,licensed     | oracle,small                   | required_labels
            placement.csv    | listed,large        | listed,kept                    | allowed_hosts
            placement.csv    | plain,large         | plain,kept                     | overloaded
            migrations.csv   | plain,small,large   | wide,large,licensed            | physical
            migrations.csv   | plain,small,large   | oracle,licensed,kept           | required_labels
            migrations.csv   | plain,small,large   | listed,large,kept              | allowed_hosts
            migrations.csv   | plain,small,large   | plain,small,kept               | capacity x overcommit
            hosts.csv        | kept,keep           | kept,power_off                 | hosts.csv
            hosts.csv        | kept,keep           | kept,spare                     | hosts.csv
            hosts.csv        | small,power_off\\w* | small,keep                     | hosts.csv
            unplanned.csv    | relocate,licensed   | relocate,large                 | required_labels
            result.json      | ("hosts"\\D*)3      | $12                            | hosts is 2
            """)
    void bothCheckersRejectAnEditedFile(String fileName, String pattern, String replacement, String expectedMessage)
            throws IOException {
        EditedFiles.copyWithEdit(original, copy, fileName, pattern, replacement);

        assertThatThrownBy(() -> EditedFiles.auditFiles(original, copy))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains(expectedMessage);
    }

    /** The standalone checker reads no ledger, so it derives the host types that the certificate needs from the rules. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            root-prices.json | "bound":3                   | "bound":5         | does not follow
            root-prices.json | "steps":.*\\]               | "steps":[]        | open node
            instance.json    | ,"keep_on":true             | ''                | hosts is 3
            instance.json    | \\[4,16,100\\]              | [16,64,100]       | does not follow
            instance.json    | "hosts":\\["small"\\]       | "hosts":[]        | must name each host
            instance.json    | "vm_items":\\[0,1,2,3,      | "vm_items":[0,0,2,3, | no rule ties
            """)
    void bothCheckersRejectAFalseBound(String fileName, String pattern, String replacement, String expectedMessage)
            throws IOException {
        EditedFiles.copyWithEdit(original, copy, fileName, pattern, replacement);

        assertThatThrownBy(() -> EditedFiles.auditFiles(original, copy)).isInstanceOf(VerificationException.class);
        assertThat(harness.startStandaloneChecker(copy).expectExit(1).readStderr())
                .contains(expectedMessage);
    }
}
