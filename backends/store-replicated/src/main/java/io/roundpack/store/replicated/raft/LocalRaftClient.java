package io.roundpack.store.replicated.raft;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.catalog.CatalogStateMachine;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.Command;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Sends requests to this master's own Ratis server. Its id names the writer of each entry. Thread-safe. */
public final class LocalRaftClient {
    private final RaftServer server;
    private final RatisInternals internals;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callCount = new AtomicLong();

    LocalRaftClient(RaftServer server, RatisInternals internals) {
        this.server = server;
        this.internals = internals;
    }

    /** Returns once {@code successor} leads. Ratis refuses every write meanwhile. */
    void transferLeadership(Peer successor, Duration timeout) throws IOException {
        TransferLeadershipRequest request = new TransferLeadershipRequest(
                clientId,
                server.getId(),
                RaftSettings.GROUP_ID,
                callCount.incrementAndGet(),
                RaftSettings.getPeerId(successor.getMasterIndex()),
                timeout.toMillis());
        try {
            awaitReply(server.transferLeadershipAsync(request), () -> {
                if (successor.getLastProbe().isEmpty()) {
                    throw new IOException(successor.getProbeError());
                }
            });
        } finally {
            internals.forgetFailedTransfer();
        }
    }

    /** Returns once {@code entry} is on a majority of the masters and applied here, or {@code check} ends the wait. */
    public List<CatalogState.Outcome> appendEntry(Command entry, Waiting.Check check) throws IOException {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(RaftSettings.GROUP_ID)
                .setCallId(callCount.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.toByteArray())))
                .build();
        try {
            RaftClientReply reply = awaitReply(server.submitClientRequestAsync(request), check);
            return ((CatalogStateMachine.Reply) reply.getMessage()).outcomes();
        } catch (RejectedExecutionException e) {
            throw new NotLeaderException("The log is closed");
        }
    }

    /** Returns once the configuration is committed, or {@code check} ends the wait. */
    void setVoters(Set<Integer> voters, boolean provisional, Waiting.Check check) throws IOException {
        SetConfigurationRequest request = new SetConfigurationRequest(
                clientId,
                server.getId(),
                RaftSettings.GROUP_ID,
                callCount.incrementAndGet(),
                RaftSettings.createMembers(voters, provisional));
        awaitReply(server.setConfigurationAsync(request), check);
    }

    @CanIgnoreReturnValue
    private static RaftClientReply awaitReply(CompletableFuture<RaftClientReply> future, Waiting.Check check)
            throws IOException {
        return Waiting.awaitResult(
                future.handle((reply, error) -> {
                    if (error == null && reply.isSuccess()) {
                        return reply;
                    }
                    throw new CompletionException(new NotLeaderException("The masters did not confirm the log entry: "
                            + (error == null ? reply.getException() : Throwables.getRootCause(error))));
                }),
                Waiting.CHECK_INTERVAL,
                check);
    }
}
