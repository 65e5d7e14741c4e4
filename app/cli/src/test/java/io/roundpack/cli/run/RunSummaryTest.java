package io.roundpack.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.service.proto.RunStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What status and list show of a run that its cluster has closed as optimal. */
class RunSummaryTest {
    private final RunStatus.Builder status = RunStatus.newBuilder()
            .setStop(RunStop.newBuilder().setReason(StopReason.OPTIMAL))
            .setLastManifest(Manifest.newBuilder()
                    .setIncumbentObjective(8)
                    .setLowerBound(8)
                    .setStateDigest(ByteString.copyFrom(new byte[32])));

    @Test
    void theHostsAreThoseOfTheDeliveredPlan() {
        status.getLastManifestBuilder().getRefinementBuilder().setDeliveredObjective(10);

        assertThat(RunSummary.fromCluster(status.build()).toFields())
                .containsAllEntriesOf(
                        Map.of("status", "feasible", "hosts", 10, "gap", 2, "stop_reason", "existing_hosts"));
    }

    @Test
    void underAMoveLimitTheHostsAreUnknownUntilAPlanIsSelected() {
        assertThat(RunSummary.fromCluster(status.setMovesLimited(true).build()).toFields())
                .containsAllEntriesOf(Map.of("lower_bound", 8, "state", "finished"))
                .doesNotContainKeys("status", "hosts", "gap", "stop_reason");
        status.getLastManifestBuilder().getRefinementBuilder().setDeliveredObjective(8);
        assertThat(RunSummary.fromCluster(status.build()).toFields())
                .as("while the client's own search may find another plan")
                .doesNotContainKeys("status", "hosts", "gap", "stop_reason");
        status.getLastManifestBuilder().getRefinementBuilder().setCompletedRoundCount(1);
        assertThat(RunSummary.fromCluster(status.build()).toFields())
                .containsAllEntriesOf(Map.of("gap", 0, "hosts", 8, "stop_reason", "optimal", "status", "feasible"));
    }

    @Test
    void aClusterCallsNoBoundProven() {
        Map<String, Object> fields = RunSummary.fromCluster(status.build()).toFields();

        assertThat(fields).containsAllEntriesOf(Map.of("status", "feasible", "gap", 0, "proof_check", "owed"));
        assertThat(fields.get("cause")).asString().doesNotContain("proven");
    }

    @Test
    void theBoundHoldsForTheExactDemands() {
        assertThat(RunSummary.fromCluster(status.setBoundLimit(7).build()).toFields())
                .containsAllEntriesOf(Map.of("status", "feasible", "lower_bound", 7, "stop_reason", "rounded_demands"));
    }
}
