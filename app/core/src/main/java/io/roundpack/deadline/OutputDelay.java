package io.roundpack.deadline;

import java.time.Duration;
import java.util.Optional;

/**
 * What the disk and the other runs of this process add to the output of a run.
 *
 * @param estimatedTime all of that, for a run that stages no result
 * @param writeTime the writes of the formatted files, those of the run's site included
 * @param otherOutputTime the outputs that no staging of the run or its site measures
 */
public record OutputDelay(Duration estimatedTime, Duration writeTime, Duration otherOutputTime, boolean allowsStaging) {
    /** Returns nothing if the run keeps {@code estimated}, which includes {@link #estimatedTime}, and stages no result. */
    public Optional<StagingSchedule> createSchedule(RunDeadlines estimated) {
        return allowsStaging ? StagingSchedule.create(estimated, writeTime, otherOutputTime) : Optional.empty();
    }
}
