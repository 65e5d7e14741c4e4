package io.roundpack.result.legacy;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.check.CheckedBound;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.Workload;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunOutcomes;
import io.roundpack.output.RunResult;
import io.roundpack.output.Stop;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.output.proto.ResultRecordOrBuilder;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.result.DeliveredResult;
import io.roundpack.result.ResultDecoder;
import io.roundpack.result.ResultFiles;
import io.roundpack.result.ResultStore;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.ArithmeticBound;
import io.roundpack.verifier.output.MigrationReplay;
import io.roundpack.verifier.output.UnplannedAudit;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * All that is known about the results of releases up to 0.7.0, which have no record in store/. Reading changes no file. The
 * next command that writes a result publishes the imported one, with the same plan.
 *
 * <ul>
 *   <li>0.1.0 wrote no result.pb and did not order its moves, so its tables are the only copy of its plan.
 *   <li>0.2.0 checked no bound, stated no outcome, and did not record who cancelled a run.
 *   <li>Each release may have lost result.pb, of which it had no second copy.
 * </ul>
 */
public final class LegacyResultImporter {
    /** Release 0.1.0 wrote these about moves without an order, and the verifier has checked them. */
    private static final Set<String> UNORDERED_PLAN_FIELDS = Set.of("migrations", "hosts_to_add");

    private final OutputDirectory directory;
    private final Workload workload;
    private final List<RoundReport> rounds;
    private final ProblemRecord problem;

    /** {@code rounds} start with round 0. */
    public LegacyResultImporter(OutputDirectory directory, Workload workload, List<RoundReport> rounds)
            throws IOException {
        this.directory = directory;
        this.workload = workload;
        this.rounds = rounds;
        problem = ProblemRecord.parseFrom(
                directory.getRunFile().getDefinition().getSpec().getProblem());
    }

