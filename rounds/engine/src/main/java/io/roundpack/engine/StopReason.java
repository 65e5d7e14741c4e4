package io.roundpack.engine;

/** Why a driver stopped. */
public enum StopReason {
    /** The lower bound has reached the incumbent. */
    OPTIMAL,
    DEADLINE,
    /** The deadline passed and no task of the run ever completed, so the result is that of round 0. */
    DEADLINE_WITHOUT_SEARCH,
    MAX_ROUNDS,
    CANCELLED,
    /** Every task of several consecutive rounds failed. */
    TASKS_FAILED
}
