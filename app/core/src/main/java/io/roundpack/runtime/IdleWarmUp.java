package io.roundpack.runtime;

import com.google.protobuf.ByteString;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.BlobReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The task code of a cluster's worker, which compiles the solver until its first task. See journal/cold-start.md. */
public final class IdleWarmUp implements TaskFunction {
    /** Leaves a small machine's cores to the start of its nodes. */
    private static final Duration DELAY = Duration.ofSeconds(WarmUp.HAS_SPARE_CORES ? 0 : 5);

    private final TaskFunction function;
    private final Thread thread;

    public IdleWarmUp(TaskFunction function) {
        this.function = function;
        thread = WarmUp.startThread("idle", () -> {
            Thread.sleep(DELAY.toMillis());
            SolverWarmUp.searchLocally(SolverWarmUp.createRoot());
            SolverWarmUp.proveBound(SolverWarmUp.createRoot());
            SolverWarmUp.searchMoves();
        });
    }

    @Override
    public String getCodeVersion() {
        return function.getCodeVersion();
    }

    @Override
    public TaskOutput runTask(ByteString input, BlobReader sharedInputs) throws IOException, InterruptedException {
        thread.interrupt();
        return function.runTask(input, sharedInputs);
    }

    @Override
    public ByteString combineSummaries(ByteString input, List<ByteString> summaries, BlobReader sharedInputs)
            throws IOException, InterruptedException {
        return function.combineSummaries(input, summaries, sharedInputs);
    }
}
