package io.roundpack.api;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.cluster.local.LocalCluster;
import io.roundpack.batch.cluster.local.LocalClusterOptions;
import io.roundpack.batch.slurm.SlurmBackend;
import io.roundpack.batch.slurm.SlurmConfig;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.LocalWorkerMain;
import io.roundpack.runtime.SlurmElementMain;
import io.roundpack.runtime.TaskCode;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the driver in this process, directly on the output directory's store. */
final class EmbeddedExecution implements Execution {
    // 512 MiB up to 1,000 VMs and 2 GiB at 10,000.
    private static final long MIN_HEAP_BYTES_PER_SLOT = 512L << 20;
    private static final long HEAP_BYTES_PER_VM = (2L << 30) / 10_000;
    private static final List<String> WORKER_JVM_OPTIONS = List.of("-XX:+UseSerialGC", "-Droundpack.role=worker");

    private final RunFile runFile;
    private final RunDeadlines deadlines;
    private final RunDriver driver;
    private final Closeable backendResources;

    private EmbeddedExecution(
            OutputDirectory directory,
            RunFile runFile,
            RunDeadlines deadlines,
            BatchBackend backend,
            Closeable backendResources) {
        this.runFile = runFile;
        this.deadlines = deadlines;
        this.backendResources = backendResources;
        this.driver = new RunDriver(
                runFile.getDefinition().getRunId(),
                directory.getStore(),
                backend,
                TaskCode.createTaskFunction(),
                Ticker.systemTicker());
    }

    static Execution startLocalWorkers(
            Backend.Local local, OutputDirectory directory, RunFile runFile, RunDeadlines deadlines, int vmCount)
            throws IOException {
        LocalClusterOptions options = new LocalClusterOptions(
                LocalWorkerMain.class,
                JavaCommand.createOptions(WORKER_JVM_OPTIONS),
                runFile.getDefinition().getSpec().getSlotCount(),
                computeHeapBytes(vmCount),
                OutputDirectory.getLogDirectory(directory.getPath()).resolve("workers.log"));
        LocalCluster cluster = LocalCluster.start(options, local.scheduler());
        return new EmbeddedExecution(directory, runFile, deadlines, cluster, cluster::close);
    }

    /** Closing the backend waits for Slurm's controller, so it is left to {@code resources}, after the result. */
    static Execution startSlurmBackend(
            Backend.Slurm slurm,
            OutputDirectory directory,
            RunFile runFile,
            RunDeadlines deadlines,
            int vmCount,
            Closer resources) {
        List<String> jvmOptions = new ArrayList<>(WORKER_JVM_OPTIONS);
        jvmOptions.add("-Xmx" + computeHeapBytes(vmCount));
        SlurmBackend backend = resources.register(new SlurmBackend(new SlurmConfig(
                directory.getPath().resolve("slurm"),
                JavaCommand.createCommand(SlurmElementMain.class, jvmOptions),
                runFile.getDefinition().getSpec().getSlotCount(),
                slurm.sbatchOptions(),
                Map.of(),
                SlurmConfig.DEFAULT_QUERY_INTERVAL)));
        return new EmbeddedExecution(directory, runFile, deadlines, backend, () -> {});
    }

    private static long computeHeapBytes(int vmCount) {
        return Math.max(MIN_HEAP_BYTES_PER_SLOT, HEAP_BYTES_PER_VM * vmCount);
    }

    @Override
    public Stop runSearch(Runnable commitListener) throws IOException, InterruptedException {
        RunOutcome outcome = driver.startRun(
                RunOptions.fromSpec(runFile.getDefinition().getSpec()),
                new RunLimits(RunDeadlines.getRemainingTime(deadlines.search()), runFile.getMaxRound()),
                report -> commitListener.run());
        return new Stop(Stop.Reason.valueOf(outcome.stopReason().name()), outcome.lastTaskError());
    }

    @Override
    public void cancelSearch() {
        driver.cancelRun();
    }

    @Override
    public Stop explainTimeout(Stop.Reason expectedReason) {
        return new Stop(expectedReason);
    }

    @Override
    public void close() throws IOException {
        driver.cancelRun();
        backendResources.close();
    }
}
