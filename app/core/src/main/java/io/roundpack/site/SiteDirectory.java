package io.roundpack.site;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.roundpack.api.FleetResult;
import io.roundpack.deadline.CpuPermit;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.hosts.NextHostsCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.SiteLimits;
import io.roundpack.output.DirectoryLock;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.planning.PlanRisks;
import io.roundpack.report.AppliedReport;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.SiteReport;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.NextHostsFile;
import io.roundpack.result.ReportFile;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultStore;
import io.roundpack.result.StoredProof;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.FileTransaction;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The locked output directory of a site. The site exists once its index does, and no run is searched or submitted
 * before that. So a directory without an index can be set up again, and one with an index can be resumed.
 */
public final class SiteDirectory implements Closeable {
    private static final Set<StopReason> INTERRUPTION_REASONS = Set.of(
            StopReason.CANCELLED,
            StopReason.DETACHED,
            StopReason.CLUSTER_UNREACHABLE,
            StopReason.FAILED,
            StopReason.TASKS_FAILED);

    private final Path path;
    private SiteIndex index;
    /** Whether {@link #index} is written only together with the next totals. */
    private boolean isIndexDeferred;
    /** Whether the directory did not exist before this command. */
    private final boolean isCreated;

    private final DirectoryLock lock;

    private SiteDirectory(Path path, SiteIndex index, boolean isCreated) throws IOException {
        this.isCreated = isCreated;
        this.path = path;
        this.index = index;
        this.lock = DirectoryLock.acquireLock(path);
    }

