package io.roundpack.formats.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.SiteLimits;
import io.roundpack.model.SkippedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BinaryOperator;

/**
 * Derives a fleet's result files from those of its clusters' runs. Clusters share no host, so their host counts and
 * lower bounds add up, and their moves may be interleaved in any way.
 */
public final class SiteFiles {
    public static final String RESULT_FILE_NAME = "result.json";
    /** Absent in a result of a release up to 0.7.0. */
    public static final String RESULT_ID_FIELD = "result_id";

    /** Present beside bound_caveat, except in a result of a release up to 0.3.0. */
    public static final String ANY_SIZE_BOUND_FIELD = "lower_bound_any_size";

    /** Present unless proof_check is passed, except in a result of a release up to 0.8.0. */
    public static final String PROVEN_BOUND_FIELD = "proven_lower_bound";

    /** The tables that are joined, if the clusters have them. */
    public static final List<String> TABLE_FILE_NAMES = List.of(
            PlanCsv.PLACEMENT_FILE_NAME,
            PlanCsv.MIGRATIONS_FILE_NAME,
            PlanCsv.HOSTS_FILE_NAME,
            PlanCsv.UNPLANNED_FILE_NAME,
            PlanCsv.RESTARTS_FILE_NAME);

    private static final List<String> SUMMED_FIELDS = List.of(
            "hosts",
            "lower_bound",
            "cost",
            "cost_lower_bound",
            "cost_lower_bound_within_max_moves",
            "gap",
            "spare_hosts",
            "migrations",
            "moved_vms",
            "memory_moved",
            "absorbed_failures",
            "undecided_failures",
            "hosts_with_pins",
            "missing_spare_hosts",
            "migrations_lower_bound",
            "headroom_moves",
            "temporary_hosts",
            "hosts_to_add",
            "nodes",
            "worker_seconds");
    private static final List<String> MAXIMIZED_FIELDS =
            List.of("migration_steps", "estimated_seconds", "rounds", "wall_seconds");
    private static final List<String> CLUSTER_FIELDS = List.of(
            "run_id",
            RESULT_ID_FIELD,
            "outcome",
            "status",
            "hosts",
            "lower_bound",
            "cost",
            "cost_lower_bound",
            "gap",
            "migrations",
            "hosts_to_add",
            "tolerated_failures",
            "stop_reason");
    /** The most urgent first. */
    private static final List<String> RESUMABLE_STOP_REASONS = List.of(
            "failed",
            "tasks_failed",
            "refuted_bound",
            "deadline_without_search",
            "cluster_unreachable",
            "detached",
            "cancelled",
            "deadline",
            "max_worker_seconds",
            "max_rounds");

    /** Orders values of stop_reason. The totals, the status and the summary of a fleet all state the first one of any cluster. */
    public static final Comparator<String> STOP_REASON_ORDER =
            Comparator.comparingInt(SiteFiles::rankStopReason).thenComparing(Comparator.naturalOrder());

    private static final JSON CODEC =
            JSON.std.with(JSON.Feature.USE_BIG_DECIMAL_FOR_FLOATS, JSON.Feature.PRETTY_PRINT_OUTPUT);

    private SiteFiles() {}

    /**
     * The result of one cluster.
     *
     * @param fields those of its result.json
     * @param tables the content of each of {@link #TABLE_FILE_NAMES} that it has
     */
    public record ClusterFiles(Map<String, Object> fields, Map<String, byte[]> tables) {}

    /** Returns the content of each file of the totals by its name. result.json is last. */
    public static Map<String, byte[]> deriveFiles(List<ClusterFiles> clusters, SiteIndex index) throws IOException {
        Map<String, byte[]> contents = new LinkedHashMap<>();
        Map<String, Object> total = sumResults(clusters, index);
        for (String fileName : TABLE_FILE_NAMES) {
            if (clusters.stream().anyMatch(cluster -> cluster.tables.containsKey(fileName))) {
                byte[] table = joinTables(clusters, fileName, index);
                contents.put(fileName, table);
                if (fileName.equals(PlanCsv.PLACEMENT_FILE_NAME)) {
                    total.put(
                            "placement_sha256",
                            Hashing.sha256().hashBytes(table).toString());
                }
            }
        }
        contents.put(RESULT_FILE_NAME, (CODEC.asString(total) + "\n").getBytes(UTF_8));
        return contents;
    }

