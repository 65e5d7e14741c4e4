package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Outcome;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.output.RunResult;
import io.roundpack.system.harness.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a run on a cluster gets of its input's limit on moves, and of its time. */
class ClusterShareTest extends SingleMasterTestBase {
    ClusterShareTest(@TempDir Path parent) throws IOException {
        super(parent);
    }

    /** Each cluster frees a host with one move. */
    @Test
    void clustersThatAreFetchedByIdStayWithinTheLimitOnTheirTotal() throws Exception {
        Path input = Files.writeString(
                harness.resolvePath("vms.csv"),
                "name,cpu,current_host,cluster\na,1,h1,x\nb,1,h2,x\nc,1,h3,y\nd,1,h4,y\n");
        List<String> runIds;
        try (FleetRun fleet = FleetRun.create(
                WorkloadReader.readFleet(input, HOST),
                directory,
                new SolveOptions()
                        .setBackend(proxy.getBackend())
                        .setClusterRequired(true)
                        .setMaxMoves(1))) {
            fleet.submit();
            runIds = fleet.listRunIds();
        }

        int moveCount = 0;
        for (String runId : List.of(runIds.get(0), runIds.get(1), runIds.get(1))) {
            RunResult result = Run.fetch(
                    proxy.getBackend(), runId, directory.resolve("fetched").resolve(runId));
            assertThat(result.getOutcome()).isEqualTo(Outcome.EXECUTABLE);
            moveCount += result.plan().listMigrations().size();
        }

        assertThat(moveCount).isLessThanOrEqualTo(1);
        harness.runCommand("verify", directory.resolve("fetched").resolve(runIds.get(1)));
    }

    @Test
    @ExpectedFailure("the search must get its share of the time")
    void anEstimateThatExceedsTheDeadlineLeavesTheSearchItsTime() throws Exception {
        try (Run run = createRun(new SolveOptions().setDeadline(Duration.ofMinutes(30)))) {
            run.submitRun(Duration.ofHours(1));

            assertThat(Duration.ofMillis(client.getRunStatus(run.getId()).getRemainingMillis()))
                    .as("the search must get its share of the time")
                    .isGreaterThan(Duration.ofMinutes(5));
        }
    }
}
