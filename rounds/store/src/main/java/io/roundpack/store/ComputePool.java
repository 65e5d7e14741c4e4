package io.roundpack.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The threads that encode, merge and audit the records of all runs. The common pool is not used, because an application's
 * tasks may occupy it while they wait for a run.
 */
public final class ComputePool {
    private static final ForkJoinPool POOL = new ForkJoinPool();

    /** On a busy machine, the two thread switches take longer than the few records of a small run. */
    private static final int MIN_PARALLEL_COUNT = 3;

    private ComputePool() {}

    /** Applies {@code function} to {@code elements} in parallel, unless they are few, and returns the results in order. */
    public static <T, R> List<R> mapElements(List<T> elements, Function<T, R> function) {
        Stream<R> results = elements.stream().map(function);
        return elements.size() < MIN_PARALLEL_COUNT ? results.toList() : collectInParallel(results);
    }

    /** As {@link #startTask(Supplier)}, but the caller of the supplier runs a task on few elements itself. */
    public static <T> Supplier<T> startTask(int elementCount, Supplier<T> task) {
        return elementCount < MIN_PARALLEL_COUNT ? task : startTask(task);
    }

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
