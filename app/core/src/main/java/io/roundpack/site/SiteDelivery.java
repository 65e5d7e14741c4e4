package io.roundpack.site;

import static io.roundpack.site.HostClusterTasks.runForEachCluster;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.roundpack.api.FleetResult;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.deadline.StagingGroup;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.migration.MoveSummary;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.BadInputException;
import io.roundpack.model.SiteLimits;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.Delivery;
import io.roundpack.result.ResultBuilder;
import io.roundpack.result.ResultFiles;
import io.roundpack.site.HostClusterTasks.ClusterTask;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.SiteAudit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * The results of one command on a site. Totals follow from the clusters' results, so all of them are published together or
 * not at all. Where no totals depend on it, a cluster also gets its result as soon as it has one.
 */
public final class SiteDelivery {
    private final SiteDirectory directory;
    private final List<Path> runPaths;
    private final boolean hadTotals;

    private final Map<Path, ResultFiles> resultFiles = new ConcurrentHashMap<>();
    /** Those of the clusters whose task has ended. */
    private final Map<Integer, DeliveredResult> finishedResults = new ConcurrentHashMap<>();

    public SiteDelivery(SiteDirectory directory) {
        this.directory = directory;
        runPaths = directory.listRunDirectories();
        hadTotals = directory.hasTotals();
    }

    /** Call it before {@code runDirectory} gets its result. The caller closes it after {@link #collectResults}. */
    public void addDirectory(OutputDirectory runDirectory) {
        resultFiles.put(runDirectory.getPath(), new ResultFiles(runDirectory));
    }

    /** Returns the group in which the runs of {@link #collectResults} stage their results. */
    public StagingGroup createStagingGroup() {
        return new StagingGroup(
                Runtime.getRuntime().availableProcessors(),
                !directory.getIndex().limits().equals(SiteLimits.NONE),
                this::deriveTotals);
    }

    /** Takes the steps between the clusters' results and the writes of the totals, if each cluster has a staged or a final result. */
    private boolean deriveTotals() throws IOException {
        List<DeliveredResult> staged = new ArrayList<>();
        for (int cluster = 0; cluster < runPaths.size(); cluster++) {
            Optional<ResultFiles> files = Optional.ofNullable(resultFiles.get(runPaths.get(cluster)));
            Optional.ofNullable(finishedResults.get(cluster))
                    .or(() -> files.flatMap(ResultFiles::findPreparedResult))
                    .ifPresent(staged::add);
        }
        if (staged.size() < runPaths.size()) {
            return false;
        }
        List<DeliveredResult> results = applyLimits(staged, createBuilders(staged));
        directory.formatTotals(
                createResult(results),
                runForEachCluster(
                        directory, cluster -> getResultFiles(cluster).formatClusterFiles(results.get(cluster))));
        return true;
    }

    private List<ResultBuilder> createBuilders(List<DeliveredResult> results) throws IOException {
        return runForEachCluster(
                directory,
                cluster -> new ResultBuilder(
                        getRunDirectory(cluster),
                        results.get(cluster).result().plan().getWorkload()));
    }

    /** Runs {@code task} for all clusters, and publishes their results and the totals unless a failure must not replace them. */
    public FleetResult collectResults(ClusterQueue queue, ClusterTask<Delivery> task) throws IOException {
        List<Delivery> deliveries = runTasks(queue, task);
        List<DeliveredResult> delivered =
                deliveries.stream().map(Delivery::delivered).toList();
        List<ResultBuilder> builders = createBuilders(delivered);
        int failedCluster = Iterables.indexOf(deliveries, Delivery::hasFailed);
        if (failedCluster >= 0) {
            List<Optional<DeliveredResult>> published = runForEachCluster(
                    directory, cluster -> builders.get(cluster).readResult());
            boolean hasNewFailure =
                    deliveries.stream().anyMatch(delivery -> delivery.hasFailed() && !delivery.keepsEarlierResult());
            if (!hasNewFailure && !directory.hasTotals()) {
                throw new IOException(HostClusterTasks.describeFailure(
                        directory.getIndex(),
                        failedCluster,
                        deliveries.get(failedCluster).reported().stop().cause()));
            } else if (!hasNewFailure
                    || (directory.hasTotals()
                            && published.stream()
                                    .allMatch(result -> result.filter(DeliveredResult::isKeptAfterFailure)
                                            .isPresent()))) {
                return restoreFailures(
                        createResult(
                                published.stream().map(Optional::orElseThrow).toList()),
                        deliveries,
                        this::explainRollback);
            }
        }
        List<DeliveredResult> results = applyLimits(delivered, builders);
        FleetResult site = createResult(results);
        directory.publishResults(
                runPaths.stream()
                        .map(path -> requireNonNull(resultFiles.get(path)))
                        .toList(),
                results,
                site);
        return restoreFailures(site, deliveries, cause -> cause);
    }

