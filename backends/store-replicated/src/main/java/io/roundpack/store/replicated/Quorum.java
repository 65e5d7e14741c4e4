package io.roundpack.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.Set;

/**
 * Every number that follows from the size of a cluster. docs/durability.md has the argument for each size.
 */
public record Quorum(int masterCount) {
    private static final Set<Integer> MASTER_COUNTS = Set.of(1, 3, 5);
    static final int MAX_MASTER_COUNT = Collections.max(MASTER_COUNTS);
    /** The supported sizes, for messages. */
    public static final String MASTER_COUNTS_TEXT = "1, 3 or 5";

    public Quorum {
        checkArgument(isSupported(masterCount), "masterCount (%s) must be %s", masterCount, MASTER_COUNTS_TEXT);
    }

    public static boolean isSupported(int masterCount) {
        return MASTER_COUNTS.contains(masterCount);
    }

    /** Returns the number of masters that an election, a commit, a pack and a read each need. */
    int getMajority() {
        return masterCount / 2 + 1;
    }

    /** Such a set shares a master with every quorum, also while one master is excluded. */
    boolean isMajority(long count) {
        return count >= getMajority();
    }

    int getPeerCount() {
        return masterCount - 1;
    }

    /** Returns the number of other masters that form a majority with this one. */
    int getRequiredPeerCount() {
        return getMajority() - 1;
    }

    /**
     * Returns whether the other masters are still a majority if one of them is absent. A master can then restart without
     * that one ({@link PartialRecovery}). Otherwise the absent one must be excluded first ({@link Membership}).
     */
    boolean allowsPartialRecovery() {
        return isMajority(getPeerCount() - 1);
    }

    /** Returns whether a starting master and another may both have lost their disks ({@link ProbeRounds}). */
    boolean toleratesSeveralLostDisks() {
        return masterCount - getMajority() > 1;
    }

    /** Returns the size of the smallest Raft configuration that the cluster can have. */
    int getMinMemberCount() {
        return allowsPartialRecovery() ? masterCount : getMajority();
    }
}
