package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Wakes the calls that wait for a run to commit or stop. A waiting call holds no thread. */
final class RunWatches {
    private final ListMultimap<String, Watch> watches = ArrayListMultimap.create();

    /**
     * One waiting call.
     *
     * @param end completes when the call should respond
     * @param lingerMillis the time after a commit in which further changes join its response
     */
    record Watch(CompletableFuture<Boolean> end, long lingerMillis) {
        void signalCommit() {
            var unused = end.completeOnTimeout(true, lingerMillis, MILLISECONDS);
        }

        void signalStatusChange() {
            end.complete(true);
        }
    }

    /** Call it before reading the state that is waited on, so that no change is missed. */
    synchronized Watch addWatch(String runId, long timeoutMillis, long lingerMillis) {
        Watch watch = new Watch(new CompletableFuture<>(), lingerMillis);
        watches.put(runId, watch);
        var unused = watch.end()
                .completeOnTimeout(false, timeoutMillis, MILLISECONDS)
                .thenRun(() -> removeWatch(runId, watch));
        return watch;
    }

    void signalCommit(String runId) {
        listWatches(runId).forEach(Watch::signalCommit);
    }

    void signalStatusChange(String runId) {
        listWatches(runId).forEach(Watch::signalStatusChange);
    }

    synchronized void signalAllRuns() {
        List.copyOf(watches.values()).forEach(Watch::signalStatusChange);
    }

    private synchronized List<Watch> listWatches(String runId) {
        return List.copyOf(watches.get(runId));
    }

    private synchronized void removeWatch(String runId, Watch watch) {
        watches.remove(runId, watch);
    }
}
