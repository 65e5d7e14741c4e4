package io.roundpack.api;

import static io.roundpack.api.ClusterTasks.runForEachCluster;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.ClusterTasks.ClusterTask;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.FleetIndex;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.SiteLimits;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.PendingFiles;
import io.roundpack.output.ResultFiles;
import io.roundpack.output.ResultLedger;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.FleetAudit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The results of one command on a fleet. Existing totals follow from the clusters' files, so all of them are staged first, and then
 * replaced together or not at all. Without totals, each cluster gets its result at once. See
 * journal/bug-failed-fleet-command-replaces-totals.md.
 */
final class FleetTransaction {
    private final FleetDirectory directory;
    private final List<Path> runPaths;
    private final boolean hasTotals;
    private final Map<Path, OutputDirectory> runDirectories = new ConcurrentHashMap<>();
    private volatile boolean hasRefutedBound;
    private boolean hasNewTotals;

    FleetTransaction(FleetDirectory directory) {
        this.directory = directory;
        runPaths = directory.listRunDirectories();
        hasTotals = Files.exists(directory.getPath().resolve(ResultFiles.RESULT_FILE_NAME));
    }

    /** Call it before {@code runDirectory} gets its result. The caller closes it after {@link #collectResults}. */
    void addDirectory(OutputDirectory runDirectory) {
        runDirectories.put(runDirectory.getPath(), runDirectory);
        if (hasTotals && ResultFiles.hasWrittenResult(runDirectory.getPath())) {
            runDirectory.getPendingFiles().deferResult();
        }
    }

    /** Runs {@code task} for all clusters, and publishes their results and the totals. After a failure, new totals state it. */
    FleetResult collectResults(ClusterTask<RunResult> task) throws IOException {
        try {
            return resolveResults(runTasks(task));
        } finally {
            // A damaged cluster prevents new totals, but the earlier ones state the refuted bound.
            if (hasRefutedBound && !hasNewTotals) {
                directory.invalidateTotals();
            }
        }
    }

    private FleetResult resolveResults(List<RunResult> results) throws IOException {
        List<Integer> failedClusters = IntStream.range(0, results.size())
                .filter(cluster -> hasFailed(results.get(cluster)))
                .boxed()
                .toList();
        if (failedClusters.isEmpty()) {
            return publishResults(results);
        }
        // The files of a failed run may have kept an earlier result.
        if (hasFailedResult(failedClusters)
                && (hasRefutedBound || !directory.keepsTotalsAfterFailure())
                && !hasDamagedResult(failedClusters, results)) {
            return restoreFailures(publishResults(readResults()), results, cause -> cause);
        }
        discardFiles();
        if (!hasTotals || hasRefutedBound) {
            int cluster = failedClusters.get(0);
            throw new IOException(ClusterTasks.describeFailure(
                    directory.getIndex(), cluster, results.get(cluster).stop().cause()));
        }
        return restoreFailures(createResult(readResults()), results, this::explainRollback);
    }

    private List<RunResult> runTasks(ClusterTask<RunResult> task) throws IOException {
        try {
            return runForEachCluster(directory, cluster -> {
                RunResult result = task.runTask(cluster);
                if (result.bound().status() == CheckedBound.Status.FAILED) {
                    hasRefutedBound = true;
                }
                return result;
            });
        } catch (BadInputException e) {
            if (runDirectories.isEmpty()) {
                throw e;
            }
            // That exception states that nothing was written, but the other clusters have copied their rounds.
            throw abortTransaction(new IOException(e.getMessage(), e));
        } catch (IOException e) {
            throw abortTransaction(e);
        }
    }

    /** Returns the exception that reports {@code failure}. */
    private IOException abortTransaction(IOException failure) {
        try {
            discardFiles();
            if (hasRefutedBound) {
                publishRefutation();
            }
        } catch (IOException | RuntimeException secondFailure) {
            failure.addSuppressed(secondFailure);
        }
        return hasTotals && !hasRefutedBound && !Thread.currentThread().isInterrupted()
                ? ClusterTasks.wrapFailure(failure, explainRollback(String.valueOf(failure.getMessage())))
                : failure;
    }

    private String explainRollback(String cause) {
        return CharMatcher.is('.').trimTrailingFrom(cause)
                + ". All clusters and the totals keep their results. The status of " + directory.getPath()
                + " names the next command.";
    }

    /** A cluster has published its refuted bound, which the totals must not repeat. The failed cluster may not be locked. */
    private void publishRefutation() throws IOException {
        FleetResult fleet = createResult(runForEachCluster(directory, cluster -> {
            // The failed task has not written a damaged table again.
            ResultLedger.readLedger(runPaths.get(cluster)).auditPlanFiles();
            return ResultFiles.readDeliveredResult(runPaths.get(cluster));
        }));
        directory.writeTotals(fleet);
        hasNewTotals = true;
    }

    private static boolean hasFailed(RunResult result) {
        return result.stop().reason() == StopReason.FAILED;
    }

