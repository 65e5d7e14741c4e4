package io.roundpack.runtime;

import com.google.common.base.Suppliers;
import io.roundpack.model.Workload;
import io.roundpack.store.ComputePool;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Overlaps the independent steps at the start and the end of a large run, which would leave all other cores idle for seconds. The
 * steps of a small run stay on the caller's thread, because a client has many such runs at once.
 */
public final class ParallelSteps {
    private static final int MIN_VM_COUNT = 5000;

    private ParallelSteps() {}

    public static boolean isLarge(Workload workload) {
        return workload.getVms().size() >= MIN_VM_COUNT;
    }

    /** Returns a supplier that waits for the result of {@code step}, or computes it, and rethrows its exception. */
    public static <T> Supplier<T> startStep(Workload workload, Supplier<T> step) {
        return isLarge(workload) ? ComputePool.startTask(step) : Suppliers.memoize(step::get);
    }

    /** Runs {@code steps}, and throws the exception of the first one in that order that fails. */
    public static void runSteps(Workload workload, Runnable... steps) {
        List<Supplier<Runnable>> results = Arrays.stream(steps)
                .map(step -> startStep(workload, () -> {
                    step.run();
                    return step;
                }))
                .toList();
        for (Supplier<Runnable> result : results) {
            var unused = result.get();
        }
    }
}
