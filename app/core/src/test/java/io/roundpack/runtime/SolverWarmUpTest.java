package io.roundpack.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.roundpack.packing.node.PackingNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SolverWarmUpTest {
    private final PackingNode root = SolverWarmUp.createRoot();

    @Test
    void theInstanceHasEqualVmsAndConflicts() {
        assertThat(root.getTypeCount()).isLessThan(root.countItems());
        assertThat(IntStream.range(0, root.getTypeCount()).mapToObj(root::hasAnyConflict))
                .contains(true, false);
    }

    /** A worker ignores a failed warm-up, and would only be slower. */
    @Test
    void bothPartsRunToTheirEnd() {
        assertThatNoException().isThrownBy(() -> SolverWarmUp.searchLocally(root));
        assertThatNoException().isThrownBy(() -> SolverWarmUp.proveBound(root));
    }
}