    private List<Delivery> runTasks(ClusterQueue queue, ClusterTask<Delivery> task) throws IOException {
        try {
            return runForEachCluster(directory, queue, cluster -> {
                Delivery delivery = task.runTask(cluster);
                recordResult(cluster, delivery);
                return delivery;
            });
        } catch (BadInputException e) {
            if (resultFiles.isEmpty()) {
                throw e;
            }
            // That exception states that nothing was written, but the other clusters have copied their rounds.
            throw explainFailure(new IOException(e.getMessage(), e));
        } catch (IOException e) {
            throw explainFailure(e);
        }
    }

    /** Publishes the result of one cluster at once, unless the totals describe its earlier one or may select another. */
    public void recordResult(int cluster, Delivery delivery) throws IOException {
        finishedResults.put(cluster, delivery.delivered());
        if (delivery.refutesBound()) {
            // No file may state a refuted bound while the other clusters still search, or after they fail.
            directory.invalidateTotals();
        }
        // Each cluster's own plan may use the whole limit on moves, which only the totals divide.
        boolean isFinal = directory.getIndex().limits().maxMoves().isEmpty();
        if (delivery.refutesBound() || (isFinal && (!hadTotals || !ResultFiles.hasHadResult(runPaths.get(cluster))))) {
            try (CpuPermit unused = CpuPermit.acquire(getRunDirectory(cluster), delivery.reported())) {
                getResultFiles(cluster).publishResult(delivery);
            }
        }
    }

    private IOException explainFailure(IOException failure) {
        return directory.hasTotals() && !Thread.currentThread().isInterrupted()
                ? HostClusterTasks.wrapFailure(failure, explainRollback(String.valueOf(failure.getMessage())))
                : failure;
    }

    private String explainRollback(String cause) {
        return CharMatcher.is('.').trimTrailingFrom(cause)
                + ". All clusters and the totals keep their results. The status of " + directory.getPath()
                + " names the next command.";
    }

    /** Returns {@code published} with the stops of the failed ones among {@code deliveries}. */
    private static FleetResult restoreFailures(
            FleetResult published, List<Delivery> deliveries, UnaryOperator<String> causeFormatter) {
        return new FleetResult(
                Streams.zip(
                                published.clusterResults().stream(),
                                deliveries.stream(),
                                (result, delivery) -> delivery.hasFailed()
                                        ? result.withStop(new Stop(
                                                StopReason.FAILED,
                                                causeFormatter.apply(delivery.reported()
                                                        .stop()
                                                        .cause())))
                                        : result)
                        .toList(),
                published.limits());
    }

    /** Each run has selected the plan that suits it alone. This replaces those that do not suit the limits on the totals. */
    private List<DeliveredResult> applyLimits(List<DeliveredResult> results, List<ResultBuilder> builders)
            throws IOException {
        FleetResult site = createResult(results);
        if (site.limits().equals(SiteLimits.NONE)
                || results.get(0).result().moves().isEmpty()) {
            return runForEachCluster(directory, cluster -> builders.get(cluster).reviseResult(results.get(cluster)));
        }
        List<SitePlans.Selection> selections = SitePlans.selectPlans(
                runForEachCluster(directory, cluster -> builders.get(cluster).getPlans(results.get(cluster))),
                site.limits().maxHosts().orElse(Integer.MAX_VALUE) - site.countSpareHosts());
        return runForEachCluster(
                directory,
                cluster -> builders.get(cluster)
                        .reviseResult(
                                results.get(cluster),
                                selections.get(cluster).content(),
                                selections.get(cluster).hostCount()));
    }

    private FleetResult createResult(List<DeliveredResult> delivered) throws IOException {
        List<RunResult> results =
                delivered.stream().map(DeliveredResult::result).toList();
        try {
            SiteAudit.checkSources(
                    directory.getIndex(),
                    results.stream()
                            .map(result -> result.plan().getWorkload().getSource())
                            .toList());
        } catch (VerificationException e) {
            throw new IOException(
                    directory.getPath().resolve(SiteIndex.RUNS_DIRECTORY_NAME)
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
            throw new IOException(directory.getPath().resolve(SiteIndex.RUNS_DIRECTORY_NAME)
                    + " holds runs with different options for moves, so no totals were written.");
        }
        return new FleetResult(results, directory.getIndex().limits());
    }

    private OutputDirectory getRunDirectory(int cluster) {
        return getResultFiles(cluster).getDirectory();
    }

    /** The cluster must have its {@link #addDirectory}. */
    public ResultFiles getResultFiles(int cluster) {
        return requireNonNull(resultFiles.get(runPaths.get(cluster)));
    }
}
