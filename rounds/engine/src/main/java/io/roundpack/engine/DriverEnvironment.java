package io.roundpack.engine;

import com.google.common.base.Ticker;
import io.roundpack.store.RunStore;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * What the driver of one run uses.
 *
 * @param runId the owner of the run's jobs
 * @param workerCount returns how many tasks the backend can run at once
 * @param function the same function as the workers run
 * @param commitExecutor may start a commit's write. The driver runs a write that has not started when it needs it
 */
public record DriverEnvironment(
        String runId,
        RunStore store,
        IntSupplier workerCount,
        SearchTaskFunction function,
        Ticker ticker,
        Executor commitExecutor) {}
