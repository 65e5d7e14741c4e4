package io.roundpack.batch;

import com.google.protobuf.ByteString;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.util.List;

/**
 * The code that workers run. Both operations are pure functions of their arguments, so complete attempts are
 * byte-identical. One instance serves all slots of a worker concurrently and may cache values derived from immutable
 * inputs. An attempt is cancelled by interrupting its thread, and must then throw promptly.
 */
public interface TaskFunction {
    /** Returns a string that changes whenever an output could change. A job runs only on workers of its version. */
    String getCodeVersion();

    /** Runs one task. {@code sharedInputs} reads {@link Job#sharedInputs()}. */
    TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException;

    /**
     * Reduces two or more non-empty summaries, in task order, to one. The reduction need not be associative.
     *
     * @param input {@link Job#combineInput()}
     */
    ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs)
            throws IOException, InterruptedException;
}
