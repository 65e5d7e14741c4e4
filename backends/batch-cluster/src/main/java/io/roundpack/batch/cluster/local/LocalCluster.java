package io.roundpack.batch.cluster.local;

import static java.util.stream.Collectors.toSet;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import io.grpc.Server;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.batch.cluster.protocol.LocalWorkerConfiguration;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A master in this process, with worker processes on this machine that start when a job needs them. */
public final class LocalCluster implements BatchBackend, AutoCloseable {
    static final HostAndPort ANY_LOOPBACK_PORT = HostAndPort.fromParts("127.0.0.1", 0);

    private static final Logger LOGGER = LoggerFactory.getLogger(LocalCluster.class);
    private static final int INITIAL_SLOT_COUNT = 4;
    private static final long SUPERVISION_INTERVAL_MILLIS = 100;
    /** The rest is for this process, for the workers' memory outside their heaps, and for the operating system. */
    private static final double MAX_HEAP_FRACTION_OF_MEMORY = 0.6;

    private final ScheduledExecutorService supervisor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("local-cluster")
                    .setDaemon(true)
                    .build());
    private final int slotCount;
    private final WorkerProcessPool pool;
    private final BatchMaster master;
    private final Future<?> supervision;
    /** Accessed only by the {@link #supervisor} thread. */
    private @Nullable Server server;

    private LocalCluster(int slotCount, WorkerProcessPool pool, SchedulerOptions schedulerOptions) {
        this.slotCount = slotCount;
        this.pool = pool;
        // Loopback has no link to relieve, so the submitter combines all summaries.
        master = new BatchMaster(schedulerOptions.withFeature(Feature.TREE_MERGE, false));
        // Not on the caller's thread: starting a process blocks if the child is stopped before its exec.
        supervisor.execute(this::superviseProcesses);
        supervisor.execute(this::startServer);
        supervision = supervisor.scheduleWithFixedDelay(
                this::superviseProcesses,
                SUPERVISION_INTERVAL_MILLIS,
                SUPERVISION_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Returns at once. The server and the first worker process start while the caller prepares its first job. */
    public static LocalCluster start(LocalClusterOptions options, SchedulerOptions schedulerOptions)
            throws IOException {
        AtomicFiles.createFile(options.logFile(), ByteString.EMPTY);
        int slotCount = computeSlotCount(options);
        WorkerProcessPool pool = new WorkerProcessPool(options, slotCount);
        pool.requireSlots(INITIAL_SLOT_COUNT);
        return new LocalCluster(slotCount, pool, schedulerOptions);
    }

    private static int computeSlotCount(LocalClusterOptions options) {
        long memoryBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        int memoryLimit =
                (int) (MAX_HEAP_FRACTION_OF_MEMORY * (double) memoryBytes / (double) options.heapBytesPerSlot());
        int coreLimit = Runtime.getRuntime().availableProcessors();
        return Math.max(1, Math.min(options.maxWorkerCount(), Math.min(coreLimit, memoryLimit)));
    }

    private void startServer() {
        Credentials credentials = Credentials.createEphemeral();
        try {
            server = Rpc.startServer(ANY_LOOPBACK_PORT, credentials, master.getServices());
        } catch (IOException e) {
            LOGGER.error("Cannot listen on {}", ANY_LOOPBACK_PORT, e);
            master.close();
            return;
        }
        pool.setMasterConfiguration(LocalWorkerConfiguration.newBuilder()
                .setMasterAddress(HostAndPort.fromParts(ANY_LOOPBACK_PORT.getHost(), server.getPort())
                        .toString())
                .setToken(credentials.getToken())
                .build());
    }

    private void superviseProcesses() {
        try {
            pool.replaceFailedProcesses(getStatus().workers().stream()
                    .map(ClusterStatus.WorkerStatus::name)
                    .collect(toSet()));
        } catch (IOException e) {
            LOGGER.warn("Cannot start a worker process: {}", e.getMessage());
        }
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        pool.requireSlots(job.tasks().size());
        requestSupervision();
        return master.runJob(job);
    }

    private synchronized void requestSupervision() {
        if (!supervisor.isShutdown()) {
            supervisor.execute(this::superviseProcesses);
        }
    }

    @Override
    public void cancelJobs(String owner) {
        master.cancelJobs(owner);
    }

    /** Returns the slots that a large enough job would get, whether or not their processes have started. */
    @Override
    public int getWorkerCount() {
        return slotCount;
    }

    public ClusterStatus getStatus() {
        return master.getStatus();
    }

    @Override
    public synchronized void close() {
        if (!supervision.cancel(false)) {
            return;
        }
        master.close();
        pool.close();
        supervisor.execute(() -> {
            if (server != null) {
                server.shutdownNow();
            }
        });
        supervisor.shutdown();
    }
}
