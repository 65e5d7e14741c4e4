package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.cli.Main;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyCommandTest extends CommandTestBase {
    /**
     * A file holds the state of each VM and host. A migration lasts until the file "release" exists. So does an action with a file
     * ACTION.fault, which then runs that file and fails.
     */
    private static final String DRIVER = """
            #!/bin/sh
            set -e
            cd "$(dirname "$0")"
            [ "$1" = inventory ] || echo "$*" >>calls
            if [ -e "$1.fault" ]; then
                mv "$1.fault" failing
                until [ -e release ]; do sleep 0.05; done
                . ./failing
                exit 1
            fi
            case $1 in
            inventory)
                printf 'name,cpu,current_host,pinned\\nbase,4,a,true\\nweb,2,%s,\\ndb,1,%s,\\n' "$(cat web)" "$(cat db)" >"$2/vms.csv"
                printf 'name,cpu,state\\na,8,on\\nb,8,%s\\n' "$(cat b)" >"$2/hosts.csv"
                echo >>inventories
                exit ;;
            migrate) until [ -e release ]; do sleep 0.05; done; echo copied; state=$4 ;;
            disable) state=maintenance ;;
            power-off) state=off ;;
            esac
            echo "$state" >"$2.new"
            mv "$2.new" "$2"
            """;

    private Path driver;

    @BeforeEach
    void solveNight() throws IOException {
        driver = harness.writeProgram("driver", DRIVER);
        Files.writeString(harness.resolvePath("web"), "b");
        Files.writeString(harness.resolvePath("db"), "b");
        Files.writeString(harness.resolvePath("b"), "on");
        Files.writeString(harness.resolvePath("calls"), "");
        harness.startProcess(List.of(driver.toString()), "inventory", ".").expectExit(0);
        harness.runCommand(
                "solve", "vms.csv", "--hosts=hosts.csv", "--max-parallel-moves=1", "--workers=1", "--output", output);
    }

    @AfterEach
    void releaseMigrations() throws IOException {
        Files.writeString(harness.resolvePath("release"), "");
    }

    /** As in a terminal, the command leads a process group. */
    private RoundpackProcess startApply() {
        List<String> launcher = new ArrayList<>(List.of("setsid"));
        launcher.addAll(JavaCommand.createCommand(Main.class, List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")));
        return harness.startProcess(
                launcher, "apply", output, "--driver=command", "--command", driver, "--max-replans=0");
    }

    private List<String> readLines(String name) throws IOException {
        return Files.readAllLines(harness.resolvePath(name));
    }

    private void assertEachActionRanOnce() throws IOException {
        assertThat(readLines("calls"))
                .containsExactlyInAnyOrder("migrate web b a", "migrate db b a", "disable b", "power-off b")
                .endsWith("disable b", "power-off b");
    }

    @Test
    void exportWritesNothingIfTheProgramOmitsATable() throws IOException {
        Files.writeString(driver, "#!/bin/sh\necho name,cpu >\"$2/vms.csv\"\n");

        RoundpackProcess export =
                harness.startCommand("export", "--driver=command", "--command", driver, "--output=tonight");

        assertThat(export.expectExit(1).readStderr()).contains("did not write hosts.csv");
        assertThat(harness.resolvePath("tonight")).doesNotExist();
    }

    @Test
    void afterAKillTheNextApplyAwaitsTheProgramThatStillRuns() throws IOException {
        RoundpackProcess first = startApply();
        waitUntil("the first migration", () -> readLines("calls").size() == 1);
        assertThat(startApply().expectExit(1).readStderr()).contains("locked");
        assertThat(harness.runCommand("status", output).readStdout()).contains("finished");
        first.kill();

        int inventoryCount = readLines("inventories").size();
        RoundpackProcess second = startApply();
        waitUntil("two inventories", () -> readLines("inventories").size() >= inventoryCount + 2);
        assertThat(readLines("calls")).hasSize(1);
        releaseMigrations();

        assertThat(second.expectExit(0).readStdout()).contains("Moves: 2 (planned: 2, failed attempts: 0");
        assertEachActionRanOnce();
        harness.runCommand("verify", output);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            migrate   | true                          | 3 | Not done: migrate
            migrate   | echo a >$2.new; mv $2.new $2 | 3 | Check the VM of: migrate
            power-off | true                          | 0 | Failed: power-off
            """)
    void theNextApplyLearnsOfAFailureAfterAKill(String action, String effect, int expectedStatus, String expectedText)
            throws IOException {
        if (action.equals("power-off")) {
            Files.writeString(harness.resolvePath("web"), "a");
            Files.writeString(harness.resolvePath("db"), "a");
        }
        Files.writeString(harness.resolvePath(action + ".fault"), effect);
        RoundpackProcess first = startApply();
        waitUntil("the failing action", () -> Files.exists(harness.resolvePath("failing")));
        first.kill();
        releaseMigrations();

        RoundpackProcess second = startApply().expectExit(expectedStatus);

        assertThat(second.readStdout() + second.readStderr())
                .contains(expectedText, "The program exited with status 1.")
                .doesNotContain("unknown");
    }

    @Test
    void theOutputDirectoryStoresNoPasswordThatAProgramPrints() throws IOException {
        Files.writeString(harness.resolvePath("migrate.fault"), "echo login failed for password=hunter2");
        releaseMigrations();

        startApply().expectExit(3);

        assertThat(output.directory().resolve("apply/journal.jsonl"))
                .content()
                .contains("login failed for password=***");
        harness.startProcess(List.of("grep", "-r", "hunter2", output.directory().toString()))
                .expectExit(1);
    }

    @Test
    void ctrlCLetsTheRunningMigrationEndAndStartsNoOther() throws IOException {
        RoundpackProcess first = startApply();
        waitUntil("the first migration", () -> readLines("calls").size() == 1);
        harness.startProcess(List.of(
                        "sh", "-c", "kill -s INT -- -" + first.getHandle().pid()))
                .expectExit(0);
        waitUntil("the stop", () -> first.readStderr().contains("Stopping"));
        releaseMigrations();

        assertThat(first.expectExit(3).readStdout()).contains("Moves: 1 (planned: 2, failed attempts: 0");
        assertThat(readLines("calls")).hasSize(1);

        startApply().expectExit(0);
        assertEachActionRanOnce();
    }
}