    /** Returns the totals that the files of the clusters in {@code directory} imply, for a check of the stored ones. */
    public static Map<String, byte[]> deriveFiles(Path directory, SiteIndex index) throws IOException {
        List<ClusterFiles> clusters = new ArrayList<>();
        for (Path runDirectory : index.listRunDirectories(directory)) {
            Map<String, byte[]> tables = new LinkedHashMap<>();
            for (String fileName : TABLE_FILE_NAMES) {
                if (Files.exists(runDirectory.resolve(fileName))) {
                    tables.put(fileName, Files.readAllBytes(runDirectory.resolve(fileName)));
                }
            }
            clusters.add(new ClusterFiles(
                    CODEC.mapFrom(Files.readAllBytes(runDirectory.resolve(RESULT_FILE_NAME))), tables));
        }
        return deriveFiles(clusters, index);
    }

    private static int rankStopReason(String stopReason) {
        // The other final reasons, such as max_moves, precede only optimal.
        if (RESUMABLE_STOP_REASONS.contains(stopReason)) {
            return RESUMABLE_STOP_REASONS.indexOf(stopReason) - RESUMABLE_STOP_REASONS.size();
        }
        return stopReason.equals("optimal") ? 1 : 0;
    }

    /** Returns whether {@code directory} holds the files of {@link #deriveFiles(Path, SiteIndex)}. */
    public static boolean matchesClusters(Path directory, SiteIndex index) throws IOException {
        try {
            for (Map.Entry<String, byte[]> expected :
                    deriveFiles(directory, index).entrySet()) {
                if (!Arrays.equals(Files.readAllBytes(directory.resolve(expected.getKey())), expected.getValue())) {
                    return false;
                }
            }
            return true;
        } catch (NoSuchFileException | JsonProcessingException | BadInputException | UncheckedIOException e) {
            // A file is missing or damaged.
            return false;
        }
    }

    private static void checkTable(List<List<String>> table, String clusterName, String fileName) {
        if (table.isEmpty()
                || table.stream().anyMatch(row -> row.size() != table.get(0).size())) {
            throw new BadInputException(
                    fileName + " of cluster " + BadInputException.quoteText(clusterName) + " is empty or cut short.");
        }
    }

    /** Concatenates the tables with a further column, cluster. Rows with a step are merged in its order. */
    private static byte[] joinTables(List<ClusterFiles> clusters, String fileName, SiteIndex index) throws IOException {
        List<String> header = new ArrayList<>();
        List<List<String>> rows = new ArrayList<>();
        for (int cluster = 0; cluster < clusters.size(); cluster++) {
            byte[] content = clusters.get(cluster).tables.get(fileName);
            if (content == null) {
                continue;
            }
            List<List<String>> table = PlanCsv.parseTable(content);
            checkTable(table, index.clusterNames().get(cluster), fileName);
            header = table.get(0).size() > header.size() ? new ArrayList<>(table.get(0)) : header;
            for (List<String> row : table.subList(1, table.size())) {
                List<String> extendedRow = new ArrayList<>(row);
                extendedRow.add(index.clusterNames().get(cluster));
                rows.add(extendedRow);
            }
        }
        // The moves of a cluster whose result release 0.2.0 wrote have no sizes.
        for (List<String> row : rows) {
            row.addAll(row.size() - 1, Collections.nCopies(header.size() + 1 - row.size(), ""));
        }
        if (fileName.equals(PlanCsv.HOSTS_FILE_NAME)) {
            for (SkippedCluster cluster : index.skippedClusters()) {
                cluster.hosts().forEach(host -> rows.add(List.of(host, "unchanged", cluster.name())));
            }
        }
        int stepColumn = header.indexOf("step");
        if (stepColumn >= 0) {
            rows.sort(Comparator.comparingInt(row -> Integer.parseInt(row.get(stepColumn))));
        }
        header.add("cluster");
        return PlanCsv.formatTable(header, rows);
    }

