package io.roundpack.model;

import static io.roundpack.model.Outcome.CANCELLED;
import static io.roundpack.model.Outcome.CLUSTERS_REFUSED;
import static io.roundpack.model.Outcome.EXECUTABLE;
import static io.roundpack.model.Outcome.HOSTS_MISSING;
import static io.roundpack.model.Outcome.MAX_GAP_EXCEEDED;
import static io.roundpack.model.Outcome.NOT_SEARCHED;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class OutcomeTest {
    @Test
    void theManualListsEveryOutcomeWithItsExitStatusInOrderOfPrecedence() throws IOException {
        assertThat(Files.readString(Path.of("../../docs/commands.md")))
                .containsSubsequence(Arrays.stream(Outcome.values())
                        .map(outcome -> "| " + outcome.getExitStatus() + " | `" + outcome.formatName() + "` |")
                        .toList());
    }

    @Test
    void refusedClustersAreTheOutcomeOnlyIfAllOtherPlansMayBeExecuted() {
        OptionalInt maxGap = OptionalInt.of(1);

        assertThat(Outcome.combineClusters(List.of(EXECUTABLE), 1, maxGap, false))
                .isEqualTo(EXECUTABLE);
        assertThat(Outcome.combineClusters(List.of(EXECUTABLE), 1, maxGap, true))
                .isEqualTo(CLUSTERS_REFUSED);
        assertThat(Outcome.combineClusters(List.of(EXECUTABLE), 2, maxGap, true))
                .isEqualTo(MAX_GAP_EXCEEDED);
        assertThat(Outcome.combineClusters(List.of(EXECUTABLE, HOSTS_MISSING), 0, maxGap, true))
                .isEqualTo(HOSTS_MISSING);
        assertThat(Outcome.combineClusters(List.of(NOT_SEARCHED, CANCELLED), 2, maxGap, true))
                .isEqualTo(CANCELLED);
    }
}
