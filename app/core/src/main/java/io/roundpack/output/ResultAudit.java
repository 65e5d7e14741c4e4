package io.roundpack.output;

import static io.roundpack.output.ResultFiles.RESULT_FILE_NAME;
import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import com.google.common.collect.Sets;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.formats.output.FleetFiles;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Checks the fields of result.json that {@link AuditedOutput} cannot, because they depend on the run's options and on the
 * plans in result.pb. The file must have exactly the fields that those records imply.
 */
public final class ResultAudit {
    /** Release 0.1.0 wrote these about moves without an order, and the verifier has checked them. */
    private static final Set<String> UNORDERED_PLAN_FIELDS = Set.of("migrations", "hosts_to_add");

    private ResultAudit() {}

    /** Returns the rounds of {@code run} whose claims prove the bound of the result in {@code directory}. */
    public static AuditedRun selectBoundRounds(Path directory, RunReader store, AuditedRun run) throws IOException {
        ResultRecord record = StoredResult.readRecord(directory).orElseThrow();
        if (!record.getBound().hasRound()) {
            return run;
        }
        AuditedRun rounds = new LedgerAudit(store).auditRounds(record.getBound().getRound() + 1);
        checkValue(
                "the bound in " + StoredResult.FILE_NAME,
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
                        .setCodeVersion(spec.getCodeVersion())
                        .build()
                        .equals(spec),
                "run.pb has other options than the ledger");
        ResultRecord record = StoredResult.readRecord(directory)
                .orElseThrow(() -> new VerificationException(
                        "%s is missing, or %s lacks a required field", StoredResult.FILE_NAME, RESULT_FILE_NAME));
        checkValue(
                "the round in " + StoredResult.FILE_NAME,
                record.getRound(),
                output.manifest().getRound());
        Workload workload = output.plan().getWorkload();
        List<RoundReport> rounds = run.manifests().stream()
                .limit(record.getRound() + 1L)
                .map(RoundReport::fromManifest)
                .toList();
        RunResult result;
        try {
            ResultDecoder decoder =
                    new ResultDecoder(definition, workload, rounds, run.readRefinement(output.manifest()));
            result = decoder.createResult(selectStoredTargets(directory, decoder.readPlan(directory, record)), record);
            PlanCheck.checkTradeOffs(new DeliveredPlan(result.plan(), result.moves()), record.getPlans());
        } catch (BadInputException e) {
            throw new VerificationException(e, StoredResult.FILE_NAME);
        }
        checkCondition(
                !record.hasBound() || result.stop().reason() != StopReason.OPTIMAL || result.isOptimal(),
                "%s: stop_reason is optimal, but the gap is %d",
                RESULT_FILE_NAME,
                result.getGap());
        Map<String, Object> expected = Json.parseObject(Json.formatDocument(
                ResultJson.describeResult(result, definition, store, PlanCsv.formatPlacement(result.plan()))));
        Map<String, Object> actual = Json.readObject(directory.resolve(RESULT_FILE_NAME));
        if (!actual.containsKey(FleetFiles.ANY_SIZE_BOUND_FIELD)) {
            expectPlannedSizeAnswer(result, expected);
        }
        // A result of an earlier release lacks the fields that were added since.
        for (String name : record.hasBound() ? Sets.union(actual.keySet(), expected.keySet()) : actual.keySet()) {
            checkCondition(
                    Objects.equals(actual.get(name), expected.get(name))
                            || (!output.plan().isOrdered() && UNORDERED_PLAN_FIELDS.contains(name)),
                    "%s: %s is %s, expected %s",
                    RESULT_FILE_NAME,
                    name,
                    actual.get(name),
                    expected.get(name));
        }
        return record.hasBound();
    }

    /** A run of a release up to 0.5.0 has its targets until a later one writes it again, and absorbed_failures depends on them. */
    private static DeliveredPlan selectStoredTargets(Path directory, DeliveredPlan delivered) {
        Workload workload = delivered.plan().getWorkload();
        if (workload.getSource().searchesRelocations()
                || workload.getUnplannedVms().isEmpty()) {
            return delivered;
        }
        Plan legacyPlan = delivered.plan().withLegacyTargets();
        return AtomicFiles.hasContent(
                        directory.resolve(PlanCsv.UNPLANNED_FILE_NAME), PlanCsv.formatUnplannedVms(legacyPlan))
                ? new DeliveredPlan(legacyPlan, delivered.moves())
                : delivered;
    }

    /** A release up to 0.3.0 answered --max-hosts for the planned size, which its bound_caveat names. */
    private static void expectPlannedSizeAnswer(RunResult result, Map<String, Object> expected) {
        expected.remove(FleetFiles.ANY_SIZE_BOUND_FIELD);
        if (result.getPlannedSizeAnswer().equals(Optional.of(RunResult.Answer.NO))) {
            expected.put("max_hosts_answer", "no");
            expected.replace(
                    "outcome", Outcome.MAX_HOSTS_UNKNOWN.formatName(), Outcome.MAX_HOSTS_INSUFFICIENT.formatName());
        }
    }
}
