package io.roundpack.system.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SolveCommandTest extends CommandTestBase {
    @Test
    void aFirstJobInTheCommandsProcessGivesTheSameRoundsAsOneOnWorkers() throws IOException {
        Random random = new Random(1);
        List<String> rows = new ArrayList<>(List.of("name,a,b,c"));
        while (rows.size() <= 400) {
            rows.add(rows.size() + "," + Ints.join(",", random.ints(3, 1, 96).toArray()));
        }
        Path file = Files.write(harness.resolvePath("small.csv"), rows);
        List<?> arguments = List.of("solve", file, "--host=a=990,b=990,c=990", "--workers=2", "--max-rounds=1");
        RunOutput workerOutput = new RunOutput(harness.resolvePath("workers"));

        harness.runCommand(arguments, "-o", output);
        harness.runCommand(arguments, "-o", workerOutput, "--duplicate-attempts");

        assertThat(output.readStateDigests()).hasSize(2).isEqualTo(workerOutput.readStateDigests());
    }

    @Test
    void writesAVerifiedPrivateOutputDirectory() throws IOException {
        TestInstance instance = TestInstance.createEasyInstance();
        Path file = instance.writeCsv(harness.resolvePath("easy.csv"));

        RoundpackProcess solve =
                harness.runCommand("solve", file, TestInstance.HOST_OPTION, "-o", output, "--workers=2");

        JsonNode result = instance.checkResult(output);
        assertThat(result.get("stop_reason").textValue()).isEqualTo("optimal");
        assertThat(result.fieldNames())
                .toIterable()
                .contains(
                        "rounds",
                        "nodes",
                        "wall_seconds",
                        "worker_seconds",
                        "run_id",
                        "input_sha256",
                        "placement_sha256");
        assertThat(output.readRounds())
                .hasSizeGreaterThan(1)
                .hasSize(result.get("rounds").intValue() + 1);
        assertThat(output.readRounds().get(1).fieldNames())
                .toIterable()
                .contains("round", "hosts", "lower_bound", "tasks", "attempts", "nodes", "open_subtrees")
                .contains("frontier_bytes", "cut_short", "wall_seconds", "utilization", "state_digest");
        assertThat(solve.readStdout()).contains("round   1", "proven optimal", "placement.csv");
        for (Path path : listPaths(output.directory())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .as("permissions of %s", path)
                    .endsWith("------");
        }
        for (String name : List.of("store", "logs")) {
            assertThat(listPaths(output.directory().resolve(name)))
                    .filteredOn(Files::isRegularFile)
                    .allSatisfy(path -> assertThat(path).content(ISO_8859_1).doesNotContain(TestInstance.NAME_PREFIX));
        }
        harness.runCommand("verify", output, "--full");
        assertThat(readStatus(output).get("state").textValue()).isEqualTo("finished");

        Map<Path, String> files = hashFiles(output.directory());
        harness.runCommand("resume", output);
        assertThat(hashFiles(output.directory()))
                .as("files after resuming a proven run")
                .isEqualTo(files);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "large.csv     | name,cpu;a,1;b,65; | row 3 | 65",
                "negative.csv  | name,cpu;a,-7;     | row 2 | -7",
                "missing.csv   | name,cpu;a,1;b,;   | row 3 | cpu",
                "repeated.csv  | name,cpu;db,1;db,2;| row 3 | db",
                "header.csv    | name,cpu;          | no VMs| no VMs",
                "truncated.vbp | 2;9 9;3;1 2 1;3    | row 5 | 3"
            })
    void refusesBadInputBeforeCreatingAnything(String name, String lines, String expectedRow, String expectedValue)
            throws IOException {
        Files.writeString(harness.resolvePath(name), lines.replace(';', '\n'));
        List<String> hostOption = name.endsWith(".csv") ? List.of("--host=cpu=64") : List.of();

        RoundpackProcess solve =
                harness.startCommand("solve", name, hostOption, "-o", output).expectExit(2);

        assertThat(solve.readStderr())
                .contains(name, expectedRow, expectedValue)
                .doesNotContain("Exception");
        // A worker cannot have started either: its log is in the output directory.
        assertThat(output.directory()).doesNotExist();
    }

    @Test
    void locksTheDirectoryUntilCtrlCWritesTheResult() throws IOException {
        RoundpackProcess solve = startSolve(output);
        output.waitForRound(1);

        RoundpackProcess secondSolve = startSolve(output);
        RoundpackProcess resume = harness.startCommand("resume", output);
        assertThat(readStatus(output).get("state").textValue()).isEqualTo("running");
        assertThat(secondSolve.expectExit(1).readStderr()).contains("is locked");
        assertThat(resume.expectExit(1).readStderr()).contains("is locked");

        solve.sendSignal("INT");
        assertThat(solve.expectExit(0).readStdout()).contains("roundpack resume " + output);
        assertThat(HARD_INSTANCE.checkResult(output).get("stop_reason").textValue())
                .isEqualTo("cancelled");
    }

    @Test
    void aSecondSolveDoesNotChangeARun() throws IOException {
        RoundpackProcess solve =
                startSolve(output, "--max-rounds=0", "--max-gap=0", "--quiet").expectExit(1);
        assertThat(solve.readStdout()).isEmpty();
        assertThat(solve.readStderr()).contains("exceeds --max-gap (0)");
        HARD_INSTANCE.checkResult(output);
        Map<Path, String> files = hashFiles(output.directory());

        assertThat(startSolve(output).expectExit(2).readStderr()).contains("already holds a run");

        assertThat(hashFiles(output.directory())).isEqualTo(files);
    }
}
