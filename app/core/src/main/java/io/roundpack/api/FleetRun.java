package io.roundpack.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.roundpack.site.HostClusterTasks.runForEachCluster;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.io.Closer;
import io.grpc.Deadline;
import io.roundpack.deadline.OutputDelay;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.deadline.StagingGroup;
import io.roundpack.deadline.WriteTime;
import io.roundpack.execution.LocalWorkers;
import io.roundpack.execution.cluster.RunFetcher;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.Workload;
import io.roundpack.output.DirectoryBusyException;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.proto.RunFile;
import io.roundpack.result.Delivery;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.service.client.ClusterUnreachableException;
import io.roundpack.setup.PreparedRun;
import io.roundpack.setup.RunFiles;
import io.roundpack.setup.RunSetup;
import io.roundpack.site.ClusterQueue;
import io.roundpack.site.HostClusterTasks;
import io.roundpack.site.SiteDelivery;
import io.roundpack.site.SiteDirectory;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.SiteAudit;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One {@link Run} for each cluster of an input, solved side by side under one deadline. See docs/hosts.md. */
public final class FleetRun implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FleetRun.class);

    // All runs write their results at the same time, and the totals follow. Under limits on the totals, a
    // run may write its result twice. See journal/clusters.md.
    private static final Duration RESERVE = Duration.ofMillis(300);
    private static final Duration RESERVE_PER_CLUSTER = Duration.ofMillis(30);
    private static final int MAX_RESERVE_DIVISOR = 4;
    /** With more, the files of the clusters take most of the output, and the setup has measured those. */
    private static final int MAX_STAGED_CLUSTER_COUNT = HostClusterTasks.MAX_THREAD_COUNT;

    private final SiteDirectory directory;
    /** In the order of the index once the setup is complete. */
    private final SortedMap<Integer, Run> runs = new ConcurrentSkipListMap<>();

    /** Why each cluster that {@link #runs} lacks could not be opened. */
    private final Map<Integer, IOException> openFailures = new ConcurrentHashMap<>();

    private final LocalWorkers localWorkers;

    private interface SetupStep {
        void runStep(int cluster, Path runDirectory, SolveOptions options) throws IOException;
    }

    private interface ResultUpdate {
        /** {@code owner} receives the directory once it is open, and closes it. */
        Delivery updateResult(Path runDirectory, Consumer<OutputDirectory> owner) throws IOException;
    }

    private FleetRun(SiteDirectory directory) {
        this.directory = directory;
        localWorkers = new LocalWorkers(directory.getPath());
    }

    /** Each run may wait for an unreachable cluster, so many do at once. */
    private void runSetupStep(SolveOptions options, long startNanos, SetupStep step) throws IOException {
        List<Path> runDirectories = directory.listRunDirectories();
        SolveOptions runOptions = deriveRunOptions(options, directory.getIndex());
        runForEachCluster(directory, cluster -> {
            step.runStep(
                    cluster,
                    runDirectories.get(cluster),
                    runOptions.copyOptions().setElapsedTime(Duration.ofNanos(System.nanoTime() - startNanos)));
            return cluster;
        });
    }

    /** The writes follow all other steps, because their duration forecasts that of the output. */
    private void createRuns(List<Workload> workloads, SolveOptions options, long startNanos) throws IOException {
        Map<Integer, PreparedRun> preparedRuns = new ConcurrentHashMap<>();
        try {
            runSetupStep(
                    options,
                    startNanos,
                    (cluster, runDirectory, runOptions) -> preparedRuns.put(
                            cluster,
                            RunSetup.prepareRun(workloads.get(cluster), runDirectory, runOptions.toSolveSettings())));
            runForEachCluster(directory, cluster -> {
                addRun(
                        cluster,
                        new Run(requireNonNull(preparedRuns.get(cluster)).createDirectory()));
                return cluster;
            });
        } finally {
            preparedRuns.values().forEach(PreparedRun::close);
        }
    }

    private void addRun(int cluster, Run run) {
        runs.put(cluster, run);
        run.shareWorkers(localWorkers);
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
        checkMaxGap(options, workloads.stream().map(Workload::getObjectiveUnit));
        SiteIndex index =
                SiteIndex.fromWorkloads(workloads, new SiteLimits(options.maxHosts, options.moveLimits.maxMoves()));
        try {
            SiteAudit.checkSources(
                    index, workloads.stream().map(Workload::getSource).toList());
        } catch (VerificationException e) {
            throw new IllegalArgumentException(
                    "workloads must be all the clusters of one input, but " + e.getMessage()
                            + ". Select clusters with a filter of the input.",
                    e);
        }
        FleetRun fleet = new FleetRun(SiteDirectory.createSite(outputDirectory, index));
        SolveOptions fleetOptions =
                options.copyOptions().setDeadline(options.deadline.orElse(SolveOptions.DEFAULT_DEADLINE));
        fleetOptions.submissionId = RunFiles.generateRunId();
        try {
            fleet.createRuns(workloads, fleetOptions, startNanos);
            fleet.directory.publishIndex();
        } catch (IOException | RuntimeException e) {
            try (SiteDirectory directory = fleet.directory) {
                fleet.closeRuns();
                directory.discardSetup();
            }
            throw e;
        }
        return fleet;
    }

    /**
     * Opens each run as {@link Run#open} does. If only some cannot be read, {@link #solve} and {@link #submit} continue the others,
     * and then throw. If one is locked or refuses {@code options}, none is changed.
     */
    public static FleetRun open(Path outputDirectory, SolveOptions options) throws IOException {
        long startNanos = System.nanoTime() - options.elapsedTime.toNanos();
        FleetRun fleet = new FleetRun(SiteDirectory.openSite(outputDirectory));
        Map<Integer, RunFile> previousRunFiles = new ConcurrentHashMap<>();
        try {
            checkMaxGap(options, fleet.directory.readObjectiveUnits());
            SolveOptions resumeOptions = options.copyOptions();
            resumeOptions.keepsReachedLimits = !fleet.directory.hasStopped();
            fleet.runSetupStep(resumeOptions, startNanos, (cluster, runDirectory, runOptions) -> {
                try {
                    previousRunFiles.put(cluster, readRunFile(runDirectory));
                    fleet.addRun(cluster, Run.open(runDirectory, runOptions));
                } catch (DirectoryBusyException e) {
                    throw e;
                } catch (IOException e) {
                    fleet.openFailures.put(cluster, e);
                }
                if (fleet.directory.hidesRefutation(runDirectory)) {
                    fleet.directory.invalidateTotals();
                }
            });
            if (fleet.runs.isEmpty()) {
                runForEachCluster(fleet.directory, fleet::getRun);
            }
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

    /** Refuses a limit on the total gap if that would add hosts to units of cost. A limit of 0 has no unit. */
    private static void checkMaxGap(SolveOptions options, Stream<ObjectiveUnit> units) {
        int maxGap = options.maxGap.orElse(0);
        if (maxGap > 0 && units.map(ObjectiveUnit::objective).distinct().count() > 1) {
            throw new BadInputException("max-gap (" + maxGap + ") applies to the total gap, but some clusters minimize"
                    + " their hosts and others their cost, so there is none. Pass 0, or solve each kind in its own run"
                    + " with --include cluster=NAME.");
        }
    }

    /** The index lists the run, so its absence is damage, not a wrong argument. */
    private static RunFile readRunFile(Path runDirectory) throws IOException {
        try {
            return OutputDirectory.readRunFile(runDirectory);
        } catch (BadInputException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Throws the failure of a run that could not be opened. */
    private Run getRun(int cluster) throws IOException {
        Run run = runs.get(cluster);
        if (run == null) {
            throw requireNonNull(openFailures.get(cluster));
        }
        return run;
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
        try (SiteDirectory directory = SiteDirectory.openSite(outputDirectory)) {
            return updateResults(directory, options, (path, owner) -> {
                RunFile runFile = readRunFile(path);
                Backend backend = options.backendSelector.selectBackend(Backend.readSettings(runFile));
                if (backend instanceof Backend.Cluster cluster) {
                    return RunFetcher.fetchRun(
                            cluster, runFile.getDefinition().getRunId(), path, options.maxGap, owner);
                }
                ResultBuilder builder = openBuilder(path, options, owner);
                return Delivery.of(builder.reviseResult(builder.readResult()
                        .orElseThrow(() -> new IOException(path + " holds no result. Resume the run."))));
            });
        }
    }

    /** As {@link Run#limitMoves}, with a limit on the total of all clusters. */
    public static FleetResult limitMoves(Path outputDirectory, SolveOptions options) throws IOException {
        try (SiteDirectory directory = SiteDirectory.openSite(outputDirectory)) {
            directory.deferMaxMoves(options.getMaxMoves());
            return updateResults(
                    directory,
                    options,
                    (path, owner) ->
                            Delivery.of(openBuilder(path, options, owner).limitMoves(options.getMaxMoves())));
        }
    }

    private static FleetResult updateResults(SiteDirectory directory, SolveOptions options, ResultUpdate update)
            throws IOException {
        try (Closer closer = Closer.create()) {
            checkMaxGap(options, directory.readObjectiveUnits());
            List<Path> runPaths = directory.listRunDirectories();
            SiteDelivery delivery = new SiteDelivery(directory);
            Consumer<OutputDirectory> owner = runDirectory -> {
                synchronized (closer) {
                    closer.register(runDirectory);
                }
                delivery.addDirectory(runDirectory);
            };
            return delivery.collectResults(
                    ClusterQueue.inIndexOrder(directory), index -> update.updateResult(runPaths.get(index), owner));
        }
    }

    private static ResultBuilder openBuilder(Path path, SolveOptions options, Consumer<OutputDirectory> owner)
            throws IOException {
        RunFile runFile = readRunFile(path);
        OutputDirectory runDirectory = OutputDirectory.openRun(path, runFile, runFile);
        owner.accept(runDirectory);
        return Run.createBuilder(runDirectory, options.maxGap);
    }

    private static SolveOptions deriveRunOptions(SolveOptions options, SiteIndex index) {
        int clusterCount = index.clusterNames().size();
        SolveOptions runOptions = options.copyOptions();
        runOptions.sharesLimits = !index.limits().equals(SiteLimits.NONE);
        options.deadline.ifPresent(deadline -> {
            Duration reserve = RESERVE.plus(RESERVE_PER_CLUSTER.multipliedBy(clusterCount))
                    .multipliedBy(runOptions.sharesLimits ? 2 : 1);
            runOptions.siteReserve = Comparators.min(reserve, deadline.dividedBy(MAX_RESERVE_DIVISOR));
            runOptions.setDeadline(deadline.minus(runOptions.siteReserve));
        });
        options.maxWorkerSeconds.ifPresent(
                seconds -> runOptions.setMaxWorkerSeconds(Math.max(1, seconds / clusterCount)));
        return runOptions;
    }

    /** Returns the id of each cluster's run that could be opened. */
    public List<String> listRunIds() {
        return runs.values().stream().map(Run::getId).toList();
    }

    /** Returns the unit of the objective and the bound in a cluster's rounds, or hosts if its run could not be opened. */
    public ObjectiveUnit getObjectiveUnit(String clusterName) {
        int cluster = directory.getIndex().clusterNames().indexOf(clusterName);
        checkArgument(cluster >= 0, "clusterName (%s) is not a cluster of the fleet.", clusterName);
        Run run = runs.get(cluster);
        return run == null ? ObjectiveUnit.HOSTS : run.getObjectiveUnit();
    }

    /** Starts all runs on their cluster, as {@link Run#submit} does. */
    public void submit() throws IOException {
        OutputDelay outputDelay = createOutputDelay();
        runForEachCluster(directory, cluster -> {
            getRun(cluster).submitRun(outputDelay);
            return cluster;
        });
    }

    /**
     * Solves up to 128 runs at once, as {@link Run#solve} does, and writes the totals. Call it once.
     *
     * @param listeners returns the listener for a cluster's name
     * @throws IOException if a run has no result. The others have theirs by then.
     */
    public FleetResult solve(Function<String, ProgressListener> listeners) throws IOException, InterruptedException {
        return solve(listeners, createOutputDelay());
    }

    FleetResult solve(Function<String, ProgressListener> listeners, OutputDelay outputDelay)
            throws IOException, InterruptedException {
        return solve(listeners, outputDelay, HostClusterTasks.MAX_THREAD_COUNT);
    }

    FleetResult solve(Function<String, ProgressListener> listeners, OutputDelay outputDelay, int maxActiveCount)
            throws IOException, InterruptedException {
        List<ProgressListener> clusterListeners =
                directory.getIndex().clusterNames().stream().map(listeners).toList();
        SiteDelivery delivery = new SiteDelivery(directory);
        runs.values().forEach(run -> delivery.addDirectory(run.getDirectory()));
        openFailures.forEach(
                (cluster, failure) -> new ListenerQueue(clusterListeners.get(cluster), failure::addSuppressed)
                        .onWarning("Only the other clusters continue. " + failure.getMessage()));
        try (StagingGroup group = delivery.createStagingGroup()) {
            ClusterQueue queue = new ClusterQueue(
                    clusterListeners.size(), this::countVms, maxActiveCount, Deadline.getSystemTicker());
            if (queue.hasSeveralBatches()) {
                submitClusterRuns(outputDelay);
            }
            FleetResult fleet = delivery.collectResults(queue, cluster -> {
                Run run = getRun(cluster);
                // A cluster searches the queued runs too, so none needs to yield.
                if (run.getSetup().client() == null) {
                    run.limitCutoff(queue.createCutoffLimit());
                }
                ProgressListener listener = clusterListeners.get(cluster);
                ResultFiles files = delivery.getResultFiles(cluster);
                Delivery result = run.produceResult(listener, outputDelay, files, group);
                if (!run.needsRepetition(result, outputDelay)) {
                    return result;
                }
                delivery.recordResult(cluster, result);
                return run.repeatSearch(result, listener, outputDelay, files, localWorkers);
            });
            return new FleetResult(
                    runForEachCluster(directory, cluster -> {
                        Run run = getRun(cluster);
                        run.awaitListener();
                        return run.addListenerFailure(fleet.clusterResults().get(cluster));
                    }),
                    fleet.limits());
        } catch (InterruptedIOException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException(e.getMessage());
            }
            throw e;
        }
    }

    private int countVms(int cluster) {
        Run run = runs.get(cluster);
        return run == null ? 0 : run.getSetup().workload().getVms().size();
    }

    /** Starts the searches that need no thread of this process. After an outage, each remaining run submits itself when it leaves the queue. */
    private void submitClusterRuns(OutputDelay outputDelay) throws IOException {
        AtomicBoolean hasOutage = new AtomicBoolean();
        runForEachCluster(directory, cluster -> {
            Run run = runs.get(cluster);
            try {
                if (run != null && run.getSetup().client() != null && !run.isStopRequested() && !hasOutage.get()) {
                    run.submitRun(outputDelay);
                }
            } catch (ClusterUnreachableException e) {
                hasOutage.set(true);
            } catch (IOException | BadInputException e) {
                LOGGER.debug("The execution of cluster {} repeats its submission, and reports the failure", cluster, e);
            }
            return cluster;
        });
    }

    OutputDelay createOutputDelay() {
        List<WriteTime> writeTimes =
                runs.values().stream().map(run -> run.getSetup().writeTime()).toList();
        // Between the steps of one run, the span also has the time in which others formatted their input.
        Duration writeTime = Comparators.min(
                WriteTime.computeSpan(writeTimes).estimateSyncs(countSyncs()),
                writeTimes.stream()
                        .map(time -> time.estimateSyncs(countSyncs()))
                        .reduce(Duration.ZERO, Duration::plus));
        Run largest = findLargestRun();
        Duration siteOutputTime = estimateParallelOutputs(runs.values().stream().filter(run -> !run.equals(largest)));
        return new OutputDelay(
                estimateOutputDelay(),
                subtractSiteReserve(writeTime),
                estimateOtherOutputs().minus(siteOutputTime),
                runs.size() <= MAX_STAGED_CLUSTER_COUNT);
    }

    /** Returns the part of {@link #estimateOutputTime} that the runs' deadlines do not already leave. */
    Duration estimateOutputDelay() {
        return subtractSiteReserve(estimateOutputTime());
    }

    private Duration subtractSiteReserve(Duration time) {
        long reserveMillis = runs.values().stream()
                .mapToLong(run -> run.getSetup().runFile().getSiteReserveMillis())
                .min()
                .orElseThrow();
        return Comparators.max(Duration.ZERO, time.minusMillis(reserveMillis));
    }

    private int countResults() {
        return directory.getIndex().limits().equals(SiteLimits.NONE) ? 1 : 2;
    }

    private int countSyncs() {
        return countResults() * WriteTime.RESULT_SYNC_COUNT + WriteTime.TOTALS_SYNC_COUNT;
    }

    /** All runs write their results at once, on the same cores and disk, and the totals follow. */
    Duration estimateOutputTime() {
        List<RunSetup> setups = runs.values().stream().map(Run::getSetup).toList();
        Duration otherOutputTime = estimateOtherOutputs();
        return WriteTime.computeSpan(setups.stream().map(RunSetup::writeTime).toList())
                .estimateWrites(countSyncs(), otherOutputTime.plusMillis(estimateOutputMillis(findLargestRun())))
                .plus(otherOutputTime)
                .plus(estimateParallelOutputs(runs.values().stream()).multipliedBy(countResults() - 1));
    }

    /**
     * Returns the time of the outputs beside that of the largest run, since each run reserves its own. The other clusters are due
     * together even if the largest has been resumed alone, with another deadline.
     */
    Duration estimateOtherOutputs() {
        Run largest = findLargestRun();
        return Comparators.max(
                largest.estimateOtherOutputs(),
                estimateParallelOutputs(runs.values().stream().filter(run -> !run.equals(largest))));
    }

    private Run findLargestRun() {
        return Collections.max(runs.values(), Comparator.comparingLong(FleetRun::estimateOutputMillis));
    }

    private static Duration estimateParallelOutputs(Stream<Run> parallelRuns) {
        return Duration.ofMillis(
                        parallelRuns.mapToLong(FleetRun::estimateOutputMillis).sum())
                .dividedBy(Runtime.getRuntime().availableProcessors());
    }

    private static long estimateOutputMillis(Run run) {
        return RunDeadlines.estimateOutputMillis(run.getSetup().workload());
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
