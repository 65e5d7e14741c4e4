package io.roundpack.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The threads that encode, merge and audit the records of all runs. The common pool is not used, because an application's
 * tasks may occupy it while they wait for a run.
 */
public final class ComputePool {
    private static final ForkJoinPool POOL = new ForkJoinPool();

    private ComputePool() {}

    /** Evaluates {@code stream} in parallel, and returns its elements in order. */
    public static <T> List<T> collectInParallel(Stream<T> stream) {
        // A parallel stream forks into the pool of the thread that evaluates it.
        Supplier<List<T>> task = () -> stream.parallel().toList();
        return ForkJoinTask.getPool() == POOL ? task.get() : startTask(task).get();
    }

    /** Starts {@code task}. The returned supplier waits for its result, and rethrows its exception. */
    public static <T> Supplier<T> startTask(Supplier<T> task) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(task, POOL);
        return () -> {
            try {
                return result.join();
            } catch (CompletionException e) {
                Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
                throw e;
            }
        };
    }
}
