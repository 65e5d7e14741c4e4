package io.roundpack.store.replicated.catalog;

import com.google.protobuf.UnsafeByteOperations;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.recovery.TermRecorder;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Connects a {@link CatalogState} to Ratis: applies log entries, and writes and loads snapshots. */
public final class CatalogStateMachine extends BaseStateMachine {
    /** Keeps the time for snapshots per log entry independent of the number of runs. */
    private static final int MAX_SNAPSHOT_RUNS_PER_ENTRY = 16;

    private final CatalogState state = new CatalogState();
    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final LogStorage logStorage;
    private final TermRecorder termRecorder;
    private final Consumer<Throwable> logFailureHandler;
    private final int snapshotInterval;
    private volatile @Nullable RaftStorageDirectory directory;
    private volatile @Nullable CompletableFuture<NewSnapshot> pendingSnapshot;

    /** Ratis also announces the configuration that arrives with a snapshot, which need not be committed. */
    private volatile Optional<LogEntryProto> announcedConfiguration = Optional.empty();

    private volatile Optional<LogEntryProto> appliedConfiguration = Optional.empty();

    private volatile long initialSnapshotIndex = RaftLog.INVALID_LOG_INDEX;

    /** The reply to a log entry. It never leaves this process, so it needs no encoding. */
    public record Reply(List<CatalogState.Outcome> outcomes) implements Message {
        @Override
        public ByteString getContent() {
            return ByteString.EMPTY;
        }
    }

    /** A durable snapshot that Ratis does not know yet. It checks the transfer of a snapshot against the MD5 hash. */
    private record NewSnapshot(Path file, TermIndex lastEntry, MD5Hash hash) {}

    public CatalogStateMachine(
            LogStorage logStorage,
            TermRecorder termRecorder,
            int snapshotInterval,
            Consumer<Throwable> logFailureHandler) {
        this.logStorage = logStorage;
        this.termRecorder = termRecorder;
        this.snapshotInterval = snapshotInterval;
        this.logFailureHandler = logFailureHandler;
    }

    public CatalogState getState() {
        return state;
    }

    public Optional<SingleFileSnapshotInfo> findSnapshot() {
        return Optional.ofNullable(snapshots.getLatestSnapshot());
    }

    /** Returns whether the log was loaded with a snapshot that holds the members and covers {@code entryIndex}. */
    public boolean isInInitialSnapshot(long entryIndex) {
        return entryIndex <= initialSnapshotIndex;
    }

    public boolean isTakingSnapshot() {
        return pendingSnapshot != null;
    }

    /** Fails if the file is damaged, and a restart could not rebuild it from the snapshot or the log. */
    public void checkMembersFile() throws IOException {
        if (findSnapshot().isPresent() && appliedConfiguration.isEmpty()) {
            logStorage.checkMembersFile();
        }
    }

    /** Returns the last configuration up to {@code snapshotFile}, unless an earlier release has written that file. */
    public static Optional<LogEntryProto> readConfiguration(Path snapshotFile) throws IOException {
        return parseConfiguration(ChecksummedFiles.readMessage(snapshotFile, CatalogSnapshot.parser()));
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        // Ratis creates it only with a new log, and a backup may omit an empty directory.
        AtomicFiles.createDirectories(
                storage.getStorageDir().getStateMachineDir().toPath());
        snapshots.init(storage);
        directory = storage.getStorageDir();
        reinitialize();
        if (appliedConfiguration.isPresent()) {
            initialSnapshotIndex = getLastAppliedTermIndex().getIndex();
        }
        // Ratis has locked the storage, and loads the log next.
        logStorage.prepareLog(getLastAppliedTermIndex());
    }

