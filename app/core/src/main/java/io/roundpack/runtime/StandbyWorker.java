package io.roundpack.runtime;

import io.roundpack.batch.cluster.local.WorkerJvm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The first local worker of a command, which starts and compiles the solver while the command still reads its options and
 * its input. See journal/hard-night-start.md.
 */
public final class StandbyWorker {
    private static final CompletableFuture<Optional<WorkerJvm>> NONE =
            CompletableFuture.completedFuture(Optional.empty());
    private static final AtomicReference<CompletableFuture<Optional<WorkerJvm>>> STANDBY = new AtomicReference<>(NONE);

    private StandbyWorker() {}

    /** Starts the worker for a run with {@code workerCount} slots, and returns at once. Call it at most once, and {@link #discardWorker} before the JVM exits. */
    public static void startWorker(int workerCount) {
        STANDBY.set(CompletableFuture.supplyAsync(() -> startJvm(workerCount), task -> new Thread(task).start()));
    }

    private static Optional<WorkerJvm> startJvm(int workerCount) {
        int slotCount = Math.min(workerCount, Runtime.getRuntime().availableProcessors());
        long heapBytes = WorkerJvm.countSlots(slotCount, WorkerHeap.MIN_BYTES_PER_SLOT) * WorkerHeap.MIN_BYTES_PER_SLOT;
        List<String> command = new ArrayList<>(LocalWorkerMain.createCommand(heapBytes));
        command.add(LocalWorkerMain.WARM_UP_ARGUMENT);
        try {
            return Optional.of(WorkerJvm.start(command, heapBytes));
        } catch (IOException e) {
            // The cluster starts its own workers, and reports the cause.
            return Optional.empty();
        }
    }

    /** Passes the worker, if there is one, to the first caller, who must end it. */
    public static CompletableFuture<Optional<WorkerJvm>> takeWorker() {
        return STANDBY.getAndSet(NONE);
    }

    /** Kills the worker unless it was taken. The JVM's exit would otherwise wait 300 ms for the thread that reaps it. */
    public static void discardWorker() {
        var unused = takeWorker().thenAccept(worker -> worker.ifPresent(WorkerJvm::killProcess));
    }
}
