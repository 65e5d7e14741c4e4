package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnusedArraysTest {
    @Test
    void arrayWithAClaimBeforeItsFirstQueryExcludesNoNode() {
        UnusedArrays arrays = new UnusedArrays();
        ElementId killed = new ElementId("1_0", 0);
        arrays.recordSubmission();
        arrays.recordClaim(killed);
        arrays.recordSubmission();

        arrays.recordElements(
                Map.of(killed, createFailure("healthy"), new ElementId("2_0", 0), createFailure("faulty")));

        assertThat(arrays.listFailedNodes()).containsExactly("faulty");
    }

    @ParameterizedTest
    @CsvSource({"PENDING, launch failed requeued held, true", "REQUEUE_HOLD, None, true", "PENDING, BeginTime, false"})
    void heldArraysDoNotBlockAFurtherOne(String state, String reason, boolean allowsSubmission) {
        UnusedArrays arrays = new UnusedArrays();
        Map<ElementId, ElementStatus> elements = new HashMap<>();
        for (int arrayId = 1; arrayId <= UnusedArrays.MAX_COUNT; arrayId++) {
            arrays.recordSubmission();
            elements.put(new ElementId(arrayId + "_0", 1), new ElementStatus(state, reason, "batch", 1, ""));
        }

        arrays.recordElements(elements);

        assertThat(arrays.allowsSubmission()).isEqualTo(allowsSubmission);
    }

    private static ElementStatus createFailure(String node) {
        return new ElementStatus("FAILED", "NonZeroExitCode", "batch", 0, node);
    }
}