    private boolean hasFailedResult(List<Integer> clusters) throws IOException {
        for (int cluster : clusters) {
            if (getPendingFiles(runPaths.get(cluster)).hasFailedResult()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether one of the failed {@code clusters} has kept files that new totals must not repeat. */
    private boolean hasDamagedResult(List<Integer> clusters, List<RunResult> results) throws IOException {
        for (int cluster : clusters) {
            OutputDirectory runDirectory = getRunDirectory(runPaths.get(cluster));
            if (!runDirectory.getPendingFiles().hasFailedResult()
                    && !new ResultFiles(runDirectory, runDirectory.getRunFile().getDefinition())
                            .holdsIntactFiles(results.get(cluster).plan().getWorkload())) {
                return true;
            }
        }
        return false;
    }

    /** Returns {@code delivered} with the stops of the failed ones among {@code results}. */
    private FleetResult restoreFailures(
            FleetResult delivered, List<RunResult> results, UnaryOperator<String> causeFormatter) throws IOException {
        return createResult(Streams.zip(
                        delivered.clusterResults().stream(),
                        results.stream(),
                        (stored, result) -> hasFailed(result)
                                ? stored.withStop(new Stop(
                                        StopReason.FAILED,
                                        causeFormatter.apply(result.stop().cause())))
                                : stored)
                .toList());
    }

    private List<RunResult> readResults() throws IOException {
        return runForEachCluster(
                directory, cluster -> ResultFiles.readPendingResult(getRunDirectory(runPaths.get(cluster))));
    }

    @CanIgnoreReturnValue
    private FleetResult publishResults(List<RunResult> results) throws IOException {
        FleetResult fleet = addMissingOutcomes(applyLimits(createResult(results)));
        for (OutputDirectory runDirectory : runDirectories.values()) {
            runDirectory.checkLock();
        }
        directory.writeTotals(
                fleet,
                file -> getPendingFiles(requireNonNull(file.getParent())).resolveContent(file),
                () -> ClusterTasks.runUninterruptibly(directory, cluster -> {
                    getPendingFiles(runPaths.get(cluster)).replaceFiles();
                    return cluster;
                }));
        hasNewTotals = true;
        return fleet;
    }

    /** The totals state their outcome only if every cluster does, and totals without one read as executable. */
    private FleetResult addMissingOutcomes(FleetResult fleet) throws IOException {
        if (fleet.getOutcome() == Outcome.EXECUTABLE || fleet.getOutcome() == Outcome.FAILED) {
            return fleet;
        }
        return createResult(runForEachCluster(
                directory,
                cluster -> ResultFiles.addMissingOutcome(
                        getRunDirectory(runPaths.get(cluster)),
                        fleet.clusterResults().get(cluster))));
    }

    /** Each run has selected the plan that suits it alone. This replaces those that do not suit the limits on the totals. */
    private FleetResult applyLimits(FleetResult fleet) throws IOException {
        List<RunResult> results = fleet.clusterResults();
        if (fleet.limits().equals(SiteLimits.NONE) || results.get(0).moves().isEmpty()) {
            return fleet;
        }
        List<Integer> hostCounts = SitePlans.selectHostCounts(
                runForEachCluster(directory, cluster -> ResultFiles.readPlans(getRunDirectory(runPaths.get(cluster)))),
                fleet.limits().maxHosts().orElse(Integer.MAX_VALUE) - fleet.countSpareHosts());
        return createResult(runForEachCluster(
                directory,
                cluster -> results.get(cluster).getHostCount() == hostCounts.get(cluster)
                        ? results.get(cluster)
                        : ResultFiles.deliverPlan(
                                getRunDirectory(runPaths.get(cluster)),
                                results.get(cluster),
                                hostCounts.get(cluster))));
    }

    private void discardFiles() throws IOException {
        for (OutputDirectory runDirectory : runDirectories.values()) {
            runDirectory.getPendingFiles().discardFiles();
        }
    }

    private FleetResult createResult(List<RunResult> results) throws IOException {
        try {
            FleetAudit.checkSources(
                    directory.getIndex(),
                    results.stream()
                            .map(result -> result.plan().getWorkload().getSource())
                            .toList());
        } catch (VerificationException e) {
            throw new IOException(
                    directory.getPath().resolve(FleetIndex.RUNS_DIRECTORY_NAME)
                            + " holds a run of another cluster or input (" + e.getMessage()
                            + "), so no totals were written.",
                    e);
        }
        if (results.stream()
                        .flatMap(result -> result.moves().stream())
                        .map(MoveSummary::limits)
                        .distinct()
                        .count()
                > 1) {
            throw new IOException(directory.getPath().resolve(FleetIndex.RUNS_DIRECTORY_NAME)
                    + " holds runs with different options for moves, so no totals were written.");
        }
        return new FleetResult(results, directory.getIndex().limits());
    }

    private OutputDirectory getRunDirectory(Path path) {
        return requireNonNull(runDirectories.get(path));
    }

    private PendingFiles getPendingFiles(Path path) {
        return getRunDirectory(path).getPendingFiles();
    }
}
