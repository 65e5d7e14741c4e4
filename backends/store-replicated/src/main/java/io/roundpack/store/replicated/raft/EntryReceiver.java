package io.roundpack.store.replicated.raft;

import com.google.common.collect.Iterables;
import io.roundpack.store.replicated.concurrent.Waiting;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;

/** Passes the entries of a leader to Ratis. Calls must not overlap. */
final class EntryReceiver {
    private final RaftServer.Division division;
    private final Waiting.Check failureCheck;
    private final Consumer<Throwable> failureHandler;

    /** @param failureCheck throws once {@code failureHandler} has been called, or Ratis has stopped */
    EntryReceiver(RaftServer.Division division, Waiting.Check failureCheck, Consumer<Throwable> failureHandler) {
        this.division = division;
        this.failureCheck = failureCheck;
        this.failureHandler = failureHandler;
    }

    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() > 0) {
            TermIndex lastEntry = TermIndex.valueOf(Iterables.getLast(request.getEntriesList()));
            if (lastEntry.getIndex() < division.getRaftConf().getLogEntryIndex()
                    && division.getRaftLog().contains(lastEntry)) {
                return acknowledgeDuplicate(request, lastEntry);
            }
        }
        return submitRequest(request);
    }

    /** Ratis would keep the later entries, but forget their members. */
    private AppendEntriesReplyProto acknowledgeDuplicate(AppendEntriesRequestProto request, TermIndex lastEntry)
            throws IOException {
        AppendEntriesReplyProto reply = submitRequest(request.toBuilder()
                .clearEntries()
                .setPreviousLog(lastEntry.toProto())
                .build());
        return reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                ? reply.toBuilder()
                        .setIsHearbeat(false)
                        .setMatchIndex(lastEntry.getIndex())
                        .setNextIndex(lastEntry.getIndex() + 1)
                        .build()
                : reply;
    }

    /** After one failed append Ratis fails every later one. */
    private AppendEntriesReplyProto submitRequest(AppendEntriesRequestProto request) throws IOException {
        failureCheck.checkCondition();
        boolean raisesTerm = request.getLeaderTerm() > division.getInfo().getCurrentTerm();
        CompletableFuture<AppendEntriesReplyProto> reply;
        try {
            // Unlike the server, its division throws if it refuses a request.
            reply = ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
        } catch (OutOfMemoryError e) {
            failureHandler.accept(e);
            throw e;
        }
        if (raisesTerm && reply.isCompletedExceptionally()) {
            // A failed write of the term precedes the append. Any other failure recurs with the next entries.
            return Waiting.awaitResult(reply);
        }
        try {
            return Waiting.awaitResult(reply, Waiting.CHECK_INTERVAL, failureCheck);
        } catch (IOException | OutOfMemoryError e) {
            if (division.getInfo().isAlive()) {
                failureHandler.accept(e);
            }
            throw e;
        }
    }
}
