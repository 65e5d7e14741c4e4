package io.roundpack.verifier.output;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Instance;
import io.roundpack.model.ObjectiveUnit;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Workload;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.RootPrices;
import io.roundpack.verifier.ledger.AuditedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Output files that agree with each other and with a run's ledger.
 *
 * @param plan the content of placement.csv and migrations.csv
 * @param manifest the round that result.json describes
 * @param lowerBound the bound on the objective in result.json. It is below the manifest's only if demands were rounded or a claim was refuted.
 */
public record AuditedOutput(Plan plan, Manifest manifest, int lowerBound) {
    private static final String RESULT_FILE_NAME = "result.json";
    private static final String ROUNDS_FILE_NAME = "rounds.jsonl";
    private static final int RESULT_FORMAT_VERSION = 1;

    /**
     * Audits the files in {@code directory}.
     *
     * @throws VerificationException if a file is missing, damaged or inconsistent with {@code run}
     */
    public static AuditedOutput auditFiles(Path directory, AuditedRun run) throws IOException {
        return auditFiles(directory, run, run, Long.MAX_VALUE);
    }

    /** As {@link #auditFiles(Path, AuditedRun)}, but rounds.jsonl may follow {@code current}, which has replaced {@code run}, and only its first {@code roundLineCount} lines are read. */
    public static AuditedOutput auditFiles(Path directory, AuditedRun run, AuditedRun current, long roundLineCount)
            throws IOException {
        JsonRecord result = JsonRecord.parseObject(RESULT_FILE_NAME, readText(directory, RESULT_FILE_NAME));
        result.checkField("format_version", RESULT_FORMAT_VERSION);
        int round = result.getIndex("rounds", run.manifests().size());
        result.checkField("manifest_sha256", run.manifestIds().get(round).toString());
        byte[] instanceJson = readFile(directory, InstanceJson.FILE_NAME);
        byte[] placementCsv = readFile(directory, PlanCsv.PLACEMENT_FILE_NAME);
        checkCondition(
                !isRefuted(result) || result.hasField(SiteFiles.PROVEN_BOUND_FIELD),
                "%s records a failed proof check: %s",
                RESULT_FILE_NAME,
                result.fields().get("cause"));
        checkCondition(
                isRefuted(result) || round >= run.getRevocationRound(),
                "%s rests on claims that round %d has revoked",
                RESULT_FILE_NAME,
                run.getRevocationRound());
        Plan plan = parsePlan(directory, instanceJson, placementCsv);
        ObjectiveUnit unit = plan.getWorkload().getObjectiveUnit();
        AuditedOutput output =
                new AuditedOutput(plan, run.manifests().get(round), result.getObjective(unit.getBoundField(), unit));
        checkInstance(output.plan.getWorkload(), run);
        PlacementAudit.checkPlan(output.plan);
        result.checkField(
                "instance_sha256", Hashing.sha256().hashBytes(instanceJson).toString());
        result.checkField(
                "placement_sha256", Hashing.sha256().hashBytes(placementCsv).toString());
        output.checkResult(result, run);
        output.checkDerivedFiles(directory, run);
        List<String> roundLines = readText(directory, ROUNDS_FILE_NAME)
                .lines()
                .limit(roundLineCount)
                .toList();
        try {
            checkRoundLog(roundLines, run.manifests(), round, unit);
        } catch (VerificationException e) {
            checkRoundLog(roundLines, current.manifests(), round, unit);
        }
        RunSpec spec = run.records().readMessage(output.manifest.getSpec(), RunSpec.parser());
        boolean requiresOrder =
                !ProblemRecord.parseFrom(spec.getProblem()).getMigration().isEmpty();
        // A release before 0.3.0 read no certificate, although a later leader may have stored some.
        MoveBoundCheck bounds = new MoveBoundCheck(
                output.plan.getWorkload(),
                result.hasField("proof_check") && !isRefuted(result)
                        ? run.readRefinement(output.manifest)
                        : ByteString.EMPTY);
        return new AuditedOutput(
                PlanAudit.auditFiles(directory, result, output.plan, requiresOrder, bounds),
                output.manifest,
                output.lowerBound);
    }

    /** Returns whether the result states only bounds that need no search, because a claim of the ledger is false. */
    private static boolean isRefuted(JsonRecord result) {
        return "failed".equals(result.fields().get("proof_check"));
    }

    static byte[] readFile(Path directory, String fileName) throws IOException {
        checkCondition(Files.exists(directory.resolve(fileName)), "%s is missing", fileName);
        return Files.readAllBytes(directory.resolve(fileName));
    }

    private static String readText(Path directory, String fileName) throws IOException {
        return new String(readFile(directory, fileName), UTF_8);
    }

    /** Parsing re-derives the items from the VMs and the policy, and checks every capacity and affinity rule. */
    private static Plan parsePlan(Path directory, byte[] instanceJson, byte[] placementCsv) throws IOException {
        try {
            Workload workload = InstanceJson.parseWorkload(instanceJson);
            boolean hasRestarts = workload.toleratesFailure();
            checkCondition(
                    hasRestarts || Files.notExists(directory.resolve(PlanCsv.RESTARTS_FILE_NAME)),
                    "%s exists, but the input tolerates no failure",
                    PlanCsv.RESTARTS_FILE_NAME);
            return PlanCsv.parsePlacement(
                    placementCsv,
                    hasRestarts ? Optional.of(readFile(directory, PlanCsv.RESTARTS_FILE_NAME)) : Optional.empty(),
                    workload.placesStoppedVms()
                            ? Optional.of(readFile(directory, PlanCsv.UNPLANNED_FILE_NAME))
                            : Optional.empty(),
                    workload);
        } catch (BadInputException e) {
            throw new VerificationException(e, "invalid file");
        }
    }

