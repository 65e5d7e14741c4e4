package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.roundpack.system.harness.RoundpackProcess;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every later release must open, verify and resume the output directories and master data of 0.3.0. Their README has the commands. */
class StoredRelease030Test extends CommandTestBase {
    private static final Path DIRECTORY =
            Path.of("src/test/resources/release-0.3.0").toAbsolutePath();
    private static final String PLANNED_RUN_ID = "20270109-054928-50c6431e";
    private static final String UNEQUAL_RUN_ID = "20270109-054931-ec5c7e93";
    private static final String STOPPED_RUN_ID = "20270109-054932-0aed0929";

    @ParameterizedTest
    @CsvSource({"count-tree, 60, 0", "current-hosts, 7, 0", "unequal-hosts, 2, 4", "clusters, 3, 4"})
    void aFinishedRunVerifiesInFullAndResumeKeepsItsPlan(String name, int expectedHostCount, int expectedExitStatus)
            throws IOException {
        copyDirectory(DIRECTORY.resolve(name));
        Map<Path, String> files = hashFiles(output.directory());

        JsonNode status = readStatus(output);
        harness.runCommand("verify", output, "--full");

        assertThat(status.get("status").textValue()).isEqualTo("optimal");
        assertThat(status.get("hosts").intValue()).isEqualTo(expectedHostCount);
        assertThat(status.has("bound_caveat")).isEqualTo(expectedExitStatus != 0);
        assertThat(hashFiles(output.directory())).isEqualTo(files);

        harness.startCommand("resume", output).expectExit(expectedExitStatus);

        assertThat(hashFiles(output.directory()))
                .containsAllEntriesOf(
                        Maps.filterKeys(files, path -> path.toString().endsWith(".csv")));
        assertThat(output.readResult().get("outcome").textValue())
                .isEqualTo(expectedExitStatus == 0 ? "executable" : "max_hosts_unknown");
        harness.runCommand("verify", output);
    }

    @ParameterizedTest
    @CsvSource({"open-count-tree, 60", "open-migration, 34"})
    void anUnfinishedRunResumesFromItsLastRound(String name, int optimum) throws IOException {
        copyDirectory(DIRECTORY.resolve(name));
        List<String> digests = output.readStateDigests();

        harness.runCommand("resume", output, "--deadline=10m", "--launch-delay=0s");

        assertThat(output.readStateDigests())
                .startsWith(digests.toArray(String[]::new))
                .hasSizeGreaterThan(digests.size());
        assertThat(output.readRounds())
                .allMatch(round -> round.get("failed_attempts").intValue() == 0);
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(optimum);
        assertThat(output.readResult().get("gap").intValue()).isZero();
        harness.runCommand("verify", output, "--full");
    }

    @Test
    void anInputThatIsNowReadDifferentlyIsCheckedByItsHashWithAWarning() throws IOException {
        copyDirectory(DIRECTORY.resolve("stopped-storage"));

        RoundpackProcess verify =
                harness.runCommand("verify", output, "--input", DIRECTORY.resolve("stopped-storage.csv"));

        assertThat(verify.readStdout()).contains("Checked only the hash", "release 0.3.0");
        assertThat(verify.readStderr()).contains("Solve the file again");
    }

    /** The directory has only the hash of the input, and a demand of 0 for the stopped VM's 10 GB. */
    @Test
    void aRunWithoutTheStorageOfItsStoppedVmsIsNotExecutable() throws IOException {
        copyDirectory(DIRECTORY.resolve("stopped-storage"));

        RoundpackProcess resume = harness.startCommand("resume", output).expectExit(11);

        assertThat(resume.readStderr()).contains("release 0.3.0", "storage of stopped VMs", "Solve the input again");
        assertThat(output.readResult().get("outcome").textValue()).isEqualTo("input_outdated");
        harness.runCommand("verify", output);
    }

    @Test
    void theRunsOfAMasterAreListedFetchedAndResumed() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 1)) {
            Path source = DIRECTORY.resolve("master");
            for (Path path : listPaths(source)) {
                Files.copy(path, cluster.getDataDirectory(0).resolve(source.relativize(path)));
            }
            cluster.startMasters();
            String clusterOption = cluster.getClusterOption();
            cluster.waitUntilHealthy(0);

            assertThat(RunOutput.parseJson(
                            harness.runCommand("list", "--json", clusterOption).readStdout()))
                    .extracting(
                            run -> run.get("run_id").textValue(),
                            run -> run.get("hosts").intValue(),
                            run -> run.get("lower_bound").intValue(),
                            run -> run.has("bound_caveat"))
                    .containsExactly(
                            tuple(PLANNED_RUN_ID, 7, 7, false),
                            tuple(UNEQUAL_RUN_ID, 2, 2, true),
                            tuple(STOPPED_RUN_ID, 60, 55, false));

            Path planned = harness.resolvePath("planned");
            harness.runCommand("fetch", PLANNED_RUN_ID, "-o", planned, clusterOption);
            for (String fileName : List.of("placement.csv", "migrations.csv", "hosts.csv", "unplanned.csv")) {
                assertThat(planned.resolve(fileName))
                        .hasSameBinaryContentAs(
                                DIRECTORY.resolve("current-hosts").resolve(fileName));
            }
            harness.runCommand("verify", planned, "--full");

            harness.runCommand("fetch", STOPPED_RUN_ID, "-o", output, clusterOption);
            cluster.startWorker(2);
            harness.runCommand("resume", output, "--deadline=10m");
            assertThat(output.readResult().get("lower_bound").intValue()).isEqualTo(60);
            harness.runCommand("verify", output, "--full");
        }
    }
}
