package io.roundpack.batch.slurm;

import static io.roundpack.batch.slurm.HungElements.CLAIM_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HungElementsTest {
    private static final ElementId FIRST = new ElementId("1_0", 0);
    private static final ElementId SECOND = new ElementId("2_0", 0);

    private final NodeFaults faults = new NodeFaults();
    private final HungElements elements = new HungElements(faults);

    private static ElementStatus createStatus(String state, String node) {
        return new ElementStatus(state, "None", "main", 0, node);
    }

    @Test
    void onlyTheTimeThatAnElementRunsWithoutAClaimCounts() {
        elements.recordElements(Map.of(FIRST, createStatus("RUNNING", "a")), Duration.ZERO);
        assertThat(elements.listNodes(CLAIM_TIMEOUT.minusMillis(1))).isEmpty();
        assertThat(elements.listNodes(CLAIM_TIMEOUT)).containsExactly("a");

        elements.recordElements(Map.of(FIRST, createStatus("SUSPENDED", "a")), CLAIM_TIMEOUT);
        elements.recordElements(Map.of(FIRST, createStatus("RUNNING", "a")), CLAIM_TIMEOUT);
        assertThat(elements.listNodes(CLAIM_TIMEOUT)).isEmpty();

        elements.recordClaim(FIRST, CLAIM_TIMEOUT);
        elements.recordElements(Map.of(FIRST, createStatus("RUNNING", "a")), CLAIM_TIMEOUT);
        assertThat(elements.listNodes(CLAIM_TIMEOUT.multipliedBy(9))).isEmpty();
    }

    @Test
    void nodeIsASuspectOnceALaterElementHasPassedItsElement() {
        elements.recordElements(Map.of(FIRST, createStatus("RUNNING", "a")), Duration.ZERO);

        elements.recordClaim(SECOND, CLAIM_TIMEOUT);

        assertThat(faults.listSuspects()).containsExactly("a");
    }

    @Test
    void nodesThatAreAllSlowAreNoSuspects() {
        elements.recordElements(Map.of(FIRST, createStatus("RUNNING", "a")), Duration.ZERO);
        elements.recordElements(
                Map.of(FIRST, createStatus("RUNNING", "a"), SECOND, createStatus("RUNNING", "b")), CLAIM_TIMEOUT);

        elements.recordClaim(FIRST, CLAIM_TIMEOUT.multipliedBy(3));
        elements.recordClaim(FIRST, CLAIM_TIMEOUT.multipliedBy(4));

        assertThat(faults.listSuspects()).isEmpty();
    }
}
