package io.roundpack.store.replicated.raft;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.catalog.CatalogState;
import io.roundpack.store.replicated.catalog.CatalogStateMachine;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.disk.FileSyncer;
import io.roundpack.store.replicated.disk.LogLoadChecks;
import io.roundpack.store.replicated.disk.LogScrubber;
import io.roundpack.store.replicated.disk.LogStorage;
import io.roundpack.store.replicated.membership.MasterExclusion;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.EntryId;
import io.roundpack.store.replicated.proto.LogHistory;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.recovery.BoundsFinder;
import io.roundpack.store.replicated.recovery.RecoveryGuard;
import io.roundpack.store.replicated.recovery.TermHistory;
import io.roundpack.store.replicated.recovery.TermRecorder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** One lifetime of this master's Ratis server. After a storage failure the replica closes it and starts another. */
public final class RaftNode implements Closeable {
    private static final RaftPeerId NO_LEADER_ID = RaftPeerId.valueOf("no-leader");

    private final int masterIndex;
    private final long generation;
    private final Supplier<MemberView> members;
    private final RecoveryGuard guard;
    private final BoundsFinder boundsFinder;
    private final boolean hasReplacedDisk;
    private final boolean mayCreateCluster;
    private final LogStorage storage;
    private final LogScrubber scrubber;
    private final TermRecorder termRecorder;
    private final CatalogStateMachine stateMachine;
    private final RaftTransport transport;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisInternals internals;
    private final EntryReceiver entryReceiver;
    private final SnapshotReceiver snapshotReceiver;
    private final LocalRaftClient client;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final Object snapshotTransferLock = new Object();
    private final Object electionPauseLock = new Object();
    /**
     * Passes the requests of leaders to Ratis one at a time, in the order of their arrival.
     */
    private final Lock leaderRequestLock = new ReentrantLock(/* fair= */ true);

    /** The configuration that this leader is proposing. */
    private volatile Set<Integer> proposedVoters = Set.of();
    /** Written under {@code electionPauseLock}. */
    private volatile boolean hasPausedElections;

    private volatile OptionalLong startNanos = OptionalLong.empty();

    private final class LocalCandidate implements RaftTransport.Candidate {
        @Override
        public void checkCandidate() throws IOException {
            if (!isCandidate()) {
                throw new IOException("This master is no longer a candidate");
            }
        }

        @Override
        public void checkNoPendingAppend() throws IOException {
            if (!Uninterruptibles.tryLockUninterruptibly(leaderRequestLock, Waiting.CHECK_INTERVAL)) {
                throw new IOException("A request of an earlier leader can still change this master's log");
            }
            leaderRequestLock.unlock();
        }

        @Override
        public void extendElectionTimeout() {
            internals.extendElectionTimeout();
        }

        @Override
        public List<Set<Integer>> listVoterSets() {
            return getVoters().listSides();
        }
    }

