package io.roundpack.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.result.ResultStore;
import io.roundpack.store.DirectoryRunStore;
import io.roundpack.store.RunReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A store that has lost its last log entries looks like a valid, shorter one. Only the other files can tell. */
final class StoredRounds {
    private StoredRounds() {}

    /**
     * Returns the last committed round that the ledger audit accepts, and throws if the store lacks one that {@code
     * directory} has reported. Reported rounds have passed the audit.
     */
    static Optional<RoundReport> readLastRound(Path directory) throws IOException {
        // Read first: a running command commits a round before it reports it.
        int reportedCount = countReportedRounds(directory);
        if (reportedCount == 0 && Files.notExists(directory.resolve(RoundLog.FILE_NAME))) {
            // rounds.jsonl is created after the store, which may therefore be incomplete.
            return Optional.empty();
        }
        Path store = directory.resolve(OutputDirectory.STORE_NAME);
        RunReader reader = DirectoryRunStore.openReadOnly(store);
        int storedCount = reader.countCommits();
        if (storedCount < reportedCount) {
            throw new IOException("The log entries of rounds " + storedCount + " to " + (reportedCount - 1)
                    + " are missing from " + store + ". Restore them, or fetch the run into another directory."
                    + " No data has changed.");
        }
        int acceptedCount =
                storedCount == reportedCount ? storedCount : new AuditedRounds(reader).countAcceptedRounds();
        return acceptedCount == 0
                ? Optional.empty()
                : Optional.of(RoundReport.fromManifest(new CommittedRun(reader).readManifest(acceptedCount - 1)));
    }

    static int countReportedRounds(Path directory) throws IOException {
        Path roundsFile = directory.resolve(RoundLog.FILE_NAME);
        int lineCount =
                Files.exists(roundsFile) ? CharMatcher.is('\n').countIn(Files.readString(roundsFile, ISO_8859_1)) : 0;
        return Math.max(
                lineCount,
                ResultStore.readRecord(directory)
                        .map(record -> record.getRound() + 1)
                        .orElse(0));
    }
}
