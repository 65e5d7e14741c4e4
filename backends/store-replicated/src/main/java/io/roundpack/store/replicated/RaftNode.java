package io.roundpack.store.replicated;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.WriteRejectedException.Reason;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.CommandResult;
import io.roundpack.store.replicated.proto.LogState;
import io.roundpack.store.replicated.proto.RunHeader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;

/** One lifetime of this master's Ratis server. After a storage failure the replica closes it and starts another. */
final class RaftNode implements Closeable {
    private static final long WRITE_TIMEOUT_SECONDS = 15;

    private final RecoveryGuard guard;
    private final boolean mayCreateCluster;
    private final CatalogStateMachine stateMachine = new CatalogStateMachine(this::recordFailure);
    private final RaftServer server;
    private final RaftServer.Division division;
    private final long startNanos = System.nanoTime();
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callCount = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    /** Loads the log and starts the server. */
    RaftNode(ReplicaOptions options, DataDirectory directory, List<Peer> peers, int snapshotInterval)
            throws IOException {
        guard = new RecoveryGuard(peers.isEmpty() || options.startMode() == StartMode.TRUST_DISK);
        mayCreateCluster = options.startMode() == StartMode.CREATE
                && directory.listRunNumbers().isEmpty();
        Parameters parameters = new Parameters();
        HostAndPort address = options.masterAddresses().get(options.masterIndex());
        parameters.put(RaftTransport.PARAMETER_KEY, new RaftTransport(address, peers, guard), RaftTransport.class);
        Path raftDirectory = directory.getRaftDirectory();
        AtomicFiles.createDirectories(raftDirectory);
        server = RaftServer.newBuilder()
                .setServerId(RaftSettings.getPeerId(options.masterIndex()))
                .setGroup(RaftSettings.createGroup(options.getMasterCount()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .setProperties(RaftSettings.createProperties(raftDirectory, options.getMasterCount(), snapshotInterval))
                .setParameters(parameters)
                .build();
        try {
            server.start();
            division = server.getDivision(RaftSettings.GROUP_ID);
            checkLogIsComplete(
                    division.getRaftLog(), directory.readAppliedEntry().orElse(RecoveryGuard.EMPTY_LOG));
        } catch (IOException | RuntimeException e) {
            server.close();
            throw new IOException("Cannot load the log in " + raftDirectory + ": " + Throwables.getRootCause(e), e);
        }
    }

    RaftServer getServer() {
        return server;
    }

    RecoveryGuard getGuard() {
        return guard;
    }

    CatalogState getState() {
        return stateMachine.getState();
    }

    TermIndex getLastApplied() {
        return stateMachine.getLastAppliedTermIndex();
    }

    boolean isLedBy(int masterIndex) {
        return RaftSettings.getPeerId(masterIndex).equals(division.getInfo().getLeaderId());
    }

    /** Returns the term if this master leads, has caught up, and has applied every entry of earlier terms. */
    OptionalLong findLeaderTerm() {
        DivisionInfo info = division.getInfo();
        long term = info.getCurrentTerm();
        boolean leading = guard.isCaughtUp() && info.isLeaderReady() && info.getCurrentTerm() == term;
        return leading && findFailure().isEmpty() ? OptionalLong.of(term) : OptionalLong.empty();
    }

    LogState describeLog() {
        TermIndex lastEntry =
                Objects.requireNonNullElse(division.getRaftLog().getLastEntryTermIndex(), RecoveryGuard.EMPTY_LOG);
        // The log is empty after a snapshot has replaced it.
        lastEntry = Comparators.max(lastEntry, getLastApplied());
        OptionalLong termBound = guard.findTermBound();
        return LogState.newBuilder()
                .setTerm(Math.max(division.getInfo().getCurrentTerm(), termBound.orElse(0)))
                .setTermVerified(termBound.isPresent())
                .setLastEntryTerm(lastEntry.getTerm())
                .setLastEntryIndex(lastEntry.getIndex())
                .setCaughtUp(guard.isCaughtUp())
                .setLeader(findLeaderTerm().isPresent())
                .setMayCreateCluster(mayCreateCluster)
                .build();
    }

    /** Passes the latest probes to the guard. Those from before this node's start say nothing about its disk. */
    void observePeers(List<Peer> peers) {
        List<LogState> logs = peers.stream()
                .flatMap(peer -> peer.getLastProbe().stream())
                .filter(probe ->
                        probe.sentNanos() - startNanos > 0 && probe.reply().hasLog())
                .map(probe -> probe.reply().getLog())
                .collect(Collectors.toCollection(ArrayList::new));
        guard.observeResponsivePeers(peers.stream()
                .filter(Peer::isResponsive)
                .flatMap(peer -> peer.getLastProbe().stream())
                .map(probe -> probe.reply().getLog())
                .toList());
        if (logs.size() == 2) {
            logs.add(describeLog());
            guard.observeLogs(logs);
        }
    }

    /** Returns once {@code command} is on a majority of the masters and applied here. */
    RunHeader submitCommand(Command command) throws IOException {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(RaftSettings.GROUP_ID)
                .setCallId(callCount.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(CatalogStateMachine.encodeMessage(command))
                .build();
        long firstUnusedIndex = division.getRaftLog().getNextIndex();
        RaftClientReply reply;
        try {
            reply = server.submitClientRequestAsync(request).get(WRITE_TIMEOUT_SECONDS, SECONDS);
            if (!reply.isSuccess()) {
                throw new ExecutionException(reply.getException());
            }
        } catch (ExecutionException | TimeoutException | RejectedExecutionException e) {
            if (e instanceof TimeoutException && division.getRaftLog().getFlushIndex() < firstUnusedIndex) {
                recordFailure(new IOException("A write to the log took over " + WRITE_TIMEOUT_SECONDS + " s"));
            }
            throw new NotLeaderException(
                    "The masters did not confirm " + command.getOperationCase() + ": " + Throwables.getRootCause(e));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while replicating " + command.getOperationCase());
        }
        CommandResult result =
                CommandResult.parseFrom(reply.getMessage().getContent().toByteArray());
        if (!result.getRejectionReason().isEmpty()) {
            throw new WriteRejectedException(Reason.valueOf(result.getRejectionReason()), result.getRejectionMessage());
        }
        return result.getRun();
    }

    /** Marks the storage as unusable, which ends this node and lets a healthy master lead. */
    void recordFailure(Throwable cause) {
        failure.compareAndSet(null, cause);
    }

    Optional<String> findFailure() {
        Throwable cause = failure.get();
        if (cause != null) {
            return Optional.of(cause.toString());
        }
        return division.getInfo().isAlive() ? Optional.empty() : Optional.of("Ratis has stopped");
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    /** Ratis itself starts from a log whose snapshot or last entries are missing. */
    private static void checkLogIsComplete(RaftLog log, TermIndex appliedEntry) throws IOException {
        if (log.getStartIndex() > log.getSnapshotIndex() + 1) {
            throw new IOException("The snapshot before entry " + log.getStartIndex() + " is missing");
        }
        if (appliedEntry.getIndex() > log.getSnapshotIndex() && !log.contains(appliedEntry)) {
            throw new IOException("The log is truncated: it lacks the applied entry " + appliedEntry);
        }
    }
}
