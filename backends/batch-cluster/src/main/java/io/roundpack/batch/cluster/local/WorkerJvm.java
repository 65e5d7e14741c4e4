package io.roundpack.batch.cluster.local;

import java.io.IOException;
import java.util.List;

/**
 * A worker JVM that waits for its configuration. It needs no master and no log file yet, so it can start long before the
 * {@link LocalCluster} that takes it over.
 */
public record WorkerJvm(Process process, long heapBytes) {
    private static final int MAX_SLOT_COUNT = 8;
    private static final long PREFERRED_HEAP_BYTES = 4L << 30;

    /** Runs {@code command}, which is like that of {@link LocalClusterOptions#workerCommand} for {@code heapBytes}. */
    public static WorkerJvm start(List<String> command, long heapBytes) throws IOException {
        return new WorkerJvm(
                new ProcessBuilder(command).redirectErrorStream(true).start(), heapBytes);
    }

    /** Returns the slots of one process. They share its start-up and its compiled code. See journal/local-pool.md. */
    public static int countSlots(int clusterSlotCount, long heapBytesPerSlot) {
        // A garbage collection stops all slots, and takes longer in a large heap.
        int maxSlotCount = Math.toIntExact(Math.min(MAX_SLOT_COUNT, PREFERRED_HEAP_BYTES / heapBytesPerSlot));
        return Math.min(clusterSlotCount, Math.max(MAX_SLOT_COUNT / 2, maxSlotCount));
    }

    /** Kills the process and waits for its exit. */
    public void killProcess() {
        awaitExit(process.destroyForcibly());
    }

    /** Ignores interrupts. {@link Process#onExit} would need a thread of the common pool, which the application may occupy. */
    static void awaitExit(Process process) {
        boolean isInterrupted = false;
        while (process.isAlive()) {
            try {
                process.waitFor();
            } catch (InterruptedException e) {
                isInterrupted = true;
            }
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
