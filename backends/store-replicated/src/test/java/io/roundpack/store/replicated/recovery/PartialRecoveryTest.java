package io.roundpack.store.replicated.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.recovery.RecoveryGuard.Bounds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class PartialRecoveryTest {
    private static final long LATE_NANOS = PartialRecovery.FENCE_DELAY.toNanos() + 1;
    private static final LogState RESTARTED = LogState.newBuilder()
            .setTerm(5)
            .setLastEntryTerm(5)
            .setLastEntryIndex(10)
            .build();
    private static final LogState REPLACED =
            RESTARTED.toBuilder().setReplacedDisk(true).build();
    private static final LogState FOLLOWER =
            RESTARTED.toBuilder().setCaughtUp(true).build();
    private static final LogState LEADER =
            FOLLOWER.toBuilder().setLeaderTerm(5).setLastEntryIndex(12).build();

    private final PartialRecovery recovery = new PartialRecovery(/* startNanos= */ 0);

    @Test
    void leaderOfTheHighestTermGivesTheBoundsWithoutAFence() {
        assertThat(findBounds(LATE_NANOS, REPLACED, LEADER, FOLLOWER, FOLLOWER))
                .contains(new Bounds(5, TermIndex.valueOf(5, 12)));
        assertThat(recovery.getRequestedFenceTerm()).isZero();
    }

    @Test
    void needsAMajorityBesideTheDiskThatMayBeOld() {
        assertThat(findBounds(0, RESTARTED, LEADER, FOLLOWER)).isEmpty();
        assertThat(findBounds(0, REPLACED, LEADER, FOLLOWER, RESTARTED)).isEmpty();
        assertThat(findBounds(0, RESTARTED, LEADER, FOLLOWER, REPLACED)).isEmpty();
        assertThat(findBounds(0, RESTARTED, LEADER, FOLLOWER, RESTARTED)).isPresent();
    }

    @Test
    void twoOfFourMastersAreWitnesses() {
        assertThat(findBounds(4, List.of(REPLACED, LEADER, RESTARTED), true, 0)).isEmpty();
        assertThat(findBounds(4, List.of(REPLACED, LEADER, FOLLOWER), true, 0)).isPresent();
    }

    @Test
    void changeNeedsWitnessesAmongTheOldAndTheNewVoters() {
        List<Set<Integer>> voterSets = List.of(Set.of(0, 1, 2, 3), Set.of(0, 1, 2, 3, 4));
        Map<Integer, LogState> logByIndex = new HashMap<>(Map.of(0, RESTARTED, 1, LEADER, 2, FOLLOWER));
        assertThat(recovery.findBounds(voterSets, logByIndex, true, 0)).isEmpty();

        logByIndex.put(4, FOLLOWER);

        assertThat(recovery.findBounds(voterSets, logByIndex, true, 0)).isPresent();
    }

    @Test
    void followersOfAnAbsentLeaderBoundNothingUntilAllHaveFencedIt() {
        assertThat(findBounds(0, RESTARTED, FOLLOWER, FOLLOWER, FOLLOWER)).isEmpty();
        assertThat(recovery.getRequestedFenceTerm()).isZero();
        assertThat(findBounds(LATE_NANOS, RESTARTED, FOLLOWER, FOLLOWER, FOLLOWER))
                .isEmpty();
        assertThat(recovery.getRequestedFenceTerm()).isEqualTo(6);

        LogState fenced = FOLLOWER.toBuilder().setTerm(6).setFenceTerm(6).build();
        LogState longer = fenced.toBuilder().setLastEntryIndex(11).build();
        assertThat(findBounds(LATE_NANOS, RESTARTED, fenced, fenced, FOLLOWER)).isEmpty();
        assertThat(findBounds(LATE_NANOS, RESTARTED, fenced, fenced, longer))
                .contains(new Bounds(6, TermIndex.valueOf(5, 11)));
        assertThat(recovery.getRequestedFenceTerm()).isEqualTo(6);
    }

    @Test
    void preVoteShowsAnElectionInWhichThisMasterMayHaveVoted() {
        LogState preVoter = FOLLOWER.toBuilder().setRecordedTerm(6).build();

        assertThat(findBounds(LATE_NANOS, RESTARTED, LEADER, FOLLOWER, preVoter))
                .isEmpty();

        assertThat(recovery.getRequestedFenceTerm()).isEqualTo(7);
    }

    @Test
    void fencesAtOnceIfNoLeaderCanBeElectedAndNoProbeIsPending() {
        List<LogState> logs = List.of(RESTARTED, RESTARTED, FOLLOWER, FOLLOWER);
        assertThat(findBounds(5, logs, /* hasProbedAllPeers= */ false, LATE_NANOS))
                .isEmpty();
        assertThat(recovery.getRequestedFenceTerm()).isZero();

        assertThat(findBounds(5, logs, /* hasProbedAllPeers= */ true, 0)).isEmpty();

        assertThat(recovery.getRequestedFenceTerm()).isEqualTo(6);
    }

    private Optional<Bounds> findBounds(long nowNanos, LogState... logs) {
        return findBounds(5, List.of(logs), /* hasProbedAllPeers= */ true, nowNanos);
    }

    private Optional<Bounds> findBounds(
            int masterCount, List<LogState> logs, boolean hasProbedAllPeers, long nowNanos) {
        return recovery.findBounds(
                List.of(ContiguousSet.closedOpen(0, masterCount)),
                Maps.asMap(ContiguousSet.closedOpen(0, logs.size()), logs::get),
                hasProbedAllPeers,
                nowNanos);
    }
}
