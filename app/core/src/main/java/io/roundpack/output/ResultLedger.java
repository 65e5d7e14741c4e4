package io.roundpack.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.AuditedRun;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.AuditedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The rounds that the result in {@code directory} describes. They differ from the {@code current} ones from the moment at which a
 * cluster's round 0 replaces the client's own until the next result is written.
 *
 * @param store holds {@code run}
 */
public record ResultLedger(Path directory, RunReader store, AuditedRun run, AuditedRun current) {
    /** Audits the store in {@code directory} without locking or changing it. */
    public static ResultLedger readLedger(Path directory) throws IOException {
        RunReader store = DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME));
        return selectLedger(directory, store, LedgerAudit.auditRun(store));
    }

    static ResultLedger selectLedger(Path directory, RunReader store, AuditedRun current) throws IOException {
        Path resultFile = directory.resolve(ResultFiles.RESULT_FILE_NAME);
        for (RunReader replaced : DirectoryRunStore.openReplacedRounds(directory.resolve(OutputDirectory.STORE_NAME))) {
            // The audit of the files parses result.json, and reports its damage.
            if (Files.exists(resultFile)
                    && Files.readString(resultFile, ISO_8859_1)
                            .contains(replaced.readCommit(0).manifestId().toString())) {
                return new ResultLedger(directory, replaced, LedgerAudit.auditRun(replaced), current);
            }
        }
        return new ResultLedger(directory, store, current, current);
    }

    /** Audits the result files, and throws {@link VerificationException} if one is missing, damaged or inconsistent. */
    public AuditedOutput auditFiles() throws IOException {
        return AuditedOutput.auditFiles(directory, run, current);
    }

    /** As {@link #auditFiles}, without next-hosts.csv, which users edit. */
    @CanIgnoreReturnValue
    public AuditedOutput auditPlanFiles() throws IOException {
        return AuditedOutput.auditPlanFiles(directory, run, current);
    }
}
