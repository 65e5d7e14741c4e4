package io.roundpack.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.report.TreeForecast;
import io.roundpack.search.Estimates;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.BlobId;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.ledger.AuditedRun;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps rounds.jsonl equal to the commit log, up to the first round that the ledger audit rejects. Results and progress
 * come from these rounds only. The file is rebuilt when it is opened, so appends need no fsync.
 */
public final class RoundLog {
    public static final String FILE_NAME = "rounds.jsonl";

    private final Path file;
    private final DirectoryLock lock;
    private final CommittedRun run;
    private final RunReader store;
    private final ObjectiveUnit unit;
    private AuditedRounds audit;
    private @Nullable BlobId initialManifestId;
    private final List<RoundReport> reports = new ArrayList<>();
    /** The length of the lines of {@link #reports}. */
    private long byteCount;

    private boolean replaced;
    private boolean finished;

    /** Changes no file if it throws because one of the first {@code reportedCount} rounds is unreadable or rejected. */
    RoundLog(Path directory, DirectoryLock lock, RunReader store, int reportedCount, ObjectiveUnit unit)
            throws IOException {
        this.unit = unit;
        this.lock = lock;
        this.store = store;
        file = directory.resolve(FILE_NAME);
        run = new CommittedRun(store);
        audit = new AuditedRounds(store);
        try {
            reports.addAll(readNewReports());
        } catch (IOException e) {
            throw new IOException(
                    "Cannot read the rounds in " + directory + ": " + e.getMessage()
                            + ". Restore that file, or fetch the run into another directory. No data has changed.",
                    e);
        }
        if (reports.size() < reportedCount) {
            throw new IOException("Rounds " + reports.size() + " to " + (reportedCount - 1) + " in " + directory
                    + " were reported, but are not accepted. "
                    + audit.getRejection().orElse("") + " No data has changed.");
        }
        byte[] lines = formatLines(reports, unit).getBytes(UTF_8);
        if (lines.length == 0 && Files.notExists(file)) {
            // An empty file has no content to lose, and no earlier snapshot shares it.
            AtomicFiles.openLog(file).close();
            replaced = true;
        } else {
            AtomicFiles.updateFile(file, lines);
        }
        byteCount = lines.length;
    }

    /** Appends the rounds that were committed since the last call, and returns them. */
    public synchronized List<RoundReport> appendNewRounds() throws IOException {
        int reportedCount = reports.size();
        List<RoundReport> newReports = finished ? List.of() : readNewReports();
        if (!newReports.isEmpty()) {
            lock.runWrite(() -> appendLines(formatLines(newReports, unit).getBytes(UTF_8)));
            reports.addAll(newReports);
        }
        return List.copyOf(reports.subList(Math.min(reportedCount, reports.size()), reports.size()));
    }

