package io.roundpack.execution;

import io.roundpack.api.Backend;
import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.LocalClusterOptions;
import io.roundpack.batch.cluster.local.MachineCapacity;
import io.roundpack.output.OutputDirectory;
import io.roundpack.runtime.LocalWorkerMain;
import io.roundpack.runtime.StandbyWorker;
import io.roundpack.runtime.WorkerHeap;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The worker processes of one run, or of all runs of a site, which the scheduler then shares fairly between them. */
public final class LocalWorkers implements AutoCloseable {
    /** The first round of a small run has this many tasks. */
    private static final int FIRST_TASK_COUNT = 2;
    /** Further runs are small, and end before their budget. */
    private static final int MAX_SHARING_RUN_COUNT = 64;

    private final Path outputDirectory;
    private int maxVmCount;
    private int runCount;
    private long totalVmCount;
    private @Nullable LocalCluster cluster;

    /** The workers log to {@code outputDirectory}. */
    public LocalWorkers(Path outputDirectory) {
        this.outputDirectory = outputDirectory;
    }

    /** Records a run of a site with {@code vmCount} VMs. */
    synchronized void addRun(int vmCount) {
        reserveHeap(vmCount);
        runCount++;
        totalVmCount += vmCount;
    }

    /** Returns the factor, at least 1, by which the first rounds of the other runs delay that of a run with {@code vmCount} VMs. */
    synchronized double computeSharingFactor(int vmCount, int slotCount) {
        double sharingRunCount =
                Math.min(Math.min(runCount, MAX_SHARING_RUN_COUNT), (double) totalVmCount / Math.max(1, vmCount));
        return Math.max(1, sharingRunCount * Math.min(FIRST_TASK_COUNT, slotCount) / slotCount);
    }

    /** Sizes the heaps for a run with {@code vmCount} VMs. It has no effect once the workers have started. */
    synchronized void reserveHeap(int vmCount) {
        maxVmCount = Math.max(maxVmCount, vmCount);
    }

    /** Creates the cluster on the first call, and returns the same one on later calls. */
    synchronized LocalCluster getCluster(Backend.Local local, int slotCount) throws IOException {
        if (cluster == null) {
            LocalClusterOptions options = new LocalClusterOptions(
                    LocalWorkerMain::createCommand,
                    slotCount,
                    WorkerHeap.computeBytesPerSlot(maxVmCount),
                    MachineCapacity.getTotalHeapBytes(),
                    OutputDirectory.getLogDirectory(outputDirectory).resolve("workers.log"));
            cluster = LocalCluster.create(options, local.scheduler(), StandbyWorker.takeWorker());
        }
        return cluster;
    }

    @Override
    public synchronized void close() {
        if (cluster != null) {
            cluster.close();
        }
    }
}
