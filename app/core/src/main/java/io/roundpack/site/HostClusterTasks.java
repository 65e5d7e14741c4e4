package io.roundpack.site;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.RunDeletedException;
import io.roundpack.formats.output.SiteIndex;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Runs a task for all clusters of a site at once. The first failure is thrown, but only after all tasks have ended. */
public final class HostClusterTasks {
    public interface ClusterTask<T> {
        T runTask(int cluster) throws IOException, InterruptedException;
    }

    private HostClusterTasks() {}

    /** An interrupt is passed on to the tasks. */
    @CanIgnoreReturnValue
    public static <T> List<T> runForEachCluster(SiteDirectory directory, ClusterTask<T> task) throws IOException {
        SiteIndex index = directory.getIndex();
        List<Callable<T>> tasks = IntStream.range(0, index.clusterNames().size())
                .<Callable<T>>mapToObj(cluster -> () -> task.runTask(cluster))
                .toList();
        ExecutorService executor = Executors.newCachedThreadPool();
        List<T> results = new ArrayList<>();
        try {
            List<Future<T>> futures = executor.invokeAll(tasks);
            for (Future<T> future : futures) {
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
