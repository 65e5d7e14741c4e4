package io.roundpack.store.replicated.raft;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.grpc.MethodDescriptor;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.RaftMessage;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Sends the messages of Ratis through the masters' own gRPC channels. They get the same port, authentication and TLS
 * as every other call and pass the {@link RecoveryGuard}. Ratis's own gRPC transport would also apply Java
 * deserialization to error replies (journal/master-recovery.md).
 */
public final class RaftTransport implements RaftServerRpc, ServerFactory {
    static final String PARAMETER_KEY = "roundpack.transport";

    /** Below the shortest election timeout, at which Ratis interrupts a request. */
    private static final Duration SLOW_VOTE_DURATION = Duration.ofMillis(600);

    private final Candidate candidate;
    private final Supplier<MemberView> members;
    private final RecoveryGuard guard;
    private final LogStorage storage;
    private final HostAndPort address;
    private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
    /** The term that each peer has stored for the last pre-vote that it granted. */
    private final Map<RaftPeerId, Long> preVoteTermByPeer = new ConcurrentHashMap<>();

    private final AtomicLong voteRequestCount = new AtomicLong();
    /** Whether a responsive master has been slow to answer a vote request since the last vote that arrived in time. */
    private volatile boolean areVotesSlow;

    /** This master, while it asks for votes. */
    interface Candidate {
        /** Fails once it leads or follows. Ratis answers no leader and no candidate until its own requests have ended. */
        void checkCandidate() throws IOException;

        /** Fails if Ratis has accepted entries that it may not have appended yet. */
        void checkNoPendingAppend() throws IOException;

        void extendElectionTimeout();

        /** Returns the indexes on each side of the last configuration in the log. */
        List<Set<Integer>> listVoterSets();
    }

    /** Ratis instantiates this class by name, and passes it the transport as a parameter. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(PARAMETER_KEY, RaftTransport.class);
        }
    }

    RaftTransport(
            HostAndPort address,
            Supplier<MemberView> members,
            RecoveryGuard guard,
            LogStorage storage,
            Candidate candidate) {
        this.members = members;
        this.candidate = candidate;
        this.storage = storage;
        this.address = address;
        this.guard = guard;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        voteRequestCount.incrementAndGet();
        guard.checkCandidacy(request);
        long highestTerm = members.get().peers().stream()
                .mapToLong(Peer::getVerifiedTerm)
                .max()
                .orElse(0);
        if (highestTerm > request.getCandidateTerm()) {
            // The rejection that Raft prescribes. A guard would fail the call, from which Ratis learns no term.
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder()
                            .setReplyId(request.getServerRequest().getReplyId()))
                    .setTerm(highestTerm)
                    .build();
        }
        if (request.getPreVote()) {
            storage.getVoteFile().checkNoPendingWrite();
        } else {
            checkPreVotes(request);
            candidate.checkNoPendingAppend();
            storage.recordTerm(request.getCandidateTerm());
        }
        RequestVoteReplyProto reply = callVoter(request);
        if (request.getPreVote() && reply.getServerReply().getSuccess()) {
            preVoteTermByPeer.put(
                    RaftPeerId.valueOf(request.getServerRequest().getReplyId()), request.getCandidateTerm() + 1);
            // Keeps this fsync out of the election's timeout. The interrupt at the pre-vote's timeout would fail it.
            FutureTask<Boolean> write = new FutureTask<>(() -> {
                storage.recordTerm(request.getCandidateTerm() + 1);
                return true;
            });
            new Thread(write, "term-writer").start();
            Waiting.awaitResult(write);
        }
        return reply;
    }

    /**
     * {@code PartialRecovery} relies on a majority storing each term before any master votes in it. Ratis holds a pre-vote
     * before each election, but its term can rise between the two.
     */
    private void checkPreVotes(RequestVoteRequestProto request) throws IOException {
        long term = request.getCandidateTerm();
        if (needsPreVotes() && !isReservedByMajority(request.getServerRequest(), term)) {
            throw new IOException("No majority has granted a pre-vote for term " + term);
        }
    }

