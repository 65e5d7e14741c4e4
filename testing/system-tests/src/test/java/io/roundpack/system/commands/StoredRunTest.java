package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.system.harness.RoundpackProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Users keep their output directories, so every later release must read these. Their README has the commands. */
class StoredRunTest extends CommandTestBase {
    private static final Path DIRECTORY = Path.of("src/test/resources/format-1").toAbsolutePath();

    @Test
    void aRunOfFormatVersion1OpensAndVerifiesUnchanged() throws IOException {
        Map<Path, String> files = hashFiles(DIRECTORY);

        JsonNode status = readStatus(DIRECTORY.resolve("run"));
        RoundpackProcess verify =
                harness.runCommand("verify", DIRECTORY.resolve("run"), "--input", DIRECTORY.resolve("vms.csv"));

        assertThat(status.get("state").textValue()).isEqualTo("finished");
        assertThat(status.get("rounds").intValue()).isEqualTo(4);
        assertThat(verify.readStdout()).contains("13 hosts, lower bound 13, optimal");
        assertThat(verify.readStderr()).doesNotContain("warning:");
        assertThat(hashFiles(DIRECTORY)).isEqualTo(files);
    }

    @ParameterizedTest
    @CsvSource({"megabytes, --kilobyte", "dropped-clusters, clusters"})
    void verifyWarnsOfAnInputThatThisReleaseReadsDifferently(String name, String expectedCause) {
        RoundpackProcess verify =
                harness.runCommand("verify", DIRECTORY.resolve(name), "--input", DIRECTORY.resolve(name + ".csv"));

        assertThat(verify.readStdout()).contains("Checked only the hash of the input", "release 0.1.0");
        assertThat(verify.readStderr()).contains("warning: The plan may not fit", expectedCause);
    }

    @Test
    void thePriceCertificatesOfAProvenRunVerifyInFullAndResumeKeepsItsResult() throws IOException {
        copyDirectory(DIRECTORY.resolve("proven"));
        JsonNode result = output.readResult();

        assertThat(harness.runCommand("verify", output, "--full").readStdout())
                .contains("price certificates in the ledger: 1", "22 hosts, lower bound 22", "proved independently");
        harness.runCommand("resume", output);

        // The import adds fields, and the time of its proof check.
        JsonNode imported = output.readResult();
        assertThat(result.properties())
                .filteredOn(field -> !field.getKey().equals("wall_seconds"))
                .allSatisfy(field -> assertThat(imported.get(field.getKey()))
                        .as(field.getKey())
                        .isEqualTo(field.getValue()));
        assertThat(imported.get("proof_check").textValue()).isEqualTo("passed");
    }

    @Test
    void resumeAbandonsAnOpenPricingTreeAndKeepsTheIncumbentAndTheBound() throws IOException {
        copyDirectory(DIRECTORY.resolve("open-pricing-tree"));
        List<String> digests = output.readStateDigests();

        harness.runCommand("resume", output, "--deadline=5m", "--max-rounds=10");

        List<JsonNode> rounds = output.readRounds();
        assertThat(output.readStateDigests()).hasSizeGreaterThan(8).startsWith(digests.toArray(String[]::new));
        assertThat(readFields(rounds.get(6))).containsExactly(22, 21, 2, 3);
        assertThat(readFields(rounds.get(7))).containsExactly(22, 21, 0, 2);
        assertThat(rounds).allMatch(round -> round.get("failed_attempts").intValue() == 0);
        harness.runCommand("verify", output, "--full");
    }

    @Test
    void resumeFinishesAPackingFrontierAndVerifyNamesTheBuildThatReplaysItsClosedSubtrees() throws IOException {
        copyDirectory(DIRECTORY.resolve("packing-frontier"));
        assertThat(harness.runCommand("verify", output, "--full").readStdout())
                .as("a bound that the root's certificate proves")
                .contains("42 subtrees that another build closed", "lower bound 14");

        harness.runCommand("resume", output, "--deadline=5m");

        assertThat(readFields(output.readRounds().get(11))).containsExactly(15, 14, 2, 23);
        assertThat(readFields(output.readRounds().get(12))).containsExactly(15, 14, 0, 23);
        assertThat(harness.runCommand("verify", output).readStdout()).contains("15 hosts, lower bound 15, gap 0");
        assertThat(harness.startCommand("verify", output, "--full")
                        .expectExit(1)
                        .readStderr())
                .contains("No defect", "42 closed packing subtrees", "code version 0992e84f2885584b (release 0.1.0)");
    }

    @Test
    void aRejectedBoundIsNeitherShownNorResumed() throws IOException {
        copyDirectory(DIRECTORY.resolve("rejected-bound"));
        Map<Path, String> files = hashFiles(output.directory());

        JsonNode status = readStatus(output);
        RoundpackProcess resume = harness.startCommand("resume", output, "--deadline=5m");

        assertThat(status.fieldNames()).toIterable().doesNotContain("lower_bound", "gap", "status");
        assertThat(status.get("state").textValue()).isEqualTo("failed");
        assertThat(status.get("cause").textValue()).contains("rejects the stored lower bound");
        assertThat(resume.expectExit(1).readStderr()).contains("rejects the stored lower bound");
        assertThat(resume.readStdout()).isEmpty();
        assertThat(hashFiles(output.directory())).isEqualTo(files);
    }

    private static List<Integer> readFields(JsonNode round) {
        return Stream.of("hosts", "lower_bound", "tasks", "open_subtrees")
                .map(name -> round.get(name).intValue())
                .toList();
    }
}
