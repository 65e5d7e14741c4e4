package io.roundpack.formats.output;

import com.fasterxml.jackson.jr.ob.JSON;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * What {@code apply} has done for an output directory, in all its invocations: the content of apply/result.json.
 *
 * @param clusters one for each cluster of the input, also for those that were not executed
 */
public record ApplyResult(Instant startTime, Instant endTime, List<Cluster> clusters) {
    public static final String DIRECTORY_NAME = "apply";
    public static final String JOURNAL_FILE_NAME = "journal.jsonl";
    private static final String FILE_NAME = "result.json";

    /** The problems that only a further apply of the same result ends. */
    private static final Pattern OPEN_ACTION =
            Pattern.compile("may still be disabled|^Not confirmed: |^The outcome is unknown of: ");

    /** How much of a plan was done. */
    public enum Status {
        ALL(0),
        PART(3),
        NONE(4);

        private final int exitStatus;

        Status(int exitStatus) {
            this.exitStatus = exitStatus;
        }

        public int getExitStatus() {
            return exitStatus;
        }

        public String formatName() {
            return Ascii.toLowerCase(name());
        }
    }

    /**
     * The part of one cluster.
     *
     * @param name empty if the input names no cluster
     * @param resultId that of the result to which {@code apply} is bound; empty if the cluster has none
     * @param plannedMoveCount the moves of that result, with the relocations of stopped VMs
     * @param completedMoveCount the confirmed moves of that result and of all later plans
     * @param failedMoveCount the attempts that failed, or whose outcome is unknown
     * @param disabledHosts the hosts that it has disabled and not powered off
     * @param problems one sentence for each thing that is left undone
     */
    public record Cluster(
            String name,
            String resultId,
            Status status,
            int plannedMoveCount,
            int completedMoveCount,
            int failedMoveCount,
            int replanCount,
            List<String> poweredOffHosts,
            List<String> poweredOnHosts,
            List<String> disabledHosts,
            List<String> problems) {
        public Cluster {
            poweredOffHosts = List.copyOf(poweredOffHosts);
            poweredOnHosts = List.copyOf(poweredOnHosts);
            disabledHosts = List.copyOf(disabledHosts);
            problems = List.copyOf(problems);
        }

        /** Returns the part of a cluster on which nothing was attempted. */
        public static Cluster createRefused(String name, String resultId, String problem) {
            return new Cluster(
                    name, resultId, Status.NONE, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of(problem));
        }
    }

    public ApplyResult {
        clusters = List.copyOf(clusters);
    }

    public Status getStatus() {
        List<Status> statuses =
                clusters.stream().map(Cluster::status).distinct().toList();
        return statuses.size() == 1 ? statuses.get(0) : Status.PART;
    }

    public static Path getFile(Path outputDirectory) {
        return outputDirectory.resolve(DIRECTORY_NAME).resolve(FILE_NAME);
    }

    /** Returns whether an {@code apply} in {@code outputDirectory} was killed, or has left an action open or a host disabled. */
    public static boolean isUnfinished(Path outputDirectory) throws IOException {
        Path journal = outputDirectory.resolve(DIRECTORY_NAME).resolve(JOURNAL_FILE_NAME);
        return Files.exists(journal)
                && Files.size(journal) > 0
                && readResult(outputDirectory)
                        .map(result -> result.clusters.stream()
                                .flatMap(cluster -> cluster.problems.stream())
                                .anyMatch(OPEN_ACTION.asPredicate()))
                        .orElse(true);
    }

    /** Returns nothing if no {@code apply} has ended in {@code outputDirectory}. */
    public static Optional<ApplyResult> readResult(Path outputDirectory) throws IOException {
        Path file = getFile(outputDirectory);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try {
            JsonFields fields = JsonFields.readFile(file);
            return Optional.of(new ApplyResult(
                    Instant.parse(fields.getText("start_time")),
                    Instant.parse(fields.getText("end_time")),
                    fields.getObjects("clusters").stream()
                            .map(ApplyResult::parseCluster)
                            .toList()));
        } catch (DateTimeParseException | IllegalArgumentException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    public String formatDocument() throws IOException {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("status", getStatus().formatName());
        fields.put("start_time", startTime.toString());
        fields.put("end_time", endTime.toString());
        fields.put("clusters", clusters.stream().map(ApplyResult::formatCluster).toList());
        return JSON.std.with(JSON.Feature.PRETTY_PRINT_OUTPUT).asString(fields) + "\n";
    }

    private static Map<String, Object> formatCluster(Cluster cluster) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", cluster.name);
        fields.put("result_id", cluster.resultId);
        fields.put("status", cluster.status.formatName());
        fields.put("planned_moves", cluster.plannedMoveCount);
        fields.put("completed_moves", cluster.completedMoveCount);
        fields.put("failed_moves", cluster.failedMoveCount);
        fields.put("replans", cluster.replanCount);
        fields.put("powered_off_hosts", cluster.poweredOffHosts);
        fields.put("powered_on_hosts", cluster.poweredOnHosts);
        fields.put("disabled_hosts", cluster.disabledHosts);
        fields.put("problems", cluster.problems);
        return fields;
    }

    private static Cluster parseCluster(JsonFields fields) {
        return new Cluster(
                fields.getText("name"),
                fields.getText("result_id"),
                Status.valueOf(Ascii.toUpperCase(fields.getText("status"))),
                fields.getNumber("planned_moves").intValueExact(),
                fields.getNumber("completed_moves").intValueExact(),
                fields.getNumber("failed_moves").intValueExact(),
                fields.getNumber("replans").intValueExact(),
                fields.findTexts("powered_off_hosts"),
                fields.findTexts("powered_on_hosts"),
                fields.findTexts("disabled_hosts"),
                fields.findTexts("problems"));
    }
}
