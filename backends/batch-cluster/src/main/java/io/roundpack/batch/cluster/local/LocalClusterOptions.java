package io.roundpack.batch.cluster.local;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The configuration of a local cluster.
 *
 * @param workerCommand runs a JVM with the given heap size in bytes, whose main method calls {@link
 *     LocalWorkerProcess#runWorker}. It should include -XX:+ExitOnOutOfMemoryError.
 * @param maxWorkerCount the most slots to start; the cores and {@code totalHeapBytes} may allow fewer
 * @param heapBytesPerSlot the initial size, which doubles when a worker runs out of heap
 * @param totalHeapBytes the limit on all heaps together
 * @param logFile receives the standard output and standard error of all worker processes
 */
public record LocalClusterOptions(
        LongFunction<List<String>> workerCommand,
        int maxWorkerCount,
        long heapBytesPerSlot,
        long totalHeapBytes,
        Path logFile) {
    public LocalClusterOptions {
        checkArgument(maxWorkerCount >= 1, "maxWorkerCount (%s) must be at least 1.", maxWorkerCount);
    }
}
