package io.roundpack.service.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.service.proto.GapChange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GapChangesTest {
    @ParameterizedTest
    @CsvSource({"false, 0, 5", "true, 0, 0", "true, 7, 5"})
    void aFullLogKeepsTheEffectOfItsOldestChange(boolean lowersOnly, int initialLimit, int expectedLimit) {
        List<GapChange> log = List.of(
                GapChange.newBuilder().setMaxGap(5).setLowersOnly(lowersOnly).build());
        for (int index = 0; index < 2 * GapChanges.MAX_CHANGE_COUNT; index++) {
            log = GapChanges.appendChange(
                    log, GapChange.newBuilder().setMaxGap(9).setLowersOnly(true).build());
        }

        int limit = initialLimit;
        for (GapChange change : log) {
            limit = GapChanges.applyChange(change, limit);
        }

        assertThat(log).hasSize(GapChanges.MAX_CHANGE_COUNT);
        assertThat(limit).isEqualTo(expectedLimit);
    }
}
