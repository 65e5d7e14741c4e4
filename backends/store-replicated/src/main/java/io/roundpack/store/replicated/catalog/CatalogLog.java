package io.roundpack.store.replicated.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.concurrent.Batcher;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.raft.Leadership;
import io.roundpack.store.replicated.raft.RaftNode;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.store.replicated.raft.RaftSupervisor;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The leader's access to the catalog. Concurrent commands share one log entry, and concurrent reads one round trip.
 * A call waits until it succeeds or the leadership ends.
 */
public final class CatalogLog {
    private static final int MAX_BATCH_BYTES = RaftSettings.MAX_ENTRY_BYTES / 2;
    private static final long HEDGE_MILLIS = 20;
    private static final int RUN_COUNTER_BITS = 32;

    private final RaftSupervisor supervisor;
    private final Members members;
    private final Batcher<Command, CatalogState.Outcome> commands;
    private final Batcher<Leadership, Boolean> confirmations;

    /** The peers in the order in which they are asked to confirm a term. Used by the thread of {@code confirmations}. */
    private final Set<Peer> orderedPeers = new LinkedHashSet<>();

    // Guarded by this.
    private final SortedSet<Long> pendingRunNumbers = new TreeSet<>();
    private long nextRunNumber;

    public CatalogLog(RaftSupervisor supervisor, Members members, Executor executor) {
        this.supervisor = supervisor;
        this.members = members;
        commands = new Batcher<>("log-writer", MAX_BATCH_BYTES, Long.MAX_VALUE, executor, this::appendBatch);
        confirmations = new Batcher<>("read-confirmer", MAX_BATCH_BYTES, Long.MAX_VALUE, executor, this::confirmTerms);
    }

    public Leadership getLeadership() throws NotLeaderException {
        return supervisor.getLeadership();
    }

    /** Returns the run after {@code command}, once that is on a majority of the masters and applied here. */
    @CanIgnoreReturnValue
    public RunHeader submitCommand(Command command) throws IOException {
        return getLeadership()
                .awaitResult(commands.submitRequest(command, command.getSerializedSize()))
                .getRun();
    }

    /**
     * Returns the state after confirming that no later term has a leader, which makes a read linearizable. Ratis's own
     * read index skips that confirmation while the commit index is unchanged (journal/master-recovery.md).
     */
    public CatalogState readCurrentState() throws IOException {
        Leadership leader = getLeadership();
        for (int failureCount = 0;
                !members.get().isAlone() && !leader.awaitResult(confirmations.submitRequest(leader, 0));
                failureCount++) {
            Waiting.sleepBeforeRetry(failureCount);
            leader.checkCurrent();
        }
        return leader.getState();
    }

    /**
     * Returns a number that no run has had. Its high bits are the term, so it needs no log entry. The masters keep
     * packs of that number until {@link #releaseRunNumber}, and then only if the run has been created.
     */
    synchronized long allocateRunNumber(Leadership leader) {
        long runNumber = advanceRunNumber(leader);
        pendingRunNumbers.add(runNumber);
        nextRunNumber++;
        return runNumber;
    }

    synchronized void releaseRunNumber(long runNumber) {
        pendingRunNumbers.remove(runNumber);
    }

    private synchronized long computeRunNumberFloor(Leadership leader) {
        return pendingRunNumbers.isEmpty() ? advanceRunNumber(leader) : pendingRunNumbers.first();
    }

    private long advanceRunNumber(Leadership leader) {
        long firstOfTerm =
                Math.max(leader.term() << RUN_COUNTER_BITS, leader.getState().getUnusedRunNumber());
        nextRunNumber = Math.max(nextRunNumber, firstOfTerm);
        return nextRunNumber;
    }

    private List<CatalogState.Outcome> appendBatch(List<Command> batch) throws IOException {
        Leadership leader = getLeadership();
        Command entry = Command.newBuilder()
                .setBatch(Command.Batch.newBuilder()
                        .addAllCommands(batch)
                        .setRunNumberFloor(computeRunNumberFloor(leader)))
                .build();
        return leader.node().getClient().appendEntry(entry, leader::checkCurrent);
    }

    /** The probes leave after each of the reads began. Further peers are asked only if one is slow or refuses. */
    private List<Boolean> confirmTerms(List<Leadership> reads) throws IOException {
        long term = reads.stream().mapToLong(Leadership::term).min().orElseThrow();
        RaftNode node = reads.get(reads.size() - 1).node();
        MemberView view = members.get();
        orderedPeers.retainAll(view.peers());
        orderedPeers.addAll(view.peers());
        Map<Peer, CompletableFuture<Boolean>> replyByPeer = new HashMap<>();
        for (Peer peer : orderedPeers) {
            if (!view.formsMajorityWith(replyByPeer.keySet())) {
                replyByPeer.put(peer, confirmTerm(node, peer, term));
            }
        }
        boolean confirmed = Waiting.awaitResult(
                view.combineResults(replyByPeer).completeOnTimeout(false, HEDGE_MILLIS, MILLISECONDS));
        if (!confirmed) {
            List<Peer> slowPeers = List.copyOf(Maps.filterValues(replyByPeer, reply -> !reply.getNow(false))
                    .keySet());
            slowPeers.forEach(orderedPeers::remove);
            orderedPeers.addAll(slowPeers);
            orderedPeers.forEach(peer -> replyByPeer.computeIfAbsent(peer, unused -> confirmTerm(node, peer, term)));
            confirmed = Waiting.awaitResult(view.combineResults(replyByPeer));
        }
        // A majority of an earlier list need not share a master with the one that elects the next leader.
        boolean hasSameMembers =
                members.get().list().getVersion() == view.list().getVersion();
        return Collections.nCopies(reads.size(), confirmed && hasSameMembers && node.isStillLeading());
    }

    private CompletableFuture<Boolean> confirmTerm(RaftNode node, Peer peer, long term) {
        return peer.sendProbe().handle((reply, error) -> {
            boolean accepted = error == null && Peer.acceptsTerm(reply, term);
            if (accepted) {
                // Otherwise Ratis may step down just after a follower's return has let a read succeed.
                node.getTransport().recordReply(peer);
            }
            return accepted;
        });
    }
}
