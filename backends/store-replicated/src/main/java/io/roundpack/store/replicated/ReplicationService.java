package io.roundpack.store.replicated;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.StreamObserver;
import io.roundpack.rpc.Credentials;
import io.roundpack.store.BlobId;
import io.roundpack.store.PackId;
import io.roundpack.store.replicated.clock.ClusterClock;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.membership.MemberAddresses;
import io.roundpack.store.replicated.membership.MemberView;
import io.roundpack.store.replicated.membership.Members;
import io.roundpack.store.replicated.membership.Peer;
import io.roundpack.store.replicated.pack.PackKey;
import io.roundpack.store.replicated.pack.PackMaintenance;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.pack.RunPack;
import io.roundpack.store.replicated.proto.CopyPacksReply;
import io.roundpack.store.replicated.proto.CopyPacksRequest;
import io.roundpack.store.replicated.proto.FetchPackRequest;
import io.roundpack.store.replicated.proto.ListRevocationsRequest;
import io.roundpack.store.replicated.proto.LogHistory;
import io.roundpack.store.replicated.proto.MemberAddress;
import io.roundpack.store.replicated.proto.PackBatch;
import io.roundpack.store.replicated.proto.PackContent;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.ProbeRequest;
import io.roundpack.store.replicated.proto.PutPackReply;
import io.roundpack.store.replicated.proto.RaftMessage;
import io.roundpack.store.replicated.proto.ReadHistoryRequest;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.proto.RevocationList;
import io.roundpack.store.replicated.raft.RaftNode;
import io.roundpack.store.replicated.raft.RaftSettings;
import io.roundpack.store.replicated.raft.RaftSupervisor;
import io.roundpack.store.replicated.recovery.ClusterIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the calls of the other masters. */
final class ReplicationService extends ReplicationGrpc.ReplicationImplBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationService.class);

    private final ReplicaOptions options;
    private final Credentials credentials;
    private final RaftSupervisor supervisor;
    private final DataDirectory directory;
    private final PackStore store;
    private final ClusterClock clock;
    private final ClusterIdentity identity;
    private final Members members;
    private final PackMaintenance maintenance;

    @FunctionalInterface
    private interface RaftHandler {
        byte[] handleRequest(RaftNode node, byte[] payload) throws IOException;
    }

    ReplicationService(
            ReplicaOptions options,
            Credentials credentials,
            RaftSupervisor supervisor,
            DataDirectory directory,
            PackStore store,
            ClusterClock clock,
            ClusterIdentity identity,
            Members members,
            PackMaintenance maintenance) {
        this.identity = identity;
        this.options = options;
        this.credentials = credentials;
        this.supervisor = supervisor;
        this.directory = directory;
        this.store = store;
        this.clock = clock;
        this.members = members;
        this.maintenance = maintenance;
    }

    @Override
    public void probe(ProbeRequest request, StreamObserver<ProbeReply> observer) {
        sendReply(observer, () -> {
            Optional<RaftNode> node = supervisor.findNode();
            boolean contradictsCaller =
                    node.isPresent() && node.get().getTermHistory().contradictsRecords(request.getRecentTermsList());
            members.observePeerList(request.getMemberList(), contradictsCaller);
            if (!contradictsCaller) {
                revokeReplacedBounds(request.getCaller());
            }
            MemberView view = members.get();
            ProbeReply.Builder reply = ProbeReply.newBuilder()
                    .setMasterIndex(view.ownIndex())
                    .setMasterCount(view.list().getMembers().size())
                    .setAddress(options.address().toString())
                    .addAllMemberAddresses(MemberAddresses.listAddresses(view, identity.getBinding()))
                    .setClusterId(identity.getClusterId())
                    .setOrigin(identity.getOrigin())
                    .setHasBounds(supervisor.hasBounds(view.generation()))
                    .setHoldsPacks(store.holdsPacks())
                    .setDiskProblem(directory.findSpaceProblem().orElse(""));
            view.peers().stream()
                    .filter(Peer::isAbsent)
                    .map(Peer::getMasterIndex)
                    .forEach(reply::addAbsentIndexes);
            // The node of an earlier generation vouches for what it has done as another member, or with an old list.
            node.filter(current -> current.getGeneration() == view.generation())
                    .ifPresent(current -> reply.setLog(current.describeLog())
                            .addAllRecentTerms(current.getTermHistory().listRecentRecords())
                            .setContradictsCaller(contradictsCaller));
            reply.setTrustedDisk(supervisor.isTrusted(reply.getLog()));
            supervisor
                    .findStoredLog()
                    .filter(log -> !reply.hasLog() && log.generation() == view.generation())
                    .ifPresent(log -> reply.setStoredLog(log.state())
                            .addAllRecentTerms(log.history().listRecentRecords())
                            .setContradictsCaller(log.history().contradictsRecords(request.getRecentTermsList())));
            reply.setHoldsUnloadedLog(
                    !reply.hasLog() && identity.getClusterId().isEmpty() && directory.holdsLogSegments());
            members.findChangedList().ifPresent(reply::setMemberList);
            identity.getBinding().describeBinding(reply);
            clock.describeClocks(reply);
            return reply.build();
        });
    }

    @Override
    public void requestVote(RaftMessage message, StreamObserver<RaftMessage> observer) {
        sendRaftReply(
                message,
                observer,
                (node, payload) -> node.requestVote(RequestVoteRequestProto.parseFrom(payload))
                        .toByteArray());
    }

    @Override
    public void appendEntries(RaftMessage message, StreamObserver<RaftMessage> observer) {
        sendRaftReply(
                message,
                observer,
                (node, payload) -> node.appendEntries(AppendEntriesRequestProto.parseFrom(payload))
                        .toByteArray());
    }

    @Override
    public void installSnapshot(RaftMessage message, StreamObserver<RaftMessage> observer) {
        sendRaftReply(
                message,
                observer,
                (node, payload) -> node.installSnapshot(InstallSnapshotRequestProto.parseFrom(payload))
                        .toByteArray());
    }

    @Override
    public void startLeaderElection(RaftMessage message, StreamObserver<RaftMessage> observer) {
        sendRaftReply(
                message,
                observer,
                (node, payload) -> node.startElection(StartLeaderElectionRequestProto.parseFrom(payload))
                        .toByteArray());
    }

    @Override
    public void reserveTerm(RaftMessage message, StreamObserver<RaftMessage> observer) {
        sendRaftReply(message, observer, (node, payload) -> {
            node.reserveTerm(RequestVoteRequestProto.parseFrom(payload));
            return new byte[0];
        });
    }

    @Override
    public void copyPacks(CopyPacksRequest request, StreamObserver<CopyPacksReply> observer) {
        sendReply(observer, () -> {
            identity.checkSender(request.getClusterId());
            return CopyPacksReply.newBuilder()
                    .addAllMissingPacks(
                            maintenance.fetchPacks(Lists.transform(request.getPacksList(), PackKey::fromRequest)))
                    .build();
        });
    }

    @Override
    public void putPacks(PackBatch request, StreamObserver<PutPackReply> observer) {
        sendReply(observer, () -> {
            identity.checkSender(request.getClusterId());
            List<RunPack> packs = new ArrayList<>();
            for (PackContent message : request.getPacksList()) {
                packs.add(RunPack.fromMessage(message, "the upload"));
            }
            store.writePacks(packs);
            return PutPackReply.getDefaultInstance();
        });
    }

    @Override
    public void fetchPack(FetchPackRequest request, StreamObserver<PackContent> observer) {
        sendReply(observer, () -> {
            long runNumber = request.getRunNumber();
            List<PackId> candidates = request.hasBlobId()
                    ? store.getReadWatchdog()
                            .watchRead(() -> store.getBlobs(runNumber).findPacks(new BlobId(request.getBlobId())))
                    : List.of(PackId.parseName(request.getPackName()));
            for (PackId id : candidates) {
                try {
                    if (request.hasMaxBytes() && store.getPackBytes(runNumber, id) > request.getMaxBytes()) {
                        return PackContent.newBuilder().setExceedsMaxBytes(true).build();
                    }
                    return new RunPack(runNumber, store.readPack(runNumber, id)).toMessage();
                } catch (IOException e) {
                    // The store reports a damaged pack. A master that lags also asks for the packs of deleted runs.
                    LOGGER.debug("Cannot send pack {} to another master: {}", id, e.toString());
                }
            }
            throw Status.NOT_FOUND.asException();
        });
    }

    @Override
    public void readHistory(ReadHistoryRequest request, StreamObserver<LogHistory> observer) {
        sendReply(observer, () -> getNode().readHistory());
    }

    @Override
    public void listRevocations(ListRevocationsRequest request, StreamObserver<RevocationList> observer) {
        sendReply(
                observer,
                () -> RevocationList.newBuilder()
                        .addAllSerials(credentials.listRevokedSerials())
                        .build());
    }

    /**
     * Another process at this master's address may have acknowledged entries and cast votes as this member. The caller works
     * with this process only after a reply without bounds, so that the log counts as an old disk. Until then it repeats the id.
     */
    private void revokeReplacedBounds(ProbeRequest.Caller caller) {
        MemberView view = members.get();
        if (namesOtherReceiver(caller.getMemberAddressesList())
                && caller.getReceiverIndex() == view.ownIndex()
                && !identity.namesOtherCluster(caller.getClusterId())
                && MemberAddresses.findConflict(members.listMemberAddresses(), caller.getMemberAddressesList())
                        .isEmpty()
                // A caller that this master's own probes do not reach is no witness, and may be a replaced master.
                && view.findPeer(caller.getIndex())
                        .filter(peer -> peer.isAnsweringWithDirectory(
                                MemberAddresses.listDirectoryIds(caller.getMemberAddressesList(), caller.getIndex())))
                        .isPresent()
                && supervisor.hasBounds(view.generation())) {
            LOGGER.warn(
                    "Recovering again, since {} has last reached another data directory at {}",
                    RaftSettings.getPeerId(caller.getIndex()),
                    options.address());
            members.restartRecovery(view.generation());
            var unused = supervisor
                    .findNode()
                    .filter(node -> node.getGeneration() == view.generation())
                    .flatMap(node -> node.getGuard().revokeBounds());
        }
    }

    private boolean namesOtherReceiver(List<MemberAddress> senderAddresses) {
        return MemberAddresses.namesOtherDirectory(
                senderAddresses, members.get().ownIndex(), identity.getBinding().listDirectoryIds());
    }

    private Optional<String> findSenderConflict(int senderIndex, List<MemberAddress> senderAddresses) {
        List<MemberAddress> ownAddresses = members.listMemberAddresses();
        return MemberAddresses.findConflict(ownAddresses, senderAddresses)
                .or(() -> MemberAddresses.namesOtherDirectory(
                                ownAddresses,
                                senderIndex,
                                MemberAddresses.listDirectoryIds(senderAddresses, senderIndex))
                        ? Optional.of("another data directory has last answered at its address")
                        : Optional.empty());
    }

    private RaftNode getNode() throws IOException {
        return supervisor
                .findNode()
                .filter(node -> node.getGeneration() == members.get().generation())
                .orElseThrow(() -> new IOException(supervisor.getFailure()));
    }

    private void sendRaftReply(RaftMessage message, StreamObserver<RaftMessage> observer, RaftHandler handler) {
        sendReply(observer, () -> {
            identity.checkSender(message.getClusterId());
            Optional<String> conflict = findSenderConflict(
                    message.hasSenderIndex() ? message.getSenderIndex() : MemberView.NO_INDEX,
                    message.getMemberAddressesList());
            if (conflict.isPresent()) {
                throw new IOException("The sender is refused, since " + conflict.get());
            }
            if (namesOtherReceiver(message.getMemberAddressesList())) {
                throw new IOException(
                        "The sender has last reached another data directory at the address of this master");
            }
            if (members.get().isAlone()) {
                // It has an old disk, and may hold commits of its own. A probe brings the later list.
                throw new IOException(
                        "This master has no other member, and has not compared its log with the sender's");
            }
            clock.observeRequest(message);
            RaftNode node = getNode();
            byte[] reply = handler.handleRequest(node, message.getRequest().toByteArray());
            return RaftMessage.newBuilder().setReply(ByteString.copyFrom(reply)).build();
        });
    }

    private static <T> void sendReply(StreamObserver<T> observer, Callable<T> handler) {
        T reply;
        try {
            reply = handler.call();
        } catch (Exception e) {
            observer.onError(
                    e instanceof StatusException
                            ? e
                            : Status.UNAVAILABLE.withDescription(e.toString()).asException());
            return;
        }
        observer.onNext(reply);
        observer.onCompleted();
    }
}