    private static Map<String, Object> sumResults(List<ClusterFiles> files, SiteIndex index) {
        List<JsonFields> results = new ArrayList<>();
        List<Map<String, Object>> clusters = new ArrayList<>();
        for (int cluster = 0; cluster < files.size(); cluster++) {
            Map<String, Object> result = files.get(cluster).fields;
            results.add(new JsonFields(result));
            Map<String, Object> fields = new LinkedHashMap<>();
            fields.put("name", index.clusterNames().get(cluster));
            fields.put("directory", index.getRunPath(cluster));
            CLUSTER_FIELDS.stream().filter(result::containsKey).forEach(name -> fields.put(name, result.get(name)));
            clusters.add(fields);
        }
        Map<String, Object> total = new LinkedHashMap<>();
        total.put("format_version", SiteIndex.FORMAT_VERSION);
        boolean hasIds = results.stream().allMatch(result -> result.hasField(RESULT_ID_FIELD));
        if (hasIds) {
            total.put(RESULT_ID_FIELD, computeId(results, index));
        }
        total.put(
                "status",
                index.listRefusedClusters().isEmpty()
                                && results.stream()
                                        .allMatch(result ->
                                                result.getText("status").equals("optimal"))
                        ? "optimal"
                        : "feasible");
        SUMMED_FIELDS.forEach(name -> combineField(results, name, BigDecimal::add, total));
        if (!total.containsKey("cost") && results.stream().anyMatch(result -> result.hasField("cost"))) {
            // Hosts and units of cost have no sum.
            total.remove("gap");
        }
        SiteLimitBound.findBound(results).ifPresent(bound -> total.put(SiteLimitBound.FIELD_NAME, bound));
        MAXIMIZED_FIELDS.forEach(name -> combineField(results, name, BigDecimal::max, total));
        combineField(results, "tolerated_failures", BigDecimal::min, total);
        if (results.stream().anyMatch(result -> result.hasField("exempt_vms"))) {
            total.put(
                    "exempt_vms",
                    results.stream()
                            .mapToInt(result -> result.findCount("exempt_vms"))
                            .sum());
        }
        if (total.containsKey("memory_moved")) {
            total.put("memory_unit", results.get(0).getText("memory_unit"));
        }
        SourceJson.putUnlessDefault(
                total,
                "vms_to_relocate",
                results.stream()
                        .mapToInt(result -> result.findCount("vms_to_relocate"))
                        .sum());
        // The totals of results that release 0.2.0 wrote stay as they are.
        if (results.stream().anyMatch(result -> result.hasField("proof_check"))) {
            total.computeIfPresent("migrations_lower_bound", (name, sum) -> SiteMoveBound.computeBound(results));
            selectWorstValue(results, "proof_check", List.of("failed", "owed", "passed"), total);
            selectWorstValue(results, "migrations_proof_check", List.of("failed", "owed", "passed"), total);
            selectWorstValue(results, "migration_phase", List.of("not_run", "incomplete", "complete"), total);
        }
        if (results.stream().anyMatch(result -> result.hasField("bound_caveat"))) {
            total.put(
                    "bound_caveat", "The hosts of some clusters differ. Their bounds hold for the smallest size only.");
        }
        if (results.stream().anyMatch(result -> result.hasField(ANY_SIZE_BOUND_FIELD))) {
            total.put(ANY_SIZE_BOUND_FIELD, sumAnySizeBounds(results));
        }
        if (results.stream().anyMatch(result -> result.hasField(PROVEN_BOUND_FIELD))) {
            total.put(PROVEN_BOUND_FIELD, sumProvenBounds(results));
        }
        // Releases up to 0.7.0 ranked only optimal below the other reasons.
        Comparator<String> order = hasIds ? STOP_REASON_ORDER : Comparator.comparing("optimal"::equals);
        JsonFields worstStop = results.stream()
                .min(Comparator.<JsonFields, String>comparing(result -> result.getText("stop_reason"), order)
                        .thenComparing(result -> result.getText("cause").isEmpty()))
                .orElseThrow();
        total.put("stop_reason", worstStop.getText("stop_reason"));
        total.put("cause", worstStop.getText("cause"));
        putOutcome(results, index, total);
        total.put("clusters", clusters);
        SourceJson.putUnlessDefault(
                total,
                "refused_clusters",
                index.listRefusedClusters().stream()
                        .map(cluster ->
                                ImmutableMap.of("name", cluster.name(), "error", String.valueOf(cluster.error())))
                        .toList());
        total.put("input_sha256", results.get(0).getText("input_sha256"));
        return total;
    }

