package io.roundpack.batch.cluster.local;

import java.io.IOException;
import java.util.List;

/**
 * A worker JVM that waits for its configuration. It needs no master and no log file yet, so it can start long before the
 * {@link LocalCluster} that takes it over.
 */
public record WorkerJvm(Process process, long heapBytes) {
    /** Runs {@code command}, which is like that of {@link LocalClusterOptions#workerCommand} for {@code heapBytes}. */
    public static WorkerJvm start(List<String> command, long heapBytes) throws IOException {
        return new WorkerJvm(
                new ProcessBuilder(command).redirectErrorStream(true).start(), heapBytes);
    }

    /** Returns the slots of one process: half of all at most, so that the loss of a process does not stop all work. */
    public static int countSlots(int clusterSlotCount) {
        // The slots of a process share its start-up, compiled code and cached inputs. See journal/local-pool.md.
        return Math.min(4, (clusterSlotCount + 1) / 2);
    }

    /** Kills the process and waits for its exit. */
    public void killProcess() {
        process.destroyForcibly().onExit().join();
    }
}
