package io.roundpack.store.replicated.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class StalledCandidateTest {
    /** A probe does not show that the disk of the only other master that could win has stalled. */
    @Test
    void restartedMasterStandsIfTheOnlyPeerWithItsLogIsNeverElected() {
        LogState stalledLog = LogState.newBuilder()
                .setTerm(1)
                .setLastEntryTerm(1)
                .setLastEntryIndex(9)
                .setCaughtUp(true)
                .build();
        LogState laggingLog = stalledLog.toBuilder().setLastEntryIndex(8).build();
        RecoveryGuard guard = new RecoveryGuard(() -> new Quorum(3), /* trustDisk= */ false);
        guard.lowerBounds(RecoveryGuard.computeBounds(List.of(stalledLog, laggingLog, stalledLog)));
        guard.observeResponsivePeers(List.of(stalledLog, laggingLog));
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(2)
                .setCandidateLastEntry(TermIndex.valueOf(1, 9).toProto())
                .build();

        assertThat(IntStream.range(0, 100)
                        .anyMatch(attempt -> catchIOException(() -> guard.checkCandidacy(request)) == null))
                .as("a candidacy of the restarted master")
                .isTrue();
    }
}