    /** The totals are a function of the clusters' results and of the limits on their sums. */
    private static String computeId(List<JsonFields> results, SiteIndex index) {
        Hasher hasher = Hashing.sha256().newHasher();
        results.forEach(result -> hasher.putString(result.getText(RESULT_ID_FIELD), UTF_8));
        return hasher.putInt(index.limits().maxHosts().orElse(-1))
                .putInt(index.limits().maxMoves().orElse(-1))
                .hash()
                .toString();
    }

    private static int sumAnySizeBounds(List<JsonFields> results) {
        return results.stream()
                .mapToInt(result ->
                        result.findCount(result.hasField(ANY_SIZE_BOUND_FIELD) ? ANY_SIZE_BOUND_FIELD : "lower_bound"))
                .sum();
    }

    private static int sumProvenBounds(List<JsonFields> results) {
        return results.stream()
                .mapToInt(result -> result.hasField(PROVEN_BOUND_FIELD)
                        ? result.findCount(PROVEN_BOUND_FIELD)
                        : sumAnySizeBounds(List.of(result)))
                .sum();
    }

    /** A result of a release before 0.3.0 has no outcome. One without a gap keeps an earlier max_gap. */
    private static void putOutcome(List<JsonFields> results, SiteIndex index, Map<String, Object> total) {
        if (results.stream().allMatch(result -> result.hasField("outcome"))) {
            OptionalInt maxGap = results.stream()
                    .filter(result -> result.getNumber("gap").signum() > 0 && result.hasField("max_gap"))
                    .mapToInt(result -> result.getNumber("max_gap").intValueExact())
                    .min();
            JsonFields sums = new JsonFields(total);
            SiteLimits.Totals totals = new SiteLimits.Totals(
                    sums.findCount("hosts"),
                    sums.findCount("gap"),
                    sumProvenBounds(results),
                    sums.findCount("spare_hosts"),
                    sums.findCount("migrations"),
                    !index.listRefusedClusters().isEmpty());
            index.putLimits(total);
            index.limits()
                    .judgeHosts(totals)
                    .ifPresent(answer -> total.put(
                            "max_hosts_answer",
                            answer == Outcome.EXECUTABLE
                                    ? "yes"
                                    : answer == Outcome.MAX_HOSTS_UNKNOWN ? "unknown" : "no"));
            List<Outcome> outcomes = results.stream()
                    .map(result -> Outcome.parseName(result.getText("outcome")))
                    .toList();
            total.put(
                    "outcome",
                    index.limits().judgeSite(totals, outcomes, maxGap).formatName());
        }
    }

    /** {@code values} start with the worst. A result of release 0.2.0 lacks the field, and counts as the second. */
    private static void selectWorstValue(
            List<JsonFields> results, String name, List<String> values, Map<String, Object> total) {
        if (results.stream().anyMatch(result -> result.hasField(name))) {
            total.put(
                    name,
                    results.stream()
                            .map(result -> result.hasField(name) ? result.getText(name) : values.get(1))
                            .min(Comparator.comparingInt(values::indexOf))
                            .orElseThrow());
        }
    }

    private static void combineField(
            List<JsonFields> results, String name, BinaryOperator<BigDecimal> operator, Map<String, Object> total) {
        if (results.stream().allMatch(result -> result.hasField(name))) {
            total.put(
                    name,
                    results.stream()
                            .map(result -> result.getNumber(name))
                            .reduce(operator)
                            .orElseThrow());
        }
    }
}
