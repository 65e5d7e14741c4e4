package io.roundpack.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.planning.RunReports;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.report.ReportHtml;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.BlobId;
import io.roundpack.verifier.certificate.RootPrices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** The files that present a run's result. While result.json exists, all of them describe the same round. */
public final class ResultFiles {
    public static final String RESULT_FILE_NAME = "result.json";
    static final List<String> FILE_NAMES = List.of(
            RESULT_FILE_NAME,
            ReportHtml.FILE_NAME,
            RootPrices.FILE_NAME,
            PlanCsv.PLACEMENT_FILE_NAME,
            PlanCsv.MIGRATIONS_FILE_NAME,
            PlanCsv.HOSTS_FILE_NAME);

    private final OutputDirectory directory;
    private final RunDefinition definition;

    public ResultFiles(OutputDirectory directory, RunDefinition definition) {
        this.directory = directory;
        this.definition = definition;
    }

    public void writeResult(RunResult result) throws IOException {
        Plan plan = result.plan();
        Workload workload = plan.getWorkload();
        byte[] placement = PlanCsv.formatPlacement(plan);
        Map<String, byte[]> contents = new LinkedHashMap<>();
        contents.put(PlanCsv.PLACEMENT_FILE_NAME, placement);
        if (workload.hasCurrentHosts()) {
            contents.put(PlanCsv.MIGRATIONS_FILE_NAME, PlanCsv.formatMigrations(plan));
            contents.put(PlanCsv.HOSTS_FILE_NAME, PlanCsv.formatHosts(plan));
        }
        NodeCertificate rootCertificate = new CommittedRun(directory.getStore())
                .readRootCertificate(result.lastRound().round());
        contents.put(RootPrices.FILE_NAME, RootPrices.formatCertificate(workload.getInstance(), rootCertificate));
        contents.put(
                ReportHtml.FILE_NAME,
                ReportHtml.formatReport(RunReports.createReport(
                        definition.getRunId(),
                        result.stop().formatReason(),
                        plan,
                        directory.getRoundLog().getReports(),
                        rootCertificate)));
        contents.put(
                RESULT_FILE_NAME,
                Json.formatDocument(describeResult(result, placement)).getBytes(UTF_8));

        if (Files.deleteIfExists(directory.getPath().resolve(RESULT_FILE_NAME))) {
            AtomicFiles.syncPath(directory.getPath());
        }
        for (Map.Entry<String, byte[]> file : contents.entrySet()) {
            AtomicFiles.writeFile(directory.getPath().resolve(file.getKey()), file.getValue());
        }
    }

    /** Returns the stored result if it describes the last committed round. */
    public Optional<RunResult> readResult(Workload workload) throws IOException {
        Optional<RoundReport> lastRound = new CommittedRun(directory.getStore()).readLastReport();
        Optional<StoredStop> stored = readStop(directory.getPath(), lastRound);
        Path placementFile = directory.getPath().resolve(PlanCsv.PLACEMENT_FILE_NAME);
        if (stored.isEmpty() || Files.notExists(placementFile)) {
            return Optional.empty();
        }
        Plan plan = PlanCsv.parsePlacement(Files.readAllBytes(placementFile), workload);
        return Optional.of(new RunResult(
                plan, lastRound.orElseThrow(), stored.get().stop(), stored.get().wallTime(), readMaxHosts(workload)));
    }

    /** Returns the value of {@link RunResult#maxHosts}. */
    public OptionalInt readMaxHosts(Workload workload) throws IOException {
        return PlanningOptions.parseFrom(definition.getSpec().getPlanningOptions()).objectiveTarget().stream()
                .map(target -> target + workload.getSpareHostCount())
                .findFirst();
    }

    /** The fields of result.json that the store does not hold. */
    record StoredStop(Stop stop, int hostCount, Duration wallTime) {}

    /** Returns nothing unless result.json exists and describes {@code lastRound}. */
    static Optional<StoredStop> readStop(Path directory, Optional<RoundReport> lastRound) throws IOException {
        Path file = directory.resolve(RESULT_FILE_NAME);
        if (lastRound.isEmpty() || Files.notExists(file)) {
            return Optional.empty();
        }
        Map<String, Object> fields = Json.readObject(file);
        if (fields.get("rounds") instanceof Integer round
                && round == lastRound.get().round()
                && fields.get("hosts") instanceof Integer hostCount
                && fields.get("stop_reason") instanceof String reason
                && fields.get("cause") instanceof String cause
                && fields.get("wall_seconds") instanceof Number seconds) {
            return Optional.of(new StoredStop(
                    new Stop(StopReason.valueOf(Ascii.toUpperCase(reason)), cause), hostCount, Duration.ofNanos((long)
                            (seconds.doubleValue() * 1e9))));
        }
        return Optional.empty();
    }

    private Map<String, Object> describeResult(RunResult result, byte[] placement) throws IOException {
        RoundReport round = result.lastRound();
        Workload workload = result.plan().getWorkload();
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("format_version", OutputDirectory.FORMAT_VERSION);
        fields.put("run_id", definition.getRunId());
        fields.put("status", result.isOptimal() ? "optimal" : "feasible");
        fields.put("hosts", result.getHostCount());
        fields.put("lower_bound", result.getLowerBound());
        fields.put("gap", result.getGap());
        RoundLog.putEstimates(round.estimates(), fields);
        result.maxHosts().ifPresent(hostCount -> fields.put("max_hosts", hostCount));
        result.getAnswer().ifPresent(answer -> fields.put("max_hosts_answer", Ascii.toLowerCase(answer.name())));
        fields.put("spare_hosts", workload.getSpareHostCount());
        if (workload.hasCurrentHosts()) {
            fields.put("migrations", result.plan().listMigrations().size());
            fields.put("hosts_to_add", result.plan().listNewHosts().size());
        }
        fields.put("stop_reason", result.stop().formatReason());
        fields.put("cause", result.stop().cause());
        fields.put("rounds", round.round());
        fields.put("nodes", round.getNodeCount());
        fields.put("complete_tasks", round.totalCompleteTaskCount());
        fields.put("wall_seconds", Json.toSeconds(result.wallTime()));
        fields.put("worker_seconds", Json.toSeconds(round.totalWorkerTime()));
        fields.put("workers", definition.getSpec().getSlotCount());
        fields.put("seed", definition.getSpec().getSeed());
        fields.put("code_version", definition.getSpec().getCodeVersion());
        fields.put("input_sha256", workload.getSource().sha256());
        fields.put(
                "instance_sha256",
                BlobId.hashContent(definition.getAttachment()).toString());
        fields.put("placement_sha256", Hashing.sha256().hashBytes(placement).toString());
        fields.put(
                "manifest_sha256",
                directory.getStore().readCommit(round.round()).manifestId().toString());
        fields.put("state_digest", round.stateDigest());
        return fields;
    }
}
