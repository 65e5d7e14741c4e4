package io.roundpack.result;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.check.InputCheck;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RoundLog;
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
 * @param roundLineCount later lines of rounds.jsonl were appended by a running command after the store was read
 */
public record ResultLedger(Path directory, RunReader store, AuditedRun run, AuditedRun current, long roundLineCount) {
    /** Audits the store in {@code directory} without locking or changing it. */
    public static ResultLedger readLedger(Path directory) throws IOException {
        Path roundsFile = directory.resolve(RoundLog.FILE_NAME);
        // Read first, because a round is committed before its line is appended.
        long roundLineCount = Files.exists(roundsFile)
                ? Files.readAllLines(roundsFile, ISO_8859_1).size()
                : 0;
        RunReader store = DirectoryRunStore.openReadOnly(directory.resolve(OutputDirectory.STORE_NAME));
        ResultLedger ledger = selectLedger(directory, store, LedgerAudit.auditRun(store));
        return new ResultLedger(directory, ledger.store, ledger.run, ledger.current, roundLineCount);
    }

    static ResultLedger selectLedger(Path directory, RunReader store, AuditedRun current) throws IOException {
        Path resultFile = directory.resolve(ResultFiles.RESULT_FILE_NAME);
        for (RunReader replaced : DirectoryRunStore.openReplacedRounds(directory.resolve(OutputDirectory.STORE_NAME))) {
            // The audit of the files parses result.json, and reports its damage.
            if (Files.exists(resultFile)
                    && Files.readString(resultFile, ISO_8859_1)
                            .contains(replaced.readCommit(0).manifestId().toString())) {
                return new ResultLedger(directory, replaced, LedgerAudit.auditRun(replaced), current, Long.MAX_VALUE);
            }
        }
        return new ResultLedger(directory, store, current, current, Long.MAX_VALUE);
    }

    /** Audits the result files, and throws {@link VerificationException} if one is missing, damaged or inconsistent. */
    public AuditedOutput auditFiles() throws IOException {
        AuditedOutput output = auditPlanFiles();
        InputCheck.checkNextHosts(directory, output.plan());
        return output;
    }

    /** As {@link #auditFiles}, without next-hosts.csv, which users edit. */
    @CanIgnoreReturnValue
    public AuditedOutput auditPlanFiles() throws IOException {
        return AuditedOutput.auditFiles(directory, run, current, roundLineCount);
    }
}