    /** Returns result.pb, or else what result.json of release 0.1.0 states. The record may lack its plans and its bound. */
    public static Optional<ResultRecord> readRecord(Path directory) throws IOException {
        Path file = directory.resolve(ResultStore.COPY_FILE_NAME);
        if (Files.notExists(file)) {
            Map<String, Object> fields = readFields(directory);
            return fields.containsKey("outcome") || fields.containsKey("migration_steps")
                    ? Optional.empty()
                    : convertFields(fields);
        }
        try {
            return Optional.of(ChecksummedFiles.readMessage(file, ResultRecord.parser()));
        } catch (FileSystemException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + ". To repair " + file.getFileName() + ", delete it, and resume the run.", e);
        }
    }

    /**
     * Returns a record with plans and a bound that claims no more than its release has checked, or nothing if the directory
     * holds no plan.
     *
     * @param stored the result of {@link #readRecord}
     */
    public Optional<ResultRecord> importRecord(Optional<ResultRecord> stored) throws IOException {
        Map<String, Object> fields = readFields(directory.getPath());
        Optional<ResultRecord> stated = stored.or(() -> convertFields(fields));
        // Without any record, the tables count as an interrupted result of the last round.
        ResultRecord.Builder record = stated
                .orElse(ResultRecord.newBuilder()
                        .setRound(rounds.size() - 1)
                        .setHostCount(rounds.get(rounds.size() - 1).incumbentObjective())
                        .setStop(RunStop.newBuilder().setReason(StopReason.DETACHED))
                        .build())
                .toBuilder();
        if (record.getRound() >= rounds.size() || (record.getPlans().isEmpty() && !recoverPlans(record, fields))) {
            return Optional.empty();
        }
        keepBlockedTargets(record, String.valueOf(fields.get("outcome")));
        List<RoundReport> ownRounds = rounds.subList(0, record.getRound() + 1);
        if (record.hasBound()) {
            record.setSearchMissing(isSearchMissing(record));
        } else {
            int lowerBound = ArithmeticBound.limitBound(
                    workload, ownRounds.get(ownRounds.size() - 1).lowerBound());
            // A later leader may have stored certificates for the moves, which nobody has checked.
            record.setBound(DeliveredResult.encodeBound(
                            CheckedBound.createUnchecked(lowerBound).withMoveProofOwed(workload.hasCurrentHosts())))
                    .setSearchMissing(RunOutcomes.isSearchMissing(ownRounds)
                            && (fields.containsKey("outcome")
                                    ? Outcome.NOT_SEARCHED.formatName().equals(fields.get("outcome"))
                                    : !RunOutcomes.isSearchWaived(directory.getRunFile(), ownRounds)));
            if (record.getStop().getReason() == StopReason.CANCELLED
                    && directory.getRunFile().hasCluster()
                    && !fields.containsKey("outcome")) {
                record.setCause(Stop.REMOTE_CANCELLATION.cause());
            }
        }
        return Optional.of(record.setSearchWaived(!record.getSearchMissing() && RunOutcomes.isSearchMissing(ownRounds))
                .build());
    }

    /**
     * Gives {@code record} the rows of unplanned.csv if its plan lacks hosts or storage, so that a later search for targets
     * changes neither. The targets of any other result are derived again, because some releases chose ones that overfill a host.
     */
    private void keepBlockedTargets(ResultRecord.Builder record, String outcome) throws IOException {
        Path file = directory.getPath().resolve(PlanCsv.UNPLANNED_FILE_NAME);
        if (Files.notExists(file)
                || !List.of(Outcome.HOSTS_MISSING.formatName(), Outcome.STORAGE_MISSING.formatName())
                        .contains(outcome)) {
            return;
        }
        DeliveredPlan delivered =
                DeliveredPlan.fromContent(workload, problem, record.getPlans(), OptionalInt.of(record.getHostCount()));
        try {
            var unused = UnplannedAudit.auditFile(delivered.plan(), Files.readAllBytes(file), outcome);
        } catch (VerificationException e) {
            // The file is damaged, so it is written again.
            return;
        }
        record.addAllUnplannedActions(DeliveredResult.encodeUnplannedActions(
                selectStoredTargets(directory.getPath(), delivered).plan()));
    }

    /** Takes the plans of {@code record} from the tables, and returns whether placement.csv is the one that it describes. */
    private boolean recoverPlans(ResultRecord.Builder record, Map<String, Object> fields) throws IOException {
        Plan placement;
        try {
            byte[] content = Files.readAllBytes(directory.getPath().resolve(PlanCsv.PLACEMENT_FILE_NAME));
            String sha256 = Hashing.sha256().hashBytes(content).toString();
            placement = PlanCsv.parsePlacement(content, workload);
            if (!fields.getOrDefault("placement_sha256", sha256).equals(sha256)
                    || placement.getHostCount() != record.getHostCount()) {
                return false;
            }
        } catch (NoSuchFileException | BadInputException e) {
            return false;
        }
        // Unordered moves may overload a host, so they get an order.
        record.setPlans(
                workload.hasCurrentHosts()
                        ? recoverMoves(placement, record.getRound())
                                .orElseGet(() -> DeliveredPlan.orderMoves(placement, problem))
                        : DeliveredPlan.encodePlan(placement, 0));
        return true;
    }

    /** Returns plans with the ordered moves of migrations.csv, if those lead to {@code placement}. */
    private Optional<ByteString> recoverMoves(Plan placement, int round) throws IOException {
        try {
            Plan plan = placement.withMigrations(PlanCsv.parseMigrations(
                    Files.readAllBytes(directory.getPath().resolve(PlanCsv.MIGRATIONS_FILE_NAME))));
            OptionalInt hostCount = OptionalInt.of(plan.getHostCount());
            MoveLimits limits = DeliveredPlan.fromContent(workload, problem, DeliveredPlan.encodePlan(plan, 0))
                    .moves()
                    .orElseThrow()
                    .limits();
            // Only the committed plans include the other trade-offs.
            ByteString committed = new CommittedRun(directory.getStore()).readRefinement(round);
            if (rounds.get(round).refinement().getCompletedRoundCount() > 0) {
                Plan committedPlan = DeliveredPlan.fromContent(workload, problem, committed, hostCount)
                        .plan();
                if (committedPlan.listMigrations().equals(plan.listMigrations())
                        && Arrays.equals(PlanCsv.formatPlacement(committedPlan), PlanCsv.formatPlacement(plan))) {
                    return Optional.of(committed);
                }
            }

            return Optional.of(
                    DeliveredPlan.encodePlan(plan, MigrationReplay.replayMigrations(plan, limits.maxParallelMoves())));
        } catch (NoSuchFileException | BadInputException | VerificationException e) {
            return Optional.empty();
        }
    }

    /** Returns the result that the release of {@code stored} stated, for an audit of its files. */
    public static RunResult decodeAsWritten(Path directory, ResultDecoder decoder, ResultRecord stored)
            throws IOException {
        DeliveredPlan plan = stored.getPlans().isEmpty()
                ? new DeliveredPlan(
                        PlanCsv.parsePlacement(
                                Files.readAllBytes(directory.resolve(PlanCsv.PLACEMENT_FILE_NAME)), decoder.workload()),
                        Optional.empty())
                : decoder.decodePlan(stored.getPlans(), OptionalInt.of(stored.getHostCount()), OptionalInt.empty());
        ResultRecord.Builder record = stored.toBuilder().setSearchMissing(isSearchMissing(stored));
        if (stored.hasBound()) {
            return decoder.createResult(selectStoredTargets(directory, plan), record.build());
        }
        record.setBound(DeliveredResult.encodeBound(CheckedBound.createUnchecked(
                decoder.rounds().get(decoder.rounds().size() - 1).lowerBound())));
        // A release before 0.3.0 read no certificate, although a later leader may have stored some.
        return new ResultDecoder(decoder.definition(), decoder.workload(), decoder.rounds(), ByteString.EMPTY)
                .createResult(selectStoredTargets(directory, plan), record.build());
    }

    /** Changes the {@code expected} fields of result.json to those of the release that wrote {@code actual}. */
    public static void adaptFields(
            ResultRecord stored, RunResult result, Map<String, Object> actual, Map<String, Object> expected) {
        expected.remove(SiteFiles.RESULT_ID_FIELD);
        expected.remove("estimated_seconds");
        if (!actual.containsKey(SiteFiles.ANY_SIZE_BOUND_FIELD)) {
            expectPlannedSizeAnswer(LegacyOutcomes.assumePassedCheck(result), expected);
        }
        if (!stored.hasBound()) {
            expected.keySet().retainAll(actual.keySet());
        }
        if (!result.plan().isOrdered()) {
            expected.putAll(Maps.filterKeys(actual, UNORDERED_PLAN_FIELDS::contains));
        }
    }

    /**
     * Returns {@code delivered} with the rows of unplanned.csv, which the verifier has checked. They do not say which VM blocks
     * the plan, but the outcome, which it has checked too, says whether one does.
     */
    private static DeliveredPlan selectStoredTargets(Path directory, DeliveredPlan delivered) throws IOException {
        Plan plan = delivered.plan();
        Path file = directory.resolve(PlanCsv.UNPLANNED_FILE_NAME);
        if (plan.getWorkload().getUnplannedVms().isEmpty()
                || AtomicFiles.hasContent(file, PlanCsv.formatUnplannedVms(plan))) {
            return delivered;
        }
        Object outcome = readFields(directory).get("outcome");
        List<UnplannedAction> actions = Streams.zip(
                        plan.getWorkload().getUnplannedVms().stream(),
                        PlanCsv.parseTable(Files.readAllBytes(file)).stream().skip(1),
                        (vm, row) -> {
                            UnplannedAction.Kind kind = UnplannedAction.Kind.valueOf(Ascii.toUpperCase(row.get(3)));
                            boolean isRelocated = kind == UnplannedAction.Kind.RELOCATE;
                            return new UnplannedAction(
                                    vm,
                                    kind,
                                    Strings.emptyToNull(row.get(4)),
                                    isRelocated
                                            && Outcome.RELOCATION_REQUIRED
                                                    .formatName()
                                                    .equals(outcome),
                                    isRelocated
                                            && row.get(4).isEmpty()
                                            && Outcome.STORAGE_MISSING
                                                    .formatName()
                                                    .equals(outcome));
                        })
                .toList();
        return new DeliveredPlan(plan.withUnplannedActions(actions), delivered.moves());
    }

    /** A release up to 0.3.0 answered --max-hosts for the planned size, which its bound_caveat names. */
    private static void expectPlannedSizeAnswer(RunResult result, Map<String, Object> expected) {
        expected.remove(SiteFiles.ANY_SIZE_BOUND_FIELD);
        if (result.getPlannedSizeAnswer().equals(Optional.of(RunResult.Answer.NO))) {
            expected.put("max_hosts_answer", "no");
            expected.replace(
                    "outcome", Outcome.MAX_HOSTS_UNKNOWN.formatName(), Outcome.MAX_HOSTS_INSUFFICIENT.formatName());
        }
    }

    /** A release before 0.3.0 recorded only the stop reason. */
    private static boolean isSearchMissing(ResultRecordOrBuilder record) {
        return record.getSearchMissing()
                || (record.getStop().getReason() == StopReason.DEADLINE_WITHOUT_SEARCH && !record.getSearchWaived());
    }

    /** Returns no fields if result.json is missing or damaged. */
    private static Map<String, Object> readFields(Path directory) throws IOException {
        Path file = directory.resolve(ResultFiles.RESULT_FILE_NAME);
        return Files.notExists(file) ? Map.of() : Json.readObjectOrEmpty(file);
    }

    private static Optional<ResultRecord> convertFields(Map<String, Object> fields) {
        if (fields.get("rounds") instanceof Integer round
                && fields.get("hosts") instanceof Integer hostCount
                && fields.get("stop_reason") instanceof String reason
                && fields.get("cause") instanceof String cause
                && fields.get("wall_seconds") instanceof Number seconds) {
            return Optional.of(ResultRecord.newBuilder()
                    .setRound(round)
                    .setHostCount(hostCount)
                    .setStop(RunStop.newBuilder().setReason(StopReason.valueOf(Ascii.toUpperCase(reason))))
                    .setCause(cause)
                    .setWallNanos(Math.round(seconds.doubleValue() * 1e9))
                    .build());
        }
        return Optional.empty();
    }
}
