package io.roundpack.store.replicated;

/**
 * One master's own view of its replica.
 *
 * @param problem what needs attention, such as why the replica is recovering or has failed; empty if it is healthy
 * @param diskFull whether the disk has too little free space to store packs
 * @param fetchedPackCount the packs fetched from other masters since the start, for catch-up or repair
 */
public record ReplicaStatus(
        Role role,
        long term,
        long appliedIndex,
        long fetchedPackCount,
        long freeBytes,
        boolean diskFull,
        String problem) {
    /** The part that a master plays at present. */
    public enum Role {
        /** Its storage is unusable. It retries by itself. */
        FAILED,
        /** It has not yet shown that it holds the committed log and its blobs. */
        RECOVERING,
        FOLLOWER,
        LEADER,
        /** It is no member any more, and can be stopped. */
        REMOVED
    }
}
