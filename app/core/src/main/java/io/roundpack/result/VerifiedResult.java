package io.roundpack.result;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Workload;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.setup.RunSetup;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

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
        return readResult(directory, Set.of());
    }

    /**
     * As {@link #readResult(Path)}. The result of a release up to 0.8.0 whose id is in {@code verifiedIds} is read from its record
     * without an audit of its files, because that release accepted relocations which are rejected now.
     */
    public static VerifiedResult readResult(Path directory, Set<String> verifiedIds) throws IOException {
        RunDefinition definition = OutputDirectory.readRunFile(directory).getDefinition();
        ResultRecord record = ResultStore.readRecord(directory)
                .filter(current -> current.getIndex() > 0)
                .orElseThrow(() -> new BadInputException(
                        directory + " has no result, or that of an earlier release. Resume the run first."));
        try {
            ResultLedger ledger = ResultLedger.readLedger(directory);
            if (verifiedIds.contains(DeliveredResult.computeId(record))) {
                Workload workload = RunSetup.parseWorkload(definition);
                if (!workload.placesStoppedVms()) {
                    return decodeResult(
                            definition,
                            workload,
                            ledger,
                            ledger.run().manifests().get(record.getRound()),
                            record);
                }
            }
            AuditedOutput output = ledger.auditPlanFiles();
            var unused = ResultAudit.auditResult(directory, ledger.store(), ledger.run(), output);
            return decodeResult(definition, output.plan().getWorkload(), ledger, output.manifest(), record);
        } catch (VerificationException e) {
            throw new IOException("Verification of " + directory + " failed: " + e.getMessage(), e);
        }
    }

    private static VerifiedResult decodeResult(
            RunDefinition definition, Workload workload, ResultLedger ledger, Manifest manifest, ResultRecord record)
            throws IOException {
        ResultDecoder decoder = new ResultDecoder(
                definition,
                workload,
                ledger.run().manifests().stream()
                        .limit(record.getRound() + 1L)
                        .map(RoundReport::fromManifest)
                        .toList(),
                ledger.run().readRefinement(manifest));
        return new VerifiedResult(
                DeliveredResult.computeId(record),
                decoder.decodeResult(record),
                definition.getSpec().getSeed());
    }
}
