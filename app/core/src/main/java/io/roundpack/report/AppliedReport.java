package io.roundpack.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roundpack.formats.output.ApplyResult;
import io.roundpack.planning.MoveText;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Replaces the verdict of a report by what {@code apply} has done. Pages escape all input, so no name can contain the markers. */
public final class AppliedReport {
    private static final String START_MARKER = "<!--verdict-->";
    private static final String END_MARKER = "<!--/verdict-->";
    private static final String UNFINISHED_VERDICT = """
            <p class="verdict caution"><strong>Being applied.</strong> apply is running, or was killed. If it was killed, hosts may
            still be disabled, so run it again. The rest of this page describes the plan as it was before apply.</p>""";

    record Page(
            String style,
            String title,
            String startTime,
            String duration,
            int completedMoveCount,
            int plannedMoveCount,
            int failedMoveCount,
            int replanCount,
            int problemCount,
            int poweredOffCount,
            int disabledCount,
            int poweredOnCount,
            List<ClusterRow> clusters) {}

    record ClusterRow(
            String name,
            TableRows<String> problems,
            PlacementChanges.HostList poweredOffHosts,
            PlacementChanges.HostList disabledHosts) {}

    private AppliedReport() {}

    /** Adds {@code result} to the report of {@code directory}, if it has one. The caller must hold the directory's lock. */
    public static void updateFile(Path directory, ApplyResult result) throws IOException {
        updateVerdict(directory, renderVerdict(result));
    }

    /** As {@link #updateFile}, for an execution that has no result yet. */
    public static void markUnfinished(Path directory) throws IOException {
        updateVerdict(directory, UNFINISHED_VERDICT);
    }

    private static void updateVerdict(Path directory, String verdict) throws IOException {
        Path file = directory.resolve(ReportHtml.FILE_NAME);
        if (Files.exists(file)) {
            AtomicFiles.updateFile(file, replaceVerdict(Files.readAllBytes(file), verdict));
        }
    }

    private static String renderVerdict(ApplyResult result) throws IOException {
        return new String(Templates.renderPage("applied", createPage(result)), UTF_8);
    }

    /** Returns {@code page} with the result of {@code apply} in {@code directory}, if that was bound to {@code resultIds}. */
    public static byte[] addStoredResult(byte[] page, Path directory, Set<String> resultIds) throws IOException {
        Optional<ApplyResult> result = ApplyResult.readResult(directory)
                .filter(stored -> stored.clusters().stream()
                        .allMatch(cluster -> cluster.resultId().isEmpty() || resultIds.contains(cluster.resultId())));
        return result.isEmpty() ? page : replaceVerdict(page, renderVerdict(result.get()));
    }

    /** The report of a release up to 0.7.0 has no markers, and stays as it is. */
    private static byte[] replaceVerdict(byte[] page, String verdict) {
        String text = new String(page, UTF_8);
        int start = text.indexOf(START_MARKER);
        int end = text.indexOf(END_MARKER);
        if (start < 0 || end < start) {
            return page;
        }
        return (text.substring(0, start + START_MARKER.length()) + verdict + text.substring(end)).getBytes(UTF_8);
    }

    private static Page createPage(ApplyResult result) {
        ApplyResult.Status status = result.getStatus();
        return new Page(
                status == ApplyResult.Status.ALL ? "neutral" : status == ApplyResult.Status.PART ? "caution" : "unsafe",
                switch (status) {
                    case ALL -> "Applied";
                    case PART -> "Applied in part";
                    case NONE -> "Not applied";
                },
                result.startTime().truncatedTo(ChronoUnit.SECONDS).toString(),
                MoveText.formatDuration(Duration.between(result.startTime(), result.endTime())),
                sumCounts(result, ApplyResult.Cluster::completedMoveCount),
                sumCounts(result, ApplyResult.Cluster::plannedMoveCount),
                sumCounts(result, ApplyResult.Cluster::failedMoveCount),
                sumCounts(result, ApplyResult.Cluster::replanCount),
                sumCounts(result, cluster -> cluster.problems().size()),
                sumCounts(result, cluster -> cluster.poweredOffHosts().size()),
                sumCounts(result, cluster -> cluster.disabledHosts().size()),
                sumCounts(result, cluster -> cluster.poweredOnHosts().size()),
                result.clusters().stream()
                        .map(cluster -> new ClusterRow(
                                result.clusters().size() > 1 ? cluster.name() : "",
                                TableRows.createRows(cluster.problems(), problem -> problem),
                                new PlacementChanges.HostList(cluster.poweredOffHosts()),
                                new PlacementChanges.HostList(cluster.disabledHosts())))
                        .toList());
    }

    private static int sumCounts(ApplyResult result, ToIntFunction<ApplyResult.Cluster> count) {
        return result.clusters().stream().mapToInt(count).sum();
    }
}