    /** Ratis calls this method for each fsync of the log, and acknowledges no entry before it completes. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            logStorage.syncChangedDirectories();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * Ratis calls this method when it has received the leader's snapshot. It then replaces the local snapshot, discards
     * the log and calls {@link #reinitialize}, but never fsyncs the new file (journal/master-recovery.md).
     */
    @Override
    public void pause() {
        try {
            logStorage.syncReceivedFiles();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        checkIsNextEntry(entry.getIndex());
        try {
            Command command = Command.parseFrom(
                    entry.getStateMachineLogEntry().getLogData().toByteArray());
            logStorage.recordAppliedEntry(TermIndex.valueOf(entry));
            termRecorder.recordWriter(entry);
            termRecorder.recordAppliedEntry(TermIndex.valueOf(entry));
            Reply reply = new Reply(state.applyEntry(entry.getIndex(), command));
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(reply);
        } catch (IOException e) {
            logFailureHandler.accept(e);
            throw new UncheckedIOException("Cannot apply log entry " + entry.getIndex(), e);
        }
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        announcedConfiguration = Optional.of(LogEntryProto.newBuilder()
                .setIndex(index)
                .setConfigurationEntry(members)
                .build());
    }

    /** Ratis calls this method instead of {@link #applyTransaction} for a configuration. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        checkIsNextEntry(index);
        super.notifyTermIndexUpdated(term, index);
        appliedConfiguration = announcedConfiguration.filter(entry -> entry.getIndex() == index);
        termRecorder.recordAppliedEntry(TermIndex.valueOf(term, index));
    }

    /**
     * Once a snapshot is due, Ratis calls this method between entries until it returns an index. A snapshot of many runs
     * is written in the background, and a later call publishes it, so that no commit waits for it.
     */
    @Override
    public long takeSnapshot() throws IOException {
        int runCount = state.countRuns();
        CompletableFuture<NewSnapshot> pending = pendingSnapshot;
        if (pending == null) {
            TermIndex lastApplied = getLastAppliedTermIndex();
            if (lastApplied.getIndex() - getSnapshotIndex() < runCount / MAX_SNAPSHOT_RUNS_PER_ENTRY) {
                return RaftLog.INVALID_LOG_INDEX;
            }
            Supplier<CatalogSnapshot> content = state.captureSnapshot();
            CatalogSnapshot.Builder logFields =
                    CatalogSnapshot.newBuilder().addAllTerms(termRecorder.captureSnapshot());
            appliedConfiguration.ifPresent(
                    entry -> logFields.setConfigurationEntry(UnsafeByteOperations.unsafeWrap(entry.toByteArray())));
            pending = CompletableFuture.supplyAsync(
                    () -> writeSnapshot(
                            content.get().toBuilder()
                                    .mergeFrom(logFields.build())
                                    .build(),
                            lastApplied),
                    task -> new Thread(task, "snapshot-writer").start());
            pendingSnapshot = pending;
        }
        if (!pending.isDone() && runCount > snapshotInterval / 4) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        try {
            return publishSnapshot(Waiting.awaitResult(pending));
        } finally {
            discardPendingSnapshot();
        }
    }

    @Override
    public void close() {
        discardPendingSnapshot();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        logFailureHandler.accept(cause);
    }

    /** The state must result from every entry up to the last applied one. Ratis counts the applied entries separately. */
    private void checkIsNextEntry(long index) {
        long appliedIndex = getLastAppliedTermIndex().getIndex();
        if (index != appliedIndex + 1) {
            IllegalStateException error = new IllegalStateException(
                    "Log entry " + index + " does not follow the last applied entry " + appliedIndex);
            logFailureHandler.accept(error);
            throw error;
        }
    }

    private NewSnapshot writeSnapshot(CatalogSnapshot content, TermIndex lastEntry) {
        Path file = Objects.requireNonNull(directory).getRoot().toPath().resolve("new-snapshot");
        try {
            try (OutputStream output = Files.newOutputStream(file)) {
                ChecksummedFiles.encodeMessage(content).writeTo(output);
            }
            AtomicFiles.syncPath(file);
            return new NewSnapshot(file, lastEntry, MD5FileUtil.computeMd5ForFile(file.toFile()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long publishSnapshot(NewSnapshot snapshot) throws IOException {
        TermIndex lastEntry = snapshot.lastEntry();
        if (lastEntry.getIndex() <= getSnapshotIndex()) {
            // The leader has sent a later one.
            return RaftLog.INVALID_LOG_INDEX;
        }
        File file = snapshots.getSnapshotFile(lastEntry.getTerm(), lastEntry.getIndex());
        Files.move(snapshot.file(), file.toPath(), StandardCopyOption.ATOMIC_MOVE);
        AtomicFiles.syncPath(file.getParentFile().toPath());
        MD5FileUtil.saveMD5File(file, snapshot.hash());
        logStorage.deleteUnreadableHashFiles();
        snapshots.updateLatestSnapshot(
                new SingleFileSnapshotInfo(new FileInfo(file.toPath(), snapshot.hash()), lastEntry));
        return lastEntry.getIndex();
    }

    /** Waits for its write, since the next snapshot uses the same file. */
    private void discardPendingSnapshot() {
        CompletableFuture<NewSnapshot> pending = pendingSnapshot;
        if (pending != null) {
            pending.handle((snapshot, error) -> true).join();
            pendingSnapshot = null;
        }
    }

    private long getSnapshotIndex() {
        SingleFileSnapshotInfo snapshot = snapshots.getLatestSnapshot();
        return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
    }

    /** After an I/O error Ratis reports no snapshot or an older one. */
    private void loadSnapshot() throws IOException {
        Path latestFile = logStorage.findLatestSnapshot().orElse(null);
        if (latestFile != null) {
            TermIndex lastEntry = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(latestFile.toFile());
            // Ratis sends a relative path to a follower unchanged, so file must start with Ratis's absolute directory.
            Path file = snapshots
                    .getSnapshotFile(lastEntry.getTerm(), lastEntry.getIndex())
                    .toPath();
            SingleFileSnapshotInfo snapshot = new SingleFileSnapshotInfo(
                    new FileInfo(file, MD5FileUtil.computeMd5ForFile(file.toFile())), lastEntry);
            CatalogSnapshot content = ChecksummedFiles.readMessage(file, CatalogSnapshot.parser());
            state.restoreSnapshot(content);
            termRecorder.restoreSnapshot(content.getTermsList(), snapshot.getTermIndex());
            appliedConfiguration = parseConfiguration(content);
            setLastAppliedTermIndex(snapshot.getTermIndex());
            snapshots.updateLatestSnapshot(snapshot);
        }
    }

    private static Optional<LogEntryProto> parseConfiguration(CatalogSnapshot content) throws IOException {
        return content.hasConfigurationEntry()
                ? Optional.of(
                        LogEntryProto.parseFrom(content.getConfigurationEntry().toByteArray()))
                : Optional.empty();
    }
}
