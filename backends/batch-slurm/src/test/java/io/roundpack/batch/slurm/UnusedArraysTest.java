package io.roundpack.batch.slurm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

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

    private static ElementStatus createFailure(String node) {
        return new ElementStatus("FAILED", "NonZeroExitCode", "batch", 0, node);
    }
}
