package io.roundpack.api;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.roundpack.formats.output.FleetFiles;
import io.roundpack.formats.output.FleetIndex;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.input.NextHostsCsv;
import io.roundpack.output.DirectoryLock;
import io.roundpack.output.DirectoryStatus;
import io.roundpack.output.Json;
import io.roundpack.output.NextHostsFile;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.ReportFile;
import io.roundpack.output.ResultFiles;
import io.roundpack.output.StoredProof;
import io.roundpack.planning.PlanRisks;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.SiteReport;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.StagedFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The locked output directory of a fleet. The fleet exists once its index does, and no run is searched or submitted
 * before that. So a directory without an index can be set up again, and one with an index can be resumed.
 */
final class FleetDirectory implements Closeable {
    private static final Set<String> INTERRUPTION_REASONS =
            Set.of("cancelled", "detached", "cluster_unreachable", "failed", "tasks_failed");

    private final Path path;
    private final FleetIndex index;
    /** Whether the directory did not exist before this command. */
    private final boolean isCreated;

    private final DirectoryLock lock;

    private FleetDirectory(Path path, FleetIndex index, boolean isCreated) throws IOException {
        this.isCreated = isCreated;
        this.path = path;
        this.index = index;
        this.lock = DirectoryLock.acquireLock(path);
    }

