package io.roundpack.store.replicated.membership;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.concurrent.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A {@link MemberList} as one master sees it. Immutable.
 *
 * @param ownIndex {@link #NO_INDEX} if this master is no member, and so has no peers
 * @param peers the other members that are, or may be, in the Raft configuration
 * @param learners the remaining other members
 * @param voterSets the voters before and after a change, or the one set if there is none. A decision needs a majority of each
 * @param generation changes when this master must restart its log, and recover as if its disk were old
 */
public record MemberView(
        MemberList list,
        int ownIndex,
        List<Peer> peers,
        List<Peer> learners,
        List<Set<Integer>> voterSets,
        long generation) {
    public static final int NO_INDEX = -1;

    /** A learner cannot know that its list is current, so it counts itself as joining. */
    public MemberView(MemberList list, int ownIndex, List<Peer> peers, List<Peer> learners, long generation) {
        this(list, ownIndex, List.copyOf(peers), List.copyOf(learners), listVoterSets(list, ownIndex), generation);
    }

    public boolean isMember() {
        return ownIndex != NO_INDEX;
    }

    /** Returns whether this master is the only voter. */
    public boolean isAlone() {
        return voterSets.equals(List.of(Set.of(ownIndex)));
    }

    /** Returns whether this master is the only voter before or after the change in progress. */
    public boolean mayBeAlone() {
        return voterSets.contains(Set.of(ownIndex));
    }

    public Set<Integer> getAllVoters() {
        return ImmutableSet.copyOf(voterSets.stream().flatMap(Set::stream).iterator());
    }

    /** Returns the counts for all voters together. A commit, a pack, a read and a recovery use {@link #voterSets} instead. */
    public Quorum getQuorum() {
        return new Quorum(Math.max(1, getAllVoters().size()));
    }

    public Optional<Peer> findPeer(int index) {
        return listAllPeers().stream()
                .filter(peer -> peer.getMasterIndex() == index)
                .findFirst();
    }

    List<Peer> listAllPeers() {
        return Stream.concat(peers.stream(), learners.stream()).toList();
    }

    /** Returns whether this master and {@code selectedPeers} are a majority of each set of voters. */
    public boolean formsMajorityWith(Iterable<Peer> selectedPeers) {
        Set<Integer> indexes = Sets.newHashSet(ownIndex);
        selectedPeers.forEach(peer -> indexes.add(peer.getMasterIndex()));
        return voterSets.stream().allMatch(voters -> Quorum.includesMajority(indexes, voters));
    }

    /** Completes with true once {@link #formsMajorityWith} holds for the true results, and with false once it cannot. */
    public CompletableFuture<Boolean> combineResults(Map<Peer, CompletableFuture<Boolean>> resultByPeer) {
        List<CompletableFuture<Boolean>> majorities = new ArrayList<>();
        for (Set<Integer> voters : voterSets) {
            majorities.add(Waiting.combineResults(
                    List.copyOf(Maps.filterKeys(resultByPeer, peer -> voters.contains(peer.getMasterIndex()))
                            .values()),
                    new Quorum(voters.size()).getMajority() - (voters.contains(ownIndex) ? 1 : 0)));
        }
        return Waiting.combineResults(majorities, majorities.size());
    }

    private static List<Set<Integer>> listVoterSets(MemberList list, int ownIndex) {
        Set<Integer> oldVoters = list.getOldVoters();
        Set<Integer> newVoters = list.getNewVoters();
        Stream.Builder<Set<Integer>> sets =
                Stream.<Set<Integer>>builder().add(oldVoters).add(newVoters);
        if (ownIndex != NO_INDEX && !oldVoters.contains(ownIndex)) {
            sets.add(Sets.union(newVoters, Set.of(ownIndex)).immutableCopy());
        }
        return sets.build().distinct().toList();
    }
}
