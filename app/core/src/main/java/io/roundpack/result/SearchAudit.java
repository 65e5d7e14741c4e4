package io.roundpack.result;

import static io.roundpack.verifier.VerificationException.checkCondition;

import io.roundpack.engine.RoundReport;
import io.roundpack.model.Workload;
import io.roundpack.output.RunOutcomes;
import io.roundpack.output.RunResult;
import io.roundpack.output.proto.ResultRecord;
import io.roundpack.runtime.TaskCode;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.verifier.ledger.AuditedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Checks against the ledger what a record states about missing searches, which decides whether its plan is executable. */
record SearchAudit(Path directory, RunDefinition definition, Workload workload, AuditedRun run) {
    /** {@code decoder} has decoded {@code record} to {@code result}. */
    void checkRecord(ResultRecord record, ResultDecoder decoder, RunResult result) throws IOException {
        checkCondition(
                record.getSearchMissing() || record.getSearchWaived() || !RunOutcomes.isSearchMissing(decoder.rounds()),
                "%s states a search for hosts, but the ledger has none",
                ResultStore.COPY_FILE_NAME);
        // Earlier releases may have written a result of their runs, by their own rules.
        if (!TaskCode.isEarlierRelease(definition.getSpec().getCodeVersion())) {
            checkCondition(
                    result.moveSearchMissing() || !decoder.needsMoveSearch(result) || hasSearchedPredecessor(record),
                    "%s states a search for moves, but neither the ledger nor an earlier result has one",
                    ResultStore.COPY_FILE_NAME);
        }
    }

    /** Returns whether an earlier result of the same objective needed no further search for moves. */
    private boolean hasSearchedPredecessor(ResultRecord record) throws IOException {
        for (int index = record.getIndex() - 1; index > 0; index--) {
            Optional<ResultRecord> earlier = ResultStore.findRecord(directory, index)
                    .filter(other ->
                            other.getHostCount() == record.getHostCount() && other.getRound() < record.getRound());
            if (earlier.isPresent() && !needsMoveSearch(earlier.get())) {
                return true;
            }
        }
        return false;
    }

    private boolean needsMoveSearch(ResultRecord record) throws IOException {
        ResultDecoder decoder = new ResultDecoder(
                definition,
                workload,
                run.manifests().stream()
                        .limit(record.getRound() + 1L)
                        .map(RoundReport::fromManifest)
                        .toList(),
                run.readRefinement(run.manifests().get(record.getRound())));
        return decoder.needsMoveSearch(decoder.decodeResult(record));
    }
}
