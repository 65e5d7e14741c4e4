package io.roundpack.runtime;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.util.List;

/**
 * Runs the tasks of a worker that solves sample nights until its first task arrives. On one core, the JIT compiler
 * otherwise takes more time than the first tasks do. See journal/cold-workers.md.
 */
public final class IdleWarmUp implements TaskFunction {
    private final TaskFunction function;
    private final Thread warmUpThread;

    IdleWarmUp(TaskFunction function, Thread warmUpThread) {
        this.function = function;
        this.warmUpThread = warmUpThread;
    }

    /** Starts the warm-up, and returns the function that the worker must use in place of {@code function}. */
    public static TaskFunction start(TaskFunction function) {
        return new IdleWarmUp(function, WarmUp.startNights());
    }

    @Override
    public String getCodeVersion() {
        return function.getCodeVersion();
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
        warmUpThread.interrupt();
        return function.runTask(input, sharedInputs);
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs)
            throws IOException, InterruptedException {
        return function.combineSummaries(input, summaries, sharedInputs);
    }
}