    /**
     * Takes the place of the pre-vote, which Ratis skips when it hands over the leadership.
     *
     * @param preVote names this master and its present term
     */
    void reserveNextTerm(RequestVoteRequestProto preVote) throws IOException {
        if (!needsPreVotes()) {
            return;
        }
        long term = preVote.getCandidateTerm() + 1;
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        CompletableFuture<Boolean> majority = new CompletableFuture<>();
        for (Peer peer : members.get().peers()) {
            RaftPeerId peerId = RaftSettings.getPeerId(peer.getMasterIndex());
            RequestVoteRequestProto.Builder request = preVote.toBuilder();
            request.getServerRequestBuilder().setReplyId(peerId.toByteString());
            results.add(CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            var unused = peer.callRaft(
                                    ReplicationGrpc.getReserveTermMethod(),
                                    request.build().toByteArray(),
                                    () -> {});
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                        preVoteTermByPeer.put(peerId, term);
                        return isReservedByMajority(preVote.getServerRequest(), term) && majority.complete(true);
                    },
                    task -> new Thread(task, "term-reserver").start()));
        }
        var unused = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .whenComplete((result, error) -> majority.complete(false));
        storage.recordTerm(term);
        if (!Waiting.awaitResult(majority)) {
            throw new IOException("No majority has stored term " + term);
        }
    }

    private boolean needsPreVotes() {
        return candidate.listVoterSets().stream().anyMatch(voters -> new Quorum(voters.size()).allowsPartialRecovery());
    }

    private boolean isReservedByMajority(RaftRpcRequestProto ownRequest, long term) {
        Set<Integer> indexes =
                Sets.newHashSet(RaftSettings.parseIndex(RaftPeerId.valueOf(ownRequest.getRequestorId())));
        preVoteTermByPeer.forEach((peerId, storedTerm) -> {
            if (storedTerm == term) {
                indexes.add(RaftSettings.parseIndex(peerId));
            }
        });
        return candidate.listVoterSets().stream().allMatch(voters -> Quorum.includesMajority(indexes, voters));
    }

    /** Ratis discards a vote that arrives after the election timeout, so a slow reply of a responsive peer extends it. */
    private RequestVoteReplyProto callVoter(RequestVoteRequestProto request) throws IOException {
        Peer peer = getPeer(request.getServerRequest());
        Stopwatch stopwatch = Stopwatch.createStarted();
        boolean hasVote = false;
        try {
            RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(peer.callRaft(
                    ReplicationGrpc.getRequestVoteMethod(), request.toByteArray(), candidate::checkCandidate));
            hasVote = !request.getPreVote() && reply.getServerReply().getSuccess();
            return reply;
        } finally {
            if (stopwatch.elapsed().compareTo(SLOW_VOTE_DURATION) > 0 && peer.isResponsive()) {
                areVotesSlow = true;
            } else if (hasVote) {
                areVotesSlow = false;
            }
            if (areVotesSlow && request.getPreVote()) {
                candidate.extendElectionTimeout();
            }
        }
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        Peer peer = getPeer(request.getServerRequest());
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(callFollower(
                peer, ReplicationGrpc.getAppendEntriesMethod(), request.toByteArray(), request.getLeaderTerm()));
        guard.checkAppendReply(request, reply);
        FollowerInfo follower = getAppender(peer).getFollower();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower has lost entries, which Ratis would not resend. Only this setter can lower a match index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        // A follower would adopt and write the members with each chunk, before it has the snapshot.
        InstallSnapshotRequestProto sentRequest = request.getSnapshotChunk().getDone()
                ? request
                : request.toBuilder().clearLastRaftConfigurationLogEntryProto().build();
        try {
            return InstallSnapshotReplyProto.parseFrom(callFollower(
                    getPeer(request.getServerRequest()),
                    ReplicationGrpc.getInstallSnapshotMethod(),
                    sentRequest.toByteArray(),
                    request.getLeaderTerm()));
        } catch (IOException e) {
            // Ratis repeats a failed snapshot without any delay.
            Waiting.sleepBeforeRetry(/* failureCount= */ Integer.MAX_VALUE);
            throw e;
        }
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        guard.checkOpen();
        return StartLeaderElectionReplyProto.parseFrom(getPeer(request.getServerRequest())
                .callRaft(ReplicationGrpc.getStartLeaderElectionMethod(), request.toByteArray(), () -> {}));
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        LogAppender appender = LogAppender.newLogAppenderDefault(server, state, follower);
        // Those of an earlier term would fail a step-down, and may be for masters that are no members now.
        appenders.values().removeIf(other -> !other.getLeaderState().equals(state));
        appenders.put(follower.getId(), appender);
        return appender;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(address.getHost(), address.getPort());
    }

    // The replica owns the channels and reconnects them, and its host owns the server.

    @Override
    public void start() {}

    @Override
    public void close() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    private byte[] callFollower(Peer peer, MethodDescriptor<RaftMessage, RaftMessage> method, byte[] request, long term)
            throws IOException {
        LogAppender appender = getAppender(peer);
        try {
            guard.checkOpen();
            return peer.callRaft(method, request, () -> extendLeadership(peer, term));
        } catch (IOException e) {
            // Ratis applies the timeout of a readmission only on this event, or when the leader is idle.
            if (appender.getLeaderState().isFollowerBootstrapping(appender.getFollower())) {
                appender.getLeaderState().onFollowerSuccessAppendEntries(appender.getFollower());
            }
            throw e;
        }
    }

    /**
     * Ratis sends no heartbeat while it waits for a follower's disk, and steps down if no majority has replied for an
     * election timeout. A follower that answers probes in this term counts as one that has replied.
     */
    private void extendLeadership(Peer peer, long term) {
        if (peer.findRecentReply()
                .filter(reply -> Peer.acceptsTerm(reply, term))
                .isPresent()) {
            recordReply(peer);
        }
    }

    /** Restarts the timeout after which this leader considers {@code peer} lost. */
    public void recordReply(Peer peer) {
        LogAppender appender = appenders.get(RaftSettings.getPeerId(peer.getMasterIndex()));
        if (appender != null) {
            appender.getFollower().updateLastRpcResponseTime();
        }
    }

    /** Makes a leader of a lower term a follower in {@code term}. */
    void stepDown(long term) {
        // Ratis ignores the term of a master that is being readmitted, but not that of another follower.
        appenders.values().forEach(appender -> appender.getLeaderState().onFollowerTerm(appender.getFollower(), term));
    }

    /** Also counts the requests that the guard has refused to send. */
    long getVoteRequestCount() {
        return voteRequestCount.get();
    }

    /** Returns whether a follower has acknowledged this leader's entry at {@code index}. */
    boolean isAcknowledged(long index) {
        return appenders.values().stream()
                .anyMatch(appender ->
                        appender.isRunning() && appender.getFollower().getMatchIndex() >= index);
    }

    long getMatchIndex(Peer peer) {
        LogAppender appender = appenders.get(RaftSettings.getPeerId(peer.getMasterIndex()));
        return appender == null
                ? RaftLog.INVALID_LOG_INDEX
                : appender.getFollower().getMatchIndex();
    }

    boolean hasRunningAppender(Peer peer) {
        LogAppender appender = appenders.get(RaftSettings.getPeerId(peer.getMasterIndex()));
        return appender != null && appender.isRunning();
    }

    private LogAppender getAppender(Peer peer) throws IOException {
        return Optional.ofNullable(appenders.get(RaftSettings.getPeerId(peer.getMasterIndex())))
                .orElseThrow(() ->
                        new IOException("The term in which this master has replicated to " + peer + " has ended"));
    }

    /** A log that lags can have a configuration with a removed member. */
    private Peer getPeer(RaftRpcRequestProto request) throws IOException {
        RaftPeerId peerId = RaftPeerId.valueOf(request.getReplyId());
        return members.get()
                .findPeer(RaftSettings.parseIndex(peerId))
                .orElseThrow(() -> new IOException(peerId + " is no member"));
    }
}
