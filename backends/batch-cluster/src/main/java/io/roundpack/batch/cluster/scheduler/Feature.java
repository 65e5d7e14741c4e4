package io.roundpack.batch.cluster.scheduler;

/** The switches of the scheduler. None changes the output of a complete job. */
public enum Feature {
    /** Duplicates an attempt as soon as another worker is predicted to finish its task clearly earlier. */
    SPECULATION,
    /** Gives the longest tasks to the fastest workers, and only short tasks to very slow ones. */
    SPEED_AWARE_DISPATCH,
    /** Stops attempts of owners above their fair share when another owner stays below its own. */
    PREEMPTION,
    /** Lowers the fair share of an owner that has used much worker time since it last made progress. */
    PROGRESS_PRIORITY,

    /** Sends a small shared input with a worker's first attempt, which saves the worker a call. */
    INLINE_INPUTS,

    /** Distributes large shared inputs along a tree of workers, not from the master to each worker. */
    PEER_INPUTS,
    /** Combines the summaries of a large job on the workers. */
    TREE_MERGE,
    /** Copies each uncombined summary to a second worker, so that losing one worker repeats no finished task. */
    SUMMARY_REPLICATION,
    /**
     * Completes every task twice, on different workers if there are two, and compares the checksums. This detects
     * nondeterministic task code and faulty hardware. Off by default because it halves the throughput; enable it to
     * qualify new task code, a new JDK or new machines. See journal/stragglers.md.
     */
    DUPLICATE_ATTEMPTS
}
