package io.roundpack.store.replicated;

import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.ChecksummedFiles;
import io.roundpack.store.replicated.proto.CatalogSnapshot;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.CommandResult;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Connects a {@link CatalogState} to Ratis: applies log entries, and writes and loads snapshots. */
final class CatalogStateMachine extends BaseStateMachine {
    private final CatalogState state = new CatalogState();
    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final Consumer<Throwable> logFailureHandler;
    private volatile @Nullable Path receiveDirectory;

    CatalogStateMachine(Consumer<Throwable> logFailureHandler) {
        this.logFailureHandler = logFailureHandler;
    }

    CatalogState getState() {
        return state;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        snapshots.init(storage);
        receiveDirectory = storage.getStorageDir().getTmpDir().toPath();
        reinitialize();
    }

    /**
     * Ratis calls this method when it has received the leader's snapshot. It then replaces the local snapshot, discards
     * the log and calls {@link #reinitialize}, but never fsyncs the new file (journal/master-recovery.md).
     */
    @Override
    public void pause() {
        try {
            for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(Objects.requireNonNull(receiveDirectory))) {
                AtomicFiles.syncPath(path);
            }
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
        try {
            Command command = Command.parseFrom(
                    entry.getStateMachineLogEntry().getLogData().toByteArray());
            CommandResult result = state.applyCommand(entry.getIndex(), command);
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return CompletableFuture.completedFuture(encodeMessage(result));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("Cannot parse log entry " + entry.getIndex(), e);
        }
    }

    @Override
    public long takeSnapshot() throws IOException {
        TermIndex lastApplied = getLastAppliedTermIndex();
        File file = snapshots.getSnapshotFile(lastApplied.getTerm(), lastApplied.getIndex());
        AtomicFiles.writeFile(file.toPath(), ChecksummedFiles.encodeMessage(state.createSnapshot()));
        // Ratis checks the transfer of a snapshot against this MD5 file.
        FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
        snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, lastApplied));
        return lastApplied.getIndex();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
        logFailureHandler.accept(cause);
    }

    static Message encodeMessage(MessageLite message) {
        return Message.valueOf(
                org.apache.ratis.thirdparty.com.google.protobuf.ByteString.copyFrom(message.toByteArray()));
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo snapshot = snapshots.loadLatestSnapshot();
        if (snapshot != null) {
            state.restoreSnapshot(
                    ChecksummedFiles.readMessage(snapshot.getFile().getPath(), CatalogSnapshot.parser()));
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }
}
