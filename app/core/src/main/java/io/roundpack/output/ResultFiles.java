package io.roundpack.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.FleetFiles;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.SitePlans;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.input.NextHostsCsv;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.planning.PlanRisks;
import io.roundpack.planning.RunReports;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.report.ReportHtml;
import io.roundpack.report.RunReport;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.StagedFiles;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.RootPrices;
import io.roundpack.verifier.output.ArithmeticBound;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    /** Later rounds are ignored. */
    private final int maxRound;

    interface ReportFormatter {
        byte[] formatReport(RunReport report) throws IOException;
    }

    public ResultFiles(OutputDirectory directory, RunDefinition definition) {
        this(directory, definition, ReportHtml::formatReport);
    }

    ResultFiles(OutputDirectory directory, RunDefinition definition, ReportFormatter reportFormatter) {
        this(directory, definition, reportFormatter, Integer.MAX_VALUE);
    }

    private ResultFiles(
            OutputDirectory directory, RunDefinition definition, ReportFormatter reportFormatter, int maxRound) {
        this.maxRound = maxRound;
        this.reportFormatter = reportFormatter;
        this.directory = directory;
        this.definition = definition;
    }

    /**
     * A plan that the verifier has accepted.
     *
     * @param content the stored plans from which {@code delivered} was selected; empty for a placement of release 0.1.0 without current hosts
     */
    public record CheckedPlan(DeliveredPlan delivered, ByteString content) {}

    /**
     * Returns the plan of the last round. A plan that was delivered for that round may be in use, so it is never derived
     * again. After a full migration round, it depends only on the store, unless an earlier result is better.
     *
     * @param fallbackTime limits the search for few moves if no migration round is complete
     * @throws IOException also if the verifier rejects the plan
     */
    public CheckedPlan preparePlan(Workload workload, Duration fallbackTime) throws IOException {
        List<RoundReport> rounds = listRounds();
        RoundReport round = rounds.get(rounds.size() - 1);
        Optional<ResultRecord> earlier = StoredResult.readLastRecord(directory.getPath());
        Optional<ResultRecord> stored = earlier.filter(record -> record.getRound() == round.round());
        if (stored.isPresent() && !stored.get().getPlans().isEmpty()) {
            return checkPlan(
                    workload,
                    stored.get().getPlans(),
                    OptionalInt.of(stored.get().getHostCount()));
        }
        if (stored.isPresent()) {
            // Release 0.1.0 stored its plan only as placement.csv, from which its other tables follow.
            Optional<Plan> placement = DeliveredTables.readPlacement(directory.getPath(), workload)
                    .filter(plan -> plan.getHostCount() == stored.get().getHostCount());
            if (placement.isPresent()) {
                return checkPlacement(placement.get());
            }
        }
        CommittedRun run = new CommittedRun(directory.getStore());
        ProblemRecord problem = ProblemRecord.parseFrom(definition.getSpec().getProblem());
        // Only release 0.1.0 stored no parameters. Its tables have no record once result.json, or the result.pb of a
        // rewrite, is lost.
        if (earlier.isEmpty()
                && !problem.hasParameters()
                && StoredResult.readOrphanedFields(directory.getPath())
                        .getOrDefault("rounds", round.round())
                        .equals(round.round())) {
            Optional<Plan> placement = DeliveredTables.readUnorderedPlan(directory.getPath(), workload)
                    .filter(plan -> plan.getHostCount() == round.incumbentObjective());
            if (placement.isPresent()) {
                return checkPlacement(placement.get());
            }
        }
        ByteString plans = run.readRefinement(round.round());
        if (round.refinement().getCompletedRoundCount() == 0) {
            long fallbackNanos = fallbackTime.toNanos();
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
        if (earlier.isPresent()) {
            plans = DeliveredPlan.retainBetterPlans(
                    workload,
                    problem,
                    plans,
                    earlier.get().getPlans(),
                    earlier.get().getHostCount());
        }
        Optional<CheckedPlan> recovered = recoverPlan(workload, round.round(), plans);
        return recovered.isPresent() ? recovered.get() : checkPlan(workload, plans, OptionalInt.empty());
    }

    /** Keeps a {@code placement} of release 0.1.0. Its moves get an order, since they may overload a host without one. */
    private CheckedPlan checkPlacement(Plan placement) throws IOException {
        if (placement.getWorkload().hasCurrentHosts()) {
            return checkPlan(
                    placement.getWorkload(),
                    DeliveredPlan.orderMoves(
                            placement,
                            ProblemRecord.parseFrom(definition.getSpec().getProblem())),
                    OptionalInt.empty());
        }
        try {
            AuditedOutput.checkInstance(
                    placement.getWorkload(), directory.getRoundLog().getAuditedRun());
        } catch (VerificationException e) {
            throw createRejection(e);
        }
        return new CheckedPlan(new DeliveredPlan(placement, Optional.empty()), ByteString.EMPTY);
    }

    /** Returns the plan in the tables, if they are intact and belong to a result of {@code round} that has lost result.pb. */
    private Optional<CheckedPlan> recoverPlan(Workload workload, int round, ByteString derivedPlans)
            throws IOException {
        Map<String, Object> fields = StoredResult.readOrphanedFields(directory.getPath());
        if (!directory.getStore().readCommit(round).manifestId().toString().equals(fields.get("manifest_sha256"))) {
            return Optional.empty();
        }
        Plan plan =
                DeliveredTables.readPlan(directory.getPath(), workload, fields).orElse(null);
        if (plan == null) {
            return Optional.empty();
        }
        OptionalInt hostCount = OptionalInt.of(plan.getHostCount());
        // Only the derived plans include the other trade-offs.
        CheckedPlan derived = checkPlan(workload, derivedPlans, hostCount);
        if (DeliveredTables.haveEqualTables(derived.delivered().plan(), plan)) {
            return Optional.of(derived);
        }
        int headroomMoveCount = fields.get("headroom_moves") instanceof Integer count ? count : 0;
        return Optional.of(checkPlan(workload, DeliveredPlan.encodePlan(plan, headroomMoveCount), hostCount));
    }

    /** Returns whether the files of the stored result are complete, and the verifier accepts them. */
    public boolean holdsIntactFiles(Workload workload) throws IOException {
        Plan plan;
        try {
            plan = ResultLedger.selectLedger(
                            directory.getPath(),
                            directory.getStore(),
                            directory.getRoundLog().getAuditedRun())
                    .auditPlanFiles()
                    .plan();
        } catch (VerificationException e) {
            LOGGER.info("The result files in {} are not intact: {}", directory.getPath(), e.getMessage());
            return false;
        }
        // Releases before 0.3.0 wrote no next hosts.
        return !hasNextHosts(workload)
                || NextHostsFile.isUsable(directory.getPath(), List.of(plan))
                || StoredResult.readLastBound(directory.getPath()).isEmpty();
    }

    /** A fleet has one file for all its clusters. */
    private static boolean hasNextHosts(Workload workload) {
        return workload.hasCurrentHosts() && workload.getSource().clusterCount() == 1;
    }

    private CheckedPlan checkPlan(Workload workload, ByteString plans, OptionalInt hostCount) throws IOException {
        List<RoundReport> rounds = listRounds();
        try {
            AuditedOutput.checkInstance(workload, directory.getRoundLog().getAuditedRun());
            DeliveredPlan delivered = createDecoder(workload, rounds).decodePlan(plans, hostCount);
            PlanCheck.checkPlans(delivered, plans);
            return new CheckedPlan(delivered, plans);
        } catch (VerificationException | BadInputException e) {
            throw createRejection(e);
        }
    }

    private IOException createRejection(RuntimeException cause) {
        return new IOException(
                "The verifier rejects the plan of round " + (listRounds().size() - 1) + " (" + cause.getMessage()
                        + "), so it was not written.",
                cause);
    }

    /** Returns the plans of the result in {@code directory}, which may be deferred. */
    public static SitePlans.Cluster readPlans(OutputDirectory directory) throws IOException {
        return new SitePlans.Cluster(
                ProblemRecord.parseFrom(
                        directory.getRunFile().getDefinition().getSpec().getProblem()),
                directory.getPendingFiles().readRecord().orElseThrow().getPlans());
    }

    /** Throws if another command has replaced {@code result}, which the caller read or wrote without keeping the lock. */
    public static void checkDelivered(Path directory, RunResult result) throws IOException {
        var unused = checkRecord(directory, StoredResult.readRecord(directory), result);
    }

    private static ResultRecord checkRecord(Path directory, Optional<ResultRecord> stored, RunResult result)
            throws IOException {
        return stored.filter(record -> record.getRound() == result.lastRound().round()
                        && StoredResult.getStop(record).equals(result.stop()))
                .orElseThrow(() -> new DirectoryBusyException(
                        "Another command has just changed the result in " + directory + ". Repeat this one."));
    }

    /** Returns {@code result}, after writing it again if release 0.2.0 stored it, which stated no outcome. */
    public static RunResult addMissingOutcome(OutputDirectory directory, RunResult result) throws IOException {
        return directory
                        .getPendingFiles()
                        .readRecord()
                        .filter(record ->
                                !record.hasBound() && !record.getPlans().isEmpty())
                        .isPresent()
                ? deliverPlan(directory, result, result.getHostCount())
                : result;
    }

    /** Replaces {@code result}, which is on disk or deferred, by one that delivers its stored plan on {@code hostCount} hosts. */
    public static RunResult deliverPlan(OutputDirectory directory, RunResult result, int hostCount) throws IOException {
        ResultRecord stored =
                checkRecord(directory.getPath(), directory.getPendingFiles().readRecord(), result);
        // A command that failed or was killed may have committed later rounds.
        ResultFiles files = new ResultFiles(
                directory,
                directory.getRunFile().getDefinition(),
                ReportHtml::formatReport,
                result.lastRound().round());
        Workload workload = result.plan().getWorkload();
        CheckedBound bound = ResultDecoder.hasRoundedClaims(stored, workload)
                ? CheckedBound.createUnchecked(ArithmeticBound.limitBound(workload, result.getLowerBound()))
                : result.bound();
        return files.writeResult(
                files.checkPlan(workload, stored.getPlans(), OptionalInt.of(hostCount)),
                result.stop(),
                // The new result states the certificates of a later leader, which no release before 0.3.0 checked.
                stored.hasBound() ? bound : bound.withMoveProofOwed(workload.hasCurrentHosts()),
                result.wallTime(),
                // A command that wrote no result may have removed the limit of 0 rounds.
                // Releases before 0.3.0 recorded neither a bound nor a missing search.
                stored.hasBound() && !result.searchMissing() && RunOutcomes.isSearchMissing(files.listRounds()));
    }

    /**
     * Writes the result of the last round, and returns it. A failure that does not refute the bound is only returned if the
     * files hold a result of the same round, or one of a successful search. No file has changed if this method throws for lack of space.
     */
    public RunResult writeResult(CheckedPlan plan, Stop stop, CheckedBound checkedBound, Duration wallTime)
            throws IOException {
        return writeResult(plan, stop, checkedBound, wallTime, /* wasSearchWaived= */ false);
    }

    private RunResult writeResult(
            CheckedPlan plan, Stop stop, CheckedBound checkedBound, Duration wallTime, boolean wasSearchWaived)
            throws IOException {
        DeliveredPlan delivered = plan.delivered();
        Workload workload = delivered.plan().getWorkload();
        List<RoundReport> rounds = listRounds();
        RoundReport round = rounds.get(rounds.size() - 1);
        ResultDecoder decoder = createDecoder(workload, rounds);
        CheckedBound provedBound = StoredResult.retainMoveProof(directory.getPath(), round.round(), checkedBound);
        CheckedBound bound = decoder.applyCertificates(delivered, provedBound)
                .map(moves -> provedBound.confirmMoves(delivered.plan(), moves))
                .orElse(provedBound)
                .confirmPlacement(workload, round.lowerBound(), countFewestHosts(delivered));
        // The search for few moves may have saved the hosts above the bound.
        boolean isSearchWaived = wasSearchWaived
                || RunOutcomes.isSearchWaived(directory.getRunFile(), round)
                || countFewestHosts(delivered) == bound.hostCount();
        ResultRecord.Builder record = ResultRecord.newBuilder()
                .setSearchMissing(!isSearchWaived && RunOutcomes.isSearchMissing(rounds))
                .setSearchWaived(isSearchWaived)
                .setUsableHostSearchMissing(countFewestHosts(delivered) > bound.hostCount()
                        && RunOutcomes.isUsableHostSearchMissing(
                                directory.getRunFile(), rounds, countFewestHosts(delivered)))
                .setRound(round.round())
                .setHostCount(delivered.plan().getHostCount())
                .setBound(StoredResult.retainProvedBound(directory.getPath(), StoredResult.encodeBound(bound)))
                .setStop(RunStop.newBuilder().setReason(stop.reason()))
                .setCause(stop.cause())
                .setWallNanos(wallTime.toNanos())
                .setPlans(plan.content());
        directory.getMaxGap().ifPresent(record::setMaxGap);
        findSearchedHostCount(delivered, rounds).ifPresent(record::setSearchedHostCount);
        Stop resultStop = selectStop(
                decoder.createResult(delivered, record.build()),
                ProblemRecord.parseFrom(definition.getSpec().getProblem()));
        record.setStop(RunStop.newBuilder().setReason(resultStop.reason())).setCause(resultStop.cause());
        RunResult result = decoder.createResult(delivered, record.build());
        OptionalInt keptRound = resultStop.reason() == StopReason.FAILED && bound.status() != CheckedBound.Status.FAILED
                ? findRoundToKeep(rounds, workload)
                : OptionalInt.empty();
        if (keptRound.isPresent()) {
            return result.withStop(new Stop(
                    StopReason.FAILED,
                    CharMatcher.is('.').trimTrailingFrom(resultStop.cause())
                            + ". The files keep the earlier result of round " + keptRound.getAsInt() + "."));
        }
        writeFiles(result, record.build(), new CommittedRun(directory.getStore()).readRootCertificate(round.round()));
        return result;
    }

    /** A new incumbent restarts the migration phase, but {@link #preparePlan} keeps what the phase had found. */
    private OptionalInt findSearchedHostCount(DeliveredPlan delivered, List<RoundReport> rounds) throws IOException {
        ResultRecord earlier = StoredResult.readLastRecord(directory.getPath()).orElse(null);
        if (earlier == null
                || earlier.getPlans().isEmpty()
                || MigrationPhase.fromRounds(rounds) == MigrationPhase.COMPLETE) {
            return OptionalInt.empty();
        }
        if (earlier.getRound() >= rounds.size() - 1) {
            return earlier.hasSearchedHostCount()
                    ? OptionalInt.of(earlier.getSearchedHostCount())
                    : OptionalInt.empty();
        }
        boolean isSearched = delivered.moves().stream()
                        .flatMap(moves -> moves.tradeOffs().stream())
                        .anyMatch(tradeOff -> tradeOff.hostCount() == earlier.getHostCount())
                && !createDecoder(delivered.plan().getWorkload(), rounds.subList(0, earlier.getRound() + 1))
                        .readResult(directory.getPath(), earlier)
                        .moveSearchMissing();
        return isSearched ? OptionalInt.of(earlier.getHostCount()) : OptionalInt.empty();
    }

    /** Returns the round of the result in the files, if a failure after the last of {@code rounds} would be a worse one. */
    private OptionalInt findRoundToKeep(List<RoundReport> rounds, Workload workload) throws IOException {
        Path path = directory.getPath();
        Map<String, Object> fields = StoredResult.readOrphanedFields(path);
        if (fields.get("rounds") instanceof Integer jsonRound && jsonRound < rounds.size()) {
            // Release 0.2.0 wrote no outcome.
            boolean isSearchMissing = Outcome.NOT_SEARCHED.formatName().equals(fields.get("outcome"))
                    || (!fields.containsKey("outcome") && "deadline_without_search".equals(fields.get("stop_reason")));
            return !"failed".equals(fields.get("stop_reason")) && (jsonRound == rounds.size() - 1 || !isSearchMissing)
                    ? OptionalInt.of(jsonRound)
                    : OptionalInt.empty();
        }
        Optional<ResultRecord> stored = StoredResult.readLastRecord(path)
                .filter(record ->
                        record.getRound() < rounds.size() && record.getStop().getReason() != StopReason.FAILED);
        if (stored.isEmpty()
                || (stored.get().getPlans().isEmpty()
                        && DeliveredTables.readPlacement(path, workload).isEmpty())) {
            return OptionalInt.empty();
        }
        int round = stored.get().getRound();
        return round == rounds.size() - 1 || isKeptAfterFailure(decodeResult(path, definition, stored))
                ? OptionalInt.of(round)
                : OptionalInt.empty();
    }

    /** As {@link Outcome#isKeptAfterFailure}, but false also if a cancellation hides that no search ran. */
    public static boolean isKeptAfterFailure(RunResult result) {
        return result.getOutcome().isKeptAfterFailure() && !RunOutcomes.meetsCondition(result, Outcome.NOT_SEARCHED);
    }

    /** Returns whether writing {@code stored} again for the end of the search, {@code stop}, would keep its stop. */
    public boolean matchesStop(RunResult stored, Stop stop) throws IOException {
        StopReason reason = stored.stop().reason();
        if (reason == StopReason.CANCELLED
                && stop.isRemoteCancellation()
                && readCancellation().isEmpty()) {
            // A release before 0.3.0 stored the stop of Ctrl-C for every cancellation.
            return false;
        }
        ProblemRecord problem = ProblemRecord.parseFrom(definition.getSpec().getProblem());
        return reason == stop.reason()
                || reason == selectStop(stored.withStop(stop), problem).reason();
    }

    /** Returns the stored stop of a cancellation in the last round, if it records which command cancelled the run. */
    public Optional<Stop> readCancellation() throws IOException {
        return StoredResult.readCancellation(directory.getPath(), listRounds().size() - 1);
    }

    private List<RoundReport> listRounds() {
        return directory.getRoundLog().getReports().stream()
                .limit(maxRound + 1L)
                .toList();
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
    private Stop selectStop(RunResult result, ProblemRecord problem) {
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
        // The caller must learn that its cluster does not have the run.
        boolean isRefused = stop.reason() == StopReason.FAILED
                && directory.getRunFile().hasCluster()
                && !OutputDirectory.wasSubmitted(directory.getPath());
        if (isPlanFinal && result.isOptimal() && !isRefused) {
            return new Stop(StopReason.OPTIMAL, stop.cause());
        }
        if (stop.reason() == StopReason.OPTIMAL && !round.isOptimal()) {
            return new Stop(
                    StopReason.FAILED, "The search ended as optimal, but round " + round.round() + " has a gap.");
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
                                && result.getPlannedSizeAnswer().orElseThrow() != RunResult.Answer.UNKNOWN
                        ? stop
                        : stop.limitClaim(round, result.getHostCount(), result.getLowerBound());
        };
    }

    private void writeFiles(RunResult result, ResultRecord record, NodeCertificate rootCertificate) throws IOException {
        Plan plan = result.plan();
        Path path = directory.getPath();
        directory.checkLock();
        byte[] placement = PlanCsv.formatPlacement(plan);
        Map<String, Object> fields = ResultJson.describeResult(result, definition, directory.getStore(), placement);
        // The tables of release 0.1.0 are the only copy of its plan.
        boolean keepsTables = record.getPlans().isEmpty() && holdsIntactFiles(plan.getWorkload());
        directory
                .getPendingFiles()
                .writeResult(record, Json.formatDocument(fields).getBytes(UTF_8), files -> {
                    if (!keepsTables) {
                        stageTables(files, plan, placement);
                        if (hasNextHosts(plan.getWorkload())
                                && !(isDelivered(record, plan) && NextHostsFile.isUsable(path, List.of(plan)))) {
                            files.stageFile(NextHostsCsv.FILE_NAME, NextHostsCsv.formatHosts(List.of(plan)));
                        }
                    }
                    files.stageFile(
                            RootPrices.FILE_NAME,
                            RootPrices.formatCertificate(plan.getWorkload().getInstance(), rootCertificate));
                    files.stageFile(
                            StoredResult.FILE_NAME,
                            ChecksummedFiles.encodeMessage(record).toByteArray());
                    ReportFile.stageReport(files, path, () -> formatReport(result, rootCertificate));
                });
    }

    /** Returns whether the files already describe {@code plan}, which is that of {@code record}. */
    private boolean isDelivered(ResultRecord record, Plan plan) throws IOException {
        Path path = directory.getPath();
        // Without result.json, the tables may stem from different results.
        if (Files.exists(path.resolve(RESULT_FILE_NAME))
                && AtomicFiles.hasContent(path.resolve(PlanCsv.PLACEMENT_FILE_NAME), PlanCsv.formatPlacement(plan))
                && AtomicFiles.hasContent(path.resolve(PlanCsv.MIGRATIONS_FILE_NAME), PlanCsv.formatMigrations(plan))
                && AtomicFiles.hasContent(path.resolve(PlanCsv.HOSTS_FILE_NAME), PlanCsv.formatHosts(plan))) {
            return true;
        }
        return StoredResult.readRecord(directory.getPath())
                .filter(stored -> stored.getHostCount() == record.getHostCount()
                        && stored.getPlans().equals(record.getPlans()))
                .isPresent();
    }

    private static void stageTables(StagedFiles files, Plan plan, byte[] placement) throws IOException {
        files.stageFile(PlanCsv.PLACEMENT_FILE_NAME, placement);
        if (plan.getWorkload().hasCurrentHosts()) {
            files.stageFile(PlanCsv.MIGRATIONS_FILE_NAME, PlanCsv.formatMigrations(plan));
            files.stageFile(PlanCsv.HOSTS_FILE_NAME, PlanCsv.formatHosts(plan));
        }
        if (!plan.getWorkload().getUnplannedVms().isEmpty()) {
            files.stageFile(PlanCsv.UNPLANNED_FILE_NAME, PlanCsv.formatUnplannedVms(plan));
        }
    }

    private byte[] formatReport(RunResult result, NodeCertificate rootCertificate) throws IOException {
        return reportFormatter.formatReport(RunReports.createReport(
                definition.getRunId(),
                result.stop().formatReason(),
                result.plan(),
                result.moves(),
                result.bound(),
                PlanRisks.listRisks(result),
                listRounds(),
                rootCertificate));
    }

    /** Returns the stored result if it describes the last committed round. */
    public Optional<RunResult> readResult(Workload workload) throws IOException {
        List<RoundReport> rounds = listRounds();
        Optional<ResultRecord> stored = findRecord(Streams.findLast(rounds.stream()), workload);
        return stored.isEmpty()
                ? Optional.empty()
                : Optional.of(createDecoder(workload, rounds).readResult(directory.getPath(), stored.get()));
    }

    private Optional<ResultRecord> findRecord(Optional<RoundReport> lastRound, Workload workload) throws IOException {
        Optional<ResultRecord> stored = StoredResult.readRecord(directory.getPath(), lastRound);
        // Release 0.1.0 stored its plan only in the tables.
        return stored.isPresent() && stored.get().getPlans().isEmpty() && !holdsIntactFiles(workload)
                ? Optional.empty()
                : stored;
    }

    /** Returns whether the stored result needs no rewrite: its files are intact, and this release makes the same claims. */
    public boolean holdsCurrentResult(Workload workload) throws IOException {
        return StoredResult.readRecord(directory.getPath())
                        .filter(record -> !ResultDecoder.hasRoundedClaims(record, workload))
                        // Release 0.1.0 did not order its moves.
                        .filter(record -> !record.getPlans().isEmpty() || !workload.hasCurrentHosts())
                        .isPresent()
                && !hasPlannedSizeClaims(workload)
                && holdsIntactFiles(workload)
                && hasCurrentOutcome();
    }

    /** The exit status follows from result.pb, so result.json must state the same. Releases before 0.3.0 state nothing, which reads as executable. */
    private boolean hasCurrentOutcome() throws IOException {
        return Json.readObject(directory.getPath().resolve(RESULT_FILE_NAME))
                .getOrDefault("outcome", Outcome.EXECUTABLE.formatName())
                .equals(readDeliveredResult(directory.getPath()).getOutcome().formatName());
    }

    /** A release up to 0.3.0 answered --max-hosts for the smallest of unequal hosts, so its result is written again. */
    private boolean hasPlannedSizeClaims(Workload workload) {
        try {
            return workload.describeHostSizes().isPresent()
                    && !Json.readObject(directory.getPath().resolve(RESULT_FILE_NAME))
                            .containsKey(FleetFiles.ANY_SIZE_BOUND_FIELD);
        } catch (IOException e) {
            // A damaged result.json is written again too.
            return true;
        }
    }

    /** Returns whether {@code directory} has had a result, even if its files are now incomplete. */
    public static boolean hasWrittenResult(Path directory) {
        return Files.exists(directory.resolve(RESULT_FILE_NAME))
                || Files.exists(directory.resolve(StoredResult.FILE_NAME));
    }

    /** Returns the result that the files in {@code directory} hold, whatever its round. It neither locks nor changes them. */
    public static RunResult readDeliveredResult(Path directory) throws IOException {
        return decodeResult(
                directory, OutputDirectory.readRunFile(directory).getDefinition(), StoredResult.readRecord(directory));
    }

    /** Returns the deferred result of {@code directory}, or else the last one that was written, even if its files are incomplete. */
    public static RunResult readPendingResult(OutputDirectory directory) throws IOException {
        return decodeResult(
                directory.getPath(),
                directory.getRunFile().getDefinition(),
                directory.getPendingFiles().readRecord());
    }

    private static RunResult decodeResult(Path directory, RunDefinition definition, Optional<ResultRecord> stored)
            throws IOException {
        ResultRecord record = stored.orElseThrow(() -> new IOException(
                directory + " holds no " + RESULT_FILE_NAME + " or no " + StoredResult.FILE_NAME + "."));
        CommittedRun run =
                new CommittedRun(DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME)));
        return new ResultDecoder(
                        definition,
                        InstanceJson.parseWorkload(definition.getAttachment().toByteArray()),
                        run.readReports(0).subList(0, record.getRound() + 1),
                        run.readRefinement(record.getRound()))
                .readResult(directory, record);
    }

    /** Returns the verdict of an earlier command if it still applies to the ledger's bound, {@code lowerBound}. */
    public Optional<CheckedBound> findEarlierVerdict(int lowerBound) throws IOException {
        // The ledger only grows, so a claim that has failed stays in it.
        return StoredResult.readLastBound(directory.getPath())
                .filter(bound -> bound.status() == CheckedBound.Status.FAILED
                        || (bound.status() == CheckedBound.Status.PASSED && bound.hostCount() == lowerBound));
    }
}
