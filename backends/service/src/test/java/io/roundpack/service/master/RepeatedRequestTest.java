package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Deadline;
import io.roundpack.engine.StopReason;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A request that is repeated, or arrives late, names an earlier state of its run. */
class RepeatedRequestTest extends MasterFixture {
    private static final RunMetadata NO_LIMITS = createLimits(UNLIMITED_ROUNDS);

    @Test
    void aRepeatedResumeUndoesNoCancellation() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        RunStatus observed = client.cancelRun("run");
        client.resumeRun(observed, 1, null, NO_LIMITS);
        assertThat(client.getRunStatus("run").hasStop()).isFalse();
        client.cancelRun("run");

        client.resumeRun(observed, 1, null, NO_LIMITS);

        assertThat(client.getRunStatus("run").getStop().getReason()).isEqualTo(StopReason.CANCELLED);
        assertThat(client.getRunStatus("run").getResumeIdsList()).containsExactly(1L);
    }

    @Test
    void aDelayedResumeOfAnOpenRunUndoesNoCancellation() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        RunStatus observed = client.getRunStatus("run");
        client.cancelRun("run");

        client.resumeRun(observed, 1, null, NO_LIMITS);
        client.resumeRun(observed, 2, Deadline.after(2, TimeUnit.HOURS), NO_LIMITS);

        assertThat(client.getRunStatus("run").hasStop()).isTrue();
    }

    @Test
    void aRepeatedResumeReplacesNoLaterLimit() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        RunStatus observed = client.getRunStatus("run");
        client.resumeRun(observed, 1, null, createLimits(1_000_000));
        client.resumeRun("run", null, createLimits(2_000_000));

        client.resumeRun(observed, 1, null, createLimits(1_000_000));

        assertThat(client.getRunStatus("run").getMaxRound()).isEqualTo(2_000_000);
    }

    @Test
    void aRepeatedCancellationStopsNoResumedRun() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        RunStatus observed = client.getRunStatus("run");
        assertThat(client.cancelRun(observed).hasStop()).isTrue();
        client.resumeRun("run", null, NO_LIMITS);

        assertThat(client.cancelRun(observed).hasStop()).isFalse();
    }

    @Test
    void aCancellationSurvivesANewLimitAndARestart() throws IOException {
        submitRun("run", UNLIMITED_ROUNDS);
        client.cancelRun("run");
        client.resumeRun("run", null, NO_LIMITS);
        RunStatus observed = client.getRunStatus("run");
        client.resumeRun("run", null, createLimits(1_000_000));
        restartMaster(RunPolicy.DEFAULT);

        assertThat(client.cancelRun(observed).getStop().getReason()).isEqualTo(StopReason.CANCELLED);
    }

    @Test
    void aResumeReopensNoRunAtAnUnchangedLimit() throws IOException {
        submitRun("run", 1);
        waitForStop("run");

        client.resumeRun("run", null, createLimits(1));

        assertThat(client.getRunStatus("run").getReopenCount()).isZero();
    }

    @Test
    void aDeletionKeepsARunThatIsTooYoungOrHasBeenResumed() throws IOException {
        submitRun("run", 0);
        RunStatus observed = waitForStop("run");
        assertThat(client.deleteRun(observed, Duration.ofHours(1))).isFalse();

        client.resumeRun("run", null, NO_LIMITS);
        assertThat(client.deleteRun(observed, Duration.ZERO)).as("while open").isFalse();
        RunStatus cancelled = client.cancelRun("run");
        assertThat(client.deleteRun(observed, Duration.ZERO)).as("once stopped").isFalse();
        assertThat(client.listRuns()).hasSize(1);

        assertThat(client.deleteRun(cancelled, Duration.ZERO)).isTrue();
        assertThat(client.deleteRun(cancelled, Duration.ZERO)).as("repeated").isTrue();
        assertThat(client.listRuns()).isEmpty();
    }
}