    /**
     * Loads the log and starts the server.
     *
     * @param isUnconfirmed the result of {@code MemberBinding.isUnconfirmed}
     */
    RaftNode(
            ReplicaOptions options,
            DataDirectory directory,
            boolean isUnconfirmed,
            FileSyncer syncer,
            Supplier<MemberView> members,
            int snapshotInterval)
            throws IOException {
        this.members = members;
        MemberView view = members.get();
        masterIndex = view.ownIndex();
        generation = view.generation();
        guard = new RecoveryGuard(
                () -> members.get().getQuorum(),
                /* trustDisk= */ view.isMember() && view.peers().isEmpty());
        mayCreateCluster = options.startMode() == StartMode.CREATE && !directory.holdsPacks();
        storage = new LogStorage(directory, syncer, members);
        TermIndex lastStoredEntry;
        long storedTerm;
        long storedMembersIndex;
        try {
            lastStoredEntry = storage.beginLoad();
            storedTerm = storage.getVoteFile().readTerm();
            storedMembersIndex = storage.readMembersIndex();
        } catch (IOException e) {
            throw LogLoadChecks.createLoadFailure(directory, e);
        }
        termRecorder = new TermRecorder(storage);
        stateMachine = new CatalogStateMachine(storage, termRecorder, snapshotInterval, this::recordFailure);
        Parameters parameters = new Parameters();
        transport = new RaftTransport(options.address(), members, guard, storage, new LocalCandidate());
        parameters.put(RaftTransport.PARAMETER_KEY, transport, RaftTransport.class);
        Path raftDirectory = directory.getRaftDirectory();
        AtomicFiles.createDirectories(raftDirectory);
        server = RaftServer.newBuilder()
                .setServerId(RaftSettings.getPeerId(masterIndex))
                .setGroup(RaftSettings.createInitialGroup(view))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .setProperties(RaftSettings.createProperties(raftDirectory, view.isAlone(), snapshotInterval))
                .setParameters(parameters)
                .build();
        TermIndex appliedEntry = storage.getAppliedEntry();
        try {
            division = server.getDivision(RaftSettings.GROUP_ID);
            if (view.list().getVersion() > 0 && !view.isAlone()) {
                RatisInternals.pauseElections(division);
                hasPausedElections = true;
            }
            server.start();
            internals = new RatisInternals(division);
            RaftLog log = division.getRaftLog();
            LogLoadChecks.checkFilesAreLoaded(division, lastStoredEntry, storedTerm, storedMembersIndex);
            LogLoadChecks.checkLogIsComplete(log, appliedEntry);
            storage.recordTerm(division.getInfo().getCurrentTerm());
            if (!view.peers().isEmpty()) {
                termRecorder.recordLoadedLog(readEntries(log, log.getNextIndex() - 1), log.getSnapshotIndex());
            }
            storage.commitLoad();
        } catch (IOException | RuntimeException e) {
            server.close();
            storage.rollBackLoad();
            throw LogLoadChecks.createLoadFailure(directory, e);
        }
        entryReceiver = new EntryReceiver(division, this::checkNoFailure, this::recordFailure);
        snapshotReceiver =
                new SnapshotReceiver(division, stateMachine, storage, this::checkNoFailure, this::recordFailure);
        client = new LocalRaftClient(server, internals);
        scrubber = new LogScrubber(storage, stateMachine, division.getRaftLog(), snapshotTransferLock);
        hasReplacedDisk = isUnconfirmed || getLastEntry().getIndex() < 0;
        boundsFinder = new BoundsFinder(this, guard, members);
    }

    /** Must follow the publication of this node, after which every probe carries its {@link #getTermHistory}. */
    void recordStart() {
        startNanos = OptionalLong.of(System.nanoTime());
    }

    /** A probe from before this node's start says nothing about its disk. */
    public Optional<Peer.Probe> findProbeSinceStart(Peer peer) {
        return peer.getLastProbe().filter(probe -> probe.sentNanos() - startNanos.orElse(probe.sentNanos()) > 0);
    }

    /** Returns the {@link MemberView#generation} for which this node has started. */
    public long getGeneration() {
        return generation;
    }

    public TermHistory getTermHistory() {
        return termRecorder.getHistory();
    }

    public RaftTransport getTransport() {
        return transport;
    }

    public LocalRaftClient getClient() {
        return client;
    }

    public BoundsFinder getBoundsFinder() {
        return boundsFinder;
    }

    public int getMasterIndex() {
        return masterIndex;
    }

    public RecoveryGuard getGuard() {
        return guard;
    }

    public LogScrubber getScrubber() {
        return scrubber;
    }

    long getCurrentTerm() {
        return division.getInfo().getCurrentTerm();
    }

    public CatalogState getState() {
        return stateMachine.getState();
    }

    public TermIndex getLastApplied() {
        return stateMachine.getLastAppliedTermIndex();
    }

    long getCommitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    /** Returns the index of the first entry that is not yet durable. */
    Optional<Long> findUnflushedIndex() {
        RaftLog log = division.getRaftLog();
        return Optional.of(log.getFlushIndex() + 1).filter(index -> index < log.getNextIndex());
    }

    long getDirectorySyncCount() {
        return storage.getDirectorySyncCount();
    }

    boolean isTakingSnapshot() {
        return stateMachine.isTakingSnapshot();
    }

    public void evictLogCache() {
        internals.evictLogCache();
    }

    boolean hasPausedElections() {
        return hasPausedElections;
    }

    public RaftVoters getVoters() {
        return RaftVoters.readVoters(division);
    }

    boolean isCandidate() {
        return division.getInfo().isCandidate();
    }

    /** Returns whether Ratis has elected this master, which may not have caught up. */
    public boolean isElected() {
        return RaftSettings.getPeerId(masterIndex).equals(division.getInfo().getLeaderId());
    }

    /** Returns whether Ratis has elected this master and applied every entry of earlier terms. */
    public boolean isLeaderReady() {
        return division.getInfo().isLeaderReady();
    }