    /** Prepares {@code path} for the runs of {@code index}. {@link #publishIndex} completes the setup. */
    static FleetDirectory createFleet(Path path, FleetIndex index) throws IOException {
        OutputDirectory.checkAvailable(path);
        boolean isCreated = Files.notExists(path);
        AtomicFiles.createDirectories(path);
        FleetDirectory directory = new FleetDirectory(path, index, isCreated);
        try {
            if (FleetIndex.holdsFleet(path)) {
                throw new BadInputException("Another command has just created a run in " + path + ".");
            }
            directory.deleteUnstartedRuns();
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
        return directory;
    }

    static FleetDirectory openFleet(Path path) throws IOException {
        return new FleetDirectory(path, FleetIndex.readIndex(path), /* isCreated= */ false);
    }

    Path getPath() {
        return path;
    }

    FleetIndex getIndex() {
        return index;
    }

    List<Path> listRunDirectories() {
        return index.listRunDirectories(path);
    }

    /** Call it once every run exists. */
    void publishIndex() throws IOException {
        AtomicFiles.createDirectories(OutputDirectory.getLogDirectory(path));
        AtomicFiles.writeFile(path.resolve(FleetIndex.FILE_NAME), index.formatIndex());
    }

    /** Deletes what a setup has left that did not publish its index. */
    private void deleteUnstartedRuns() throws IOException {
        Path parent = path.resolve(FleetIndex.RUNS_DIRECTORY_NAME);
        if (Files.isDirectory(parent)) {
            for (Path runDirectory : MoreFiles.listFiles(parent)) {
                OutputDirectory.deleteIfUnstarted(runDirectory);
            }
        }
    }

    /** Returns whether every cluster has ended without an interruption, by the totals or else by its own result. */
    boolean hasStopped() {
        try {
            return Json.readObject(path.resolve(FleetFiles.RESULT_FILE_NAME)).get("clusters")
                            instanceof List<?> clusters
                    && clusters.stream()
                            .noneMatch(cluster -> cluster instanceof Map<?, ?> fields
                                    && INTERRUPTION_REASONS.contains(String.valueOf(fields.get("stop_reason"))));
        } catch (IOException e) {
            // The totals are missing or damaged.
            return listRunDirectories().stream().allMatch(FleetDirectory::hasRunStopped);
        }
    }

    private static boolean hasRunStopped(Path runDirectory) {
        try {
            return DirectoryStatus.readStatus(runDirectory)
                    .stop()
                    .filter(stop -> !INTERRUPTION_REASONS.contains(stop.formatReason()))
                    .isPresent();
        } catch (IOException | BadInputException e) {
            // Opening the run reports the damage.
            return false;
        }
    }

    boolean keepsTotalsAfterFailure() {
        try {
            return Json.readObject(path.resolve(FleetFiles.RESULT_FILE_NAME)).get("outcome") instanceof String name
                    && Outcome.parseName(name).isKeptAfterFailure()
                    && (Outcome.parseName(name) != Outcome.CANCELLED
                            || listRunDirectories().stream().allMatch(FleetDirectory::keepsResultAfterFailure));
        } catch (IOException | IllegalArgumentException e) {
            // The totals are missing or damaged.
            return false;
        }
    }

    private static boolean keepsResultAfterFailure(Path runDirectory) {
        try {
            return ResultFiles.isKeptAfterFailure(ResultFiles.readDeliveredResult(runDirectory));
        } catch (IOException | BadInputException e) {
            // An unreadable result does not show that the totals lack a search.
            return true;
        }
    }

    /**
     * Replaces all files of the totals, or none. While result.json exists, they describe the same results.
     *
     * @param fleet the results that the clusters' files hold
     */
    void writeTotals(FleetResult fleet) throws IOException {
        List<Path> runDirectories = listRunDirectories();
        writeTotals(fleet, UnaryOperator.identity(), () -> {
            for (int cluster = 0; cluster < runDirectories.size(); cluster++) {
                ResultFiles.checkDelivered(
                        runDirectories.get(cluster), fleet.clusterResults().get(cluster));
            }
        });
    }

    /**
     * As {@link #writeTotals(FleetResult)}, for results that are staged.
     *
     * @param resolver returns the path of the new content of a cluster's file
     * @param clusterPublication is called between the staging and the replacement of the totals
     */
    void writeTotals(FleetResult fleet, UnaryOperator<Path> resolver, StagedFiles.Publication clusterPublication)
            throws IOException {
        lock.checkHeld();
        Map<String, byte[]> tables = new LinkedHashMap<>(FleetFiles.deriveFiles(path, index, resolver));
        byte[] json = requireNonNull(tables.remove(FleetFiles.RESULT_FILE_NAME));
        List<Plan> plans = fleet.listPlans();
        if (plans.get(0).getWorkload().hasCurrentHosts()
                && !(holdsTables(tables) && NextHostsFile.isUsable(path, plans))) {
            tables.put(NextHostsCsv.FILE_NAME, NextHostsCsv.formatHosts(plans));
        }
        try (StagedFiles files = new StagedFiles(path, FleetFiles.RESULT_FILE_NAME, json)) {
            for (Map.Entry<String, byte[]> table : tables.entrySet()) {
                files.stageFile(table.getKey(), table.getValue());
            }
            ReportFile.stageReport(files, path, () -> formatReport(fleet));
            files.finishStaging();
            lock.runWrite(() -> StagedFiles.runPublication(() -> {
                clusterPublication.replaceFiles();
                files.replaceFiles();
            }));
        }
    }

    /** Returns whether the bound of the run in {@code runDirectory} was refuted after the totals were written. */
    boolean hidesRefutation(Path runDirectory) {
        try {
            return StoredProof.isRefuted(runDirectory)
                    && !"failed"
                            .equals(Json.readObject(path.resolve(FleetFiles.RESULT_FILE_NAME))
                                    .get("proof_check"));
        } catch (IOException e) {
            // A missing or damaged file states no verdict.
            return false;
        }
    }

    /** Deletes the files that state the outcome and the bound of the totals. */
    void invalidateTotals() throws IOException {
        lock.runWrite(() -> {
            Files.deleteIfExists(path.resolve(FleetFiles.RESULT_FILE_NAME));
            Files.deleteIfExists(path.resolve(ReportHtml.FILE_NAME));
            AtomicFiles.syncPath(path);
        });
    }

    private boolean holdsTables(Map<String, byte[]> tables) {
        return Files.exists(path.resolve(FleetFiles.RESULT_FILE_NAME))
                && tables.entrySet().stream()
                        .allMatch(table -> AtomicFiles.hasContent(path.resolve(table.getKey()), table.getValue()));
    }

    private byte[] formatReport(FleetResult fleet) throws IOException {
        List<String> risks = new ArrayList<>();
        PlanRisks.describeOutcome(fleet.getOutcome()).ifPresent(risks::add);
        fleet.explainExceededLimit().ifPresent(risks::add);
        fleet.listRefusedClusters().forEach(cluster -> risks.add(PlanRisks.describeRefusal(cluster)));
        return SiteReport.formatReport(
                index, fleet.clusterResults(), fleet.getOutcome().formatName(), risks);
    }

    /** Removes what a failed setup has written. Call it after closing the runs. */
    void discardSetup() throws IOException {
        deleteUnstartedRuns();
        Path parent = path.resolve(FleetIndex.RUNS_DIRECTORY_NAME);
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
