package io.roundpack.system.commands;

import static io.roundpack.system.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.Deadline;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.system.harness.RunOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** What status, list and delete say of a cluster's runs. Each cluster of an input has four VMs that fit on one host. */
class ClusterClaimTest extends InProcessMasterTestBase {
    private static final List<String> PLAN_FIELDS = List.of("status", "hosts", "gap", "stop_reason");

    @Test
    void underALimitOnTheTotalThePlanIsUnknownUntilTheTotalsAreWritten() throws IOException {
        cluster.startWorker(1);
        // Each cluster alone could reach one host within the limit.
        for (String runId : solveDetached(output, List.of("east", "west"), "--max-moves=4")) {
            waitForStop(runId);
        }

        JsonNode status = readStatus(output);
        assertThat(status.get("state").textValue()).isEqualTo("finished");
        assertThat(PLAN_FIELDS).noneMatch(status::has);
        assertThat(listRuns())
                .hasSize(2)
                .allSatisfy(run -> assertThat(PLAN_FIELDS).noneMatch(run::has));

        harness.runCommand("fetch", output);
        JsonNode result = output.readResult();
        assertThat(result.get("hosts").intValue()).isEqualTo(4);
        assertThat(result.get("lower_bound_within_max_moves").intValue()).isEqualTo(4);
        JsonNode fetched = readStatus(output);
        assertThat(PLAN_FIELDS).allSatisfy(name -> assertThat(fetched.get(name)).isEqualTo(result.get(name)));

        Files.delete(output.directory().resolve("result.json"));
        JsonNode stale = readStatus(output);
        assertThat(PLAN_FIELDS).noneMatch(stale::has);
        assertThat(stale.get("next_command").textValue()).contains("resume");
    }

    @Test
    void aRunOfAnEarlierReleaseThatLimitsOrPricesMovesClaimsNoPlan() throws IOException {
        for (String option : List.of("--max-moves=1", "--fewest-moves")) {
            RunOutput target = new RunOutput(harness.resolvePath(option.substring(2)));
            String runId = solveDetached(target, List.of("east"), option).get(0);
            RunDefinition definition = client.getRunDefinition(runId);
            client.submitRun(
                    RunDefinition.newBuilder()
                            .setRunId(runId + "-earlier")
                            .setSpec(definition.getSpec())
                            .setAttachment(definition.getAttachment())
                            .build(),
                    Deadline.after(1, TimeUnit.HOURS),
                    RunMetadata.newBuilder().setMaxRound(1).build());
            waitUntil("round 0", () -> client.listRuns().stream().allMatch(RunStatus::hasLastManifest));
        }

        assertThat(listRuns()).hasSize(4).allSatisfy(run -> {
            assertThat(run.get("lower_bound").intValue()).isOne();
            assertThat(PLAN_FIELDS).noneMatch(run::has);
        });
    }

    @Test
    void aLockedDirectoryHasTheStateOfItsCluster() throws IOException {
        String runId = solveDetached(output, List.of("east")).get(0);

        try (Run unused = Run.open(output.directory(), new SolveOptions())) {
            client.cancelRun(runId);

            assertThat(readStatus(output).get("state").textValue()).isEqualTo("cancelled");
        }
    }

    @Test
    void deleteReportsNoDeletionOfARunThatTheClusterLacks() throws IOException {
        List<String> runIds = solveDetached(output, List.of("east", "west"));
        for (String runId : runIds) {
            client.cancelRun(runId);
        }
        client.deleteRun(runIds.get(0));

        assertThat(harness.runCommand("delete", output).readStdout().lines())
                .containsExactly(
                        "Run " + runIds.get(0) + " is not on the cluster.", "Run " + runIds.get(1) + " is deleted.");
    }

    /** Returns the run ids. */
    private List<String> solveDetached(RunOutput target, List<String> clusterNames, String... options)
            throws IOException {
        StringBuilder text = new StringBuilder("name,cpu,current_host,cluster\n");
        for (String name : clusterNames) {
            for (int index = 0; index < 4; index++) {
                text.append("vm-%1$s-%2$d,10,host-%1$s-%2$d,%1$s\n".formatted(name, index));
            }
        }
        Path input = Files.writeString(harness.resolvePath("vms.csv"), text);
        return harness.runCommand(
                        "solve",
                        input,
                        "--host=cpu=64",
                        "-o",
                        target,
                        "--workers=1",
                        "--detach",
                        cluster.getClusterOption(),
                        List.of(options))
                .readStdout()
                .lines()
                .toList();
    }

    private JsonNode listRuns() throws IOException {
        return RunOutput.parseJson(
                harness.runCommand("list", "--json", cluster.getClusterOption()).readStdout());
    }
}