    /** Checks that {@code workload} is the problem of {@code run}. */
    public static void checkInstance(Workload workload, AuditedRun run) {
        Instance solved = run.rules().getInstance();
        checkCondition(
                PackingRecords.toRecord(workload.getInstance()).equals(PackingRecords.toRecord(solved)),
                "%s differs from the problem that the ledger solves",
                InstanceJson.FILE_NAME);
        HostSupplyAudit.checkSupply(workload, solved);
        FailureRulesAudit.checkRules(workload, solved);
    }

    private void checkResult(JsonRecord result, AuditedRun run) {
        ObjectiveUnit unit = plan.getWorkload().getObjectiveUnit();
        int objective = plan.getObjective();
        int gap = unit.toScaledInteger(objective - lowerBound);
        // The migration phase may save a host, and spends hosts only for a limit or a price of moves, or for a
        // plan that the existing hosts can execute beside their stopped VMs.
        checkCondition(
                objective >= (isRefuted(result) ? lowerBound : manifest.getLowerBound())
                        && (objective <= manifest.getIncumbentObjective()
                                || !plan.getWorkload().canAddHosts()
                                || plan.getWorkload().getUnplannedVms().stream()
                                        .anyMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                                || Stream.of("max_moves", "window_seconds", "power_off_price", "fewest_moves")
                                        .anyMatch(result::hasField)),
                "%s %s, outside the ledger's range [%d, %d]",
                PlanCsv.PLACEMENT_FILE_NAME,
                plan.getWorkload().getInstance().getHostSupply().hasCosts()
                        ? "has the scaled cost " + objective
                        : "uses " + objective + " hosts",
                manifest.getLowerBound(),
                manifest.getIncumbentObjective());
        result.checkField("input_sha256", plan.getWorkload().getSource().sha256());
        result.checkField("hosts", plan.getHostCount());
        result.checkObjective(unit.objective().formatName(), unit, objective);
        result.checkField("lower_bound", ArithmeticBound.convertToHosts(plan.getWorkload(), lowerBound));
        int limitedBound = ArithmeticBound.limitBound(plan.getWorkload(), manifest.getLowerBound());
        // For rounded demands, a result may keep the proven bound of an earlier round.
        boolean isEarlierBound = lowerBound > limitedBound
                && run.manifests().stream()
                        .limit(manifest.getRound())
                        .anyMatch(earlier -> earlier.getLowerBound() == lowerBound);
        if (isRefuted(result)) {
            result.checkObjective(unit.getBoundField(), unit, ArithmeticBound.computeBound(plan.getWorkload()));
        } else if (lowerBound != limitedBound && !isEarlierBound) {
            result.checkObjective(unit.getBoundField(), unit, manifest.getLowerBound());
        }
        checkCommittedState(result, manifest);
        result.checkField("gap", gap);
        result.checkField("spare_hosts", plan.getWorkload().getSpareHostCount());
        result.checkField(
                "status", gap == 0 && !result.hasField(SiteFiles.PROVEN_BOUND_FIELD) ? "optimal" : "feasible");
    }

    private void checkDerivedFiles(Path directory, AuditedRun run) throws IOException {
        NodeCertificate certificate =
                run.records().readMessage(manifest.getRootCertificate(), NodeCertificate.parser());
        checkContent(
                directory,
                RootPrices.FILE_NAME,
                RootPrices.formatCertificate(run.rules().getInstance(), certificate));
    }

    /** Throws {@link VerificationException} unless the file has exactly the {@code expected} bytes. */
    public static void checkContent(Path directory, String fileName, byte[] expected) throws IOException {
        int offset = Arrays.mismatch(readFile(directory, fileName), expected);
        checkCondition(
                offset < 0, "%s differs at byte %d from what the ledger and the placement imply", fileName, offset);
    }

    private static void checkRoundLog(
            List<String> lines, List<Manifest> manifests, int resultRound, ObjectiveUnit unit) {
        checkCondition(
                lines.size() > resultRound && lines.size() <= manifests.size(),
                "%s has %d lines for %d committed rounds",
                ROUNDS_FILE_NAME,
                lines.size(),
                manifests.size());
        for (int round = 0; round < lines.size(); round++) {
            JsonRecord line = JsonRecord.parseObject(ROUNDS_FILE_NAME + ", line " + (round + 1), lines.get(round));
            Manifest manifest = manifests.get(round);
            line.checkField("round", round);
            line.checkObjective(unit.objective().formatName(), unit, manifest.getIncumbentObjective());
            line.checkObjective(unit.getBoundField(), unit, manifest.getLowerBound());
            checkCommittedState(line, manifest);
            line.checkField("tasks", manifest.getTaskCount());
            line.checkField("attempts", manifest.getTimings().getAttemptCount());

            line.checkField("open_subtrees", manifest.getOpenSubtreeCount());
            line.checkField(
                    "frontier_bytes",
                    manifest.getFrontierList().stream()
                            .mapToLong(BlobReference::getSize)
                            .sum());
            line.checkField("cut_short", manifest.getCutShort());
        }
    }

    private static void checkCommittedState(JsonRecord record, Manifest manifest) {
        record.checkField("nodes", manifest.getMainNodeCount() + manifest.getBoundNodeCount());
        record.checkField(
                "state_digest",
                HexFormat.of().formatHex(manifest.getStateDigest().toByteArray()));
    }
}
