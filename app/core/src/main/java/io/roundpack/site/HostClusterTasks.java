package io.roundpack.site;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.RunDeletedException;
import io.roundpack.formats.output.SiteIndex;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a task for each cluster of a site, many at once. The first failure is thrown, but only after all tasks have ended. */
public final class HostClusterTasks {
    /** A task may wait for an unreachable cluster or for its search, so this far exceeds the cores. */
    public static final int MAX_THREAD_COUNT = 128;

    public interface ClusterTask<T> {
        T runTask(int cluster) throws IOException, InterruptedException;
    }

    private HostClusterTasks() {}

    /** An interrupt is passed on to the tasks. */
    @CanIgnoreReturnValue
    public static <T> List<T> runForEachCluster(SiteDirectory directory, ClusterTask<T> task) throws IOException {
        return runForEachCluster(directory, ClusterQueue.inIndexOrder(directory), task);
    }

    /** As {@link #runForEachCluster(SiteDirectory, ClusterTask)}, in the order of {@code queue}. The results are in that of the index. */
    static <T> List<T> runForEachCluster(SiteDirectory directory, ClusterQueue queue, ClusterTask<T> task)
            throws IOException {
        SiteIndex index = directory.getIndex();
        List<Callable<T>> tasks = queue.getOrder().stream()
                .<Callable<T>>map(cluster -> () -> {
                    queue.recordStart();
                    return task.runTask(cluster);
                })
                .toList();
        ExecutorService executor = Executors.newFixedThreadPool(queue.getMaxActiveCount());
        List<T> results = new ArrayList<>();
        try {
            NavigableMap<Integer, Future<T>> futures = new TreeMap<>();
            Streams.forEachPair(queue.getOrder().stream(), executor.invokeAll(tasks).stream(), futures::put);
            for (Future<T> future : futures.values()) {
                results.add(Uninterruptibles.getUninterruptibly(future));
            }
            return results;
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw wrapFailure(cause, describeFailure(index, results.size(), String.valueOf(cause.getMessage())));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The thread that waits for the clusters' runs was interrupted.");
        } finally {
            // The other tasks may still be writing.
            executor.shutdown();
            Uninterruptibles.awaitTerminationUninterruptibly(executor);
        }
    }

    static String describeFailure(SiteIndex index, int cluster, String cause) {
        return "Cluster " + quoteText(index.clusterNames().get(cluster)) + ": " + cause;
    }

    static IOException wrapFailure(Throwable cause, String message) {
        return cause instanceof RunDeletedException deletion
                ? new RunDeletedException(deletion, message)
                : new IOException(message, cause);
    }
}
