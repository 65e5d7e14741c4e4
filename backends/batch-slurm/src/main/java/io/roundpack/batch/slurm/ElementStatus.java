package io.roundpack.batch.slurm;

import java.util.Set;

/** An array element as squeue reports it. */
record ElementStatus(String state, String reason, int restartCount) {
    /** Slurm forgets a finished job after MinJobAge. */
    static final ElementStatus UNLISTED = new ElementStatus("UNLISTED", "finished or requeued", 0);

    /** The final, held and suspended states in squeue's manual. A state that a later Slurm adds counts as active. */
    private static final Set<String> INACTIVE_STATES = Set.of(
            "BOOT_FAIL",
            "CANCELLED",
            "COMPLETED",
            "COMPLETING",
            "DEADLINE",
            "FAILED",
            "NODE_FAIL",
            "OUT_OF_MEMORY",
            "PREEMPTED",
            "REQUEUED",
            "REQUEUE_FED",
            "REQUEUE_HOLD",
            "RESV_DEL_HOLD",
            "REVOKED",
            "SPECIAL_EXIT",
            "STAGE_OUT",
            "STOPPED",
            "SUSPENDED",
            "TIMEOUT",
            UNLISTED.state);

    /**
     * Returns whether the element runs or waits for its first start. A requeued one waits for cred_expire, 120 s by
     * default, so a replacement starts sooner.
     */
    boolean isActive() {
        return state.equals("PENDING") ? restartCount == 0 : !INACTIVE_STATES.contains(state);
    }

    boolean hasFailed() {
        return state.equals("FAILED") || state.equals("OUT_OF_MEMORY");
    }

    boolean isPreempted() {
        return state.equals("PREEMPTED") || state.equals("SUSPENDED");
    }

    @Override
    public String toString() {
        return state + " (" + reason + ")";
    }
}
