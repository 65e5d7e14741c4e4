package io.roundpack.batch;

import com.google.protobuf.ByteString;
import java.time.Duration;

/**
 * One task, identified by its index in {@link Job#tasks()}.
 *
 * @param expectedDuration the duration on a reference core if the task uses its whole budget; guides only scheduling
 */
public record Task(ByteString input, Duration expectedDuration) {}
