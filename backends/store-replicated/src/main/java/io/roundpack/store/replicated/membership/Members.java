package io.roundpack.store.replicated.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.proto.MemberAddress;
import io.roundpack.store.replicated.proto.MemberListRecord;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.ProbeRequest;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.store.replicated.recovery.ClusterIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest {@link MemberList} that this master knows, and its connections to those members. Only committed lists exist, so
 * it adopts a newer one from its log or from any probe. Thread-safe. See journal/member-changes.md.
 */
public final class Members implements Supplier<MemberView>, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Members.class);
    private static final long LISTED_PROBE_TIMEOUT_SECONDS = 5;

    private final ReplicaOptions options;
    private final Peer.Context context;
    private final ClusterIdentity identity;
    private volatile MemberView view = new MemberView(MemberList.EMPTY, MemberView.NO_INDEX, List.of(), List.of(), 0);
    /** The masters of {@code --cluster} that have answered since the start, and are in no other cluster. */
    private final Set<HostAndPort> answeredAddresses = ConcurrentHashMap.newKeySet();

    private boolean started;
    private boolean closed;

    public Members(ReplicaOptions options, MemberList initialList, Peer.Context context) {
        this.options = options;
        this.context = context;
        identity = context.identity();
        setList(initialList, /* isFromPeer= */ false);
    }

    @Override
    public MemberView get() {
        return view;
    }

    public List<Peer> getPeers() {
        return view.peers();
    }

    public synchronized void startProbes() {
        started = true;
        view.listAllPeers().forEach(Peer::startProbes);
    }

    /** Returns the list for a probe or its reply. */
    public Optional<MemberListRecord> findChangedList() {
        return Optional.of(view.list().record()).filter(record -> record.getVersion() > 0);
    }

    public List<MemberAddress> listMemberAddresses() {
        return MemberAddresses.listAddresses(view, identity.getBinding());
    }

    /** Takes the list of this master's applied log. */
    public void observeAppliedList(MemberListRecord record) {
        if (record.getVersion() > view.list().getVersion()) {
            synchronized (this) {
                if (record.getVersion() > view.list().getVersion()) {
                    setList(new MemberList(record), /* isFromPeer= */ false);
                }
            }
        }
    }

    /** Takes the list in a probe or its reply, whose sender may have the directory of another cluster, or of a copy of this one. */
    public void observePeerList(MemberListRecord record, boolean hasOtherHistory) {
        if (shouldAdoptPeerList(record, hasOtherHistory)) {
            synchronized (this) {
                if (shouldAdoptPeerList(record, hasOtherHistory)) {
                    MemberList list = new MemberList(record);
                    (identity.getClusterId().isEmpty()
                                            || view.list().getMembers().isEmpty()
                                    ? InitialMembers.findAdoptedList(options, list)
                                    : Optional.of(list))
                            .ifPresent(adoptedList -> setList(adoptedList, /* isFromPeer= */ true));
                }
            }
        }
    }

    /** Makes this master load its log again and take new bounds, unless it has done so since {@code generation}. */
    public synchronized void restartRecovery(long generation) {
        if (view.generation() == generation) {
            view = new MemberView(view.list(), view.ownIndex(), view.peers(), view.learners(), generation + 1);
        }
    }

    /** Returns why this master must not load its log; empty if it may. */
    public Optional<String> findStartProblem(boolean trustsDisk) {
        MemberView current = view;
        if (isRemoved()) {
            return Optional.of("This master has been removed from its cluster, and can be stopped");
        }
        if (!current.isMember()) {
            return Optional.of("No running cluster has named " + options.address()
                    + " as a member. Add it with `roundpack cluster add-master`, or correct --address and --cluster");
        }
        List<HostAndPort> silentAddresses = listSilentAddresses();
        return current.isAlone() && !trustsDisk && !silentAddresses.isEmpty()
                ? Optional.of(
                        ("The data directory has one master, but --cluster also names %s. They must answer, since it may be an old copy."
                                        + " If they are no members, restart this master without them")
                                .formatted(silentAddresses))
                : Optional.empty();
    }

    /** A single master has no peer that could tell it of a later list, so it asks the others that {@code --cluster} names. */
    public void probeListedMasters() {
        for (HostAndPort address : listSilentAddresses()) {
            probeAddress(address).ifPresent(reply -> {
                observePeerList(reply.getMemberList(), /* hasOtherHistory= */ false);
                if (reply.getMemberList().getVersion() <= view.list().getVersion()
                        && (reply.getClusterId().isEmpty()
                                || reply.getClusterId().equals(identity.getClusterId()))) {
                    answeredAddresses.add(address);
                }
            });
        }
    }

    /**
     * A {@code --cluster} with the address of a removed master may be outdated, so the start has ignored it. This method applies
     * it once each member that it moves is unreachable, and its successor answers at the new address.
     *
     * @param acceptsEmptyMaster whether this master waits for the others. Otherwise an empty one may be meant for an addition
     */
    public void applyConfirmedAddresses(boolean acceptsEmptyMaster) {
        MemberView current = view;
        MemberList list = current.list();
        List<HostAndPort> addresses = options.masterAddresses();
        if (!InitialMembers.hasSameSize(options, list)
                || list.getMembers().get(options.masterIndex()).getIndex() != current.ownIndex()
                || addresses.stream().noneMatch(list::isFormerAddress)) {
            return;
        }
        for (Peer peer : current.listAllPeers()) {
            HostAndPort address = addresses.get(list.listAddresses().indexOf(peer.getAddress()));
            Predicate<ProbeReply> isSuccessor = reply -> reply.getClusterId().isEmpty()
                    ? acceptsEmptyMaster && !reply.getHoldsPacks()
                    : reply.getClusterId().equals(identity.getClusterId())
                            && reply.getMasterIndex() == peer.getMasterIndex();
            if (!address.equals(peer.getAddress())
                    && (!peer.isUnreachable()
                            || probeAddress(address).filter(isSuccessor).isEmpty())) {
                return;
            }
        }
        synchronized (this) {
            if (view.equals(current)) {
                setList(list.withAddresses(addresses), /* isFromPeer= */ false);
            }
        }
    }

    private Optional<ProbeReply> probeAddress(HostAndPort address) {
        ManagedChannel channel = context.channelFactory().apply(address);
        try {
            return Optional.of(ReplicationGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(LISTED_PROBE_TIMEOUT_SECONDS, SECONDS)
                    .probe(ProbeRequest.getDefaultInstance()));
        } catch (StatusRuntimeException e) {
            LOGGER.debug("Cannot probe {}: {}", address, e.toString());
            return Optional.empty();
        } finally {
            channel.shutdownNow();
        }
    }

    private List<HostAndPort> listSilentAddresses() {
        return options.masterAddresses().stream()
                .filter(address -> !address.equals(options.address()) && !answeredAddresses.contains(address))
                .toList();
    }

    public boolean isRemoved() {
        return !view.isMember() && view.list().isFormerAddress(options.address());
    }

    /** Stores the addresses that the peers have reported, and repeats a write of the list that has failed. */
    public synchronized void storeList() {
        if (!closed && !view.list().getMembers().isEmpty()) {
            identity.getBinding().storeMemberList(view);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        view.listAllPeers().forEach(Peer::close);
    }

    private boolean shouldAdoptPeerList(MemberListRecord record, boolean hasOtherHistory) {
        MemberView current = view;
        MemberList list = new MemberList(record);
        if (list.getVersion() == 0
                || record.equals(current.list().record())
                || identity.namesOtherCluster(record.getClusterId())) {
            return false;
        }
        boolean namesThisMaster = list.findMember(options.address()).isPresent();
        if (!namesThisMaster
                && (hasOtherHistory
                        || (identity.getClusterId().isEmpty() && !list.isFormerAddress(options.address())))) {
            return false;
        }
        // Two lists of one version differ if --cluster has given a member a new address.
        return list.getVersion() > current.list().getVersion()
                || (namesThisMaster
                        && !current.isMember()
                        && (list.getVersion() == current.list().getVersion()
                                || !record.getClusterId()
                                        .equals(current.list().record().getClusterId())));
    }

    private synchronized void setList(MemberList list, boolean isFromPeer) {
        if (closed) {
            return;
        }
        MemberView previous = view;
        int ownIndex = list.findMember(options.address()).map(Member::getIndex).orElse(MemberView.NO_INDEX);
        List<Peer> peers = new ArrayList<>();
        List<Peer> learners = new ArrayList<>();
        for (Member member : list.getMembers()) {
            if (ownIndex != MemberView.NO_INDEX && member.getIndex() != ownIndex) {
                HostAndPort address = MemberList.parseAddress(member);
                (member.getRole() == Member.Role.ROLE_LEARNER ? learners : peers)
                        .add(previous.findPeer(member.getIndex())
                                .filter(peer -> peer.getAddress().equals(address))
                                .orElseGet(() -> new Peer(context, this, member.getIndex(), address)));
            }
        }
        // A single master commits each change itself, so it learns one from a peer only if its disk is old.
        boolean mustRecover = ownIndex != previous.ownIndex()
                || (isFromPeer && previous.isAlone())
                // Only the addresses differ, and a start must follow that.
                || list.getVersion() == previous.list().getVersion();
        MemberView next =
                new MemberView(list, ownIndex, peers, learners, previous.generation() + (mustRecover ? 1 : 0));
        context.clock().setMembers(next);
        view = next;
        previous.listAllPeers().stream()
                .filter(peer -> !next.listAllPeers().contains(peer))
                .forEach(Peer::close);
        if (list.getVersion() > 0) {
            LOGGER.info(
                    "Version {} of the members of {} is {}",
                    list.getVersion(),
                    options.dataDirectory(),
                    describeMembers(list));
        }
        storeList();
        if (started) {
            startProbes();
        }
    }

    private static List<String> describeMembers(MemberList list) {
        return list.getMembers().stream()
                .map(member ->
                        RaftSettings.getPeerId(member.getIndex()) + " " + member.getAddress() + " " + member.getRole())
                .toList();
    }
}