    /** Prepares {@code path} for the runs of {@code index}. {@link #publishIndex} completes the setup. */
    public static SiteDirectory createSite(Path path, SiteIndex index) throws IOException {
        OutputDirectory.checkAvailable(path);
        boolean isCreated = Files.notExists(path);
        AtomicFiles.createDirectories(path);
        SiteDirectory directory = new SiteDirectory(path, index, isCreated);
        try {
            if (SiteIndex.holdsFleet(path)) {
                throw new BadInputException("Another command has just created a run in " + path + ".");
            }
            directory.deleteUnstartedRuns();
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
        return directory;
    }

    public static SiteDirectory openSite(Path path) throws IOException {
        return new SiteDirectory(path, SiteIndex.readIndex(path), /* isCreated= */ false);
    }

    /** Returns whether the existing {@code runDirectory} is that of a cluster in the directory of a site. */
    public static boolean isListedRun(Path runDirectory) throws IOException {
        Path run = runDirectory.toRealPath();
        Path site = run.resolve("../..").normalize();
        return SiteIndex.holdsFleet(site) && SiteIndex.findRunDirectories(site).contains(run);
    }

    public Path getPath() {
        return path;
    }

    public SiteIndex getIndex() {
        return index;
    }

    public List<Path> listRunDirectories() {
        return index.listRunDirectories(path);
    }

    /** Replaces the limit on the total of the moves. The index file changes only when the next totals are published. */
    public void deferMaxMoves(int maxMoves) {
        index = new SiteIndex(
                index.clusterNames(),
                index.skippedClusters(),
                new SiteLimits(index.limits().maxHosts(), OptionalInt.of(maxMoves)));
        isIndexDeferred = true;
    }

    /** Call it once every run exists. */
    public void publishIndex() throws IOException {
        AtomicFiles.createDirectories(OutputDirectory.getLogDirectory(path));
        AtomicFiles.writeFile(path.resolve(SiteIndex.FILE_NAME), index.formatIndex());
    }

    /** Deletes what a setup has left that did not publish its index. */
    private void deleteUnstartedRuns() throws IOException {
        Path parent = path.resolve(SiteIndex.RUNS_DIRECTORY_NAME);
        if (Files.isDirectory(parent)) {
            for (Path runDirectory : MoreFiles.listFiles(parent)) {
                OutputDirectory.deleteIfUnstarted(runDirectory);
            }
        }
    }

    /** Returns whether every cluster has a result that no interruption has ended. */
    public boolean hasStopped() {
        return listRunDirectories().stream().allMatch(SiteDirectory::hasRunStopped);
    }

    private static boolean hasRunStopped(Path runDirectory) {
        try {
            return ResultStore.readStop(runDirectory)
                    .filter(stop -> !INTERRUPTION_REASONS.contains(stop.reason()))
                    .isPresent();
        } catch (IOException e) {
            // Opening the run reports the damage.
            return false;
        }
    }

    /** Returns the unit of each readable run. The files are read when the stream is consumed. */
    public Stream<ObjectiveUnit> readObjectiveUnits() {
        return listRunDirectories().stream().flatMap(runDirectory -> {
            try {
                return Stream.of(ObjectiveUnit.parseCostUnit(OutputDirectory.readRunFile(runDirectory)
                        .getDefinition()
                        .getCostUnit()));
            } catch (IOException | BadInputException e) {
                // Opening the run reports the damage.
                return Stream.empty();
            }
        });
    }

    boolean hasTotals() {
        return Files.exists(path.resolve(SiteFiles.RESULT_FILE_NAME));
    }

    /** Publishes {@code results} and their totals, {@code site}, in one transaction. */
    void publishResults(List<ResultFiles> clusters, List<DeliveredResult> results, FleetResult site)
            throws IOException {
        lock.runWrite(() -> {
            try (FileTransaction transaction = new FileTransaction(path)) {
                stageTotals(transaction, site, HostClusterTasks.runForEachCluster(this, cluster -> {
                    try (CpuPermit unused = CpuPermit.acquire(
                            clusters.get(cluster).getDirectory(),
                            results.get(cluster).result())) {
                        return clusters.get(cluster).stageResult(transaction, results.get(cluster));
                    }
                }));
                lock.checkHeld();
                for (ResultFiles cluster : clusters) {
                    cluster.getDirectory().checkLock();
                }
                transaction.commitFiles();
            }
        });
    }

    /** Formats what {@link #publishResults} adds to the files of the clusters, and discards it. */
    void formatTotals(FleetResult site, List<SiteFiles.ClusterFiles> clusters) throws IOException {
        var unusedTables = SiteFiles.deriveFiles(clusters, index);
        if (site.listPlans().get(0).getWorkload().hasCurrentHosts()) {
            var unusedHosts = NextHostsCsv.formatHosts(site.listPlans());
        }
        var unusedReport = formatReport(site);
    }

    private void stageTotals(FileTransaction transaction, FleetResult site, List<SiteFiles.ClusterFiles> clusters)
            throws IOException {
        Map<String, byte[]> tables = new LinkedHashMap<>(SiteFiles.deriveFiles(clusters, index));
        byte[] json = requireNonNull(tables.remove(SiteFiles.RESULT_FILE_NAME));
        for (Map.Entry<String, byte[]> table : tables.entrySet()) {
            transaction.stageFile(path.resolve(table.getKey()), table.getValue());
        }
        if (site.listPlans().get(0).getWorkload().hasCurrentHosts()) {
            NextHostsFile.stageFile(transaction, path, site.listPlans(), ResultFiles.holdsTables(path, tables));
        }
        if (isIndexDeferred) {
            transaction.stageFile(path.resolve(SiteIndex.FILE_NAME), index.formatIndex());
        }
        Path jsonFile = path.resolve(SiteFiles.RESULT_FILE_NAME);
        transaction.stageFile(jsonFile, json);
        Set<String> resultIds = clusters.stream()
                .map(cluster -> String.valueOf(cluster.fields().get(SiteFiles.RESULT_ID_FIELD)))
                .collect(Collectors.toSet());
        ReportFile.stageReport(
                transaction,
                path,
                !AtomicFiles.hasContent(jsonFile, json),
                () -> AppliedReport.addStoredResult(formatReport(site), path, resultIds));
    }

    /** Returns whether the bound of the run in {@code runDirectory} was refuted after the totals were written. */
    public boolean hidesRefutation(Path runDirectory) {
        try {
            return StoredProof.isRefuted(runDirectory)
                    && !"failed"
                            .equals(Json.readObject(path.resolve(SiteFiles.RESULT_FILE_NAME))
                                    .get("proof_check"));
        } catch (IOException e) {
            // A missing or damaged file states no verdict.
            return false;
        }
    }

    /** Deletes the files that state the outcome and the bound of the totals. */
    public void invalidateTotals() throws IOException {
        lock.runWrite(() -> {
            Files.deleteIfExists(path.resolve(SiteFiles.RESULT_FILE_NAME));
            Files.deleteIfExists(path.resolve(ReportHtml.FILE_NAME));
            AtomicFiles.syncPath(path);
        });
    }

    private byte[] formatReport(FleetResult site) throws IOException {
        List<String> risks = new ArrayList<>();
        PlanRisks.describeOutcome(site.getOutcome()).ifPresent(risks::add);
        site.explainExceededLimit().ifPresent(risks::add);
        site.listRefusedClusters().forEach(cluster -> risks.add(PlanRisks.describeRefusal(cluster)));
        return SiteReport.formatReport(index, site.clusterResults(), site.getOutcome(), risks);
    }

    /** Removes what a failed setup has written. Call it after closing the runs. */
    public void discardSetup() throws IOException {
        deleteUnstartedRuns();
        Path parent = path.resolve(SiteIndex.RUNS_DIRECTORY_NAME);
        if (Files.isDirectory(parent) && MoreFiles.listFiles(parent).isEmpty()) {
            Files.delete(parent);
        }
        // The one file is the lock.
        if (isCreated && MoreFiles.listFiles(path).size() == 1) {
            MoreFiles.deleteRecursively(path);
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
