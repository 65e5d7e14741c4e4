package io.roundpack.api;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import io.roundpack.api.ClusterExecution.StartMode;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.model.files.InstanceJson;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ResultFiles;
import io.roundpack.output.RoundLog;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.StoredProof;
import io.roundpack.output.proto.RunFile;
import io.roundpack.runtime.JavaCommand;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.service.client.RunFollower;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run, whose output directory stays locked until {@link #close()}. See docs/java-api.md.
 *
 * <pre>{@code
 * try (Run run = Run.create(workload, directory, new SolveOptions().setDeadline(Duration.ofMinutes(5)))) {
 *     RunResult result = run.solve(round -> System.out.println(round.incumbentObjective()));
 * }
 * }</pre>
 */
public final class Run implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Run.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CLUSTER_RETRY_DELAY = Duration.ofMillis(200);

    private final Workload workload;
    private final Backend backend;
    private final StartMode mode;
    private final RunDeadlines deadlines;
    private final OutputDirectory directory;
    /** When the run would have started if it had never been interrupted. */
    private final long originNanos;
    /** Present exactly if a cluster owns the run. */
    private final @Nullable ClusterClient client;

    private final ExecutionMonitor monitor = new ExecutionMonitor();
    /** Present while {@link #runFile} is provisional, because the cluster of a new run has not responded. */
    private @Nullable NewRun unconfiguredRun;

    private @Nullable LocalWorkers sharedWorkers;
    private volatile RunFile runFile;
    private ResultFiles resultFiles;
    private Future<?> executionShutdown = Futures.immediateVoidFuture();

    private Run(
            Workload workload,
            RunFile runFile,
            Backend backend,
            StartMode mode,
            long startNanos,
            @Nullable ClusterClient client,
            OutputDirectory directory) {
        this.workload = workload;
        this.runFile = runFile;
        this.backend = backend;
        this.mode = mode;
        this.deadlines = RunDeadlines.create(
                runFile.getDeadlineUnixMillis(), workload, Duration.ofNanos(System.nanoTime() - startNanos));
        this.directory = directory;
        this.resultFiles = new ResultFiles(directory, runFile.getDefinition());
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        this.originNanos = startNanos
                - (rounds.isEmpty()
                        ? 0
                        : rounds.get(rounds.size() - 1).totalWallTime().toNanos());
        this.client = client;
    }

    /**
     * Creates a run in {@code outputDirectory}. No search starts before {@link #solve} or {@link #submit}.
     *
     * @throws BadInputException if the directory already holds a run
     */
    public static Run create(Workload workload, Path outputDirectory, SolveOptions options) throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime.toNanos();
        long deadlineMillis = toUnixMillis(options.deadline.orElse(SolveOptions.DEFAULT_DEADLINE), options);
        JavaCommand.checkVectorModule();
        if (options.moveLimits.maxMoves().isPresent() && !workload.hasCurrentHosts()) {
            throw new BadInputException("max-moves requires current hosts, but the input has no current_host column.");
        }
        OutputDirectory.checkAvailable(outputDirectory);
        Backend backend = options.backend.orElseGet(Backend::createDefault);
        NewRun newRun = new NewRun(RunFiles.generateRunId(), workload, options, deadlineMillis);
        return createWithClient(backend, client -> {
            RunFile runFile = null;
            if (client != null) {
                // Before the directory exists, so that wrong credentials or a refused run leave nothing behind.
                Deadline search = RunDeadlines.create(deadlineMillis, workload, Duration.ZERO)
                        .search();
                Deadline timeout = options.clusterRequired
                        ? search
                        : ClusterExecution.selectFallbackTime(search).minimum(ClusterExecution.createProbeDeadline());
                try {
                    runFile = newRun.configureForCluster((Backend.Cluster) backend, client, timeout);
                } catch (ClusterUnreachableException e) {
                    if (options.clusterRequired) {
                        throw e;
                    }
                }
            }
            NewRun unconfiguredRun = client != null && runFile == null ? newRun : null;
            runFile = runFile == null ? newRun.configureWithoutLeader(backend) : runFile;
            OutputDirectory directory = OutputDirectory.createRun(outputDirectory, runFile);
            Run run = new Run(workload, runFile, backend, StartMode.CREATE, startNanos, client, directory);
            run.unconfiguredRun = unconfiguredRun;
            return run;
        });
    }

    /**
     * Opens the run in {@code outputDirectory}, which {@link #solve} continues from its last committed round. The
     * deadline, the limits and the backend are kept unless {@code options} sets them. A limit at which the
     * run has already stopped is removed.
     */
    public static Run open(Path outputDirectory, SolveOptions options) throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime.toNanos();
        Optional<Long> deadlineMillis = options.deadline.map(deadline -> toUnixMillis(deadline, options));
        JavaCommand.checkVectorModule();
        DirectoryStatus status = DirectoryStatus.readStatus(outputDirectory);
        RunDefinition definition = status.runFile().getDefinition();
        StoredProof.checkResumable(outputDirectory, status);
        Backend backend = options.backend.orElseGet(() -> Backend.readSettings(status.runFile()));
        if (backend instanceof Backend.Cluster && !status.runFile().hasCluster()) {
            throw new BadInputException("The run in " + outputDirectory + " is not owned by a cluster, so it cannot be"
                    + " resumed on one.");
        }
        RunFile.Builder builder = backend.writeSettings(status.runFile().toBuilder());
        deadlineMillis.ifPresent(builder::setDeadlineUnixMillis);
        if (status.stop().map(Stop::reason).equals(Optional.of(StopReason.MAX_ROUNDS))) {
            builder.setMaxRound(Integer.MAX_VALUE);
        }
        if (status.stop().map(Stop::reason).equals(Optional.of(StopReason.MAX_WORKER_SECONDS))) {
            builder.clearMaxWorkerSeconds();
        }
        options.maxRounds.ifPresent(builder::setMaxRound);
        options.maxWorkerSeconds.ifPresent(builder::setMaxWorkerSeconds);
        RunFile runFile = builder.build();
        StartMode mode = deadlineMillis.isPresent() ? StartMode.RESUME_WITH_NEW_DEADLINE : StartMode.RESUME;
        return createWithClient(
                backend,
                client -> new Run(
                        parseWorkload(definition),
                        runFile,
                        backend,
                        mode,
                        startNanos,
                        client,
                        OutputDirectory.openRun(outputDirectory, runFile)));
    }

    /**
     * Copies a run from a cluster into a complete output directory, without changing it on the cluster. A run that is
     * still active gives its best result so far.
     *
     * @param outputDirectory a new directory, or one that holds an earlier state of the same run
     */
    public static RunResult fetch(Backend.Cluster cluster, String runId, Path outputDirectory) throws IOException {
        JavaCommand.checkVectorModule();
        boolean exists = OutputDirectory.holdsRun(outputDirectory);
        if (exists) {
            RunFile stored = OutputDirectory.readRunFile(outputDirectory);
            exists = stored.hasCluster() && stored.getDefinition().getRunId().equals(runId);
        }
        try (ClusterClient client = cluster.openClient()) {
            RunDefinition definition = client.getRunDefinition(runId);
            RunStatus status = client.getRunStatus(runId);
            RunFile runFile = RunFiles.createRunFile(
                    definition,
                    cluster,
                    System.currentTimeMillis() + status.getRemainingMillis(),
                    status.getMaxRound(),
                    status.getMaxWorkerSeconds());
            try (OutputDirectory directory = exists
                    ? OutputDirectory.openRun(outputDirectory, runFile)
                    : OutputDirectory.createRun(outputDirectory, runFile)) {
                Run run = new Run(
                        parseWorkload(definition),
                        runFile,
                        cluster,
                        StartMode.RESUME,
                        System.nanoTime(),
                        client,
                        directory);
                RunFollower follower = new RunFollower(client, runId, directory.getStore(), () -> {});
                return run.writeResult(Stop.fromStatus(follower.copyResult()));
            }
        }
    }

    /** Returns whether {@code text} has the form of a run id. */
    public static boolean isRunId(String text) {
        return text.matches(RunFiles.RUN_ID_PATTERN);
    }

    public String getId() {
        return runFile.getDefinition().getRunId();
    }

    /** Makes a local backend use {@code workers}, which the caller closes. */
    void shareWorkers(LocalWorkers workers) {
        workers.reserveHeap(workload.getVms().size());
        sharedWorkers = workers;
    }

    /** Starts a new run on its cluster and returns at once. {@link #fetch} or {@link #open} collects the result. */
    public void submit() throws IOException {
        if (client == null) {
            throw new IllegalStateException("Only a run with a cluster backend can be submitted.");
        }
        configureForCluster(deadlines.search());
        client.submitRun(runFile.getDefinition(), deadlines.search(), RunFiles.getLimits(runFile));
    }

    /**
     * Searches until the result is optimal, a limit is reached or the run is cancelled, and writes the result files.
     * Call it once. If the search fails, the result is that of the last committed round, with {@link
     * StopReason#FAILED}. If a cluster delivers no round, it is the initial placement.
     *
     * @throws IOException if no round is committed or the files cannot be written
     */
    public RunResult solve(ProgressListener listener) throws IOException, InterruptedException {
        Optional<RunResult> storedResult = resultFiles.readResult(workload).filter(this::isFinal);
        if (storedResult.isPresent()) {
            return storedResult.get();
        }
        LOGGER.info("Run {} starts with code version {}", getId(), TaskCode.getVersion());
        boolean hasRound = directory.getStore().countCommits() > 0;
        Execution execution = startExecution(listener);
        Stop stop;
        try {
            stop = monitor.runExecution(execution, deadlines.cutoff(), hasRound, () -> reportRounds(listener));
        } finally {
            executionShutdown = execution.shutDown();
        }
        if (!monitor.hasExecutionReturned()) {
            // Fences the abandoned thread, so that no round is committed after the result.
            directory.getStore().acquireEpoch();
        }
        return writeResult(stop);
    }

    /** Stops the search, so that {@link #solve} returns the best result so far. Callable from any thread. */
    public void cancel() {
        monitor.requestCancel();
    }

    /** Like {@link #cancel}, but a cluster that owns the run continues it. */
    public void detach() {
        if (client == null) {
            cancel();
        } else {
            monitor.requestDetach();
        }
    }

    @Override
    public void close() throws IOException {
        if (client != null) {
            client.close();
        }
        try (directory) {
            Futures.getChecked(executionShutdown, IOException.class, SHUTDOWN_TIMEOUT);
        } catch (IOException e) {
            LOGGER.warn("Run {} did not release its workers", getId(), e);
        }
    }

    private boolean isFinal(RunResult result) {
        return switch (result.stop().reason()) {
            case OPTIMAL, TARGET_DECIDED, MAX_MOVES -> true;
            case DEADLINE, DEADLINE_WITHOUT_SEARCH ->
                mode == StartMode.RESUME && deadlines.search().isExpired();
            default -> false;
        };
    }

    /** Replaces a provisional run file. Nothing has been committed or submitted under it. */
    private void configureForCluster(Deadline timeout) throws IOException {
        if (unconfiguredRun != null && client != null) {
            runFile = unconfiguredRun.configureForCluster((Backend.Cluster) backend, client, timeout);
            directory.writeRunFile(runFile);
            resultFiles = new ResultFiles(directory, runFile.getDefinition());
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

    private Execution startExecution(ProgressListener listener) throws IOException {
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

    private void reportRounds(ProgressListener listener) {
        try {
            RoundLog log = directory.getRoundLog();
            log.appendNewRounds().forEach(listener::onRoundCommitted);
            if (log.getRejection().isPresent()) {
                monitor.requestCancel();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private RunResult writeResult(Stop searchStop) throws IOException {
        List<RoundReport> rounds = directory.getRoundLog().finishLog();
        Stop stop = directory
                .getRoundLog()
                .getRejection()
                .map(cause -> new Stop(StopReason.FAILED, cause))
                .orElse(searchStop);
        if (rounds.isEmpty()) {
            throw new IOException(("Run " + getId() + " has no result, because " + directory.getPath()
                            + " holds no committed round (" + stop.formatReason() + "). " + stop.cause())
                    .strip());
        }
        RoundReport round = rounds.get(rounds.size() - 1);
        Duration wallTime = Comparators.max(round.totalWallTime(), Duration.ofNanos(System.nanoTime() - originNanos));
        RunResult result = resultFiles.writeResult(
                workload, round, stop, wallTime, deadlines.getSpareTime(), deadlines.getTimeForResult());
        LOGGER.info(
                "Run {} has the result of round {}: {}",
                getId(),
                round.round(),
                result.stop().formatReason());
        return result;
    }

    private interface Factory {
        Run createRun(@Nullable ClusterClient client) throws IOException;
    }

    /** Passes {@code factory} a client if {@code backend} is a cluster, and closes it if no run takes it over. */
    private static Run createWithClient(Backend backend, Factory factory) throws IOException {
        if (!(backend instanceof Backend.Cluster cluster)) {
            return factory.createRun(null);
        }
        ClusterClient client = cluster.openClient();
        try {
            return factory.createRun(client);
        } catch (IOException | RuntimeException e) {
            client.close();
            throw e;
        }
    }

    private static long toUnixMillis(Duration deadline, SolveOptions options) {
        return System.currentTimeMillis() + deadline.minus(options.elapsedTime).toMillis();
    }

    private static Workload parseWorkload(RunDefinition definition) {
        return InstanceJson.parseWorkload(definition.getAttachment().toByteArray());
    }
}
