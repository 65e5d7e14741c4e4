package io.roundpack.execution;

import com.google.common.base.Suppliers;
import io.roundpack.api.Backend;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.WorkerJvm;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.slurm.SlurmBackend;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.TimeForecast;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.result.Finisher;
import io.roundpack.result.StoredProof;
import io.roundpack.runtime.CpuContention;
import io.roundpack.runtime.RunThreads;
import io.roundpack.runtime.StandbyWorker;
import io.roundpack.runtime.TaskCode;
import io.roundpack.runtime.WorkerTaskFunction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the driver in this process, directly on the output directory's store. */
final class EmbeddedExecution implements Execution {
    private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddedExecution.class);

    private final Path directoryPath;
    private final RunFile runFile;
    private final Finisher finisher;
    /** Whether the workers share the cores of this process. */
    private final boolean isLocal;

    /** The factor by which the other runs of a site delay a job. */
    private final double sharingFactor;

    private final RunDriver driver;
    private final BatchBackend backend;
    private final Runnable backendCloser;

    private EmbeddedExecution(
            OutputDirectory directory,
            RunFile runFile,
            Finisher finisher,
            BatchBackend backend,
            double sharingFactor,
            Runnable backendCloser) {
        this.directoryPath = directory.getPath();
        this.sharingFactor = sharingFactor;
        this.runFile = runFile;
        this.finisher = finisher;
        this.isLocal = !(backend instanceof SlurmBackend);
        this.backend = new RunOwnedBackend(backend, runFile.getDefinition().getRunId(), directory.getStore());
        this.backendCloser = backendCloser;
        this.driver = new RunDriver(
                runFile.getDefinition().getRunId(), directory.getStore(), backend, TaskCode.createTaskFunction());
    }

    /** The run starts and stops its own workers unless it has {@code sharedWorkers}. */
    static Execution startLocalWorkers(
            Backend.Local local,
            OutputDirectory directory,
            RunFile runFile,
            Finisher finisher,
            Workload workload,
            @Nullable LocalWorkers sharedWorkers)
            throws IOException {
        // The workers' log is opened by its path.
        directory.checkLock();
        LocalWorkers workers = sharedWorkers == null ? new LocalWorkers(directory.getPath()) : sharedWorkers;
        workers.reserveHeap(workload.getVms().size());
        // Scheduler options are for tests of the workers, which must then get every job.
        boolean startsInProcess = sharedWorkers == null
                && local.scheduler().equals(SchedulerOptions.DEFAULT)
                && InProcessFirstJob.isSuitable(workload);
        if (startsInProcess) {
            // Its compilation of the solver would take the cores from the first job.
            var unused = StandbyWorker.takeWorker()
                    .thenAcceptAsync(worker -> worker.ifPresent(WorkerJvm::killProcess), RunThreads.EXECUTOR);
        }
        LocalCluster cluster =
                workers.getCluster(local, runFile.getDefinition().getSpec().getSlotCount());
        if (!startsInProcess) {
            cluster.startWorkers();
        }
        BatchBackend backend = startsInProcess
                ? new InProcessFirstJob(
                        cluster, cluster::startWorkers, new WorkerTaskFunction(), InProcessFirstJob.DEFAULT_TIMEOUT)
                : cluster;
        return new EmbeddedExecution(
                directory,
                runFile,
                finisher,
                backend,
                workers.computeSharingFactor(
                        workload.getVms().size(),
                        runFile.getDefinition().getSpec().getSlotCount()),
                sharedWorkers == null ? workers::close : () -> {});
    }

    static Execution startSlurmBackend(OutputDirectory directory, RunFile runFile, Finisher finisher, int vmCount) {
        SlurmBackend backend = SlurmBackends.createBackend(directory, runFile, vmCount);
        return new EmbeddedExecution(directory, runFile, finisher, backend, /* sharingFactor= */ 1, backend::close);
    }

    @Override
    public Stop runSearch(Runnable commitListener) throws IOException, InterruptedException {
        CpuContention start = CpuContention.readCounts();
        Supplier<Double> slowdown = Suppliers.memoize(() -> {
            double factor = isLocal ? CpuContention.readCounts().computeSlowdown(start) : 1;
            LOGGER.info("The slowdown by other processes is {}", (float) factor);
            return factor * sharingFactor;
        });
        RunOptions options = RunOptions.fromSpec(runFile.getDefinition().getSpec());
        if (StoredProof.awaitsRevocation(directoryPath)) {
            driver.revokeProof(options, report -> commitListener.run());
        }
        RunOutcome outcome = driver.startRun(
                options,
                RunLimits.NONE.withMaxRound(runFile.getMaxRound()).withMaxWorkerSeconds(runFile.getMaxWorkerSeconds()),
                report -> commitListener.run(),
                Optional.of(new TimeForecast.Source() {
                    @Override
                    public TimeForecast awaitForecast() throws InterruptedException {
                        double factor = slowdown.get();
                        if (isLocal) {
                            finisher.awaitCores();
                        }
                        return finisher.forecastTime(factor);
                    }

                    @Override
                    public void awaitResult() throws InterruptedException {
                        finisher.awaitResult();
                    }
                }));
        return new Stop(outcome.stopReason(), outcome.lastTaskError());
    }

    @Override
    public void cancelSearch() {
        driver.cancelRun();
    }

    @Override
    public Stop explainTimeout(StopReason expectedReason) {
        return new Stop(expectedReason);
    }

    @Override
    public Optional<BatchBackend> findBackend() {
        return Optional.of(backend);
    }

    @Override
    public Future<?> shutDown() {
        driver.cancelRun();
        return CompletableFuture.runAsync(backendCloser, RunThreads.EXECUTOR);
    }
}
