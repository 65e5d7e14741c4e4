package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every later release must open, verify and resume the output directories and master data of a release. Their README has the commands. */
abstract class StoredReleaseTestBase extends CommandTestBase {
    final Path releaseDirectory;
    private final String plannedRunId;
    private final String stoppedRunId;

    StoredReleaseTestBase(String release, String plannedRunId, String stoppedRunId) {
        releaseDirectory = Path.of("src/test/resources/release-" + release).toAbsolutePath();
        this.plannedRunId = plannedRunId;
        this.stoppedRunId = stoppedRunId;
    }

    @ParameterizedTest
    @CsvSource({"current-hosts, 7, 0", "clusters, 3, 0", "system-vms, 1, 0"})
    void aFinishedRunVerifiesInFullAndResumeKeepsItsPlan(String name, int expectedHostCount, int expectedExitStatus)
            throws IOException {
        copyDirectory(releaseDirectory.resolve(name));
        Map<Path, String> files = hashFiles(output.directory());

        harness.runCommand("verify", output, "--full");
        harness.startCommand("resume", output).expectExit(expectedExitStatus);

        assertThat(readStatus(output).get("hosts").intValue()).isEqualTo(expectedHostCount);
        assertThat(hashFiles(output.directory()))
                .containsAllEntriesOf(
                        Maps.filterKeys(files, path -> path.toString().endsWith(".csv")));
        harness.runCommand("verify", output);
    }

    @Test
    void aStoppedRunResumesFromItsLastRound() throws IOException {
        copyDirectory(releaseDirectory.resolve("stopped"));

        assertResumeProvesOptimum();
    }

    @Test
    void theRunsOfThreeMastersAreFetchedAndResumed() throws IOException {
        try (TestCluster cluster = new TestCluster(harness, 3)) {
            for (int index = 0; index < 3; index++) {
                Path source = releaseDirectory.resolve("master-" + index);
                for (Path path : listPaths(source)) {
                    Files.copy(path, cluster.getDataDirectory(index).resolve(source.relativize(path)));
                }
            }
            cluster.startMasters();
            String clusterOption = cluster.getClusterOption();
            cluster.waitUntilHealthy(0);

            Path planned = harness.resolvePath("planned");
            harness.runCommand("fetch", plannedRunId, "-o", planned, clusterOption);
            for (String fileName : List.of("placement.csv", "migrations.csv", "hosts.csv", "unplanned.csv")) {
                assertThat(planned.resolve(fileName))
                        .hasSameBinaryContentAs(
                                releaseDirectory.resolve("current-hosts").resolve(fileName));
            }
            harness.runCommand("verify", planned, "--full");

            harness.runCommand("fetch", stoppedRunId, "-o", output, clusterOption);
            cluster.startWorker(2);
            assertResumeProvesOptimum();
        }
    }

    private void assertResumeProvesOptimum() throws IOException {
        List<String> digests = output.readStateDigests();

        harness.runCommand("resume", output, "--deadline=10m");

        assertThat(output.readStateDigests())
                .startsWith(digests.toArray(String[]::new))
                .hasSizeGreaterThan(digests.size());
        assertThat(output.readResult().get("hosts").intValue()).isEqualTo(34);
        assertThat(output.readResult().get("gap").intValue()).isZero();
        harness.runCommand("verify", output, "--full");
    }
}
