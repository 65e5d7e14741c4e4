package io.roundpack.system.faults;

/** A step of a round at which a {@link FaultyNode} can hold a thread, so that a fault lands exactly there. */
enum Phase {
    PLAN,
    /** On a worker, after a task has produced its output. */
    MAP,
    /** On a worker, before it combines the summaries of other tasks. Only rounds with many tasks have this step. */
    COMBINE,
    MERGE,
    BLOBS_BEFORE_WRITE,
    BLOBS_DURABLE,
    COMMIT_BEFORE_PUBLISH,
    COMMIT_DURABLE
}
