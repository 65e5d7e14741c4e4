package io.roundpack.store.replicated.disk;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.FileSystemException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/** Detects a log that Ratis has loaded only in part. */
public final class LogLoadChecks {
    private LogLoadChecks() {}

    public static IOException createLoadFailure(DataDirectory directory, Exception cause) {
        return new IOException(
                "Cannot load the log in " + directory.getRaftDirectory() + ": " + Throwables.getRootCause(cause),
                cause);
    }

    /** Ratis skips a file whose stat fails. The type of the exception shows no damage, so the load is repeated. */
    public static void checkFilesAreLoaded(
            RaftServer.Division division, TermIndex lastStoredEntry, long storedTerm, long storedMembersIndex)
            throws FileSystemException {
        if (division.getInfo().getCurrentTerm() < storedTerm) {
            throw new FileSystemException("Cannot access the file with the vote of term " + storedTerm);
        }
        if (division.getRaftConf().getLogEntryIndex() < storedMembersIndex) {
            throw new FileSystemException("Cannot access the file with the members of entry " + storedMembersIndex);
        }
        if (!holdsEntry(division.getRaftLog(), lastStoredEntry)) {
            throw new FileSystemException("Cannot access the file with entry " + lastStoredEntry);
        }
    }

    /** Ratis itself starts from a log whose snapshot or last entries are missing. */
    public static void checkLogIsComplete(RaftLog log, TermIndex appliedEntry) throws IOException {
        if (log.getStartIndex() > log.getSnapshotIndex() + 1) {
            throw new IOException("The snapshot before entry " + log.getStartIndex() + " is missing");
        }
        if (!holdsEntry(log, appliedEntry)) {
            throw new IOException("The log is truncated: it lacks the applied entry " + appliedEntry);
        }
    }

    private static boolean holdsEntry(RaftLog log, TermIndex entry) {
        return entry.getIndex() <= log.getSnapshotIndex() || log.contains(entry);
    }
}
