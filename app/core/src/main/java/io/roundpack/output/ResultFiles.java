package io.roundpack.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.files.PlanCsv;
import io.roundpack.model.input.NextHostsCsv;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.PlanRisks;
import io.roundpack.planning.RunReports;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.RunReport;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.RootPrices;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that present a run's result. While result.json exists, all of them describe the same round. */
public final class ResultFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResultFiles.class);

    /** In an idle client without the optimizing compiler. A busy one takes several times as long, and times out. */
    private static final int FALLBACK_NANOS_PER_WORK_UNIT = 10;

    private static final int FALLBACK_TIME_DIVISOR = 3;
    private static final long MIN_FALLBACK_TIMEOUT_NANOS = 500_000_000;

    public static final String RESULT_FILE_NAME = "result.json";
    static final List<String> FILE_NAMES = List.of(
            RESULT_FILE_NAME,
            StoredResult.FILE_NAME,
            ReportHtml.FILE_NAME,
            RootPrices.FILE_NAME,
            PlanCsv.PLACEMENT_FILE_NAME,
            PlanCsv.MIGRATIONS_FILE_NAME,
            PlanCsv.HOSTS_FILE_NAME,
            NextHostsCsv.FILE_NAME,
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
     * A plan that the verifier has accepted.
     *
     * @param content the stored plans from which {@code delivered} was selected
     */
    public record CheckedPlan(DeliveredPlan delivered, ByteString content) {}

    /**
     * Returns the plan of the last round. After a full migration round, it depends only on the store.
     *
     * @param remainingTime the time until the files must be on disk
     * @throws IOException also if the verifier rejects the plan
     */
    public CheckedPlan preparePlan(Workload workload, Duration remainingTime) throws IOException {
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        RoundReport round = rounds.get(rounds.size() - 1);
        CommittedRun run = new CommittedRun(directory.getStore());
        ProblemRecord problem = ProblemRecord.parseFrom(definition.getSpec().getProblem());
        ByteString plans = run.readRefinement(round.round());
        if (round.refinement().getCompletedRoundCount() == 0) {
            long fallbackNanos = remainingTime.toNanos() / FALLBACK_TIME_DIVISOR;
            CompletableFuture<Void> timeout = new CompletableFuture<Void>()
                    .orTimeout(Math.max(MIN_FALLBACK_TIMEOUT_NANOS, fallbackNanos), TimeUnit.NANOSECONDS);
            plans = DeliveredPlan.computeContent(
                    workload,
                    problem,
                    run.readIncumbent(round.round()),
                    plans,
                    fallbackNanos / FALLBACK_NANOS_PER_WORK_UNIT,
                    timeout::isDone);
        }
        return checkPlan(workload, plans, OptionalInt.empty());
    }

    private CheckedPlan checkPlan(Workload workload, ByteString plans, OptionalInt hostCount) throws IOException {
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        try {
            AuditedOutput.checkInstance(workload, directory.getRoundLog().getAuditedRun());
            DeliveredPlan delivered = createDecoder(workload, rounds).decodePlan(plans, hostCount);
            PlanCheck.checkFiles(delivered);
            PlanCheck.checkTradeOffs(delivered, plans);
            return new CheckedPlan(delivered, plans);
        } catch (VerificationException | BadInputException e) {
            throw new IOException(
                    "The verifier rejects the plan of round " + (rounds.size() - 1) + " (" + e.getMessage()
                            + "), so it was not written.",
                    e);
        }
    }

    /** Returns the plans of the result in {@code directory}. */
    public static SitePlans.Cluster readPlans(Path directory) throws IOException {
        return new SitePlans.Cluster(
                ProblemRecord.parseFrom(OutputDirectory.readRunFile(directory)
                        .getDefinition()
                        .getSpec()
                        .getProblem()),
                StoredResult.readRecord(directory).orElseThrow().getPlans());
    }

    /** Replaces {@code result}, which is on disk, by one that delivers its stored plan on {@code hostCount} hosts. */
    public static RunResult deliverPlan(OutputDirectory directory, RunResult result, int hostCount) throws IOException {
        ResultFiles files = new ResultFiles(directory, directory.getRunFile().getDefinition());
        return files.writeResult(
                files.checkPlan(
                        result.plan().getWorkload(),
                        readPlans(directory.getPath()).content(),
                        OptionalInt.of(hostCount)),
                result.stop(),
                result.bound(),
                result.wallTime());
    }

    /** Writes the result of the last round, and returns it. */
    public RunResult writeResult(CheckedPlan plan, Stop stop, CheckedBound checkedBound, Duration wallTime)
            throws IOException {
        DeliveredPlan delivered = plan.delivered();
        Workload workload = delivered.plan().getWorkload();
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        RoundReport round = rounds.get(rounds.size() - 1);
        ResultDecoder decoder = createDecoder(workload, rounds);
        CheckedBound bound = decoder.applyCertificates(delivered, checkedBound)
                .map(moves -> checkedBound.confirmMoves(delivered.plan(), moves))
                .orElse(checkedBound)
                .confirmPlacement(workload, round.lowerBound(), countFewestHosts(delivered));
        ResultRecord.Builder record = ResultRecord.newBuilder()
                .setSearchMissing(RunOutcomes.isSearchMissing(directory))
                .setRound(round.round())
                .setHostCount(delivered.plan().getHostCount())
                .setBound(StoredResult.encodeBound(bound))
                .setStop(RunStop.newBuilder().setReason(stop.reason()))
                .setCause(stop.cause())
                .setWallNanos(wallTime.toNanos())
                .setPlans(plan.content());
        directory.getMaxGap().ifPresent(record::setMaxGap);
        Stop resultStop = selectStop(
                decoder.createResult(delivered, record.build()),
                ProblemRecord.parseFrom(definition.getSpec().getProblem()));
        record.setStop(RunStop.newBuilder().setReason(resultStop.reason())).setCause(resultStop.cause());
        RunResult result = decoder.createResult(delivered, record.build());
        writeFiles(result, record.build(), new CommittedRun(directory.getStore()).readRootCertificate(round.round()));
        return result;
    }

    private ResultDecoder createDecoder(Workload workload, List<RoundReport> rounds) throws IOException {
        return new ResultDecoder(
                definition, workload, rounds, new CommittedRun(directory.getStore()).readRefinement(rounds.size() - 1));
    }

    private static int countFewestHosts(DeliveredPlan delivered) {
        return delivered
                .moves()
                .map(moves -> moves.tradeOffs().get(0).hostCount())
                .orElse(delivered.plan().getHostCount());
    }

    /** Replaces the stop of the search, which {@code result} has, by one that is true of the result. */
    private static Stop selectStop(RunResult result, ProblemRecord problem) {
        if (result.bound().status() == CheckedBound.Status.FAILED) {
            return new Stop(
                    StopReason.FAILED, StoredProof.describeDefect(result.bound().defect()));
        }
        RoundReport round = result.lastRound();
        Stop stop = result.stop();
        // A run is optimal only once its migration phase cannot improve the plan, because a resume would continue that.
        boolean isPlanFinal = problem.getMigration().isEmpty()
                || round.refinement().getFinished()
                || result.plan().listMigrations().size()
                        == result.moves().orElseThrow().unavoidableMoveCount();
        if (isPlanFinal && result.isOptimal()) {
            return new Stop(StopReason.OPTIMAL, stop.cause());
        }
        return switch (stop.reason()) {
            case DEADLINE, DEADLINE_WITHOUT_SEARCH ->
                new Stop(
                        round.totalCompleteTaskCount() == 0 && !round.isOptimal()
                                ? StopReason.DEADLINE_WITHOUT_SEARCH
                                : StopReason.DEADLINE,
                        stop.cause());
            default ->
                stop.reason() == StopReason.TARGET_DECIDED
                                && result.getAnswer().orElseThrow() != RunResult.Answer.UNKNOWN
                        ? stop
                        : stop.limitClaim(round, result.getHostCount(), result.getLowerBound());
        };
    }

    private void writeFiles(RunResult result, ResultRecord record, NodeCertificate rootCertificate) throws IOException {
        Plan plan = result.plan();
        byte[] placement = PlanCsv.formatPlacement(plan);
        byte[] json = Json.formatDocument(
                        ResultJson.describeResult(result, definition, directory.getStore(), placement))
                .getBytes(UTF_8);
        Path path = directory.getPath();
        if (Files.deleteIfExists(path.resolve(RESULT_FILE_NAME))) {
            AtomicFiles.syncPath(path);
        }
        AtomicFiles.replaceFile(path.resolve(PlanCsv.PLACEMENT_FILE_NAME), placement);
        if (plan.getWorkload().hasCurrentHosts()) {
            AtomicFiles.replaceFile(path.resolve(PlanCsv.MIGRATIONS_FILE_NAME), PlanCsv.formatMigrations(plan));
            AtomicFiles.replaceFile(path.resolve(PlanCsv.HOSTS_FILE_NAME), PlanCsv.formatHosts(plan));
            // A fleet has one file for all its clusters.
            if (plan.getWorkload().getSource().clusterCount() == 1) {
                AtomicFiles.replaceFile(path.resolve(NextHostsCsv.FILE_NAME), NextHostsCsv.formatHosts(List.of(plan)));
            }
        }
        if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
            AtomicFiles.replaceFile(path.resolve(PlanCsv.UNPLANNED_FILE_NAME), PlanCsv.formatUnplannedVms(plan));
        }
        AtomicFiles.replaceFile(
                path.resolve(RootPrices.FILE_NAME),
                RootPrices.formatCertificate(plan.getWorkload().getInstance(), rootCertificate));
        AtomicFiles.replaceFile(
                path.resolve(StoredResult.FILE_NAME),
                ChecksummedFiles.encodeMessage(record).toByteArray());
        writeReport(result, rootCertificate);
        // The other files must be durable before result.json exists.
        AtomicFiles.syncPath(path);
        AtomicFiles.writeFile(path.resolve(RESULT_FILE_NAME), json);
    }

    /** Nothing depends on the report, so its failure leaves a result without one. */
    private void writeReport(RunResult result, NodeCertificate rootCertificate) throws IOException {
        Path file = directory.getPath().resolve(ReportHtml.FILE_NAME);
        try {
            AtomicFiles.replaceFile(
                    file,
                    reportFormatter.formatReport(RunReports.createReport(
                            definition.getRunId(),
                            result.stop().formatReason(),
                            result.plan(),
                            result.moves(),
                            result.bound(),
                            PlanRisks.listRisks(result),
                            directory.getRoundLog().getReports(),
                            rootCertificate)));
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOGGER.error("Run {} has no {}", definition.getRunId(), ReportHtml.FILE_NAME, e);
            Files.deleteIfExists(file);
        }
    }

    /** Returns the stored result if it describes the last committed round. */
    public Optional<RunResult> readResult(Workload workload) throws IOException {
        List<RoundReport> rounds = directory.getRoundLog().getReports();
        Optional<ResultRecord> stored =
                StoredResult.readRecord(directory.getPath(), new CommittedRun(directory.getStore()).readLastReport());
        if (stored.isEmpty()
                || Files.notExists(directory.getPath().resolve(PlanCsv.PLACEMENT_FILE_NAME))
                || ResultDecoder.hasRoundedClaims(stored.get(), workload)) {
            return Optional.empty();
        }
        return Optional.of(createDecoder(workload, rounds).readResult(directory.getPath(), stored.get()));
    }

    /** Returns the verdict of an earlier command if it still applies to the ledger's bound, {@code lowerBound}. */
    public Optional<CheckedBound> findEarlierVerdict(int lowerBound) throws IOException {
        // The ledger only grows, so a claim that has failed stays in it.
        return StoredResult.readLastBound(directory.getPath())
                .filter(bound -> bound.status() == CheckedBound.Status.FAILED
                        || (bound.status() == CheckedBound.Status.PASSED && bound.hostCount() == lowerBound));
    }
}
