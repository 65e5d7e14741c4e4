package io.roundpack.batch;

import com.google.protobuf.ByteString;
import java.time.Duration;

/**
 * One task, identified by its index in {@link Job#tasks()}.
 *
 * @param expectedDuration the duration on a reference core if the task uses its whole budget; guides only scheduling
 * @param isStandalone whether the task reads none of the job's shared inputs, so that its worker need not fetch them
 */
public record Task(ByteString input, Duration expectedDuration, boolean isStandalone) {
    public Task(ByteString input, Duration expectedDuration) {
        this(input, expectedDuration, false);
    }
}
