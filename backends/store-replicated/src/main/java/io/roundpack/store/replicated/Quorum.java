package io.roundpack.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.Set;

/**
 * Every number that follows from the size of a cluster. docs/design/replication.md has the argument for each size.
 */
public record Quorum(int masterCount) {
    private static final Set<Integer> MASTER_COUNTS = Set.of(1, 3, 5);
    public static final int MAX_MASTER_COUNT = Collections.max(MASTER_COUNTS);
    /** The sizes with which a cluster is created, for messages. A change of the members passes through the others. */
    public static final String MASTER_COUNTS_TEXT = "1, 3 or 5";

    public Quorum {
        checkArgument(masterCount >= 1, "masterCount (%s) must be positive", masterCount);
    }

    public static boolean isSupported(int masterCount) {
        return MASTER_COUNTS.contains(masterCount);
    }

    public static boolean includesMajority(Set<Integer> indexes, Set<Integer> voters) {
        return new Quorum(voters.size())
                .isMajority(Sets.intersection(voters, indexes).size());
    }

    /** Returns the number of masters that an election, a commit, a pack and a read each need. */
    public int getMajority() {
        return masterCount / 2 + 1;
    }

    /** Such a set shares a master with every quorum, also while one master is excluded. */
    public boolean isMajority(long count) {
        return count >= getMajority();
    }

    public int getPeerCount() {
        return masterCount - 1;
    }

    /** Returns the number of other masters that form a majority with this one. */
    public int getRequiredPeerCount() {
        return getMajority() - 1;
    }

    /** Returns the size of the smallest set that shares a master with every majority. */
    public int getWitnessCount() {
        return masterCount - getMajority() + 1;
    }

    /** Like {@link #isMajority}, but one of two masters has only one peer. */
    public boolean isMajorityOrAllPeers(long peerCount) {
        return isMajority(peerCount) || (peerCount > 0 && peerCount == getPeerCount());
    }

    /**
     * Returns whether the other masters still include the witnesses if one of them is absent. A master can then restart without
     * that one ({@code PartialRecovery}). One of three must be excluded first ({@code MasterExclusion}).
     */
    public boolean allowsPartialRecovery() {
        return getPeerCount() - 1 >= getWitnessCount();
    }

    /** Returns whether a starting master and another may both have lost their disks ({@code ProbeRounds}). */
    public boolean toleratesSeveralLostDisks() {
        return masterCount - getMajority() > 1;
    }

    /** Returns the size of the smallest Raft configuration that a cluster of this size can have. */
    public int getMinMemberCount() {
        return allowsPartialRecovery() ? masterCount : getMajority();
    }
}
