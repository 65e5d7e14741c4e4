package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.roundpack.formats.output.PlanCsv;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every later release must open, verify and resume the output directories of 0.2.0. Their README has the commands. */
class StoredRelease020Test extends CommandTestBase {
    private static final Path DIRECTORY =
            Path.of("src/test/resources/release-0.2.0").toAbsolutePath();

    @ParameterizedTest
    @CsvSource({
        "count-tree, 42, 42,",
        "pool-tree, 29, 29,",
        "cut-prover, 4, 4,",
        "current-hosts, 8, 8,",
        "move-limit, 10, 8, current-hosts.csv",
        "clusters, 5, 5, clusters.csv"
    })
    void aFinishedRunVerifiesInFullAndResumeKeepsItsPlan(
            String name, int expectedHostCount, int expectedBound, String inputName) throws IOException {
        copyDirectory(DIRECTORY.resolve(name));
        Map<Path, String> files = hashFiles(output.directory());

        JsonNode status = readStatus(output);
        harness.runCommand(
                "verify",
                output,
                "--full",
                inputName == null ? List.of() : List.of("--input", DIRECTORY.resolve(inputName)));

        assertThat(status.get("state").textValue()).isEqualTo("finished");
        assertThat(status.get("hosts").intValue()).isEqualTo(expectedHostCount);
        assertThat(status.get("lower_bound").intValue()).isEqualTo(expectedBound);
        assertThat(hashFiles(output.directory())).isEqualTo(files);

        Map<Path, List<List<String>>> moves = new HashMap<>();
        for (Path path : Sets.filter(files.keySet(), file -> file.endsWith("migrations.csv"))) {
            moves.put(path, PlanCsv.parseTable(Files.readAllBytes(path)));
        }

        harness.runCommand("resume", output);

        // The import adds the sizes of the VMs to migrations.csv.
        assertThat(hashFiles(output.directory()))
                .containsAllEntriesOf(
                        Maps.filterKeys(files, path -> path.toString().endsWith(".csv") && !moves.containsKey(path)));
        for (Path path : moves.keySet()) {
            assertThat(readColumns(path, moves.get(path).get(0))).isEqualTo(moves.get(path));
        }
        harness.runCommand("verify", output);
    }

    @ParameterizedTest
    @CsvSource({"open-count-tree, 42", "open-pool-tree, 29", "open-cut-prover, 4"})
    void anUnfinishedRunResumesFromItsLastRound(String name, int optimum) throws IOException {
        copyDirectory(DIRECTORY.resolve(name));
        List<String> digests = output.readStateDigests();

        harness.runCommand("resume", output, "--deadline=10m", "--max-rounds=6");

        assertThat(output.readStateDigests()).startsWith(digests.toArray(String[]::new));
        assertThat(output.readRounds()
                        .subList(digests.size(), output.readRounds().size()))
                .anyMatch(round -> round.get("tasks").intValue() > 0)
                .allMatch(round -> round.get("failed_attempts").intValue() == 0);
        JsonNode result = output.readResult();
        assertThat(optimum)
                .isBetween(
                        result.get("lower_bound").intValue(),
                        result.get("hosts").intValue());
        harness.runCommand("verify", output, "--full");
    }

    @Test
    void theTotalBoundOnMovesOfAFleetAllowsForItsGap() throws IOException {
        harness.runCommand(
                "solve",
                DIRECTORY.resolve("clusters-with-gap.csv"),
                "--host=cpu=20",
                "--max-rounds=0",
                "--workers=1",
                "--output",
                output);

        JsonNode result = output.readResult();
        assertThat(result.get("gap").intValue()).isEqualTo(1);
        assertThat(result.get("migrations_lower_bound").intValue()).isZero();
        assertThat(result.get("proof_check").textValue()).isEqualTo("passed");
    }

    @Test
    void aFleetWithAGapVerifiesAndResumesToItsOptimum() throws IOException {
        copyDirectory(DIRECTORY.resolve("clusters-with-gap"));
        assertThat(harness.runCommand("verify", output, "--input", DIRECTORY.resolve("clusters-with-gap.csv"))
                        .readStderr())
                .contains("warning: Release 0.2.0 wrote the total migrations_lower_bound");

        harness.runCommand("resume", output, "--deadline=5m");

        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(3);
        assertThat(output.readResult().get("migrations_lower_bound").intValue()).isEqualTo(1);
        harness.runCommand("verify", output, "--full");
    }

    @Test
    void aBoundForRoundedDemandsIsNotRepeatedAndResumeReplacesIt() throws IOException {
        copyDirectory(DIRECTORY.resolve("rounded"));

        assertThat(harness.runCommand("verify", output, "--input", DIRECTORY.resolve("rounded.csv"))
                        .readStdout())
                .contains("optimal for the rounded demands");
        assertThat(readStatus(output).get("status").textValue()).isEqualTo("feasible");
        harness.startCommand("resume", output).expectExit(4);

        assertThat(output.readResult().get("lower_bound").intValue()).isEqualTo(1);
        assertThat(harness.runCommand("verify", output, "--full").readStdout()).contains("lower bound 1, gap 1.");
    }

    private static List<List<String>> readColumns(Path file, List<String> headers) throws IOException {
        List<List<String>> rows = PlanCsv.parseTable(Files.readAllBytes(file));
        return rows.stream()
                .map(row ->
                        headers.stream().map(rows.get(0)::indexOf).map(row::get).toList())
                .toList();
    }
}
