package io.roundpack.result;

import static io.roundpack.result.ResultFiles.RESULT_FILE_NAME;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.collect.Sets;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.formats.output.SiteFiles;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.output.Json;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.result.legacy.LegacyResultImporter;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.BlobId;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Checks the fields of result.json that {@link AuditedOutput} cannot, because they depend on the run's options and on the
 * plans in result.pb. The file must have exactly the fields that those records imply.
 */
public final class ResultAudit {

    private ResultAudit() {}

    /** Returns the rounds of {@code run} whose claims prove the bound of the result in {@code directory}. */
    public static AuditedRun selectBoundRounds(Path directory, RunReader store, AuditedRun run) throws IOException {
        ResultRecord record = ResultStore.readRecord(directory).orElseThrow();
        if (!record.getBound().hasRound()) {
            return run;
        }
        AuditedRun rounds = new LedgerAudit(store).auditRounds(record.getBound().getRound() + 1);
        checkValue(
                "the bound in " + ResultStore.COPY_FILE_NAME,
                record.getBound().getHostCount(),
                rounds.manifests().get(rounds.manifests().size() - 1).getLowerBound());
        return rounds;
    }

    /**
     * Audits the result in {@code directory}, of which {@code output} is the verifier's reading.
     *
     * @return false if an earlier release wrote the result, whose bound then need not hold for exact demands
     * @throws VerificationException if a field is false, missing or unknown
     */
    public static boolean auditResult(Path directory, RunReader store, AuditedRun run, AuditedOutput output)
            throws IOException {
        RunDefinition definition = OutputDirectory.readRunFile(directory).getDefinition();
        // The ledger has the code version that committed round 0, which may follow an upgrade.
        RunSpec spec = run.records().readMessage(output.manifest().getSpec(), RunSpec.parser());
        checkCondition(
                definition.getSpec().toBuilder()
                        .setManifestFormat(spec.getManifestFormat())
                        .setCodeVersion(spec.getCodeVersion())
                        .build()
                        .equals(spec),
                "run.pb has other options than the ledger");
        ResultRecord record = ResultStore.readRecord(directory)
                .orElseThrow(() -> new VerificationException(
                        "%s is missing, or %s lacks a required field", ResultStore.COPY_FILE_NAME, RESULT_FILE_NAME));
        checkValue(
                "the round in " + ResultStore.COPY_FILE_NAME,
                record.getRound(),
                output.manifest().getRound());
        boolean isLegacy = record.getIndex() == 0;
        if (!isLegacy) {
            ResultStore.auditRecord(directory, record);
            checkCondition(
                    record.getManifestId()
                                    .equals(run.manifestIds()
                                            .get(record.getRound())
                                            .bytes())
                            && record.getInstanceSha256()
                                    .equals(BlobId.hashContent(definition.getAttachment())
                                            .bytes()),
                    "%s is the result of another run",
                    ResultStore.COPY_FILE_NAME);
        }
        Workload workload = output.plan().getWorkload();
        List<RoundReport> rounds = run.manifests().stream()
                .limit(record.getRound() + 1L)
                .map(RoundReport::fromManifest)
                .toList();
        ResultDecoder decoder = new ResultDecoder(definition, workload, rounds, run.readRefinement(output.manifest()));
        RunResult result;
        try {
            result = isLegacy
                    ? LegacyResultImporter.decodeAsWritten(directory, decoder, record)
                    : decoder.decodeResult(record);
            PlanCheck.checkTradeOffs(new DeliveredPlan(result.plan(), result.moves()), record.getPlans());
        } catch (BadInputException e) {
            throw new VerificationException(e, ResultStore.COPY_FILE_NAME);
        }
        checkCondition(
                !record.hasBound() || result.stop().reason() != StopReason.OPTIMAL || result.getGap() == 0,
                "%s: stop_reason is optimal, but the gap is %d",
                RESULT_FILE_NAME,
                result.getGap());
        checkCondition(
                !record.getLimitsClaimsToProof() || result.stop().reason() != StopReason.OPTIMAL || result.isOptimal(),
                "%s: stop_reason is optimal, but the proof check has not passed",
                RESULT_FILE_NAME);
        Map<String, Object> expected = Json.parseObject(Json.formatDocument(ResultJson.describeResult(
                new DeliveredResult(record, result), definition, store, PlanCsv.formatPlacement(result.plan()))));
        Map<String, Object> actual = Json.readObject(directory.resolve(RESULT_FILE_NAME));
        if (isLegacy) {
            LegacyResultImporter.adaptFields(record, result, actual, expected);
        }
        // The id differs whenever the record does, so another field explains a mismatch better.
        Set<String> names = new LinkedHashSet<>(Sets.union(actual.keySet(), expected.keySet()));
        names.remove(SiteFiles.RESULT_ID_FIELD);
        names.add(SiteFiles.RESULT_ID_FIELD);
        for (String name : names) {
            checkCondition(
                    Objects.equals(actual.get(name), expected.get(name)),
                    "%s: %s is %s, expected %s",
                    RESULT_FILE_NAME,
                    name,
                    actual.get(name),
                    expected.get(name));
        }
        if (!isLegacy) {
            checkTables(directory, result.plan(), output.plan());
            new SearchAudit(directory, definition, workload, run).checkRecord(record, decoder, result);
        }
        return record.hasBound();
    }

    /** The verifier has accepted the tables as a plan, but a resume or an apply would use {@code stored}. */
    private static void checkTables(Path directory, Plan stored, Plan audited) throws IOException {
        checkCondition(
                stored.listMigrations().equals(audited.listMigrations()),
                "%s differs from the stored result",
                PlanCsv.MIGRATIONS_FILE_NAME);
        if (stored.getWorkload().toleratesFailure()) {
            checkTable(directory, PlanCsv.RESTARTS_FILE_NAME, PlanCsv.formatRestarts(stored));
        }
        if (!stored.getWorkload().getUnplannedVms().isEmpty()) {
            checkTable(directory, PlanCsv.UNPLANNED_FILE_NAME, PlanCsv.formatUnplannedVms(stored));
        }
    }

    private static void checkTable(Path directory, String fileName, byte[] expected) throws IOException {
        checkCondition(
                PlanCsv.parseTable(Files.readAllBytes(directory.resolve(fileName)))
                        .equals(PlanCsv.parseTable(expected)),
                "%s differs from the stored result",
                fileName);
    }
}
