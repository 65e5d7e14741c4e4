package io.roundpack.store.replicated.catalog;

import com.google.common.collect.Lists;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.EntryFile;
import io.roundpack.store.replicated.disk.LogSegmentFile;
import io.roundpack.store.replicated.disk.LogSegmentFile.Tail;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/** Reads the catalog from the snapshots and the log of a data directory that no node is using. It changes no file. */
public final class StoredCatalog {
    private final Path root;
    private final Path groupDirectory;
    private final Consumer<String> gapConsumer;
    private CatalogState state = new CatalogState();
    private TermIndex lastEntry = RecoveryGuard.EMPTY_LOG;

    private StoredCatalog(Path root, Consumer<String> gapConsumer) {
        this.root = root;
        this.gapConsumer = gapConsumer;
        groupDirectory = LogStorage.getGroupDirectory(root);
    }

    /**
     * Applies every intact entry, since a master does not know which of its last ones were acknowledged. Returns empty if
     * there is neither a snapshot nor the start of the log.
     *
     * @param gapConsumer receives a sentence for each damaged snapshot, and if the log lacks entries
     */
    public static Optional<CatalogSnapshot> readCatalog(Path root, Consumer<String> gapConsumer) throws IOException {
        return new StoredCatalog(root, gapConsumer).replayLog();
    }

    private Optional<CatalogSnapshot> replayLog() throws IOException {
        TermIndex latestSnapshotEntry = restoreSnapshot();
        List<LogSegmentFile> segments = LogSegmentFile.listSegments(groupDirectory.resolve(LogStorage.LOG_DIRECTORY));
        List<LogEntryProto> entries = new ArrayList<>();
        for (LogSegmentFile segment : segments) {
            entries.addAll(segment.readEntries());
        }
        CatalogSnapshot earlierCatalog = CatalogSnapshot.getDefaultInstance();
        TermIndex entryBeforeLog = findEntryBeforeLog(entries, latestSnapshotEntry);
        if (entryBeforeLog.getIndex() > lastEntry.getIndex()) {
            gapConsumer.accept(
                    ("The entries %d to %d of the log are lost. So are the runs that they have created, and all later"
                                    + " changes of earlier runs.")
                            .formatted(lastEntry.getIndex() + 1, entryBeforeLog.getIndex()));
            // A later entry could close an earlier run as if it had all of its rounds.
            earlierCatalog = state.captureSnapshot().get();
            state = new CatalogState();
            lastEntry = entryBeforeLog;
        }
        for (LogEntryProto entry : entries) {
            // An entry of a lower term is one that a received snapshot has superseded.
            if (entry.getIndex() == lastEntry.getIndex() + 1 && entry.getTerm() >= lastEntry.getTerm()) {
                applyEntry(entry);
            }
        }
        if (lastEntry.getIndex() < 0) {
            return Optional.empty();
        }
        findDamagedEnd(segments).or(this::findMissingEntry).ifPresent(gapConsumer);
        return Optional.of(mergeCatalogs(earlierCatalog, state.captureSnapshot().get()));
    }

    /** Restores the newest intact snapshot, and returns the last entry of the newest one. */
    private TermIndex restoreSnapshot() throws IOException {
        List<Path> files = LogStorage.listSnapshots(groupDirectory.resolve(LogStorage.SNAPSHOT_DIRECTORY));
        for (Path file : Lists.reverse(files)) {
            try {
                state.restoreSnapshot(ChecksummedFiles.readMessage(file, CatalogSnapshot.parser()));
                lastEntry = parseLastEntry(file);
                break;
            } catch (IOException e) {
                gapConsumer.accept("Cannot read the snapshot " + file + ": " + e + ".");
            }
        }
        return files.isEmpty() ? RecoveryGuard.EMPTY_LOG : parseLastEntry(files.get(files.size() - 1));
    }

    private static TermIndex parseLastEntry(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    /** Entries up to {@code snapshotEntry} are committed only if they lead to it without a gap. */
    private static TermIndex findEntryBeforeLog(List<LogEntryProto> entries, TermIndex snapshotEntry) {
        int position = Lists.transform(entries, TermIndex::valueOf).indexOf(snapshotEntry);
        if (position < 0) {
            return snapshotEntry;
        }
        while (position > 0
                && entries.get(position - 1).getIndex() == entries.get(position).getIndex() - 1) {
            position--;
        }
        return TermIndex.valueOf(/* term= */ 0, entries.get(position).getIndex() - 1);
    }

    private static CatalogSnapshot mergeCatalogs(CatalogSnapshot earlierCatalog, CatalogSnapshot laterCatalog) {
        Set<String> laterRunIds = new HashSet<>(laterCatalog.getDeletedRunIdsList());
        laterCatalog
                .getRunsList()
                .forEach(run -> laterRunIds.add(run.getHeader().getRunId()));
        CatalogSnapshot.Builder catalog = earlierCatalog.toBuilder().clearRuns();
        earlierCatalog.getRunsList().stream()
                .filter(run -> !laterRunIds.contains(run.getHeader().getRunId()))
                .forEach(catalog::addRuns);
        return catalog.mergeFrom(laterCatalog).build();
    }

    /** Returns why the log ends early, if its files show that. */
    private Optional<String> findDamagedEnd(List<LogSegmentFile> segments) throws IOException {
        long requiredIndex = -1;
        boolean hasDamagedTail = false;
        for (LogSegmentFile segment : segments) {
            LogSegmentFile.Content content = segment.readContent();
            requiredIndex = Math.max(requiredIndex, Math.max(content.lastIndex(), segment.parseEndIndex()));
            hasDamagedTail = segment.isOpen() && content.tail() == Tail.DAMAGED;
        }
        return hasDamagedTail || requiredIndex > lastEntry.getIndex()
                ? Optional.of("The log is truncated or damaged after entry " + lastEntry.getIndex() + ".")
                : Optional.empty();
    }

    private void applyEntry(LogEntryProto entry) throws IOException {
        if (entry.hasStateMachineLogEntry()) {
            var unused = state.applyEntry(
                    entry.getIndex(),
                    Command.parseFrom(
                            entry.getStateMachineLogEntry().getLogData().toByteArray()));
        }
        lastEntry = TermIndex.valueOf(entry);
    }

    /** Only these two files show that a log has lost its last entries. */
    private Optional<String> findMissingEntry() {
        for (Path file :
                List.of(root.resolve(DataDirectory.APPLIED_FILE), groupDirectory.resolve(LogStorage.COMMITTED_FILE))) {
            try {
                TermIndex entry = new EntryFile(file).readEntry().orElse(RecoveryGuard.EMPTY_LOG);
                if (entry.getIndex() > lastEntry.getIndex()) {
                    return Optional.of("The log ends at entry %d, but %s names entry %d."
                            .formatted(lastEntry.getIndex(), file, entry.getIndex()));
                }
            } catch (IOException e) {
                return Optional.of("The log may lack its last entries: " + e.getMessage());
            }
        }
        return Optional.empty();
    }
}
