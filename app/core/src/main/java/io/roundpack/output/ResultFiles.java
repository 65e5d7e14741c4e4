package io.roundpack.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.RunReports;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.RunReport;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.BlobId;
import io.roundpack.store.ChecksummedFiles;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that present a run's result. While result.json exists, all of them describe the same round. */
public final class ResultFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultFiles.class);

    private static final Duration MIN_SPARE_TIME = Duration.ofSeconds(5);
    /** A work budget fits its time even on a machine that is this much slower than the reference core. */
    private static final int SLOWDOWN_ALLOWANCE = 4;
    /** A work unit takes about 10 ns in a client without the optimizing compiler, and may use a third of the time. */
    private static final int FALLBACK_NANOS_PER_WORK_UNIT = 30;

    public static final String RESULT_FILE_NAME = "result.json";
    static final List<String> FILE_NAMES = List.of(
            RESULT_FILE_NAME,
            StoredResult.FILE_NAME,
            ReportHtml.FILE_NAME,
            RootPrices.FILE_NAME,
            PlanCsv.PLACEMENT_FILE_NAME,
            PlanCsv.MIGRATIONS_FILE_NAME,
            PlanCsv.HOSTS_FILE_NAME,
            PlanCsv.UNPLANNED_FILE_NAME);

    private final OutputDirectory directory;
    private final RunDefinition definition;
    private final ReportFormatter reportFormatter;

    interface ReportFormatter {
        byte[] formatReport(RunReport report) throws IOException;
    }

    public ResultFiles(OutputDirectory directory, RunDefinition definition) {
        this(directory, definition, ReportHtml::formatReport);
    }

    ResultFiles(OutputDirectory directory, RunDefinition definition, ReportFormatter reportFormatter) {
        this.reportFormatter = reportFormatter;
        this.directory = directory;
        this.definition = definition;
    }

    /**
     * Writes the result of {@code round}, and returns it. After a full migration round, the plan depends only on the store.
     *
     * @param spareTime the time to improve the plan of a run of version 0.1.0, which has no migration phase
     * @param remainingTime the time until the files must be on disk
     */
    public RunResult writeResult(
            Workload workload,
            RoundReport round,
            Stop stop,
            Duration wallTime,
            Duration spareTime,
            Duration remainingTime)
            throws IOException {
        CommittedRun run = new CommittedRun(directory.getStore());
        ProblemRecord problem = ProblemRecord.parseFrom(definition.getSpec().getProblem());
        ByteString plans = run.readRefinement(round.round());
        if (round.refinement().getCompletedRoundCount() == 0) {
            plans = DeliveredPlan.computeContent(
                    workload,
                    problem,
                    run.readIncumbent(round.round()),
                    plans,
                    remainingTime.toNanos() / FALLBACK_NANOS_PER_WORK_UNIT);
        }
        if (workload.hasCurrentHosts() && problem.getMigration().isEmpty() && spareTime.compareTo(MIN_SPARE_TIME) > 0) {
            plans = DeliveredPlan.improveContent(
                    workload, run.readIncumbent(round.round()), plans, spareTime.toNanos() / SLOWDOWN_ALLOWANCE);
        }
        DeliveredPlan delivered = DeliveredPlan.fromContent(workload, problem, plans);
        ResultRecord.Builder builder = ResultRecord.newBuilder();
        directory.getMaxGap().ifPresent(builder::setMaxGap);
        ResultRecord record = builder.setSearchMissing(RunOutcomes.isSearchMissing(directory))
                .setRound(round.round())
                .setHostCount(delivered.plan().getHostCount())
                .setStop(RunStop.newBuilder().setReason(selectStopReason(stop.reason(), round, delivered, problem)))
                .setCause(stop.cause())
                .setWallNanos(wallTime.toNanos())
                .setPlans(plans)
                .build();
        RunResult result = createResult(delivered, round, record);
        writeFiles(result, record, run.readRootCertificate(round.round()));
        return result;
    }

    /** A run is optimal only once its migration phase cannot improve the plan, because a resume would continue that. */
    private static StopReason selectStopReason(
            StopReason reason, RoundReport round, DeliveredPlan delivered, ProblemRecord problem) {
        Plan plan = delivered.plan();
        boolean isPlanFinal = problem.getMigration().isEmpty()
                || round.refinement().getFinished()
                || plan.listMigrations().size()
                        == delivered.moves().orElseThrow().unavoidableMoveCount();
        if (isPlanFinal && plan.getHostCount() == round.lowerBound()) {
            return StopReason.OPTIMAL;
        }
        return switch (reason) {
            case OPTIMAL -> StopReason.MAX_MOVES;
            case DEADLINE, DEADLINE_WITHOUT_SEARCH ->
                round.totalCompleteTaskCount() == 0 && !round.isOptimal()
                        ? StopReason.DEADLINE_WITHOUT_SEARCH
                        : StopReason.DEADLINE;
            default -> reason;
        };
    }

    private void writeFiles(RunResult result, ResultRecord record, NodeCertificate rootCertificate) throws IOException {
        Plan plan = result.plan();
        byte[] placement = PlanCsv.formatPlacement(plan);
        byte[] json = Json.formatDocument(describeResult(result, placement)).getBytes(UTF_8);
        Path path = directory.getPath();
        if (Files.deleteIfExists(path.resolve(RESULT_FILE_NAME))) {
            AtomicFiles.syncPath(path);
        }
        AtomicFiles.writeFile(path.resolve(PlanCsv.PLACEMENT_FILE_NAME), placement);
        if (plan.getWorkload().hasCurrentHosts()) {
            AtomicFiles.writeFile(path.resolve(PlanCsv.MIGRATIONS_FILE_NAME), PlanCsv.formatMigrations(plan));
            AtomicFiles.writeFile(path.resolve(PlanCsv.HOSTS_FILE_NAME), PlanCsv.formatHosts(plan));
        }
        if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
            AtomicFiles.writeFile(path.resolve(PlanCsv.UNPLANNED_FILE_NAME), PlanCsv.formatUnplannedVms(plan));
        }
        AtomicFiles.writeFile(
                path.resolve(RootPrices.FILE_NAME),
                RootPrices.formatCertificate(plan.getWorkload().getInstance(), rootCertificate));
        AtomicFiles.writeFile(path.resolve(StoredResult.FILE_NAME), ChecksummedFiles.encodeMessage(record));
        writeReport(result, rootCertificate);
        AtomicFiles.writeFile(path.resolve(RESULT_FILE_NAME), json);
    }

    /** Nothing depends on the report, so its failure leaves a result without one. */
    private void writeReport(RunResult result, NodeCertificate rootCertificate) throws IOException {
        Path file = directory.getPath().resolve(ReportHtml.FILE_NAME);
        try {
            AtomicFiles.writeFile(
                    file,
                    reportFormatter.formatReport(RunReports.createReport(
                            definition.getRunId(),
                            result.stop().formatReason(),
                            result.plan(),
                            result.moves(),
                            directory.getRoundLog().getReports(),
                            rootCertificate)));
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOGGER.error("Run {} has no {}", definition.getRunId(), ReportHtml.FILE_NAME, e);
            Files.deleteIfExists(file);
        }
    }

    /** Returns the stored result if it describes the last committed round. */
    public Optional<RunResult> readResult(Workload workload) throws IOException {
        Optional<RoundReport> lastRound = new CommittedRun(directory.getStore()).readLastReport();
        Optional<ResultRecord> stored = StoredResult.readRecord(directory.getPath(), lastRound);
        Path placementFile = directory.getPath().resolve(PlanCsv.PLACEMENT_FILE_NAME);
        if (stored.isEmpty() || Files.notExists(placementFile)) {
            return Optional.empty();
        }
        ByteString plans = stored.get().getPlans();
        // Version 0.1.0 stored its plan only as placement.csv.
        DeliveredPlan delivered = plans.isEmpty()
                ? new DeliveredPlan(
                        PlanCsv.parsePlacement(Files.readAllBytes(placementFile), workload), Optional.empty())
                : DeliveredPlan.fromContent(
                        workload, ProblemRecord.parseFrom(definition.getSpec().getProblem()), plans);
        return Optional.of(createResult(delivered, lastRound.orElseThrow(), stored.get()));
    }

    private RunResult createResult(DeliveredPlan delivered, RoundReport round, ResultRecord record) throws IOException {
        OptionalInt maxHosts =
                PlanningOptions.parseFrom(definition.getSpec().getPlanningOptions()).objectiveTarget().stream()
                        .map(target -> target + delivered.plan().getWorkload().getSpareHostCount())
                        .findFirst();
        return new RunResult(
                delivered.plan(),
                round,
                StoredResult.getStop(record),
                Duration.ofNanos(record.getWallNanos()),
                maxHosts,
                record.hasMaxGap() ? OptionalInt.of(record.getMaxGap()) : OptionalInt.empty(),
                record.getSearchMissing(),
                delivered.moves());
    }

    private static void putMoves(Plan plan, MoveSummary moves, Map<String, Object> fields) {
        fields.put("migrations", plan.listMigrations().size());
        fields.put("moved_vms", plan.countMovedVms());
        fields.put("migrations_lower_bound", moves.lowerBound());
        fields.put("migration_steps", plan.countSteps());
        fields.put("headroom_moves", moves.headroomMoveCount());
        fields.put("temporary_hosts", plan.listHosts(HostAction.Kind.TEMPORARY).size());
        fields.put("hosts_to_add", plan.listNewHosts().size());
        if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
            fields.put("vms_to_relocate", plan.listVmsToRelocate().size());
        }
        moves.limits().maxMoves().ifPresent(moveCount -> fields.put("max_moves", moveCount));
        fields.put("max_parallel_moves", moves.limits().maxParallelMoves());
        fields.put(
                "trade_offs",
                moves.tradeOffs().stream()
                        .map(row -> ImmutableMap.of(
                                "hosts", row.hostCount(),
                                "migrations", row.moveCount(),
                                "migrations_lower_bound", row.lowerBound(),
                                "temporary_hosts", row.temporaryHostCount()))
                        .toList());
    }

    private Map<String, Object> describeResult(RunResult result, byte[] placement) throws IOException {
        RoundReport round = result.lastRound();
        Workload workload = result.plan().getWorkload();
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("format_version", OutputDirectory.FORMAT_VERSION);
        fields.put("run_id", definition.getRunId());
        fields.put("outcome", result.getOutcome().formatName());
        fields.put("status", result.isOptimal() ? "optimal" : "feasible");
        fields.put("hosts", result.getHostCount());
        fields.put("lower_bound", result.getLowerBound());
        fields.put("gap", result.getGap());
        result.maxGap().ifPresent(maxGap -> fields.put("max_gap", maxGap));
        RoundLog.putEstimates(round.estimates(), fields);
        result.maxHosts().ifPresent(hostCount -> fields.put("max_hosts", hostCount));
        result.getAnswer().ifPresent(answer -> fields.put("max_hosts_answer", Ascii.toLowerCase(answer.name())));
        fields.put("spare_hosts", workload.getSpareHostCount());
        result.moves().ifPresent(moves -> putMoves(result.plan(), moves, fields));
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
