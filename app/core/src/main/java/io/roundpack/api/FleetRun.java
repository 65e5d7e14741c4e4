package io.roundpack.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.BadInputException;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.Workload;
import io.roundpack.model.files.FleetIndex;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ResultFiles;
import io.roundpack.output.ResultLedger;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.RunFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One {@link Run} for each cluster of an input, solved side by side under one deadline. See docs/fleets.md. */
public final class FleetRun implements Closeable {
    // All runs write their results at the same time, and the totals follow. Under limits on the totals, a
    // run may write its result twice. See journal/clusters.md.
    private static final Duration RESERVE = Duration.ofMillis(300);
    private static final Duration RESERVE_PER_CLUSTER = Duration.ofMillis(30);
    private static final int MAX_RESERVE_DIVISOR = 4;

    private final FleetDirectory directory;
    /** In the order of the index once the setup is complete. */
    private final SortedMap<Integer, Run> runs = new ConcurrentSkipListMap<>();

    private final LocalWorkers localWorkers;
    /** By how much this command has moved the runs' deadlines before its own. */
    private Duration deadlineReserve = Duration.ZERO;

    private interface RunFactory {
        Run createRun(int cluster, Path runDirectory, SolveOptions options) throws IOException;
    }

    private interface ClusterTask<T> {
        T runTask(int cluster) throws IOException, InterruptedException;
    }

    private interface PlanDelivery {
        RunResult deliverPlan(int cluster, RunResult result, int hostCount) throws IOException;
    }

    private FleetRun(FleetDirectory directory) {
        this.directory = directory;
        localWorkers = new LocalWorkers(directory.getPath());
    }

    /** Each run may wait for an unreachable cluster, so they all do at once. */
    private void setUpRuns(SolveOptions options, long startNanos, RunFactory factory) throws IOException {
        List<Path> runDirectories = directory.listRunDirectories();
        SolveOptions runOptions = deriveRunOptions(options, directory.getIndex());
        options.deadline.ifPresent(deadline -> deadlineReserve = deadline.minus(runOptions.deadline.orElseThrow()));
        runForEachCluster(directory, cluster -> {
            Run run = factory.createRun(
                    cluster,
                    runDirectories.get(cluster),
                    runOptions.copyOptions().setElapsedTime(Duration.ofNanos(System.nanoTime() - startNanos)));
            runs.put(cluster, run);
            run.shareWorkers(localWorkers);
            return run;
        });
    }

