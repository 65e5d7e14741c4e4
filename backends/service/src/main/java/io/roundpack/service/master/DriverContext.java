package io.roundpack.service.master;

import com.google.common.base.Ticker;
import io.roundpack.engine.SearchTaskFunction;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * What the drivers of one master share. With a virtual clock and executor, they all run on one thread.
 *
 * @param executor runs an action after a delay, on a bounded number of threads and in the order of their due times
 * @param random the thread-safe source of the jitter of retries
 */
record DriverContext(
        DriverHost host,
        SearchTaskFunction function,
        TrialProcess trial,
        HeapAccounts heapAccounts,
        StepPermits stepPermits,
        Ticker ticker,
        BiConsumer<Duration, Runnable> executor,
        RandomGenerator random) {}
