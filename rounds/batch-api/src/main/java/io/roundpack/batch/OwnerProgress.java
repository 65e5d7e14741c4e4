package io.roundpack.batch;

import java.time.Duration;

/**
 * What the owner of a job has done before it. It guides only scheduling.
 *
 * @param totalWork the worker time that the owner has used
 * @param stalledWork the part of {@code totalWork} since it last made progress
 * @param lacksResult whether the owner has no usable result until this job has run
 * @param waitTime how long the owner has waited to submit this job
 */
public record OwnerProgress(Duration totalWork, Duration stalledWork, boolean lacksResult, Duration waitTime) {
    /** That of a new owner whose job is optional. */
    public static final OwnerProgress NONE = new OwnerProgress(Duration.ZERO, Duration.ZERO, false);

    /** That of an owner whose earlier work, if any, is of no use without this job. */
    public static final OwnerProgress WITHOUT_RESULT = new OwnerProgress(Duration.ZERO, Duration.ZERO, true);

    public OwnerProgress(Duration totalWork, Duration stalledWork, boolean lacksResult) {
        this(totalWork, stalledWork, lacksResult, Duration.ZERO);
    }

    public OwnerProgress withWaitTime(Duration newWaitTime) {
        return new OwnerProgress(totalWork, stalledWork, lacksResult, newWaitTime);
    }
}
