package io.roundpack.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RoundReport;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.store.BlobId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the history check rejects each kind of broken promise. */
class HistoryTest {
    private static final List<RoundReport> ROUNDS = List.of(createRound(0, 9, "first"), createRound(1, 8, "second"));

    private final History history = new History();

    @Test
    void acceptsAReadThatOverlapsACommit() {
        long requestNanos = System.nanoTime() - 1;
        history.recordAnnouncement(ROUNDS.get(1));
        history.recordRead("master", requestNanos, ROUNDS.get(0));

        history.checkPromises(ROUNDS, ROUNDS);
        assertThat(history.listObservations()).hasSize(2);
    }

    @Test
    void rejectsAStaleRead() {
        history.recordAnnouncement(ROUNDS.get(1));
        history.recordRead("master", System.nanoTime(), ROUNDS.get(0));

        assertViolation(ROUNDS, "stale read");
    }

    @Test
    void rejectsAnAnnouncedRoundThatIsLostOrReplaced() {
        history.recordAnnouncement(ROUNDS.get(1));

        assertViolation(ROUNDS.subList(0, 1), "round lost");
        assertViolation(List.of(ROUNDS.get(0), createRound(1, 7, "second")), "round changed");
    }

    @Test
    void rejectsAWorseIncumbent() {
        assertViolation(List.of(ROUNDS.get(0), createRound(1, 10, "second")), "incumbents");
    }

    @Test
    void rejectsAStateThatDiffersFromTheCleanRun() {
        assertViolation(List.of(ROUNDS.get(0), createRound(1, 8, "other")), "state digests");
    }

    private void assertViolation(List<RoundReport> finalRounds, String expectedMessage) {
        assertThatThrownBy(() -> history.checkPromises(finalRounds, ROUNDS))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(expectedMessage);
    }

    private static RoundReport createRound(int round, int hostCount, String state) {
        return RoundReport.fromManifest(Manifest.newBuilder()
                .setRound(round)
                .setIncumbentObjective(hostCount)
                .setStateDigest(
                        BlobId.hashContent(ByteString.copyFromUtf8(state)).bytes())
                .build());
    }
}
