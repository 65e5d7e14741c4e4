package io.roundpack.batch.cluster.local;

import static java.util.stream.Collectors.toSet;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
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
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A master in this process, with worker processes on this machine that start when a job needs them. */
public final class LocalCluster implements BatchBackend, AutoCloseable {
    static final HostAndPort ANY_LOOPBACK_PORT = HostAndPort.fromParts("127.0.0.1", 0);

    private static final int INITIAL_SLOT_COUNT = 4;
    private static final long SUPERVISION_INTERVAL_MILLIS = 100;

    private final ScheduledExecutorService supervisor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("local-cluster")
                    .setDaemon(true)
                    .build());
    private final WorkerProcessPool pool;
    private final BatchMaster master;
    private final Future<?> supervision;
    /** Accessed only by the {@link #supervisor} thread. */
    private @Nullable Server server;

    private boolean started;

    /** Why this cluster can run no job. */
    private volatile @Nullable IOException failure;

    private LocalCluster(
            WorkerProcessPool pool, SchedulerOptions schedulerOptions, CompletableFuture<Optional<WorkerJvm>> standby) {
        this.pool = pool;
        // Loopback has no link to relieve, so the submitter combines all summaries.
        master = new BatchMaster(schedulerOptions.withFeature(Feature.TREE_MERGE, false));
        // Not on the caller's thread: starting a process blocks if the child is stopped before its exec.
        supervisor.execute(() -> standby.join().ifPresent(pool::offerJvm));
        supervision = supervisor.scheduleWithFixedDelay(
                this::superviseProcesses,
                SUPERVISION_INTERVAL_MILLIS,
                SUPERVISION_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Returns at once. The server and the first worker process start while the caller prepares its first job. */
    public static LocalCluster start(LocalClusterOptions options, SchedulerOptions schedulerOptions)
            throws IOException {
        LocalCluster cluster = create(options, schedulerOptions, CompletableFuture.completedFuture(Optional.empty()));
        cluster.startWorkers();
        return cluster;
    }

    /**
     * Returns a cluster that starts with {@link #startWorkers} or its first job. It takes over {@code standby}, which
     * becomes the first worker process if it has the heap size of one.
     */
    public static LocalCluster create(
            LocalClusterOptions options,
            SchedulerOptions schedulerOptions,
            CompletableFuture<Optional<WorkerJvm>> standby)
            throws IOException {
        return new LocalCluster(new WorkerProcessPool(options), schedulerOptions, standby);
    }

    /** Starts the server and the first worker process in the background, unless the cluster has started or is closed. */
    public void startWorkers() {
        requireSlots(INITIAL_SLOT_COUNT);
    }

    private void requireSlots(int slotCount) {
        pool.requireSlots(slotCount);
        requestSupervision();
    }

    private synchronized void requestSupervision() {
        if (supervisor.isShutdown()) {
            return;
        }
        supervisor.execute(this::superviseProcesses);
        if (!started) {
            started = true;
            supervisor.execute(this::startServer);
        }
    }

    private void startServer() {
        Credentials credentials = Credentials.createEphemeral();
        try {
            server = Rpc.startServer(ANY_LOOPBACK_PORT, credentials, master.getServices());
        } catch (IOException e) {
            failCluster(new IOException("Cannot listen on " + ANY_LOOPBACK_PORT.getHost() + ": " + e.getMessage(), e));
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
            pool.superviseProcesses(getStatus().workers().stream()
                    .map(ClusterStatus.WorkerStatus::name)
                    .collect(toSet()));
        } catch (IOException e) {
            failCluster(e);
        }
    }

    private void failCluster(IOException cause) {
        failure = cause;
        pool.close();
        master.close();
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        requireSlots(job.tasks().size());
        JobResult result;
        try {
            // These workers are part of the submitter: its child processes, on its machine, which no other worker can
            // join.
            result = master.runJob(job.withConfirmation(false));
        } catch (IOException e) {
            throw Objects.requireNonNullElse(failure, e);
        }
        IOException cause = failure;
        if (cause != null) {
            throw cause;
        }
        return result;
    }

    @Override
    public void cancelJobs(String owner) {
        master.cancelJobs(owner);
    }

    /** Returns the slots that a large enough job would get, whether or not their processes have started. */
    @Override
    public int getWorkerCount() {
        return pool.getMaxSlotCount();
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
