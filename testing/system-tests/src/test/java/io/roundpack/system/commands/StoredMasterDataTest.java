package io.roundpack.system.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.system.harness.RunOutput;
import io.roundpack.system.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Every later release must open this data directory of a single master of release 0.1.0. It holds a run of
 * format-1/vms.csv that is proven, and two of a generated instance: one stopped at its round limit, and one open. The
 * deadline of the open run is in January 2028, and the test holds before and after it.
 */
class StoredMasterDataTest extends CommandTestBase {
    private static final Path DIRECTORY = Path.of("src/test/resources/format-1").toAbsolutePath();
    private static final String PROVEN_RUN_ID = "20270108-114818-061a3a67";
    private static final String STOPPED_RUN_ID = "20270108-114820-1f751fc4";
    private static final String OPEN_RUN_ID = "20270108-114821-29a27522";

    @AutoClose
    private TestCluster cluster;

    @Test
    void runsOfFormatVersion1AreListedFetchedResumedAndDeleted() throws IOException {
        cluster = new TestCluster(harness, 1);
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
                        run -> run.get("lower_bound").intValue())
                .containsExactly(
                        tuple(PROVEN_RUN_ID, 13, 13), tuple(STOPPED_RUN_ID, 19, 14), tuple(OPEN_RUN_ID, 19, 14));
        assertThat(readStatus(STOPPED_RUN_ID, clusterOption).get("stop_reason").textValue())
                .isEqualTo("max_rounds");

        RunOutput proven = new RunOutput(harness.resolvePath("proven"));
        harness.runCommand("fetch", PROVEN_RUN_ID, "-o", proven, clusterOption);
        assertThat(proven.readResult().get("state_digest").textValue())
                .isEqualTo("de57fba08847e22c4daffe775ff43b6e91800acc9632a51f050c042d25ab5428");
        harness.runCommand("verify", proven, "--input", DIRECTORY.resolve("vms.csv"));
        JsonNode firstResult = proven.readResult();
        harness.runCommand("fetch", proven);
        assertThat(proven.readResult()).as("result with its wall_seconds").isEqualTo(firstResult);

        harness.runCommand("fetch", OPEN_RUN_ID, "-o", output, clusterOption);
        int lastRound = output.readResult().get("rounds").intValue() + 3;
        cluster.startWorker(1);
        harness.runCommand("resume", output, "--deadline=10m", "--max-rounds", lastRound);
        JsonNode result = output.readResult();
        assertThat(output.readStateDigests().get(3))
                .isEqualTo("33562d509a25465a5a3629414ee50dfb2d23ba9d5d0234bf1dba8a8e612f66b3");
        assertThat(result.get("stop_reason").textValue()).isEqualTo("max_rounds");
        assertThat(result.get("nodes").longValue()).isGreaterThan(8);
        harness.runCommand("verify", output);

        harness.startCommand("delete", PROVEN_RUN_ID, "20270108-000000-00000000", clusterOption)
                .expectExit(1);
        harness.runCommand("delete", "--older-than=0s", "--dry-run", clusterOption);
        assertThat(cluster.getClient().listRuns()).hasSize(3);
        harness.runCommand("delete", proven, STOPPED_RUN_ID, clusterOption);
        harness.runCommand("delete", "--older-than=1d", clusterOption);
        assertThat(cluster.getClient().listRuns())
                .extracting(RunStatus::getRunId)
                .containsExactly(OPEN_RUN_ID);
        harness.runCommand("delete", "--older-than=0s", clusterOption);
        assertThat(cluster.getClient().listRuns()).isEmpty();
    }
}
