package io.roundpack.batch.slurm;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An array element as squeue reports it. */
record ElementStatus(String state, String reason, String partitions, int restartCount, String nodes) {
    /** Slurm forgets a finished job after MinJobAge. */
    static final ElementStatus UNLISTED = new ElementStatus("UNLISTED", "finished or requeued", "", 0, "");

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

    private static final Set<String> WAITING_STATES =
            Set.of("REQUEUED", "REQUEUE_FED", "REQUEUE_HOLD", "RESV_DEL_HOLD", "STOPPED", "SUSPENDED");
    private static final Set<String> INTERRUPTED_STATES = Set.of("BOOT_FAIL", "NODE_FAIL", "PREEMPTED");

    /** As in JobHeldAdmin and "launch failed requeued held". */
    private static final Pattern HELD_REASON = Pattern.compile("[Hh]eld");

    private static final Pattern TIME_LIMIT_REASON =
            Pattern.compile("PartitionTimeLimit|\\w+MaxWallDurationPerJobLimit");

    /** What squeue prints for AccountNotAllowed and QOSNotAllowed. The group is the partition. */
    private static final Pattern ACCESS_REASON = Pattern.compile(".* use this partition(?: \\((\\S+) .*)?");

    /** The reasons that last as long as the cluster's configuration, whatever other jobs do. */
    private static final Pattern PERMANENT_REASON = Pattern.compile(TIME_LIMIT_REASON + "|" + ACCESS_REASON
            + "|AccountNotAllowed|QOSNotAllowed|InvalidQOS|DependencyNeverSatisfied|PartitionNodeLimit|MaxMemPerLimit"
            + "|QOSMin\\w+|(Assoc|QOS)Max\\w+Per(Job|Node)\\w*");

    /** Until Slurm's next scheduling pass, PartitionConfig stands for any limit, or for a partition that is down. */
    boolean hasUnspecificReason() {
        return state.equals("PENDING") && reason.equals("PartitionConfig");
    }

    boolean mayExceedMaxTime() {
        return hasUnspecificReason()
                || (state.equals("PENDING") && TIME_LIMIT_REASON.matcher(reason).matches());
    }

    /** With several partitions, the reason may hold for only one of them. */
    boolean canNeverStart() {
        return state.equals("PENDING")
                && !partitions.contains(",")
                && PERMANENT_REASON.matcher(reason).matches();
    }

    /** If one of several partitions refuses the account or the QOS, returns the others, comma-separated. */
    Optional<String> findOtherPartitions() {
        Matcher access = ACCESS_REASON.matcher(reason);
        List<String> others = new ArrayList<>(Splitter.on(',').splitToList(partitions));
        return state.equals("PENDING") && access.matches() && others.remove(access.group(1)) && !others.isEmpty()
                ? Optional.of(String.join(",", others))
                : Optional.empty();
    }

    /**
     * Returns whether the element runs or waits for its first start. A requeued one waits for cred_expire, 120 s by
     * default, so a replacement starts sooner.
     */
    boolean isActive() {
        return state.equals("PENDING") ? restartCount == 0 : !INACTIVE_STATES.contains(state);
    }

    /** Returns whether Slurm has suspended or requeued the element, which then continues without an operator's release. */
    boolean awaitsContinuation() {
        return isWaiting()
                && !state.endsWith("_HOLD")
                && !HELD_REASON.matcher(reason).find();
    }

    private boolean isWaiting() {
        return state.equals("PENDING") ? restartCount > 0 : WAITING_STATES.contains(state);
    }

    /** Returns whether the cluster, and not the element's own fault or a user, has kept it from running. */
    boolean isInterrupted() {
        return isWaiting() || INTERRUPTED_STATES.contains(state);
    }

    boolean hasFailed() {
        return state.equals("FAILED") || state.equals("OUT_OF_MEMORY");
    }

    boolean hasTimedOut() {
        return state.equals("TIMEOUT");
    }

    boolean isPreempted() {
        return state.equals("PREEMPTED") || state.equals("SUSPENDED");
    }

    @Override
    public String toString() {
        return state + " (" + reason + ")";
    }
}
