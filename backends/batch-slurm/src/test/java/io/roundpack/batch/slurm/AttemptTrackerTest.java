package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.Task;
import io.roundpack.batch.slurm.JobDirectory.Claim;
import io.roundpack.batch.slurm.proto.AttemptOutput;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptTrackerTest {
    private static AttemptOutput createOutput(String result) {
        return AttemptOutput.newBuilder()
                .setResult(ByteString.copyFromUtf8(result))
                .build();
    }

    @ParameterizedTest
    @CsvSource({"a, COMPLETE, DUPLICATE", "b, CHECKSUM_MISMATCH, FAILED"})
    void stragglerIsDuplicatedOnceAndBothOutputsAreCompared(
            String lateResult, Status expectedStatus, Outcome expectedOutcome) {
        Duration taskDuration = Duration.ofSeconds(5);
        Duration lateTime = Duration.ofMinutes(1);
        AttemptTracker tracker =
                new AttemptTracker(List.of(new Task(ByteString.EMPTY, taskDuration)), new NodeFaults());
        Claim straggler = new Claim(tracker.createAttempts(Duration.ZERO).get(0), new ElementId("1_0", 0));
        tracker.recordClaim(straggler, Duration.ZERO);
        assertThat(tracker.createAttempts(taskDuration)).isEmpty();

        Claim duplicate = new Claim(tracker.createAttempts(lateTime).get(0), new ElementId("2_0", 0));
        assertThat(tracker.createAttempts(lateTime)).isEmpty();
        tracker.recordOutput(duplicate, createOutput("a"), "node", lateTime);
        tracker.recordOutput(straggler, createOutput(lateResult), "node", lateTime);

        assertThat(tracker.findFinalStatus()).contains(expectedStatus);
        assertThat(tracker.createResult(expectedStatus, lateTime).attempts())
                .extracting(Attempt::speculative, Attempt::outcome)
                .containsExactly(tuple(false, expectedOutcome), tuple(true, Outcome.SUCCEEDED));
    }

    @Test
    void speculativeAttemptsGetElementsIfAllOthersAreStragglers() {
        AttemptTracker tracker =
                new AttemptTracker(Collections.nCopies(2, new Task(ByteString.EMPTY, Duration.ZERO)), new NodeFaults());
        for (AttemptId attempt : tracker.createAttempts(Duration.ZERO)) {
            tracker.recordClaim(new Claim(attempt, new ElementId("1_" + attempt.taskIndex(), 0)), Duration.ZERO);
        }
        assertThat(tracker.countMissingElements(2, 2, Duration.ZERO)).isZero();
        Duration lateTime = Duration.ofMinutes(1);

        assertThat(tracker.createAttempts(lateTime)).hasSize(2);

        assertThat(tracker.countMissingElements(2, 2, lateTime)).isEqualTo(2);
        assertThat(tracker.countMissingElements(4, 2, lateTime)).isZero();
    }

    @Test
    void failuresOnOneNodeAbandonNoTaskOnceAnotherNodeSucceeds() {
        AttemptTracker tracker =
                new AttemptTracker(Collections.nCopies(2, new Task(ByteString.EMPTY, Duration.ZERO)), new NodeFaults());
        List<AttemptId> attempts = tracker.createAttempts(Duration.ZERO);
        Claim healthyClaim = new Claim(attempts.get(1), new ElementId("1_1", 0));
        assertThat(failAttempts(tracker, attempts, AttemptPolicy.MAX_FAILURE_COUNT))
                .isEmpty();
        assertThat(tracker.listFaultyNodes()).isEmpty();

        tracker.recordOutput(healthyClaim, createOutput("a"), "healthy", Duration.ZERO);

        assertThat(failAttempts(tracker, tracker.createAttempts(Duration.ZERO), AttemptPolicy.MAX_LOSS_COUNT))
                .extracting(AttemptId::taskIndex)
                .containsExactly(0);
        assertThat(tracker.listFaultyNodes()).containsExactly("faulty");
    }

    /** Fails the first of {@code attempts} and its retries, and returns the attempts that follow. */
    private static List<AttemptId> failAttempts(AttemptTracker tracker, List<AttemptId> attempts, int failureCount) {
        AttemptOutput failure = AttemptOutput.newBuilder().setError("I/O error").build();
        for (int count = 0; count < failureCount; count++) {
            tracker.recordOutput(new Claim(attempts.get(0), new ElementId("1_0", 0)), failure, "faulty", Duration.ZERO);
            attempts = tracker.createAttempts(Duration.ZERO);
        }
        return attempts;
    }
}
