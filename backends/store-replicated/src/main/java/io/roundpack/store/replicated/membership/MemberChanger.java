package io.roundpack.store.replicated.membership;

import com.google.common.collect.Sets;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.catalog.CatalogLog;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.pack.PackCopier;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.PackMaintenance;
import io.roundpack.store.replicated.pack.PackReplicator;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.MemberListRecord;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.proto.MemberListRecord.Member.Role;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.raft.Leadership;
import io.roundpack.store.replicated.raft.RaftNode;
import io.roundpack.store.replicated.raft.RaftVoters;
import io.roundpack.store.replicated.recovery.ClusterIdentity;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the Raft configuration in line with the {@link MemberList}, one master at a time. Its only state is in the log, so a
 * new leader completes or reverts the change of an earlier one. One thread of the leader calls {@link #updateMembers}.
 * docs/design/replication.md has the argument.
 *
 * <table>
 *   <caption>The steps of one member</caption>
 *   <tr><th>Role<th>Step<th>Then<th>After a failure
 *   <tr><td>Learner<td>It copies the packs<td>Joining<td>Removed
 *   <tr><td>Joining<td>A majority stores the list, it copies the last packs, and Ratis copies the log and adds it<td>Voter<td>Removed
 *   <tr><td>Leaving<td>A majority stores the list, the others copy its packs, and Ratis removes it<td>Removed<td>Voter
 * </table>
 */
public final class MemberChanger {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberChanger.class);
    /** Ends a wait for a master that answers, but makes no progress. */
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    private final Members members;
    private final ClusterIdentity identity;
    private final CatalogLog log;
    private final PackStore store;
    private final PackReplicator replicator;
    private final PackMaintenance maintenance;
    private final Waiting.Check clockRecorder;
    private final ExecutorService threads;
    private final MasterExclusion exclusion = new MasterExclusion();

    private final Map<Peer, Future<PackCopier>> copyByLearner = new HashMap<>();
    private long term;
    private long lastProgressNanos;
    private volatile Reversal lastReversal = new Reversal(/* listVersion= */ -1, "");

    /** @param listVersion that of the list whose change has failed */
    private record Reversal(long listVersion, String cause) {}

    /** @param clockRecorder commits the skews of the voters' clocks */
    public MemberChanger(
            Members members,
            ClusterIdentity identity,
            CatalogLog log,
            PackStore store,
            PackReplicator replicator,
            PackMaintenance maintenance,
            Waiting.Check clockRecorder,
            ExecutorService threads) {
        this.members = members;
        this.identity = identity;
        this.log = log;
        this.store = store;
        this.replicator = replicator;
        this.maintenance = maintenance;
        this.clockRecorder = clockRecorder;
        this.threads = threads;
    }

    public boolean isPreparingExclusion() {
        return exclusion.isPreparingExclusion();
    }

    /** Returns why this master has reverted a change of the list with {@code minListVersion}, or of a later one. */
    Optional<String> findFailure(long minListVersion) {
        return Optional.of(lastReversal)
                .filter(reversal -> reversal.listVersion() >= minListVersion)
                .map(Reversal::cause);
    }

    public void updateMembers(Leadership leader) throws IOException {
        MemberView view = members.get();
        if (leader.term() != term || view.list().isSettled()) {
            term = leader.term();
            lastProgressNanos = System.nanoTime();
            copyByLearner.values().forEach(copy -> copy.cancel(true));
            copyByLearner.clear();
        }
        Optional<Member> changingMember = view.list().findChangingMember();
        if (changingMember.isPresent()) {
            completeChange(leader, view, changingMember.get());
            lastProgressNanos = System.nanoTime();
            return;
        }
        RaftVoters voters = leader.node().getVoters();
        if (MasterExclusion.appliesTo(view)) {
            exclusion.updateVoters(leader.node(), view);
        } else if (voters.isProvisional() && voters.isSettled()) {
            leader.node().setVoters(voters.current(), /* provisional= */ false);
        }
        if (!view.learners().isEmpty()) {
            promoteLearner(leader, view);
        }
    }

    /** Fails unless {@code list} follows the last one. Any thread may call this method. */
    void commitList(Leadership leader, MemberList list) throws IOException {
        String clusterId = leader.getState().getClusterId();
        if (clusterId.isEmpty() || identity.getClusterId().isEmpty()) {
            throw new NotLeaderException("The cluster has no id yet");
        }
        MemberListRecord record =
                list.record().toBuilder().setClusterId(clusterId).build();
        log.submitCommand(Command.newBuilder().setSetMemberList(record).build());
        MemberListRecord committedRecord = leader.getState().getMemberList();
        members.observeAppliedList(committedRecord);
        if (committedRecord.getVersion() == record.getVersion() && !committedRecord.equals(record)) {
            throw new NotLeaderException("Another change of the members has come first");
        }
    }

    /** Waits until all learners have their packs, so that the cluster has an even size only briefly. */
    private void promoteLearner(Leadership leader, MemberView view) throws IOException {
        for (Peer learner : view.learners()) {
            Future<PackCopier> copy = copyByLearner.computeIfAbsent(
                    learner, unused -> threads.submit(() -> prepareLearner(leader, learner)));
            if (!copy.isDone()) {
                lastProgressNanos = System.nanoTime();
            }
        }
        for (Peer learner : view.learners()) {
            Future<PackCopier> copy = copyByLearner.get(learner);
            if (copy == null || !copy.isDone()) {
                return;
            }
            try {
                Waiting.awaitResult(copy);
            } catch (IOException e) {
                revertChange(leader, view, "Cannot copy the runs to the new " + learner + ": " + e.getMessage());
                return;
            }
        }
        Collection<String> problems =
                VoterHealth.findProblems(leader.node(), view).values();
        if (problems.isEmpty()) {
            commitList(leader, view.list().withRole(view.learners().get(0).getMasterIndex(), Role.ROLE_JOINING));
        } else if (System.nanoTime() - lastProgressNanos > STEP_TIMEOUT.toNanos()) {
            revertChange(
                    leader, view, "Cannot add a master while another one has a problem. " + String.join(" ", problems));
        }
    }

    private PackCopier prepareLearner(Leadership leader, Peer learner) throws IOException {
        var unused = leader.waitUntil(() -> acceptsEntries(learner) || learner.isUnreachable(), STEP_TIMEOUT);
        if (!acceptsEntries(learner)) {
            throw new IOException(
                    learner.getProbeError().isEmpty()
                            ? "it cannot reach the other masters, or its data directory does not match theirs. See its log"
                            : learner.getProbeError());
        }
        PackCopier copier = new PackCopier(store, learner::copyPacks);
        // The second pass takes the commits since the first one began.
        copier.copyPacks(leader, this::holdsPack);
        copier.copyPacks(leader, this::holdsPack);
        return copier;
    }

    private void completeChange(Leadership leader, MemberView view, Member member) throws IOException {
        RaftNode node = leader.node();
        MemberList list = view.list();
        if (!node.getVoters().isSettled()) {
            return;
        }
        try {
            if (canRevert(node, list)) {
                prepareChange(leader, view, member);
            }
            changeVoters(node, list.getNewVoters());
        } catch (IOException e) {
            if (!canRevert(node, list)) {
                throw e;
            }
            revertChange(
                    leader,
                    view,
                    "Cannot %s the master %s: %s"
                            .formatted(
                                    member.getRole() == Role.ROLE_JOINING ? "add" : "remove",
                                    member.getAddress(),
                                    e.getMessage()));
            return;
        }
        commitList(
                leader,
                member.getRole() == Role.ROLE_JOINING
                        ? list.withRole(member.getIndex(), Role.ROLE_VOTER)
                        : list.withoutMembers(Set.of(member.getIndex())));
    }

    /** Two of three masters are also the configuration of an exclusion. */
    private static boolean canRevert(RaftNode node, MemberList list) {
        RaftVoters voters = node.getVoters();
        return voters.isSettled()
                && (!voters.current().equals(list.getNewVoters())
                        || (list.getOldVoters().size() == 3 && voters.current().size() == 2));
    }

    private void prepareChange(Leadership leader, MemberView view, Member member) throws IOException {
        MemberList list = view.list();
        Set<Integer> voters = leader.node().getVoters().current();
        if (member.getIndex() == view.ownIndex()) {
            throw new IOException("it was elected as the leader during its removal");
        }
        if (Sets.symmetricDifference(voters, list.getNewVoters()).size() > 1) {
            throw new IOException("another master has failed, and is excluded from the quorum");
        }
        Optional<Peer> joiningPeer =
                view.findPeer(member.getIndex()).filter(peer -> member.getRole() == Role.ROLE_JOINING);
        if (!leader.waitUntil(
                () -> Quorum.includesMajority(Sets.intersection(listMastersWithList(view), voters), list.getOldVoters())
                        && joiningPeer
                                .filter(peer -> !hasStoredList(peer, list)
                                        && peer.getProbeError().isEmpty())
                                .isEmpty(),
                STEP_TIMEOUT)) {
            throw new IOException("too few masters have stored the new list of members");
        }
        if (!leader.waitUntil(() -> !replicator.hasWriteBefore(list.getVersion()), STEP_TIMEOUT)) {
            throw new IOException("an earlier write of packs has not ended");
        }
        if (joiningPeer.isPresent()) {
            Future<PackCopier> copy = copyByLearner.remove(joiningPeer.get());
            (copy == null ? new PackCopier(store, joiningPeer.get()::copyPacks) : Waiting.awaitResult(copy))
                    .copyPacks(leader, this::holdsPack);
            clockRecorder.checkCondition();
        } else {
            copyPacksToRemainingVoters(leader, view);
        }
    }

    /** A pack may be on a majority only together with the leaving master. */
    private void copyPacksToRemainingVoters(Leadership leader, MemberView view) throws IOException {
        new PackCopier(store, maintenance::fetchPacks).copyPacks(leader, pack -> true);
        Set<Integer> newVoters = view.list().getNewVoters();
        Set<Integer> holders = Sets.newHashSet(view.ownIndex());
        Map<Peer, String> problemByPeer = VoterHealth.findProblems(leader.node(), view);
        problemByPeer.keySet().removeIf(peer -> !newVoters.contains(peer.getMasterIndex()));
        for (Peer peer : view.peers()) {
            if (newVoters.contains(peer.getMasterIndex()) && !problemByPeer.containsKey(peer)) {
                try {
                    new PackCopier(store, peer::copyPacks).copyPacks(leader, pack -> true);
                    holders.add(peer.getMasterIndex());
                } catch (NotLeaderException | InterruptedIOException e) {
                    throw e;
                } catch (IOException e) {
                    problemByPeer.put(peer, "The " + peer + " has not copied them (" + e.getMessage() + ").");
                }
            }
        }
        if (!Quorum.includesMajority(holders, newVoters)) {
            throw new IOException(
                    "no majority of the remaining masters holds all runs. " + String.join(" ", problemByPeer.values()));
        }
    }

    /** Every configuration of two masters begins and ends with a provisional one, as in {@link MasterExclusion}. */
    private static void changeVoters(RaftNode node, Set<Integer> newVoters) throws IOException {
        Set<Integer> voters = node.getVoters().current();
        if (!voters.equals(newVoters) && voters.size() == 2) {
            node.setVoters(voters, /* provisional= */ true);
        }
        if (!voters.equals(newVoters) && newVoters.size() == 2) {
            node.setVoters(newVoters, /* provisional= */ true);
        }
        node.setVoters(newVoters, /* provisional= */ false);
    }

    /** Also removes every learner, since the rest of one request would leave an even size. */
    private void revertChange(Leadership leader, MemberView view, String failure) throws IOException {
        leader.checkCurrent();
        LOGGER.warn("{}", failure);
        lastReversal = new Reversal(view.list().getVersion(), failure);
        MemberList list = view.list();
        commitList(
                leader,
                list.findChangingMember()
                        .filter(member -> member.getRole() == Role.ROLE_LEAVING)
                        .map(member -> list.withRole(member.getIndex(), Role.ROLE_VOTER))
                        .orElseGet(() ->
                                list.withoutMembers(list.selectIndexes(Set.of(Role.ROLE_LEARNER, Role.ROLE_JOINING)))));
    }

    private Set<Integer> listMastersWithList(MemberView view) {
        Set<Integer> indexes = new HashSet<>();
        if (identity.getBinding().getStoredListVersion() >= view.list().getVersion()) {
            indexes.add(view.ownIndex());
        }
        view.peers().stream()
                .filter(peer -> hasStoredList(peer, view.list()))
                .forEach(peer -> indexes.add(peer.getMasterIndex()));
        return indexes;
    }

    private boolean holdsPack(PackKey pack) {
        return store.holdsPack(pack.runNumber(), pack.id());
    }

    private static boolean hasStoredList(Peer peer, MemberList list) {
        return acceptsEntries(peer) && getLastReply(peer).getStoredListVersion() >= list.getVersion();
    }

    private static boolean acceptsEntries(Peer peer) {
        return getLastReply(peer).getLog().getTermVerified();
    }

    private static ProbeReply getLastReply(Peer peer) {
        return peer.getLastProbe().map(Peer.Probe::reply).orElse(ProbeReply.getDefaultInstance());
    }
}
