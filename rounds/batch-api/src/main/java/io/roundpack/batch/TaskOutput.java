package io.roundpack.batch;

import com.google.protobuf.ByteString;
import java.time.Duration;

/**
 * The output of a complete attempt.
 *
 * @param result returned to the submitter as it is
 * @param summary reduced with the summaries of the other tasks; may be empty
 * @param referenceDuration the work done, in the unit of {@link Task#expectedDuration()}, or zero if unknown. A
 *     scheduler compares it with the run time to learn the speed of each worker.
 */
public record TaskOutput(ByteString result, ByteString summary, Duration referenceDuration) {
    public TaskOutput(ByteString result, ByteString summary) {
        this(result, summary, Duration.ZERO);
    }
}
