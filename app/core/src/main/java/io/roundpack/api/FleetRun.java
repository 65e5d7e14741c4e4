package io.roundpack.api;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.model.files.FleetFiles;
import io.roundpack.model.files.FleetIndex;
import io.roundpack.output.DirectoryLock;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.store.AtomicFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** One {@link Run} for each cluster of an input, solved side by side under one deadline. See docs/fleets.md. */
public final class FleetRun implements Closeable {
    // All runs write their results at the same time, and the totals follow. See journal/clusters.md.
    private static final Duration RESERVE = Duration.ofMillis(300);
    private static final Duration RESERVE_PER_CLUSTER = Duration.ofMillis(30);
    private static final int MAX_RESERVE_DIVISOR = 4;

    private final Path directory;
    private final FleetIndex index;
    private final List<Run> runs = new ArrayList<>();
    private final LocalWorkers localWorkers;

    private interface RunFactory {
        Run createRun(int cluster, Path runDirectory, SolveOptions options) throws IOException;
    }

    private FleetRun(Path directory, FleetIndex index, SolveOptions options, RunFactory factory) throws IOException {
        this.directory = directory;
        this.index = index;
        localWorkers = new LocalWorkers(directory);
        long startNanos = System.nanoTime() - options.elapsedTime.toNanos();
        SolveOptions runOptions = deriveRunOptions(options, index.clusterNames().size());
        try {
            for (Path runDirectory : index.listRunDirectories(directory)) {
                runOptions.setElapsedTime(Duration.ofNanos(System.nanoTime() - startNanos));
                Run run = factory.createRun(runs.size(), runDirectory, runOptions.copyOptions());
                run.shareWorkers(localWorkers);
                runs.add(run);
            }
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /**
     * Creates a run for each workload under {@code outputDirectory}.
     *
     * @param workloads all the clusters of one input, from {@code WorkloadReader.readWorkloads}
     * @throws BadInputException if the directory already holds a run, or an option applies only to one cluster
     */
    public static FleetRun create(List<Workload> workloads, Path outputDirectory, SolveOptions options)
            throws IOException {
        if (workloads.size() < 2) {
            throw new IllegalArgumentException(
                    "workloads.size() (" + workloads.size() + ") must be at least 2. Use Run.");
        }
        if (options.maxHosts.isPresent() || options.moveLimits.maxMoves().isPresent()) {
            throw new BadInputException((options.maxHosts.isPresent() ? "--max-hosts" : "--max-moves")
                    + " applies to one cluster, but the input has " + workloads.size()
                    + ". Select one with --include cluster=NAME.");
        }
        OutputDirectory.checkAvailable(outputDirectory);
        FleetIndex index = new FleetIndex(workloads.stream()
                .map(workload -> requireNonNull(workload.getSource().cluster()))
                .toList());
        checkNoUnindexedRuns(outputDirectory, index);
        FleetRun fleet = new FleetRun(
                outputDirectory,
                index,
                options.copyOptions().setDeadline(options.deadline.orElse(SolveOptions.DEFAULT_DEADLINE)),
                (cluster, runDirectory, runOptions) -> Run.create(workloads.get(cluster), runDirectory, runOptions));
        try {
            // Last, so that a directory with an index holds all its runs.
            AtomicFiles.createDirectories(OutputDirectory.getLogDirectory(outputDirectory));
            AtomicFiles.writeFile(outputDirectory.resolve(FleetIndex.FILE_NAME), index.formatIndex());
        } catch (IOException e) {
            fleet.close();
            throw e;
        }
        return fleet;
    }

    /** A process that ended between the first run and the index leaves runs that cannot be resumed as a fleet. */
    private static void checkNoUnindexedRuns(Path outputDirectory, FleetIndex index) throws IOException {
        for (Path runDirectory : index.listRunDirectories(outputDirectory)) {
            if (OutputDirectory.holdsRun(runDirectory) && !DirectoryLock.isLocked(runDirectory)) {
                throw new BadInputException(runDirectory + " holds a run, but " + FleetIndex.FILE_NAME
                        + " is missing, as after a solve that ended before its search. Delete "
                        + outputDirectory.resolve(FleetIndex.RUNS_DIRECTORY_NAME) + ", or choose another directory.");
            }
        }
    }

    /** Opens each run as {@link Run#open} does. */
    public static FleetRun open(Path outputDirectory, SolveOptions options) throws IOException {
        return new FleetRun(
                outputDirectory,
                FleetIndex.readIndex(outputDirectory),
                options,
                (cluster, runDirectory, runOptions) -> Run.open(runDirectory, runOptions));
    }

    /** Updates each run in {@code outputDirectory} as {@link Run#fetch} does, and then the totals. */
    public static FleetResult fetch(Backend.Cluster cluster, Path outputDirectory) throws IOException {
        FleetIndex index = FleetIndex.readIndex(outputDirectory);
        List<RunResult> results = new ArrayList<>();
        for (Path runDirectory : index.listRunDirectories(outputDirectory)) {
            String runId =
                    OutputDirectory.readRunFile(runDirectory).getDefinition().getRunId();
            results.add(Run.fetch(cluster, runId, runDirectory));
        }
        writeTotals(outputDirectory, index);
        return new FleetResult(results);
    }

    private static SolveOptions deriveRunOptions(SolveOptions options, int clusterCount) {
        SolveOptions runOptions = options.copyOptions();
        options.deadline.ifPresent(deadline -> {
            Duration reserve = RESERVE.plus(RESERVE_PER_CLUSTER.multipliedBy(clusterCount));
            Duration maxReserve = deadline.dividedBy(MAX_RESERVE_DIVISOR);
            runOptions.setDeadline(deadline.minus(reserve.compareTo(maxReserve) < 0 ? reserve : maxReserve));
        });
        options.maxWorkerSeconds.ifPresent(
                seconds -> runOptions.setMaxWorkerSeconds(Math.max(1, seconds / clusterCount)));
        return runOptions;
    }

    /** Returns the id of each cluster's run. */
    public List<String> listRunIds() {
        return runs.stream().map(Run::getId).toList();
    }

    /** Starts all runs on their cluster, as {@link Run#submit} does. */
    public void submit() throws IOException {
        for (Run run : runs) {
            run.submit();
        }
    }

    /**
     * Solves all runs at once, as {@link Run#solve} does, and writes the totals. Call it once.
     *
     * @param listeners returns the listener for a cluster's name
     * @throws IOException if a run has no result. The others have theirs by then.
     */
    public FleetResult solve(Function<String, ProgressListener> listeners) throws IOException, InterruptedException {
        List<Callable<RunResult>> tasks = new ArrayList<>();
        for (Run run : runs) {
            ProgressListener listener = listeners.apply(index.clusterNames().get(tasks.size()));
            tasks.add(() -> run.solve(listener));
        }
        ExecutorService executor = Executors.newCachedThreadPool();
        List<RunResult> results = new ArrayList<>();
        try {
            for (Future<RunResult> result : executor.invokeAll(tasks)) {
                results.add(result.get());
            }
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfUnchecked(cause);
            throw new IOException(
                    "Cluster " + quoteText(index.clusterNames().get(results.size())) + ": " + cause.getMessage(),
                    cause);
        } finally {
            executor.shutdown();
        }
        writeTotals(directory, index);
        return new FleetResult(results);
    }

    /** While result.json exists, all files describe the same results. */
    private static void writeTotals(Path directory, FleetIndex index) throws IOException {
        Map<String, byte[]> contents = FleetFiles.deriveFiles(directory, index);
        if (Files.deleteIfExists(directory.resolve(FleetFiles.RESULT_FILE_NAME))) {
            AtomicFiles.syncPath(directory);
        }
        for (Map.Entry<String, byte[]> file : contents.entrySet()) {
            AtomicFiles.writeFile(directory.resolve(file.getKey()), file.getValue());
        }
    }

    /** Calls {@link Run#cancel} on every run. */
    public void cancel() {
        runs.forEach(Run::cancel);
    }

    /** Calls {@link Run#detach} on every run. */
    public void detach() {
        runs.forEach(Run::detach);
    }

    @Override
    public void close() throws IOException {
        try (localWorkers;
                Closer closer = Closer.create()) {
            runs.forEach(closer::register);
        }
    }
}