    /**
     * Creates a run for each workload under {@code outputDirectory}.
     *
     * @param workloads all the clusters of one input, from {@code WorkloadReader.readFleet}
     * @throws BadInputException if the directory already holds a run
     */
    public static FleetRun create(List<Workload> workloads, Path outputDirectory, SolveOptions options)
            throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime.toNanos();
        int clusterCount = workloads.get(0).getSource().clusterCount();
        checkArgument(clusterCount > 1, "The input's cluster count (%s) must be at least 2. Use Run.", clusterCount);
        SiteLimits limits = new SiteLimits(options.maxHosts, options.moveLimits.maxMoves());
        FleetRun fleet =
                new FleetRun(FleetDirectory.createFleet(outputDirectory, FleetIndex.fromWorkloads(workloads, limits)));
        try {
            fleet.setUpRuns(
                    options.copyOptions().setDeadline(options.deadline.orElse(SolveOptions.DEFAULT_DEADLINE)),
                    startNanos,
                    (cluster, runDirectory, runOptions) ->
                            Run.create(workloads.get(cluster), runDirectory, runOptions));
            fleet.directory.publishIndex();
        } catch (IOException | RuntimeException e) {
            try (FleetDirectory directory = fleet.directory) {
                fleet.closeRuns();
                directory.discardSetup();
            }
            throw e;
        }
        return fleet;
    }

    /** Opens each run as {@link Run#open} does. */
    public static FleetRun open(Path outputDirectory, SolveOptions options) throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime.toNanos();
        FleetRun fleet = new FleetRun(FleetDirectory.openFleet(outputDirectory));
        Map<Integer, RunFile> previousRunFiles = new ConcurrentHashMap<>();
        try {
            fleet.setUpRuns(options, startNanos, (cluster, runDirectory, runOptions) -> {
                previousRunFiles.put(cluster, OutputDirectory.readRunFile(runDirectory));
                return Run.open(runDirectory, runOptions);
            });
        } catch (IOException | RuntimeException e) {
            try (fleet) {
                // The runs that did open have stored the options.
                for (Map.Entry<Integer, Run> run : fleet.runs.entrySet()) {
                    run.getValue().getDirectory().writeRunFile(requireNonNull(previousRunFiles.get(run.getKey())));
                }
            } catch (IOException rollbackFailure) {
                e.addSuppressed(rollbackFailure);
            }
            throw e;
        }
        return fleet;
    }

    /** Updates each run in {@code outputDirectory} as {@link Run#fetch} does, and then the totals. */
    public static FleetResult fetch(Backend.Cluster cluster, Path outputDirectory) throws IOException {
        return fetch(cluster, outputDirectory, new SolveOptions());
    }

    /** As {@link #fetch(Backend.Cluster, Path)}. Of {@code options}, only the limit on the gap is used. */
    public static FleetResult fetch(Backend.Cluster cluster, Path outputDirectory, SolveOptions options)
            throws IOException {
        return fetch(outputDirectory, options.copyOptions().setBackend(cluster));
    }

    /**
     * Updates each run from its own cluster, and then the totals. A run that no cluster owns keeps its result. Of {@code
     * options}, only the backend and the limit on the gap are used.
     */
    public static FleetResult fetch(Path outputDirectory, SolveOptions options) throws IOException {
        try (FleetDirectory directory = FleetDirectory.openFleet(outputDirectory)) {
            List<Path> runDirectories = directory.listRunDirectories();
            return collectResults(
                    directory,
                    index -> {
                        Path runDirectory = runDirectories.get(index);
                        RunFile runFile = OutputDirectory.readRunFile(runDirectory);
                        Backend backend = options.backendSelector.selectBackend(Backend.readSettings(runFile));
                        return backend instanceof Backend.Cluster cluster
                                ? Run.fetch(cluster, runFile.getDefinition().getRunId(), runDirectory, options)
                                : applyMaxGap(runDirectory, runFile, options.maxGap);
                    },
                    (index, result, hostCount) -> {
                        Path path = runDirectories.get(index);
                        try (OutputDirectory runDirectory =
                                OutputDirectory.openRun(path, OutputDirectory.readRunFile(path))) {
                            return ResultFiles.deliverPlan(runDirectory, result, hostCount);
                        }
                    });
        }
    }

    /** Returns the result in {@code path}, after writing it again if {@code maxGap} is a new limit or a file is damaged. */
    private static RunResult applyMaxGap(Path path, RunFile runFile, OptionalInt maxGap) throws IOException {
        RunFile.Builder changed = runFile.toBuilder();
        maxGap.ifPresent(changed::setMaxGap);
        try (OutputDirectory runDirectory = OutputDirectory.openRun(path, runFile, changed.build())) {
            RunResult result = ResultFiles.readDeliveredResult(path);
            return result.maxGap().equals(runDirectory.getMaxGap())
                            && new ResultFiles(runDirectory, runFile.getDefinition())
                                    .holdsCurrentResult(result.plan().getWorkload())
                    ? result
                    : ResultFiles.deliverPlan(runDirectory, result, result.getHostCount());
        }
    }

    private static SolveOptions deriveRunOptions(SolveOptions options, FleetIndex index) {
        int clusterCount = index.clusterNames().size();
        SolveOptions runOptions = options.copyOptions();
        runOptions.sharesLimits = !index.limits().equals(SiteLimits.NONE);
        options.deadline.ifPresent(deadline -> {
            Duration reserve = RESERVE.plus(RESERVE_PER_CLUSTER.multipliedBy(clusterCount))
                    .multipliedBy(runOptions.sharesLimits ? 2 : 1);
            Duration maxReserve = deadline.dividedBy(MAX_RESERVE_DIVISOR);
            runOptions.setDeadline(deadline.minus(reserve.compareTo(maxReserve) < 0 ? reserve : maxReserve));
        });
        options.maxWorkerSeconds.ifPresent(
                seconds -> runOptions.setMaxWorkerSeconds(Math.max(1, seconds / clusterCount)));
        return runOptions;
    }

    /** Returns the id of each cluster's run. */
    public List<String> listRunIds() {
        return runs.values().stream().map(Run::getId).toList();
    }

    /** Starts all runs on their cluster, as {@link Run#submit} does. */
    public void submit() throws IOException {
        List<Run> orderedRuns = List.copyOf(runs.values());
        runForEachCluster(directory, cluster -> {
            orderedRuns.get(cluster).submit();
            return cluster;
        });
    }

    /**
     * Solves all runs at once, as {@link Run#solve} does, and writes the totals. Call it once.
     *
     * @param listeners returns the listener for a cluster's name
     * @throws IOException if a run has no result. The others have theirs by then.
     */
    public FleetResult solve(Function<String, ProgressListener> listeners) throws IOException, InterruptedException {
        List<Run> orderedRuns = List.copyOf(runs.values());
        List<ProgressListener> clusterListeners =
                directory.getIndex().clusterNames().stream().map(listeners).toList();
        Duration outputDelay = estimateOutputDelay();
        try {
            FleetResult fleet = collectResults(
                    directory,
                    cluster -> orderedRuns.get(cluster).produceResult(clusterListeners.get(cluster), outputDelay),
                    (cluster, result, hostCount) ->
                            ResultFiles.deliverPlan(orderedRuns.get(cluster).getDirectory(), result, hostCount));
            runForEachCluster(directory, cluster -> {
                orderedRuns.get(cluster).awaitListener();
                return cluster;
            });
            return fleet;
        } catch (InterruptedIOException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException(e.getMessage());
            }
            throw e;
        }
    }

    /** Returns the part of {@link #estimateOutputTime} that the runs' deadlines do not already leave. */
    Duration estimateOutputDelay() {
        return Comparators.max(Duration.ZERO, estimateOutputTime().minus(deadlineReserve));
    }

    /** All runs write their results at once, on the same cores and disk, and the totals follow. */
    Duration estimateOutputTime() {
        List<RunSetup> setups = runs.values().stream().map(Run::getSetup).toList();
        int resultCount = directory.getIndex().limits().equals(SiteLimits.NONE) ? 1 : 2;
        ToLongFunction<Run> outputMillis =
                run -> RunDeadlines.estimateOutputMillis(run.getSetup().workload());
        // Each run reserves the time of its own output.
        Run largest = Collections.max(runs.values(), Comparator.comparingLong(outputMillis));
        Duration otherOutputTime = largest.estimateOtherOutputs()
                .plusMillis((resultCount - 1)
                        * runs.values().stream().mapToLong(outputMillis).sum()
                        / Runtime.getRuntime().availableProcessors());
        return WriteTime.computeSpan(setups.stream().map(RunSetup::writeTime).toList())
                .estimateWrites(
                        resultCount * WriteTime.RESULT_SYNC_COUNT + WriteTime.TOTALS_SYNC_COUNT,
                        largest.estimateAllOutputs())
                .plus(otherOutputTime);
    }

    /** Runs {@code task} for all clusters, and writes the totals. After a failure, they change only if a cluster's result has. */
    private static FleetResult collectResults(
            FleetDirectory directory, ClusterTask<RunResult> task, PlanDelivery delivery) throws IOException {
        List<RunResult> results;
        try {
            results = runForEachCluster(directory, task);
        } catch (IOException | RuntimeException e) {
            boolean isInterrupted = Thread.interrupted();
            boolean hasNewTotals = false;
            try {
                if (directory.hasStaleTotals()) {
                    // A damaged table also differs from the totals, and the failed task has not written it again.
                    for (Path runDirectory : directory.listRunDirectories()) {
                        ResultLedger.readLedger(runDirectory).auditPlanFiles();
                    }
                    deliverTotals(directory, readDeliveredResults(directory), delivery);
                    hasNewTotals = true;
                }
            } catch (IOException | RuntimeException totalsFailure) {
                e.addSuppressed(totalsFailure);
            }
            if (isInterrupted) {
                Thread.currentThread().interrupt();
            } else if (hasNewTotals) {
                throw wrapFailure(
                        e,
                        CharMatcher.is('.').trimTrailingFrom(String.valueOf(e.getMessage()))
                                + ". The totals have been replaced by those of each cluster's last result.");
            }
            throw e;
        }
        if (results.stream().noneMatch(FleetRun::hasFailed)) {
            return deliverTotals(directory, results, delivery);
        }
        // The files of a failed run may have kept an earlier result.
        FleetResult fleet = deliverTotals(directory, readDeliveredResults(directory), delivery);
        return new FleetResult(
                Streams.zip(
                                fleet.clusterResults().stream(),
                                results.stream(),
                                (delivered, result) ->
                                        hasFailed(result) ? delivered.withStop(result.stop()) : delivered)
                        .toList(),
                fleet.limits());
    }

    private static boolean hasFailed(RunResult result) {
        return result.stop().reason() == StopReason.FAILED;
    }

    private static List<RunResult> readDeliveredResults(FleetDirectory directory) throws IOException {
        List<Path> runDirectories = directory.listRunDirectories();
        return runForEachCluster(directory, cluster -> ResultFiles.readDeliveredResult(runDirectories.get(cluster)));
    }

    @CanIgnoreReturnValue
    private static FleetResult deliverTotals(FleetDirectory directory, List<RunResult> results, PlanDelivery delivery)
            throws IOException {
        FleetResult fleet = applyLimits(
                directory, new FleetResult(results, directory.getIndex().limits()), delivery);
        directory.writeTotals(fleet);
        return fleet;
    }

    /** Each run has delivered the plan that suits it alone. This replaces those that do not suit the limits on the totals. */
    private static FleetResult applyLimits(FleetDirectory directory, FleetResult fleet, PlanDelivery delivery)
            throws IOException {
        List<RunResult> results = fleet.clusterResults();
        if (fleet.limits().equals(SiteLimits.NONE) || results.get(0).moves().isEmpty()) {
            return fleet;
        }
        List<Path> runDirectories = directory.listRunDirectories();
        List<Integer> hostCounts = SitePlans.selectHostCounts(
                runForEachCluster(directory, cluster -> ResultFiles.readPlans(runDirectories.get(cluster))),
                fleet.limits().maxHosts().orElse(Integer.MAX_VALUE) - fleet.countSpareHosts());
        return new FleetResult(
                runForEachCluster(
                        directory,
                        cluster -> results.get(cluster).getHostCount() == hostCounts.get(cluster)
                                ? results.get(cluster)
                                : delivery.deliverPlan(cluster, results.get(cluster), hostCounts.get(cluster))),
                fleet.limits());
    }

    /** Runs {@code task} for all clusters at once. Throws the first failure, but only after all tasks have ended. */
    @CanIgnoreReturnValue
    private static <T> List<T> runForEachCluster(FleetDirectory directory, ClusterTask<T> task) throws IOException {
        List<String> names = directory.getIndex().clusterNames();
        List<Callable<T>> tasks = IntStream.range(0, names.size())
                .<Callable<T>>mapToObj(cluster -> () -> task.runTask(cluster))
                .toList();
        ExecutorService executor = Executors.newCachedThreadPool();
        List<T> results = new ArrayList<>();
        try {
            for (Future<T> result : executor.invokeAll(tasks)) {
                results.add(result.get());
            }
            return results;
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw wrapFailure(cause, "Cluster " + quoteText(names.get(results.size())) + ": " + cause.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The thread that waits for the clusters' runs was interrupted.");
        } finally {
            // An interrupt has been passed on to the tasks, which may still be writing.
            executor.shutdown();
            Uninterruptibles.awaitTerminationUninterruptibly(executor);
        }
    }

    private static IOException wrapFailure(Throwable cause, String message) {
        return cause instanceof RunDeletedException deletion
                ? new RunDeletedException(deletion, message)
                : new IOException(message, cause);
    }

    /** Calls {@link Run#cancel} on every run. */
    public void cancel() {
        runs.values().forEach(Run::cancel);
    }

    /** Calls {@link Run#detach} on every run. */
    public void detach() {
        runs.values().forEach(Run::detach);
    }

    @Override
    public void close() throws IOException {
        try (directory) {
            closeRuns();
        }
    }

    private void closeRuns() throws IOException {
        try (localWorkers;
                Closer closer = Closer.create()) {
            runs.values().forEach(closer::register);
        }
    }
}
