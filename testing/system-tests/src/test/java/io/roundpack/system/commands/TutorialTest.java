package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.system.harness.Distribution;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Runs the {@code sh} blocks of a page in a copy of the release archive. Each {@code text} block is an excerpt of the output
 * of the block before it. Its numbers are not compared, because they include times and counts of moves.
 */
class TutorialTest extends CommandTestBase {
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```(sh|text)\n(.*?)^```$");
    /** The default number of workers is that of the processors, so this makes the plans equal on every machine. */
    private static final List<String> SHELL = List.of(
            "env",
            "JAVA_HOME=" + System.getProperty("java.home"),
            "ROUNDPACK_JAVA_OPTIONS=-XX:ActiveProcessorCount=2",
            "sh",
            "-ec");

    private static final int OPTIMAL_HOST_COUNT = 20;

    @BeforeEach
    void copyInstallation() throws IOException {
        harness.startProcess(List.of("cp", "-R"), Distribution.findInstallation() + "/.", ".")
                .expectExit(0);
    }

    @Test
    void theReadmeConsolidatesTheExampleEstate() throws IOException {
        runCodeBlocks("README.md");

        assertOptimalResult("runs/estate");
        assertThat(harness.resolvePath("runs/estate/report.html")).content().contains("Safe to run");
    }

    @Test
    void theTutorialLeadsFromAnExportToAnExecutedPlanAndToACluster() throws IOException {
        try {
            runCodeBlocks("docs/tutorial.md");
        } finally {
            // The nodes are not descendants of any running command, so the harness cannot kill them.
            harness.runCommand("cluster", "stop");
        }

        assertOptimalResult("runs/monday/plan");
        assertOptimalResult("runs/monday/remote");
        assertThat(Files.readAllLines(harness.resolvePath("runs/platform/hosts.csv")))
                .filteredOn(row -> row.contains(",on,"))
                .hasSize(OPTIMAL_HOST_COUNT);
    }

    @Test
    void theGeneratorWritesTheCommittedTables() throws IOException {
        Path estate = harness.resolvePath("examples/estate");
        Map<Path, String> expectedHashes = hashFiles(estate);
        Files.delete(estate.resolve("vms.csv"));
        Files.delete(estate.resolve("hosts.csv"));

        harness.startProcess(List.of(estate.resolve("generate.py").toString())).expectExit(0);

        assertThat(hashFiles(estate)).isEqualTo(expectedHashes);
    }

    private void runCodeBlocks(String page) throws IOException {
        int port = TestCluster.reserveAddress().getPort();
        String stdout = "";
        for (MatchResult block : CODE_BLOCK
                .matcher(Files.readString(harness.resolvePath(page)))
                .results()
                .toList()) {
            if (block.group(1).equals("sh")) {
                RoundpackProcess process = harness.startProcess(
                        SHELL,
                        block.group(2)
                                .replace("cluster start", "cluster start --port " + port)
                                .replace("127.0.0.1:7400", "127.0.0.1:" + port));
                stdout = process.expectExit(0).readStdout();
            } else {
                assertThat(listLinesWithoutNumbers(stdout))
                        .containsSubsequence(listLinesWithoutNumbers(block.group(2)));
            }
        }
    }

    private static List<String> listLinesWithoutNumbers(String text) {
        return text.lines()
                .map(line -> line.strip().replaceAll(" +", " ").replaceAll("\\d+", "N"))
                .filter(line -> !line.equals("..."))
                .toList();
    }

    private void assertOptimalResult(String directory) throws IOException {
        var result = new RunOutput(harness.resolvePath(directory)).readResult();
        assertThat(result.get("hosts").intValue()).isEqualTo(OPTIMAL_HOST_COUNT);
        assertThat(result.get("lower_bound").intValue()).isEqualTo(OPTIMAL_HOST_COUNT);
    }
}
