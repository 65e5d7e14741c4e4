package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.ProcessHarness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputContractTest {
    @AutoClose
    private final ProcessHarness harness;

    InputContractTest(@TempDir Path directory) {
        harness = new ProcessHarness(directory);
    }

    @Test
    void resolvedDraftGivesAPlanThatVerifiesWithoutTheSchemaFile() throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), """
                VM Name,vCPUs,Host,Powerstate,Do not move,<Owner>
                web,2,h1,poweredOn,no,ann
                db,1,h2,poweredOn,yes,bob
                old,8,h1,poweredOff,no,bob
                """);
        Files.writeString(harness.resolvePath("hosts.csv"), "Host Name,Cores,Serial\nh1,8,A\nh2,8,B\n");
        Path schema = harness.resolvePath("schema.yaml");
        Object[] solve = {"solve", "vms.csv", "--hosts=hosts.csv", "--schema", schema, "--workers=1", "--output=run"};
        Object[] init = {"init", "vms.csv", "--hosts=hosts.csv", "--output", schema};

        harness.runCommand(init);
        assertThat(harness.startCommand(solve).expectExit(2).readStderr()).contains("unresolved entries");
        assertThat(harness.resolvePath("run")).doesNotExist();
        Files.writeString(schema, Files.readString(schema).replace("!unresolved", ""));
        harness.startCommand(init).expectExit(2);

        assertThat(harness.runCommand(solve).readStdout())
                .contains("Ignored columns: \"<Owner>\"", "Ignored columns of --hosts: \"Serial\"");
        assertThat(harness.resolvePath("run/placement.csv"))
                .content()
                .contains("web,h2", "db,h2")
                .doesNotContain("old");
        assertThat(harness.resolvePath("run/report.html"))
                .content()
                .contains("Ignored columns: &quot;&lt;Owner&gt;&quot;");
        Files.delete(schema);
        assertThat(harness.runCommand("verify", "run", "--input", "vms.csv").readStdout())
                .contains("yield instance.json");
    }
}
