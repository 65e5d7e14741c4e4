package io.roundpack.verifier.output;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static java.util.Objects.requireNonNull;

import io.roundpack.formats.output.SiteFiles;
import io.roundpack.formats.output.SiteIndex;
import io.roundpack.model.HostAction;
import io.roundpack.model.InputSource;
import io.roundpack.model.Plan;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that the audited runs of a fleet cover one input, share no host, and imply the fleet's own files. */
public final class SiteAudit {
    private static final List<String> MOVE_OPTION_FIELDS = List.of(
            "max_moves",
            "max_parallel_moves",
            "power_off_price",
            "fewest_moves",
            "move_cost_per_gib",
            "window_seconds",
            "max_total_parallel_moves",
            "link_speed");

    private SiteAudit() {}

    /**
     * Checks that {@code sources} are those of the clusters of {@code index}, and of one input.
     *
     * @throws VerificationException if a run is missing or foreign
     */
    public static void checkSources(SiteIndex index, List<InputSource> sources) {
        checkCondition(
                Set.copyOf(index.clusterNames()).size() == sources.size(), "%s repeats a cluster", SiteIndex.FILE_NAME);
        InputSource firstSource = sources.get(0);
        checkCondition(
                index.skippedClusters().equals(firstSource.skippedClusters()),
                "%s has other skipped_clusters than the runs",
                SiteIndex.FILE_NAME);
        int clusterCount = sources.size() + index.listRefusedClusters().size();
        for (int cluster = 0; cluster < sources.size(); cluster++) {
            String name = index.clusterNames().get(cluster);
            InputSource source = sources.get(cluster);
            checkCondition(
                    source.equals(
                            source.withCluster(name, clusterCount, source.reservedHostNames(), source.hostRecords())),
                    "the run of cluster %s is not one of %d clusters of one input",
                    quoteText(name),
                    clusterCount);
            checkCondition(
                    source.equals(firstSource.withCluster(
                            name, clusterCount, source.reservedHostNames(), source.hostRecords())),
                    "the runs of clusters %s and %s differ in their input or its options",
                    quoteText(index.clusterNames().get(0)),
                    quoteText(name));
        }
    }

    /** Throws {@link VerificationException} if the results of the clusters state different options for moves. */
    public static void checkMoveOptions(Path directory, SiteIndex index) throws IOException {
        List<JsonRecord> results = new ArrayList<>();
        for (Path runDirectory : index.listRunDirectories(directory)) {
            Path file = runDirectory.resolve(SiteFiles.RESULT_FILE_NAME);
            results.add(JsonRecord.parseObject(file.toString(), Files.readString(file)));
        }
        // A run without current hosts states no such option.
        results.removeIf(result -> !result.hasField("max_parallel_moves"));
        for (String name : MOVE_OPTION_FIELDS) {
            checkCondition(
                    results.stream()
                                    .map(result -> result.fields().getOrDefault(name, ""))
                                    .distinct()
                                    .count()
                            <= 1,
                    "the runs of the clusters differ in %s",
                    name);
        }
    }

    /**
     * Audits the files in {@code directory}.
     *
     * @param plans the audited plan of each cluster of {@code index}
     * @throws VerificationException if a run is missing or foreign, or a file does not follow from the runs
     */
    public static void auditSite(Path directory, SiteIndex index, List<Plan> plans) throws IOException {
        checkSources(
                index,
                plans.stream().map(plan -> plan.getWorkload().getSource()).toList());
        checkMoveOptions(directory, index);
        checkRunPaths(directory, index);
        Set<String> hostNames = new HashSet<>();
        for (Plan plan : plans) {
            for (HostAction action : plan.listHostActions()) {
                checkCondition(
                        hostNames.add(action.hostName()), "host %s is in two clusters", quoteText(action.hostName()));
            }
        }
        Map<String, byte[]> expectedFiles = SiteFiles.deriveFiles(directory, index);
        for (Map.Entry<String, byte[]> expected : expectedFiles.entrySet()) {
            Path file = directory.resolve(expected.getKey());
            checkCondition(
                    Files.exists(file) && Arrays.equals(Files.readAllBytes(file), expected.getValue()),
                    "%s is missing or differs from what the clusters' results imply. If a cluster was resumed alone, resume"
                            + " the whole directory",
                    expected.getKey());
        }
        for (String fileName : SiteFiles.TABLE_FILE_NAMES) {
            checkCondition(
                    expectedFiles.containsKey(fileName) || Files.notExists(directory.resolve(fileName)),
                    "%s exists, but no cluster has that file",
                    fileName);
        }
    }

    /** Roundpack derives each cluster's directory from its name, but other programs read it from the index. */
    private static void checkRunPaths(Path directory, SiteIndex index) throws IOException {
        List<?> clusters = (List<?>) requireNonNull(
                JsonRecord.parseObject(SiteIndex.FILE_NAME, Files.readString(directory.resolve(SiteIndex.FILE_NAME)))
                        .fields()
                        .get("clusters"));
        for (int cluster = 0; cluster < clusters.size(); cluster++) {
            checkCondition(
                    index.getRunPath(cluster).equals(((Map<?, ?>) clusters.get(cluster)).get("directory")),
                    "%s: the directory of cluster %s must be %s",
                    SiteIndex.FILE_NAME,
                    quoteText(index.clusterNames().get(cluster)),
                    index.getRunPath(cluster));
        }
    }
}
