package io.roundpack.store.replicated.raft;

import io.roundpack.store.replicated.catalog.CatalogStateMachine;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.disk.LogStorage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** Passes the chunks of a leader's snapshot to Ratis. The caller admits one request of a leader at a time. */
final class SnapshotReceiver {
    private final RaftServer.Division division;
    private final CatalogStateMachine stateMachine;
    private final LogStorage storage;
    private final Waiting.Check failureCheck;
    private final Consumer<Throwable> failureListener;

    SnapshotReceiver(
            RaftServer.Division division,
            CatalogStateMachine stateMachine,
            LogStorage storage,
            Waiting.Check failureCheck,
            Consumer<Throwable> failureListener) {
        this.division = division;
        this.stateMachine = stateMachine;
        this.storage = storage;
        this.failureCheck = failureCheck;
        this.failureListener = failureListener;
    }

    InstallSnapshotReplyProto installSnapshotChunk(InstallSnapshotRequestProto request) throws IOException {
        if (stateMachine.isInInitialSnapshot(
                request.getSnapshotChunk().getTermIndex().getIndex())) {
            // Each readmission sends a snapshot. Ratis skips this one, and a slow fsync would let an election become
            // due.
            return division.getRaftServer()
                    .installSnapshot(request.toBuilder()
                            .clearLastRaftConfigurationLogEntryProto()
                            .build());
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0) {
            storage.deleteReceivedFiles();
        }
        if (request.getSnapshotChunk().getDone()) {
            truncateConflictingEntries(
                    TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
        }
        InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
        if (request.getSnapshotChunk().getDone()) {
            storage.syncDirectories();
        }
        return reply;
    }

    /**
     * Ratis keeps a segment that extends beyond a received snapshot even if it conflicts with it, and would replicate its
     * entries as the leader.
     */
    private void truncateConflictingEntries(TermIndex committedEntry) throws IOException {
        // After a failed truncation only the files hold the conflicting entries.
        failureCheck.checkCondition();
        CompletableFuture<Long> truncation;
        synchronized (division) {
            TermIndex storedEntry = division.getRaftLog().getTermIndex(committedEntry.getIndex());
            if (storedEntry == null
                    || storedEntry.equals(committedEntry)
                    || storedEntry.getIndex() <= division.getRaftLog().getLastCommittedIndex()) {
                return;
            }
            if (division.getInfo().isLeader()) {
                throw new IOException("Cannot replace entry " + storedEntry + " while this master leads");
            }
            truncation = division.getRaftLog().truncate(committedEntry.getIndex());
        }
        try {
            Waiting.awaitResult(truncation, Waiting.CHECK_INTERVAL, failureCheck);
            failureCheck.checkCondition();
            // Ratis also reports success after an I/O error, but lowers this index only once the files are truncated.
            if (division.getRaftLog().getFlushIndex() >= committedEntry.getIndex()) {
                throw new IOException("Cannot truncate the log in " + storage.getLogDirectory() + " at entry "
                        + committedEntry.getIndex());
            }
        } catch (IOException e) {
            failureListener.accept(e);
            throw e;
        }
    }
}
