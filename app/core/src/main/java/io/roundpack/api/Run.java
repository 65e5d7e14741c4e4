package io.roundpack.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Futures;
import io.grpc.Deadline;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.deadline.OutputDelay;
import io.roundpack.deadline.OutputForecast;
import io.roundpack.deadline.PendingOutput;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingGroup;
import io.roundpack.deadline.StagingSchedule;
import io.roundpack.deadline.WriteTime;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.execution.Execution;
import io.roundpack.execution.ExecutionMonitor;
import io.roundpack.execution.LocalWorkers;
import io.roundpack.execution.RunLauncher;
import io.roundpack.execution.cluster.ClusterExecution;
import io.roundpack.execution.cluster.FinalResultCheck;
import io.roundpack.execution.cluster.RunFetcher;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RoundLog;
import io.roundpack.output.RunOutcomes;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.RunFile;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.Delivery;
import io.roundpack.result.Finisher;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultProducer;
import io.roundpack.result.StagedFinisher;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.setup.RunFiles;
import io.roundpack.setup.RunSetup;
import io.roundpack.setup.SettingsChanges;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
    private static final long LISTENER_TIMEOUT_SECONDS = 5;
    private static final long LATE_LISTENER_TIMEOUT_SECONDS = 1;
    private static final long LISTENER_POLL_MILLIS = 100;
    private static final long PLAN_POLL_MILLIS = 250;

    private final RunSetup setup;
    private final OutputDirectory directory;
    /** Without the time for the writes, which depends on the other runs of this process. */
    private final RunDeadlines setupDeadlines;

    private final ExecutionMonitor monitor = new ExecutionMonitor();
    private final RunLauncher launcher;
    private final PendingOutput pendingOutput;
    private volatile Future<?> executionShutdown = Futures.immediateVoidFuture();
    private @Nullable ListenerQueue listenerQueue;
    private Deadline listenerDeadline;
    private UnaryOperator<Deadline> cutoffLimit = UnaryOperator.identity();
    /** Whether tasks have searched for hosts, and for the moves of the last round's incumbent. */
    private volatile boolean hasSearchedPlan;

    /** Searches again in the same directory, after the check has refuted the bound. */
    private volatile @Nullable Run repetition;

    Run(RunSetup setup) {
        this.setup = setup;
        this.directory = setup.directory();
        this.setupDeadlines = setup.createDeadlines();
        this.listenerDeadline = setupDeadlines.cutoff();
        this.launcher = new RunLauncher(setup);
        this.pendingOutput = PendingOutput.registerOutput(
                setupDeadlines.result(), Duration.ofMillis(RunDeadlines.estimateOutputMillis(setup.workload())));
    }

    /**
     * Creates a run in {@code outputDirectory}. No search starts before {@link #solve} or {@link #submit}.
     *
     * @throws BadInputException if the directory already holds a run
     */
    public static Run create(Workload workload, Path outputDirectory, SolveOptions options) throws IOException {
        return new Run(RunSetup.createRun(workload, outputDirectory, options.toSolveSettings()));
    }

    /**
     * Opens the run in {@code outputDirectory}, which {@link #solve} continues from its last committed round. The
     * deadline, the limits and the backend are kept unless {@code options} sets them. A limit at which the
     * run has already stopped is removed.
     */
    public static Run open(Path outputDirectory, SolveOptions options) throws IOException {
        return new Run(RunSetup.openRun(outputDirectory, options.toSolveSettings()));
    }

    /**
     * Copies a run from a cluster into a complete output directory, without changing it on the cluster. A run that is
     * still active gives its best result so far.
     *
     * @param outputDirectory a new directory, or one that holds an earlier state of the same run
     */
    public static RunResult fetch(Backend.Cluster cluster, String runId, Path outputDirectory) throws IOException {
        return fetch(cluster, runId, outputDirectory, new SolveOptions());
    }

    /** As {@link #fetch(Backend.Cluster, String, Path)}. Of {@code options}, only the limit on the gap is used.  */
    public static RunResult fetch(Backend.Cluster cluster, String runId, Path outputDirectory, SolveOptions options)
            throws IOException {
        return RunFetcher.fetchRun(cluster, runId, outputDirectory, options.maxGap);
    }

    /**
     * Delivers the best stored plan of the result in {@code outputDirectory} within the limit on moves of {@code options}, without a
     * search. Later results of the directory keep that limit. Of the other {@code options}, only the limit on the gap is used.
     */
    public static RunResult limitMoves(Path outputDirectory, SolveOptions options) throws IOException {
        RunFile runFile = OutputDirectory.readRunFile(outputDirectory);
        if (RunSetup.parseWorkload(runFile.getDefinition()).getSource().clusterCount() > 1) {
            throw new BadInputException("max-moves applies to the total of all clusters, but " + outputDirectory
                    + " holds the run of only one. Name the directory of the whole input.");
        }
        try (OutputDirectory directory = OutputDirectory.openRun(outputDirectory, runFile, runFile)) {
            return new ResultFiles(directory)
                    .publishResult(
                            Delivery.of(createBuilder(directory, options.maxGap).limitMoves(options.getMaxMoves())));
        }
    }

    /** Returns a builder whose next result sets {@code maxGap}, if that is present. */
    static ResultBuilder createBuilder(OutputDirectory directory, OptionalInt maxGap) throws IOException {
        RunFile.Builder runFile = directory.getRunFile().toBuilder();
        maxGap.ifPresent(runFile::setMaxGap);
        directory.deferRunFile(runFile.build());
        return new ResultBuilder(directory, RunSetup.parseWorkload(runFile.getDefinition()));
    }

    /** Returns whether {@code text} has the form of a run id. */
    public static boolean isRunId(String text) {
        return text.matches(RunFiles.RUN_ID_PATTERN);
    }

    /** Returns what the objective and the bound in the rounds of this run stand for. */
    public ObjectiveUnit getObjectiveUnit() {
        return setup.workload().getObjectiveUnit();
    }

    public String getId() {
        return launcher.getDefinition().getRunId();
    }

    OutputDirectory getDirectory() {
        return directory;
    }

    RunSetup getSetup() {
        return setup;
    }

    /** Makes a local backend use {@code workers}, which the caller closes. */
    void shareWorkers(LocalWorkers workers) {
        launcher.shareWorkers(workers);
    }

    /** Makes {@link #produceResult} abandon its search at the time that {@code limit} returns for its cutoff, once it has a searched plan. */
    void limitCutoff(UnaryOperator<Deadline> limit) {
        cutoffLimit = limit;
    }

    private Deadline applyCutoffLimit(Deadline cutoff) {
        Deadline limited = cutoffLimit.apply(cutoff);
        return limited.isExpired() && !hasSearchedPlan
                ? cutoff.minimum(Deadline.after(PLAN_POLL_MILLIS, TimeUnit.MILLISECONDS))
                : limited;
    }

    boolean isStopRequested() {
        return monitor.isStopRequested();
    }

    /** Starts a new run on its cluster and returns at once. {@link #fetch} or {@link #open} collects the result. */
    public void submit() throws IOException {
        submitRun(estimateOutputDelay());
    }

    /** The search ends when that of {@link #produceResult} would, so a command that waits for it can meet the deadline. */
    void submitRun(OutputDelay outputDelay) throws IOException {
        RunDeadlines deadlines = createDeadlines(outputDelay.estimatedTime());
        launcher.submitRun(outputDelay
                .createSchedule(deadlines)
                .map(schedule -> schedule.createDeadlines(OutputForecast.NONE))
                .orElse(deadlines));
    }

    private RunDeadlines createDeadlines(Duration outputDelay) {
        RunDeadlines deadlines = setupDeadlines.reserveTime(outputDelay);
        return setup.client() == null
                ? deadlines
                : deadlines.reserveCopyTime(setup.writeTime().estimateWrites(WriteTime.COPY_SYNC_COUNT, Duration.ZERO));
    }

    /**
     * Searches until the result is optimal, a limit is reached or the run is cancelled, and writes the result files.
     * Call it once. If the search fails, the result is that of the last committed round, with {@link
     * StopReason#FAILED}, and files that already hold a result of that round keep it. If a cluster delivers no round, it
     * is the initial placement.
     *
     * @throws RunDeletedException if the run was opened, and has been deleted from its cluster
     * @throws IOException if no round is committed or the files cannot be written
     */
    public RunResult solve(ProgressListener listener) throws IOException, InterruptedException {
        return solve(listener, estimateOutputDelay());
    }

    RunResult solve(ProgressListener listener, OutputDelay outputDelay) throws IOException, InterruptedException {
        ResultFiles files = new ResultFiles(directory);
        Delivery delivery;
        try (StagingGroup group = StagingGroup.createForSingleRun()) {
            delivery = produceResult(listener, outputDelay, files, group);
        }
        RunResult result = publishResult(files, delivery);
        if (needsRepetition(delivery, outputDelay)) {
            result = publishResult(files, repeatSearch(delivery, listener, outputDelay, files, null));
        }
        awaitListener();
        return addListenerFailure(result);
    }

    private RunResult publishResult(ResultFiles files, Delivery delivery) throws IOException {
        try (CpuPermit unused = CpuPermit.acquire(directory, delivery.reported())) {
            return files.publishResult(delivery);
        }
    }

    /** Returns whether the check of {@code delivery} has refuted the bound, and time remains for another search. */
    boolean needsRepetition(Delivery delivery, OutputDelay outputDelay) {
        return delivery.reported().stop().reason() == StopReason.REFUTED_BOUND
                && !isStopRequested()
                && !createDeadlines(outputDelay.estimatedTime()).search().isExpired();
    }

    /**
     * Resumes the run after the published result {@code refuted}, and returns the next one, or {@code refuted} if that search fails.
     *
     * @param workers those of a site
     */
    Delivery repeatSearch(
            Delivery refuted,
            ProgressListener listener,
            OutputDelay outputDelay,
            ResultFiles files,
            @Nullable LocalWorkers workers)
            throws IOException, InterruptedException {
        ListenerQueue queue = requireNonNull(listenerQueue);
        queue.onWarning(refuted.reported().stop().cause() + " The search is repeated.");
        awaitListener();
        Run run = new Run(setup.createRepetition());
        repetition = run;
        if (workers != null) {
            run.shareWorkers(workers);
        }
        if (isStopRequested()) {
            return refuted;
        }
        try (StagingGroup group = StagingGroup.createForSingleRun()) {
            Delivery delivery = run.produceResult(listener, outputDelay, files, group);
            listenerQueue = run.listenerQueue;
            return delivery.hasFailed() ? refuted : delivery;
        }
    }

    /** Returns {@code result} as failed if the listener has thrown, which may have happened after the search had stopped. */
    RunResult addListenerFailure(RunResult result) {
        return Optional.ofNullable(listenerQueue)
                .flatMap(ListenerQueue::findFailure)
                .filter(failure -> result.stop().reason() != StopReason.FAILED)
                .map(failure -> result.withStop(new Stop(StopReason.FAILED, failure.toString())))
                .orElse(result);
    }

    private OutputDelay estimateOutputDelay() {
        Duration otherOutputTime = estimateOtherOutputs();
        return new OutputDelay(
                setup.writeTime()
                        .estimateWrites(WriteTime.RESULT_SYNC_COUNT, estimateAllOutputs())
                        .plus(otherOutputTime),
                setup.writeTime().estimateSyncs(WriteTime.RESULT_SYNC_COUNT),
                otherOutputTime,
                /* allowsStaging= */ true);
    }

    /** Returns the time for which the outputs of the other runs of this process may occupy its cores. */
    Duration estimateOtherOutputs() {
        return pendingOutput.estimateDelay(Runtime.getRuntime().availableProcessors());
    }

    /** As {@link #estimateOtherOutputs}, with the output of this run. */
    private Duration estimateAllOutputs() {
        return estimateOtherOutputs().plusMillis(RunDeadlines.estimateOutputMillis(setup.workload()));
    }

    /** Waits until the listener has received every round, but only briefly beyond the deadline or a request to stop. */
    void awaitListener() throws InterruptedException {
        if (listenerQueue == null) {
            return;
        }
        while (!monitor.isStopRequested() && !listenerDeadline.isExpired()) {
            if (listenerQueue.awaitEmpty(Deadline.after(LISTENER_POLL_MILLIS, TimeUnit.MILLISECONDS))) {
                return;
            }
        }
        listenerQueue.awaitEmpty(Deadline.after(
                listenerDeadline.isExpired() ? LATE_LISTENER_TIMEOUT_SECONDS : LISTENER_TIMEOUT_SECONDS,
                TimeUnit.SECONDS));
    }

    /**
     * As {@link #solve}, but the result is not published, and {@code listener} may not have received all rounds yet.
     *
     * @param files will publish the result
     */
    Delivery produceResult(ProgressListener listener, OutputDelay outputDelay, ResultFiles files, StagingGroup group)
            throws IOException, InterruptedException {
        RunDeadlines deadlines = createDeadlines(outputDelay.estimatedTime());
        ResultProducer producer = new ResultProducer(setup, deadlines);
        ListenerQueue queue = new ListenerQueue(listener, monitor::reportFailure);
        listenerQueue = queue;
        ResultBuilder builder = new ResultBuilder(directory, setup.workload());
        Optional<DeliveredResult> stored = builder.readLastRoundResult();
        if (stored.isPresent()
                && new FinalResultCheck(setup, deadlines, queue)
                        .confirmResult(stored.get().result())) {
            RunResult result = stored.get().result();
            return builder.isUpToDate(stored.get())
                            && (deadlines.cutoff().isExpired()
                                    || monitor.isStopRequested()
                                    || !result.bound().isOwed())
                    ? Delivery.of(stored.get())
                    : producer.buildResult(
                            launcher.getDefinition(),
                            result.stop(),
                            Optional.empty(),
                            () -> {},
                            monitor::isStopRequested);
        }
        LOGGER.info("Run {} starts with code version {}", getId(), TaskCode.getVersion());
        Optional<StagingSchedule> schedule = outputDelay.createSchedule(deadlines);
        try (Finisher finisher =
                schedule.isPresent() ? new StagedFinisher(schedule.get(), group, producer, files) : () -> deadlines) {
            return searchResult(producer, queue, finisher);
        }
    }

    private Delivery searchResult(ResultProducer producer, ListenerQueue queue, Finisher finisher)
            throws IOException, InterruptedException {
        RunDeadlines deadlines = finisher.getDeadlines();
        boolean hasRound = directory.getStore().countCommits() > 0;
        Execution execution = launcher.startExecution(queue, finisher);
        Supplier<Future<?>> shutdown = Suppliers.memoize(execution::shutDown);
        try {
            listenerDeadline = ClusterExecution.selectCutoff(setup.selectExecutionMode(), deadlines);
            Supplier<Deadline> cutoff = deadlines.result().isExpired()
                    ? () -> listenerDeadline
                    : () -> applyCutoffLimit(finisher.getDeadlines().cutoff());
            Stop stop = monitor.runExecution(execution, cutoff, deadlines.outputTime(), hasRound, () -> {
                reportRounds(queue, finisher);
                producer.prepareResult();
            });
            boolean hasReturned = monitor.hasExecutionReturned();
            if (!hasReturned) {
                executionShutdown = shutdown.get();
                // Fences the abandoned thread, so that no round is committed after the result.
                directory.getStore().acquireEpoch();
            }
            Delivery delivery = finisher.finishResult(
                    stop,
                    () -> producer.buildResult(
                            launcher.getDefinition(),
                            stop,
                            execution.findBackend().filter(backend -> hasReturned),
                            () -> executionShutdown = shutdown.get(),
                            monitor::isStopRequested));
            if (deadlines.search().isExpired()) {
                SettingsChanges.discardUnsentDeadlines(directory);
            }
            return delivery;
        } finally {
            producer.cancelPreparation();
            executionShutdown = shutdown.get();
        }
    }

    /** Stops the search, so that {@link #solve} returns the best result so far. Callable from any thread. */
    public void cancel() {
        monitor.requestCancel();
        cancelRepetition();
    }

    /** Like {@link #cancel}, but a cluster that owns the run continues it. */
    public void detach() {
        if (setup.client() == null) {
            cancel();
        } else {
            monitor.requestDetach();
            cancelRepetition();
        }
    }

    private void cancelRepetition() {
        Optional.ofNullable(repetition).ifPresent(Run::cancel);
    }

    @Override
    public void close() throws IOException {
        pendingOutput.close();
        Run repeated = repetition;
        if (repeated != null) {
            repeated.close();
        }
        ClusterClient client = setup.client();
        if (client != null) {
            client.close();
        }
        try (directory) {
            Futures.getChecked(executionShutdown, IOException.class, SHUTDOWN_TIMEOUT);
        } catch (IOException e) {
            LOGGER.warn("Run {} did not release its workers", getId(), e);
        }
    }

    private void reportRounds(ListenerQueue queue, Finisher finisher) {
        try {
            RoundLog log = directory.getRoundLog();
            boolean isListenerIdle = queue.isEmpty();
            for (RoundReport round : log.appendNewRounds()) {
                queue.onRoundCommitted(round);
                CommittedPlan.findPlan(directory, setup.workload(), round).ifPresent(queue::onPlanCommitted);
            }
            finisher.recordRounds();
            List<RoundReport> rounds = log.getReports();
            hasSearchedPlan = !RunOutcomes.isSearchMissing(rounds)
                    && (!setup.workload().hasCurrentHosts()
                            || MigrationPhase.fromRounds(rounds) != MigrationPhase.NOT_RUN);
            if (log.getRejection().isPresent()) {
                // Only this copy may be at fault, so a cluster's run continues for its other clients.
                detach();
            } else if (isListenerIdle && setup.client() == null) {
                // Lets the listener cancel the run before its next round. A cluster waits for no client.
                queue.awaitEmpty(Deadline.after(LISTENER_TIMEOUT_SECONDS, TimeUnit.SECONDS));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
