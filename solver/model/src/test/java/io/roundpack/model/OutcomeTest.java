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

        assertThat(judgeSite(List.of(EXECUTABLE), 1, false)).isEqualTo(EXECUTABLE);
        assertThat(judgeSite(List.of(EXECUTABLE), 1, true)).isEqualTo(CLUSTERS_REFUSED);
        assertThat(judgeSite(List.of(EXECUTABLE), 2, true)).isEqualTo(MAX_GAP_EXCEEDED);
        assertThat(judgeSite(List.of(EXECUTABLE, HOSTS_MISSING), 0, true)).isEqualTo(HOSTS_MISSING);
        assertThat(judgeSite(List.of(NOT_SEARCHED, CANCELLED), 2, true)).isEqualTo(CANCELLED);
    }

    private static Outcome judgeSite(List<Outcome> clusterOutcomes, int gap, boolean hasRefusedClusters) {
        return SiteLimits.NONE.judgeSite(
                new SiteLimits.Totals(5 + gap, gap, 5, 0, 0, hasRefusedClusters), clusterOutcomes, OptionalInt.of(1));
    }
}
