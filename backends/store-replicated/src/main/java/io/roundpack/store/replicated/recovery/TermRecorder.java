package io.roundpack.store.replicated.recovery;

import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.proto.TermRecord;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a master's {@link TermHistory} across restarts. Ratis forgets which entries after the snapshot are committed, so
 * this class stores the last applied one. Thread-safe.
 */
public final class TermRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(TermRecorder.class);

    private final LogStorage storage;
    private final TermHistory appliedHistory = new TermHistory();
    /** Differs from {@code appliedHistory} until a restarted master has applied {@code storedEntry} again. */
    private volatile TermHistory history = appliedHistory;

    // Guarded by this, which is held during a write.
    private TermIndex storedEntry;
    private boolean writeFailed;

    public TermRecorder(LogStorage storage) {
        this.storage = storage;
        storedEntry = storage.readCommittedEntry();
    }

    public TermHistory getHistory() {
        return history;
    }

    /**
     * Adds the terms of a log that has just been loaded.
     *
     * @param entries the log as it was loaded, of which a snapshot has replaced those up to {@code snapshotIndex}
     */
    public synchronized void recordLoadedLog(List<LogEntryProto> entries, long snapshotIndex) {
        entries.forEach(appliedHistory::recordWriter);
        List<TermIndex> positions = entries.stream()
                .map(TermIndex::valueOf)
                .filter(entry -> entry.getIndex() > snapshotIndex)
                .toList();
        if (positions.contains(storedEntry)) {
            TermHistory loadedHistory = new TermHistory();
            loadedHistory.replaceRecords(appliedHistory.listRecords());
            positions.subList(0, positions.indexOf(storedEntry) + 1).forEach(loadedHistory::recordCommit);
            history = loadedHistory;
        } else {
            storedEntry = RecoveryGuard.EMPTY_LOG;
        }
    }

    public void recordWriter(LogEntryProto entry) {
        appliedHistory.recordWriter(entry);
    }

    /** A failed write only leaves an earlier entry in the file, so it must not stop a master whose disk is full. */
    public synchronized void recordAppliedEntry(TermIndex entry) {
        appliedHistory.recordCommit(entry);
        if (entry.getIndex() < storedEntry.getIndex()) {
            return;
        }
        history = appliedHistory;
        try {
            storage.writeCommittedEntry(entry, /* sync= */ entry.getTerm() != storedEntry.getTerm());
            storedEntry = entry;
            writeFailed = false;
        } catch (IOException e) {
            if (!writeFailed) {
                LOGGER.warn("Cannot record the committed entry {}: {}", entry, e.toString());
            }
            writeFailed = true;
        }
    }

    /** Returns the records for a snapshot of the applied entries. */
    public List<TermRecord> captureSnapshot() {
        return appliedHistory.listRecords().stream()
                .filter(TermRecord::hasFirstIndex)
                .toList();
    }

    /**
     * Replaces the applied history by that of a snapshot.
     *
     * @param records empty in a snapshot of release 0.3.0 or earlier
     */
    public synchronized void restoreSnapshot(List<TermRecord> records, TermIndex lastEntry) {
        appliedHistory.replaceRecords(records);
        appliedHistory.recordCommit(lastEntry);
        if (lastEntry.getIndex() >= storedEntry.getIndex()) {
            history = appliedHistory;
        }
    }
}
