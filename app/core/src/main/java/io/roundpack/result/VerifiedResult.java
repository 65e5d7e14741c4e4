package io.roundpack.result;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.BadInputException;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The current result of one cluster's output directory, whose plan the verifier has just checked.
 *
 * @param id its result_id
 */
public record VerifiedResult(String id, RunResult result, long seed) {
    /**
     * Audits the ledger and the result files as {@code verify} does. The caller keeps other commands from changing them.
     *
     * @throws BadInputException if the directory has no result of this release's format
     * @throws IOException if the audit fails
     */
    public static VerifiedResult readResult(Path directory) throws IOException {
        RunDefinition definition = OutputDirectory.readRunFile(directory).getDefinition();
        ResultRecord record = ResultStore.readRecord(directory)
                .filter(current -> current.getIndex() > 0)
                .orElseThrow(() -> new BadInputException(
                        directory + " has no result, or that of an earlier release. Resume the run first."));
        try {
            ResultLedger ledger = ResultLedger.readLedger(directory);
            AuditedOutput output = ledger.auditPlanFiles();
            var unused = ResultAudit.auditResult(directory, ledger.store(), ledger.run(), output);
            ResultDecoder decoder = new ResultDecoder(
                    definition,
                    output.plan().getWorkload(),
                    ledger.run().manifests().stream()
                            .limit(record.getRound() + 1L)
                            .map(RoundReport::fromManifest)
                            .toList(),
                    ledger.run().readRefinement(output.manifest()));
            RunResult result = decoder.decodeResult(record);
            VerificationException.checkCondition(
                    result.plan().listMigrations().equals(output.plan().listMigrations()),
                    "migrations.csv differs from the stored result");
            return new VerifiedResult(
                    DeliveredResult.computeId(record),
                    result,
                    definition.getSpec().getSeed());
        } catch (VerificationException e) {
            throw new IOException("Verification of " + directory + " failed: " + e.getMessage(), e);
        }
    }
}
