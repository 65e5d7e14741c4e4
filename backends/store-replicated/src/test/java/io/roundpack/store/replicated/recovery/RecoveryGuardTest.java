package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class RecoveryGuardTest {
    private static final TermIndex NEWEST_ENTRY = TermIndex.valueOf(4, 20);
    private static final LogState LIVE_PEER =
            createLog(5, NEWEST_ENTRY).toBuilder().setCaughtUp(true).build();

    private final RecoveryGuard guard = new RecoveryGuard(() -> new Quorum(3), false);

    @Test
    void takesNoPartBeforeHearingFromBothPeers() {
        assertThatThrownBy(() -> guard.checkLeader(9)).isInstanceOf(IOException.class);
        assertThat(allowsVote(9, NEWEST_ENTRY)).isFalse();
        assertThat(guard.isLogComplete(NEWEST_ENTRY)).isFalse();
    }

    @Test
    void followsNoLeaderOfATermThatItMayHaveLeft() throws IOException {
        observeLogs(NEWEST_ENTRY);

        assertThatThrownBy(() -> guard.checkLeader(4)).isInstanceOf(IOException.class);
        guard.checkLeader(5);
    }

    @Test
    void reservedVoteEndsOwnCandidacyInItsTerm() throws IOException {
        observeLogs(NEWEST_ENTRY);

        guard.reserveVote(createRivalRequest(7));

        assertThatThrownBy(() -> guard.reserveVote(createRivalRequest(7, 2))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> guard.checkCandidacy(createVoteRequest(7, NEWEST_ENTRY)))
                .isInstanceOf(IOException.class);
        guard.checkCandidacy(createVoteRequest(8, NEWEST_ENTRY));
    }

    @Test
    void ownCandidacyEndsOtherVotesUpToItsTerm() throws IOException {
        observeLogs(NEWEST_ENTRY);

        guard.checkCandidacy(createVoteRequest(8, NEWEST_ENTRY));

        guard.checkCandidacy(createVoteRequest(8, NEWEST_ENTRY));
        assertThatThrownBy(() -> guard.reserveVote(createRivalRequest(7))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> guard.reserveVote(createRivalRequest(8))).isInstanceOf(IOException.class);
        guard.reserveVote(createRivalRequest(9));
    }

    @Test
    void votesOnlyInANewTermAndForTheNewestLog() {
        observeLogs(NEWEST_ENTRY);

        assertThat(allowsVote(5, NEWEST_ENTRY)).isFalse();
        assertThat(allowsVote(6, TermIndex.valueOf(4, 19))).isFalse();
        assertThat(allowsVote(6, TermIndex.valueOf(3, 30))).isFalse();
        assertThat(allowsVote(6, NEWEST_ENTRY)).isTrue();
    }

    @Test
    void abstainsBesideALiveQuorumUntilItHasCaughtUp() {
        observeLogs(NEWEST_ENTRY);
        guard.observeResponsivePeers(List.of(LIVE_PEER, LIVE_PEER));
        assertThat(allowsVote(6, NEWEST_ENTRY)).isFalse();

        guard.markCaughtUp();

        assertThat(allowsVote(6, NEWEST_ENTRY)).isTrue();
        assertThat(allowsVote(5, NEWEST_ENTRY)).isFalse();
    }

    @Test
    void stopsAbstainingWithinItsBoundsWhileNoLeaderIsElected() throws IOException {
        observeLogs(NEWEST_ENTRY);
        guard.observeResponsivePeers(List.of(LIVE_PEER, LIVE_PEER));

        assertThat(IntStream.range(0, 20).mapToObj(index -> allowsVote(6, NEWEST_ENTRY)))
                .startsWith(false)
                .endsWith(true);

        assertThat(allowsVote(5, NEWEST_ENTRY)).isFalse();
        assertThat(allowsVote(6, TermIndex.valueOf(4, 19))).isFalse();
        guard.checkLeader(6);
        assertThat(allowsVote(7, NEWEST_ENTRY)).isFalse();
    }

    @Test
    void votesBesideTwoLivePeersIfOneOfThemIsExcluded() {
        LogState member = LIVE_PEER.toBuilder().setExcludedIndex(2).build();
        guard.lowerBounds(RecoveryGuard.computeBounds(List.of(member, createLog(2, TermIndex.valueOf(2, 7)))));
        guard.observeResponsivePeers(List.of(member, LIVE_PEER));

        assertThat(allowsVote(5, NEWEST_ENTRY)).isFalse();
        assertThat(allowsVote(6, TermIndex.valueOf(4, 19))).isFalse();
        assertThat(allowsVote(6, NEWEST_ENTRY)).isTrue();
    }

    @Test
    void standsForElectionOnlyIfNoCaughtUpPeerCanWin() throws IOException {
        observeLogs(NEWEST_ENTRY);
        guard.observeResponsivePeers(List.of(LIVE_PEER));

        assertThatThrownBy(() -> guard.checkCandidacy(createVoteRequest(6, NEWEST_ENTRY)))
                .isInstanceOf(IOException.class);
        guard.checkCandidacy(createVoteRequest(6, TermIndex.valueOf(4, 21)));
    }

    @Test
    void failedElectionsDoNotMakeItStandBesideACaughtUpPeer() {
        observeLogs(NEWEST_ENTRY);
        guard.observeResponsivePeers(List.of(LIVE_PEER));

        for (int count = 0; count < 20; count++) {
            assertThatThrownBy(() -> guard.checkCandidacy(createVoteRequest(6, NEWEST_ENTRY)))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void catchUpTargetDoesNotMoveUnderLoad() {
        observeLogs(NEWEST_ENTRY);
        observeLogs(TermIndex.valueOf(5, 1000));

        assertThat(guard.isLogComplete(TermIndex.valueOf(4, 19))).isFalse();
        assertThat(guard.isLogComplete(NEWEST_ENTRY)).isTrue();
    }

    @Test
    void revokedBoundsCoverEachVoteAndAcknowledgedEntry() throws IOException {
        observeLogs(NEWEST_ENTRY);
        guard.checkLeader(6);
        checkAppendReply(TermIndex.valueOf(6, 21), AppendResult.SUCCESS);
        checkAppendReply(TermIndex.valueOf(6, 30), AppendResult.INCONSISTENCY);
        guard.checkVote(createVoteRequest(8, NEWEST_ENTRY));

        assertThat(guard.revokeBounds()).contains(new RecoveryGuard.Bounds(8, TermIndex.valueOf(6, 21)));

        assertThat(allowsVote(9, TermIndex.valueOf(8, 40))).isFalse();
        assertThatThrownBy(() -> checkAppendReply(TermIndex.valueOf(6, 22), AppendResult.SUCCESS))
                .isInstanceOf(IOException.class);
    }

    @Test
    void fenceEndsEarlierTermsAlsoForAnAppendThatHasBegun() throws IOException {
        observeLogs(NEWEST_ENTRY);
        guard.checkLeader(5);

        guard.raiseFenceTerm(7);

        assertThatThrownBy(() -> checkAppendReply(TermIndex.valueOf(5, 21), AppendResult.SUCCESS))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> guard.checkLeader(6)).isInstanceOf(IOException.class);
        assertThat(allowsVote(7, NEWEST_ENTRY)).isFalse();
        assertThat(guard.revokeBounds()).contains(new RecoveryGuard.Bounds(7, NEWEST_ENTRY));
    }

    @Test
    void guardThatHasHeardFromNoPeerPassesOnNoBounds() {
        assertThat(guard.revokeBounds()).isEmpty();
    }

    private void checkAppendReply(TermIndex entry, AppendResult result) throws IOException {
        guard.checkAppendReply(
                AppendEntriesRequestProto.newBuilder()
                        .addEntries(LogEntryProto.newBuilder()
                                .setTerm(entry.getTerm())
                                .setIndex(entry.getIndex()))
                        .build(),
                AppendEntriesReplyProto.newBuilder().setResult(result).build());
    }

    private void observeLogs(TermIndex newestEntry) {
        guard.deriveBounds(
                        List.of(
                                createLog(2, TermIndex.valueOf(2, 7)),
                                createLog(5, TermIndex.valueOf(3, 30)),
                                createLog(newestEntry.getTerm(), newestEntry)),
                        List.of())
                .ifPresent(guard::lowerBounds);
    }

    private static LogState createLog(long term, TermIndex lastEntry) {
        return LogState.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
    }

    private static RequestVoteRequestProto createVoteRequest(long term, TermIndex lastEntry) {
        return RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(lastEntry.toProto())
                .build();
    }

    private static RequestVoteRequestProto createRivalRequest(long term) {
        return createRivalRequest(term, 1);
    }

    private static RequestVoteRequestProto createRivalRequest(long term, int masterIndex) {
        return createVoteRequest(term, NEWEST_ENTRY).toBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftSettings.getPeerId(masterIndex).toByteString()))
                .build();
    }

    private boolean allowsVote(long term, TermIndex lastEntry) {
        try {
            guard.checkVote(createVoteRequest(term, lastEntry));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
