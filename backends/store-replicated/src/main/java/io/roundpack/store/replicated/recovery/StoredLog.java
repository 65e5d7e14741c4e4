package io.roundpack.store.replicated.recovery;

import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.disk.LogSegmentFile;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.LogState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/**
 * What the files say about a log that Ratis cannot load, since that takes free space. It bounds what the other masters may
 * have forgotten, as the loaded log would. See journal/full-disk-restart.md.
 *
 * @param generation the {@code MemberView.generation} for which it was read
 * @param state has only the term and the last entry
 */
public record StoredLog(long generation, LogState state, TermHistory history) {
    /** No node may be using {@code storage}. */
    public static StoredLog readFiles(LogStorage storage, long generation) throws IOException {
        TermIndex lastEntry = storage.readStoredEntry();
        TermRecorder recorder = new TermRecorder(storage);
        TermIndex snapshotEntry = RecoveryGuard.EMPTY_LOG;
        Optional<Path> snapshot = storage.findLatestSnapshot();
        if (snapshot.isPresent()) {
            snapshotEntry = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(
                    snapshot.get().toFile());
            recorder.restoreSnapshot(
                    ChecksummedFiles.readMessage(snapshot.get(), CatalogSnapshot.parser())
                            .getTermsList(),
                    snapshotEntry);
        }
        List<LogEntryProto> entries = new ArrayList<>();
        for (LogSegmentFile segment : LogSegmentFile.listSegments(storage.getLogDirectory())) {
            entries.addAll(segment.readEntries());
        }
        recorder.recordLoadedLog(entries, snapshotEntry.getIndex());
        LogState state = LogState.newBuilder()
                .setTerm(Math.max(lastEntry.getTerm(), storage.getVoteFile().readHighestTerm()))
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .build();
        return new StoredLog(generation, state, recorder.getHistory());
    }
}