    /** Returns the term if this master leads, has caught up, and has applied every entry of earlier terms. */
    public OptionalLong findLeaderTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        boolean leading = guard.isCaughtUp() && info.isLeaderReady() && info.getCurrentTerm() == term;
        return leading
                        && generation == members.get().generation()
                        && findFailure().isEmpty()
                ? OptionalLong.of(term)
                : OptionalLong.empty();
    }

    public void checkLeadership() throws NotLeaderException {
        if (findLeaderTerm().isEmpty()) {
            throw new NotLeaderException("This master is not the leader");
        }
    }

    /** Also waits for a step-down that Ratis has already decided on, which holds this lock. */
    public boolean isStillLeading() {
        synchronized (division) {
            return findLeaderTerm().isPresent();
        }
    }

    public LogState describeLog() {
        // Read first: a master that has caught up vouches for the term and the last entry that it reports.
        LogState.Builder log = LogState.newBuilder().setCaughtUp(guard.isCaughtUp());
        // Read before the last entry, which then covers every commit that preceded this configuration.
        RaftVoters voters = getVoters();
        MasterExclusion.findExcludedIndex(members.get(), voters).ifPresent(log::setExcludedIndex);
        log.setChangingMembers(!voters.previous().isEmpty() || voters.isProvisional());
        // Read before the last entry, which then covers every acknowledgement below the fence.
        long fenceTerm = guard.getFenceTerm();
        OptionalLong leaderTerm = findLeaderTerm();
        TermIndex lastEntry = getLastEntry();
        if (leaderTerm.equals(findLeaderTerm())) {
            leaderTerm.ifPresent(log::setLeaderTerm);
        }
        OptionalLong termBound = guard.findTermBound();
        return log.setTerm(Longs.max(division.getInfo().getCurrentTerm(), termBound.orElse(0), fenceTerm))
                .setRecordedTerm(storage.getVoteFile().getRecordedTerm())
                .setFenceTerm(fenceTerm)
                .setReplacedDisk(hasReplacedDisk)
                .setTermVerified(termBound.isPresent())
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .setLeader(findLeaderTerm().isPresent())
                .setMayCreateCluster(mayCreateCluster)
                .setDamaged(scrubber.findDamage().isPresent())
                .build();
    }

    /**
     * Ratis starts no election timer on a master whose log ends within its readmission, until a leader has called it. If
     * that log is the newest, no other can win. It grants no vote either, which the others may need although its log precedes
     * its addition. So this master sends itself an empty heartbeat.
     */
    void enableElections() throws IOException {
        updateElectionPause();
        if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
                && (isCurrentMember(server.getId()) || hasPausedElections)
                && guard.findTermBound().isPresent()
                && boundsFinder.listRepliesSinceStart().stream()
                        .noneMatch(reply -> reply.getLog().getLeader())) {
            RaftPeerId leaderId = Objects.requireNonNullElse(division.getInfo().getLeaderId(), NO_LEADER_ID);
            server.appendEntries(AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRequestorId(leaderId.toByteString())
                            .setReplyId(server.getId().toByteString())
                            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftSettings.GROUP_ID)))
                    .setLeaderTerm(getCurrentTerm())
                    .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                    .build());
            internals.forgetLeader(NO_LEADER_ID);
        }
    }

    /**
     * Ratis elects a master whose log ends in a configuration of only itself without any message that the guard could refuse.
     * After a change of the members, an old log or one that is being restored can end there. If it lacks this master, Ratis
     * would stop instead.
     */
    private void updateElectionPause() {
        synchronized (electionPauseLock) {
            boolean mustPause = members.get().list().getVersion() > 0
                    && !(guard.coversBounds(getLastEntry()) && isCurrentMember(server.getId()));
            if (mustPause && !hasPausedElections) {
                RatisInternals.pauseElections(division);
            } else if (!mustPause && hasPausedElections) {
                internals.resumeElections();
            }
            hasPausedElections = mustPause;
        }
    }

    public LogHistory readHistory() throws IOException {
        TermIndex lastEntry = getLastEntry();
        LogHistory.Builder history =
                LogHistory.newBuilder().setLastEntryTerm(lastEntry.getTerm()).setLastEntryIndex(lastEntry.getIndex());
        for (LogEntryProto entry : readEntries(division.getRaftLog(), lastEntry.getIndex())) {
            StateMachineLogEntryProto content = entry.getStateMachineLogEntry();
            history.putEntryByIndex(
                    entry.getIndex(),
                    EntryId.newBuilder()
                            .setTerm(entry.getTerm())
                            .setWriterId(
                                    ByteString.copyFrom(content.getClientId().toByteArray()))
                            .build());
            history.addAllRunIds(CatalogState.listCreatedRunIds(
                    Command.parseFrom(content.getLogData().toByteArray())));
        }
        return history.addAllRunIds(getState().listKnownRunIds())
                .setTerm(getCurrentTerm())
                .build();
    }

    /** Returns the retained packs and those of the entries that are not yet applied, once no append is pending. */
    public Set<PackKey> listPacksOfLog() throws IOException, InterruptedException {
        leaderRequestLock.lockInterruptibly();
        leaderRequestLock.unlock();
        Set<PackKey> packs = new HashSet<>();
        // The state is read last, so that it holds every entry that is applied or purged meanwhile.
        long appliedIndex = getLastApplied().getIndex();
        for (LogEntryProto entry :
                readEntries(division.getRaftLog(), getLastEntry().getIndex())) {
            if (entry.getIndex() > appliedIndex) {
                packs.addAll(CatalogState.listNamedPacks(Command.parseFrom(
                        entry.getStateMachineLogEntry().getLogData().toByteArray())));
            }
        }
        packs.addAll(getState().listRetainedPacks());
        return packs;
    }

    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        admitLeader(request.getServerRequest(), request.getLeaderTerm());
        AppendEntriesReplyProto reply;
        leaderRequestLock.lock();
        try {
            reply = entryReceiver.appendEntries(request);
        } finally {
            leaderRequestLock.unlock();
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            request.getEntriesList().forEach(termRecorder::recordWriter);
            // Ratis can grant a vote between its own check of the term and the append.
            checkLeaderTerm(request.getLeaderTerm());
        }
        guard.checkAppendReply(request, reply);
        return reply;
    }

    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        checkReceiver(request.getServerRequest());
        guard.checkVote(request);
        if (request.getPreVote()) {
            storage.getVoteFile().checkNoPendingWrite();
        } else {
            recordTerm(request.getCandidateTerm());
        }
        RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        RequestVoteReplyProto reply =
                server.requestVote(isCurrentMember(candidateId) ? request : delegateVote(request));
        if (reply.getServerReply().getSuccess()) {
            guard.reserveVote(request);
        }
        if (request.getPreVote() && reply.getServerReply().getSuccess()) {
            // Unlike the election that follows, a pre-vote that times out is repeated for the same term.
            recordTerm(request.getCandidateTerm() + 1);
        }
        // Ratis ignores the vote of an empty log, without which two members could never replace a lost disk. The guard
        // has made the stricter check.
        return reply.toBuilder().clearLastEntry().build();
    }

    /** Stores the term for which the sender of {@code preVote} is about to stand, as a granted pre-vote does. */
    public void reserveTerm(RequestVoteRequestProto preVote) throws IOException {
        checkReceiver(preVote.getServerRequest());
        guard.checkOpen();
        recordTerm(preVote.getCandidateTerm() + 1);
    }

    /** Stands for election at once, at the request of the leader. */
    public StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        long leaderTerm = request.getLeaderLastEntry().getTerm();
        admitLeader(request.getServerRequest(), leaderTerm);
        checkLeaderTerm(leaderTerm);
        if (!guard.isCaughtUp() || hasPausedElections) {
            throw new IOException("This master has not caught up");
        }
        transport.reserveNextTerm(RequestVoteRequestProto.newBuilder()
                .setServerRequest(request.getServerRequest().toBuilder()
                        .setRequestorId(server.getId().toByteString()))
                .setCandidateTerm(leaderTerm)
                .build());
        return server.startLeaderElection(request);
    }

    private void admitLeader(RaftRpcRequestProto request, long leaderTerm) throws IOException {
        checkReceiver(request);
        guard.checkLeader(leaderTerm);
        recordTerm(leaderTerm);
        if (!guard.isCaughtUp()) {
            updateElectionPause();
        }
    }

    /** A sender with an old list may take this master for a removed member that had its address. */
    private void checkReceiver(RaftRpcRequestProto request) throws IOException {
        if (!request.getReplyId().equals(server.getId().toByteString())) {
            throw new IOException("This master is " + server.getId() + ", not "
                    + request.getReplyId().toStringUtf8());
        }
    }

    /**
     * Ratis refuses every vote for a candidate outside its configuration, although one with a newer log may have been
     * readmitted. So Ratis is asked to vote for this master, in a term in which this master is no candidate. If the log
     * precedes this master's addition, another member stands in. The guard allows no second vote in that term.
     */
    private RequestVoteRequestProto delegateVote(RequestVoteRequestProto request) throws IOException {
        if (TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(getLastEntry()) <= 0
                || (!request.getPreVote() && request.getCandidateTerm() <= getCurrentTerm())) {
            throw new IOException(
                    request.getServerRequest().getRequestorId().toStringUtf8() + " is excluded from the quorum");
        }
        guard.reserveVote(request);
        Set<Integer> voters = getVoters().current();
        int proxyIndex = voters.contains(masterIndex) ? masterIndex : Collections.min(voters);
        return request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder()
                        .setRequestorId(RaftSettings.getPeerId(proxyIndex).toByteString()))
                .build();
    }

    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        admitLeader(request.getServerRequest(), request.getLeaderTerm());
        leaderRequestLock.lock();
        try {
            synchronized (snapshotTransferLock) {
                // Ratis would reject the snapshot, but replace the members by those in the request.
                checkLeaderTerm(request.getLeaderTerm());
                return snapshotReceiver.installSnapshotChunk(request);
            }
        } finally {
            internals.clearPendingRequestCount();
            leaderRequestLock.unlock();
        }
    }

    /** Ratis holds this lock from comparing a candidate's log until it has raised its term. */
    private void checkLeaderTerm(long leaderTerm) throws IOException {
        synchronized (division) {
            if (leaderTerm < getCurrentTerm()) {
                throw new IOException("The leader of term " + leaderTerm + " has been replaced");
            }
        }
    }

    public void recordTerm(long term) throws IOException {
        try {
            storage.recordTerm(term);
        } catch (IOException e) {
            recordFailure(e);
            throw e;
        }
    }

    /** Returns whether this leader sends {@code peer} no entries, although it is a member or is being readmitted. */
    boolean lacksAppender(Peer peer) {
        return Sets.union(proposedVoters, getVoters().getAllVoters()).contains(peer.getMasterIndex())
                && !transport.hasRunningAppender(peer);
    }

    /**
     * Returns once the configuration of {@code voters} is committed. Fails if this master
     * stops leading, or if a new member has not replied for three election timeouts.
     */
    public void setVoters(Set<Integer> voters, boolean provisional) throws IOException {
        proposedVoters = voters;
        try {
            client.setVoters(voters, provisional, this::checkLeadership);
        } finally {
            proposedVoters = Set.of();
        }
    }

    /** Marks the storage as unusable, which ends this node and lets a healthy master lead. */
    public void recordFailure(Throwable cause) {
        failure.compareAndSet(null, cause);
    }

    Optional<String> findFailure() {
        Throwable cause = failure.get();
        if (cause != null) {
            return Optional.of(cause.toString());
        }
        return division.getInfo().isAlive() && !internals.hasLogWriterExited()
                ? Optional.empty()
                : Optional.of("Ratis has stopped");
    }

    /** Ratis stops if an election is due while the log excludes this master, as that of a readmission does for a while. */
    boolean hasStoppedForExclusion() {
        return failure.get() == null
                && !division.getInfo().isAlive()
                && division.getRaftConf().getPeer(server.getId()) == null;
    }

    /**
     * Waits for as long as a write to the log is stalled. After 3 s {@link #close} would free that write's buffer and
     * release the files.
     */
    void stopLogWriter() throws IOException {
        Waiting.awaitResult(internals.stopLogWriter());
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void checkNoFailure() throws IOException {
        Optional<String> description = findFailure();
        if (description.isPresent()) {
            throw new IOException("The log has failed: " + description.get());
        }
    }

    /** A joint configuration counts by its new side. */
    private boolean isCurrentMember(RaftPeerId id) {
        return division.getRaftConf().getCurrentPeers().stream()
                .anyMatch(member -> member.getId().equals(id));
    }

    TermIndex getLastEntry() {
        TermIndex lastEntry =
                Objects.requireNonNullElse(division.getRaftLog().getLastEntryTermIndex(), RecoveryGuard.EMPTY_LOG);
        // The log is empty after a snapshot has replaced it.
        return Comparators.max(lastEntry, getLastApplied());
    }

    private static List<LogEntryProto> readEntries(RaftLog log, long lastIndex) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (long index = log.getStartIndex(); index >= 0 && index <= lastIndex; index++) {
            LogEntryProto entry = log.get(index);
            // A snapshot may have replaced it meanwhile.
            if (entry != null) {
                entries.add(entry);
            }
        }
        return entries;
    }
}
