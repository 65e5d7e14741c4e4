package io.roundpack.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import io.roundpack.api.ClusterExecution.StartMode;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the search of a run on its backend, after completing a provisional run file. */
final class RunLauncher {
    private static final Duration CLUSTER_RETRY_DELAY = Duration.ofMillis(200);

    private final Workload workload;
    private final Backend backend;
    private final StartMode mode;
    private final OutputDirectory directory;
    private final @Nullable ClusterClient client;
    private final RunDeadlines deadlines;
    private final ExecutionMonitor monitor;
    /** Present while {@link #runFile} is provisional. */
    private @Nullable NewRun unconfiguredRun;

    private @Nullable LocalWorkers sharedWorkers;
    private volatile RunFile runFile;

    RunLauncher(RunSetup setup, RunDeadlines deadlines, ExecutionMonitor monitor) {
        this.workload = setup.workload();
        this.backend = setup.backend();
        this.mode = setup.mode();
        this.directory = setup.directory();
        this.client = setup.client();
        this.unconfiguredRun = setup.unconfiguredRun();
        this.runFile = setup.runFile();
        this.deadlines = deadlines;
        this.monitor = monitor;
    }

    RunDefinition getDefinition() {
        return runFile.getDefinition();
    }

    /** Makes a local backend use {@code workers}, which the caller closes. */
    void shareWorkers(LocalWorkers workers) {
        workers.reserveHeap(workload.getVms().size());
        sharedWorkers = workers;
    }

    /** Implements {@link Run#submit}. */
    void submitRun() throws IOException {
        if (client == null) {
            throw new IllegalStateException("Only a run with a cluster backend can be submitted.");
        }
        configureForCluster(deadlines.search());
        client.submitRun(runFile.getDefinition(), deadlines.search(), RunFiles.getLimits(runFile));
    }

    /** Replaces a provisional run file. Nothing has been committed or submitted under it. */
    private void configureForCluster(Deadline timeout) throws IOException {
        if (unconfiguredRun != null && client != null) {
            runFile = unconfiguredRun.configureForCluster((Backend.Cluster) backend, client, timeout);
            directory.writeRunFile(runFile);
            unconfiguredRun = null;
        }
    }

    /** Returns whether the run is configured for the cluster, or false at {@code timeout} or after a stop request. */
    private boolean awaitConfiguration(Deadline timeout, Consumer<String> outageListener) throws IOException {
        while (unconfiguredRun != null && !timeout.isExpired() && !monitor.isStopRequested()) {
            try {
                configureForCluster(Deadline.after(0, TimeUnit.SECONDS));
            } catch (ClusterUnreachableException e) {
                outageListener.accept(String.valueOf(e.getMessage()));
                Uninterruptibles.sleepUninterruptibly(CLUSTER_RETRY_DELAY);
            }
        }
        return unconfiguredRun == null;
    }

    Execution startExecution(ProgressListener listener) throws IOException {
        if (client != null) {
            ClusterWarnings warnings = new ClusterWarnings(listener);
            Deadline fallbackTime = ClusterExecution.selectFallbackTime(deadlines.cutoff());
            if (!awaitConfiguration(fallbackTime, warnings::reportOutage)) {
                fallbackTime = Deadline.after(0, TimeUnit.SECONDS);
            }
            return new ClusterExecution(
                    client, directory.getStore(), runFile, deadlines.search(), fallbackTime, mode, warnings);
        }
        if (backend instanceof Backend.Slurm slurm) {
            return EmbeddedExecution.startSlurmBackend(
                    slurm, directory, runFile, deadlines, workload.getVms().size());
        }
        return EmbeddedExecution.startLocalWorkers(
                (Backend.Local) backend,
                directory,
                runFile,
                deadlines,
                workload.getVms().size(),
                sharedWorkers);
    }
}
