package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.ProcessHarness;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanningTest {
    private static final String MIGRATIONS_HEADER = "name,from_host,to_host,step,cpu";

    @AutoClose
    private final ProcessHarness harness;

    private final RunOutput output;

    PlanningTest(@TempDir Path directory) {
        harness = new ProcessHarness(directory);
        output = new RunOutput(harness.resolvePath("run"));
    }

    private RoundpackProcess startSolve(String csv, String... options) throws IOException {
        Files.writeString(harness.resolvePath("vms.csv"), csv);
        return harness.startCommand("solve", "vms.csv", "--workers=1", "--output", output, List.of(options));
    }

    private List<String> readRows(String fileName) throws IOException {
        return Files.readAllLines(output.directory().resolve(fileName));
    }

    @Test
    void exportWithPolicyAndGroupsGivesAVerifiedPlanWithTheFewestMoves() throws IOException {
        RoundpackProcess solve = startSolve(
                        """
                Inventory
                VM;CPU;Memory (MiB);Affinity group;Anti-affinity group;Host;Owner
                web-1;1,5;4096;;web;esx-1;x
                db;6;5120;;;esx-1;x
                web-2;1;1024;;web;esx-2;x
                app;1;1024;shop;;esx-2;x
                cache;1;1024;shop;;esx-2;x
                =queue;1;1024;shop;;esx-3;x
                batch;1;1024;;;esx-4;x
                """,
                        "--host=cpu=2,memory=10GiB",
                        "--column=name=VM,current_host=Host",
                        "--ignore-column=Owner",
                        "--overcommit=cpu=4",
                        "--headroom=memory=10%",
                        "--spare-hosts=1")
                .expectExit(0);

        assertThat(readRows("migrations.csv"))
                .containsExactlyInAnyOrder(
                        MIGRATIONS_HEADER + ",memory (GiB)", "'=queue,esx-3,esx-2,1,1,1", "batch,esx-4,esx-2,1,1,1");
        assertThat(readRows("hosts.csv")).contains("esx-3,spare", "esx-4,power_off");
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(2);
        assertThat(solve.readStdout())
                .containsPattern("memory +GiB +14 +10 +9\n")
                .contains(
                        "Ignored columns: \"Owner\"",
                        "power off: 1 (\"esx-4\")",
                        "(VMs: 2, steps: 1, memory: 2 GiB)",
                        "proven minimal");
        harness.runCommand("verify", output, "--full", "--input=vms.csv");
    }

    @Test
    void optimalCurrentPlacementIsKeptEvenWithoutASearch() throws IOException {
        // First fit decreasing needs three hosts.
        startSolve(
                        "name,cpu,current_host\na,4,x\nb,4,y\nc,3,y\nd,3,x\ne,3,y\nf,3,x\n",
                        "--host=cpu=10",
                        "--max-rounds=0")
                .expectExit(0);

        assertThat(output.readResult().get("status").textValue()).isEqualTo("optimal");
        assertThat(readRows("migrations.csv")).containsExactly(MIGRATIONS_HEADER);
    }

    @Test
    void swapGoesThroughATemporaryHostUnlessTheLimitOnMovesForbidsIt() throws IOException {
        String csv = "name,memory,current_host\na,60,h1\nb,45,h1\nc,55,h2\nd,40,h2\n";

        RoundpackProcess solve = startSolve(csv, "--host=memory=100", "--quiet").expectExit(0);

        assertThat(solve.readStderr()).contains("action temporary");
        assertThat(readRows("migrations.csv")).hasSize(4);
        assertThat(readRows("hosts.csv")).contains("new-1,temporary");
        assertThat(harness.runCommand("verify", output).readStdout()).contains("Replayed the 3 moves");

        RunOutput limited = new RunOutput(harness.resolvePath("limited"));
        harness.runCommand("solve", "vms.csv", "--host=memory=100", "--workers=1", "--max-moves=2", "-o", limited);
        assertThat(limited.readResult().toString())
                .contains(
                        "\"hosts\":3,\"lower_bound\":2,\"gap\":1", "\"migrations\":1", "\"stop_reason\":\"max_moves\"");
        harness.runCommand("verify", limited);
    }

    @Test
    void limitBelowWhatTheOverloadsNeedFailsAndSaysHowMany() throws IOException {
        RoundpackProcess solve = startSolve(
                        "name,cpu,current_host\na,6,x\nb,6,x\nc,6,x\n", "--host=cpu=10", "--max-moves=1")
                .expectExit(1);

        assertThat(solve.readStderr()).contains("No plan exists within --max-moves (1)", "at least 2 moves");
    }

    @Test
    void repeatedResourceIsRefused() throws IOException {
        RoundpackProcess solve =
                startSolve("name,cpu\na,1\n", "--host=cpu=8", "--host=cpu=4").expectExit(2);

        assertThat(solve.readStderr()).contains("--host names \"cpu\" twice");
        assertThat(output.directory()).doesNotExist();
    }
}
