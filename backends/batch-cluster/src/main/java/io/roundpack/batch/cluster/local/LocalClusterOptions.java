package io.roundpack.batch.cluster.local;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;

/**
 * The configuration of a local cluster.
 *
 * @param workerMainClass a class on this JVM's class path whose main method calls {@link LocalWorkerProcess#runWorker}
 * @param jvmOptions additional options for the worker JVMs
 * @param maxWorkerCount the most slots to start; the cores and the memory of this machine may allow fewer
 * @param logFile receives the standard output and standard error of all worker processes
 */
public record LocalClusterOptions(
        Class<?> workerMainClass, List<String> jvmOptions, int maxWorkerCount, long heapBytesPerSlot, Path logFile) {
    public LocalClusterOptions {
        jvmOptions = List.copyOf(jvmOptions);
        checkArgument(maxWorkerCount >= 1, "maxWorkerCount (%s) must be at least 1.", maxWorkerCount);
    }
}