    /** Leaves no partial line, which the next attempt would repeat. */
    private void appendLines(byte[] lines) throws IOException {
        if (!replaced) {
            // A snapshot of the directory may share the file through a hard link, and a result may need its round 0.
            byte[] content = Bytes.concat(formatLines(reports, unit).getBytes(UTF_8), lines);
            AtomicFiles.writeFile(file, content);
            byteCount = content.length;
            replaced = true;
            return;
        }
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            try {
                output.seek(byteCount);
                output.write(lines);
                byteCount += lines.length;
            } catch (IOException e) {
                output.setLength(byteCount);
                throw new IOException("Cannot write " + file + ": " + e.getMessage(), e);
            }
        }
    }

    /** Appends new rounds for the last time, and returns all rounds. */
    public synchronized List<RoundReport> finishLog() throws IOException {
        if (!finished) {
            appendNewRounds();
            finished = true;
            AtomicFiles.syncPath(file);
        }
        return getReports();
    }

    /** Accepts further rounds after {@link #finishLog}. */
    public synchronized void reopenLog() {
        finished = false;
    }

    public synchronized List<RoundReport> getReports() {
        return List.copyOf(reports);
    }

    /** Returns the verifier's reading of {@link #getReports}, which must not be empty. Call {@link #finishLog} first. */
    public synchronized AuditedRun getAuditedRun() {
        return audit.getAcceptedRun();
    }

    /** The rounds so far, and the verifier's reading of them. */
    public record Snapshot(List<RoundReport> reports, AuditedRun auditedRun) {}

    /** There must be a round. */
    public synchronized Snapshot getSnapshot() {
        return new Snapshot(getReports(), getAuditedRun());
    }

    /** Returns the certificate of the root that proves the bound of the last round, if there is one. */
    public synchronized Optional<AuditedRun> findRootClaim() {
        return reports.isEmpty()
                ? Optional.empty()
                : audit.getAcceptedRun()
                        .findRootClaim(reports.get(reports.size() - 1).lowerBound());
    }

    /** Returns why the audit rejects the committed round that follows {@link #getReports}, if it does. */
    public synchronized Optional<String> getRejection() {
        return audit.getRejection();
    }

    private List<RoundReport> readNewReports() throws IOException {
        if (reports.size() <= 1 && store.countCommits() > 0) {
            BlobId manifestId = store.readCommit(0).manifestId();
            if (initialManifestId != null && !initialManifestId.equals(manifestId)) {
                // The cluster's round 0 has replaced the client's own.
                audit = new AuditedRounds(store);
                reports.clear();
                byteCount = 0;
                replaced = false;
            }
            initialManifestId = manifestId;
        }
        int newCount = audit.countAcceptedRounds() - reports.size();
        return run.readReports(reports.size()).subList(0, newCount);
    }

    /** Returns the lines of rounds.jsonl for {@code reports}. */
    public static String formatLines(List<RoundReport> reports, ObjectiveUnit unit) throws IOException {
        StringBuilder text = new StringBuilder();
        for (RoundReport report : reports) {
            text.append(Json.formatLine(describeRound(report, unit)));
        }
        return text.toString();
    }

    private static Map<String, Object> describeRound(RoundReport report, ObjectiveUnit unit) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("round", report.round());
        fields.put(unit.objective().formatName(), unit.toNumber(report.incumbentObjective()));
        fields.put(unit.getBoundField(), unit.toNumber(report.lowerBound()));
        putEstimates(report.estimates(), unit, fields);
        TreeForecast.fromRound(report).ifPresent(forecast -> forecast.putFields(fields));
        report.findRefinementObjective().ifPresent(moveCount -> fields.put("migrations", moveCount));
        fields.put("tasks", report.taskCount());
        fields.put("task_kinds", describeTaskKinds(report.taskKinds()));
        fields.put("attempts", report.attempts().total());
        fields.put("failed_attempts", report.attempts().failed());
        fields.put("speculative_attempts", report.attempts().speculative());
        fields.put("nodes", report.getNodeCount());
        fields.put("open_subtrees", report.openSubtreeCount());
        fields.put("frontier_bytes", report.frontierBytes());
        fields.put("cut_short", report.cutShort());
        fields.put("shortened_for_deadline", report.shortenedForDeadline());
        fields.put("wall_seconds", Json.toSeconds(report.getWallTime()));
        fields.put("task_seconds", Json.toSeconds(report.taskTime()));
        fields.put("work_units", report.workUnits());
        fields.put("workers", report.workerCount());
        fields.put("utilization", (float) report.getUtilization());
        fields.put("phase_seconds", describePhases(report.phases()));
        fields.put("state_digest", report.stateDigest());
        return fields;
    }

    public static void putEstimates(Estimates estimates, ObjectiveUnit unit, Map<String, Object> fields) {
        estimates.relaxationValue().ifPresent(value -> fields.put("lp_estimate", unit.toEstimate(value)));
    }

    private static Map<String, Object> describeTaskKinds(List<TaskKindRecord> taskKinds) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (TaskKindRecord kind : taskKinds) {
            fields.put(
                    kind.getKind(),
                    ImmutableMap.of(
                            "tasks",
                            kind.getTaskCount(),
                            "slots",
                            (float) kind.getSlotCount(),
                            "work_units",
                            kind.getWorkUnits()));
        }
        return fields;
    }

    private static Map<String, Object> describePhases(RoundReport.Phases phases) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("plan", Json.toSeconds(phases.plan()));
        fields.put("launch", Json.toSeconds(phases.launch()));
        fields.put("input", Json.toSeconds(phases.input()));
        fields.put("search", Json.toSeconds(phases.search()));
        fields.put("wait", Json.toSeconds(phases.waitForLastTask()));
        fields.put("merge", Json.toSeconds(phases.merge()));
        fields.put("commit", Json.toSeconds(phases.commit()));
        return fields;
    }
}
