package io.roundpack.store.replicated.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.roundpack.store.AtomicFiles;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.Quorum;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.catalog.CatalogLog;
import io.roundpack.store.replicated.concurrent.Waiting;
import io.roundpack.store.replicated.proto.MasterAddresses;
import io.roundpack.store.replicated.proto.MemberAdminGrpc;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.proto.MemberListRecord.Member.Role;
import io.roundpack.store.replicated.proto.ProbeReply;
import io.roundpack.store.replicated.proto.ProbeRequest;
import io.roundpack.store.replicated.proto.ReplicationGrpc;
import io.roundpack.store.replicated.raft.LeaderHandover;
import io.roundpack.store.replicated.raft.Leadership;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Checks an operator's request, commits it to the {@link MemberList}, and waits for the {@link MemberChanger}. */
public final class MemberAdminService extends MemberAdminGrpc.MemberAdminImplBase {
    /** A master that has just started or returned needs about this long to catch up. */
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    /** Includes the start of the new master's JVM. */
    private static final long PROBE_TIMEOUT_SECONDS = 10;

    private final ReplicaOptions options;
    private final Members members;
    private final CatalogLog log;
    private final MemberChanger changer;
    private final Function<HostAndPort, ManagedChannel> channelFactory;

    @FunctionalInterface
    private interface Change {
        void applyTo(Leadership leader, List<HostAndPort> addresses) throws IOException;
    }

    public MemberAdminService(
            ReplicaOptions options,
            Members members,
            CatalogLog log,
            MemberChanger changer,
            Function<HostAndPort, ManagedChannel> channelFactory) {
        this.options = options;
        this.members = members;
        this.log = log;
        this.changer = changer;
        this.channelFactory = channelFactory;
    }

    @Override
    public void addMasters(MasterAddresses request, StreamObserver<MasterAddresses> observer) {
        sendReply(
                request,
                observer,
                (leader, addresses) -> addMembers(leader, addresses, request.getConfiguredForNextStart()));
    }

    @Override
    public void removeMasters(MasterAddresses request, StreamObserver<MasterAddresses> observer) {
        sendReply(request, observer, this::removeMembers);
    }

    private void addMembers(Leadership leader, List<HostAndPort> addresses, boolean isConfiguredForNextStart)
            throws IOException {
        MemberList list = getList();
        List<HostAndPort> newAddresses = addresses.stream()
                .filter(address -> list.findMember(address).isEmpty())
                .toList();
        if (!newAddresses.isEmpty()) {
            checkIsSettled(list);
            if (list.getMembers().size() + newAddresses.size() > Quorum.MAX_MASTER_COUNT) {
                throw new ChangeRefusedException(
                        "A cluster has at most %d masters, and this one has %d. Remove one first."
                                .formatted(
                                        Quorum.MAX_MASTER_COUNT,
                                        list.getMembers().size()));
            }
            if (list.getMembers().size() == 1 && !isConfiguredForNextStart) {
                checkClusterOption(newAddresses);
            }
            checkOtherVoters(
                    leader, Set.of(), "Wait until `cluster status` says healthy, or remove that master first.");
            for (HostAndPort address : newAddresses) {
                checkNewMaster(leader, address);
            }
            changer.commitList(leader, list.withLearners(newAddresses));
        }
        awaitCondition(
                leader,
                () -> addresses.stream()
                        .allMatch(address -> findRole(address).orElse(Role.ROLE_VOTER) == Role.ROLE_VOTER));
        if (addresses.stream().anyMatch(address -> findRole(address).isEmpty())) {
            throw createFailure(list, "addition");
        }
        var unused = leader.waitUntil(
                () -> findProblems(leader).keySet().stream().noneMatch(peer -> addresses.contains(peer.getAddress())),
                CATCH_UP_TIMEOUT);
    }

    private void removeMembers(Leadership leader, List<HostAndPort> addresses) throws IOException {
        // An earlier leader may have begun this request.
        awaitCondition(leader, () -> getList().findChangingMember().isEmpty());
        MemberList list = getList();
        Set<Integer> indexes = new HashSet<>();
        for (HostAndPort address : addresses) {
            if (list.findMember(address).isEmpty() && !list.isFormerAddress(address)) {
                throw new ChangeRefusedException(
                        "%s is no master of the cluster, which has %s.".formatted(address, list.listAddresses()));
            }
            list.findMember(address).ifPresent(member -> indexes.add(member.getIndex()));
        }
        if (indexes.isEmpty()) {
            return;
        }
        if (list.selectIndexes(Set.of(Role.ROLE_LEARNER)).containsAll(indexes)) {
            changer.commitList(leader, list.withoutMembers(indexes));
            return;
        }
        checkIsSettled(list);
        if (indexes.containsAll(list.getOldVoters())) {
            throw new ChangeRefusedException("A cluster needs at least one master. Add another one first.");
        }
        Set<Integer> failedIndexes = Set.copyOf(findProblems(leader).keySet().stream()
                .filter(peer -> peer.getLastProbe().isEmpty())
                .map(Peer::getMasterIndex)
                .toList());
        if (failedIndexes.containsAll(indexes)) {
            checkAddresses(indexes);
        } else {
            checkOtherVoters(
                    leader,
                    indexes,
                    "So the quorum needs the masters that answer. Wait until `cluster status` says healthy, or remove that"
                            + " master first.");
        }
        if (indexes.contains(members.get().ownIndex())) {
            // The caller repeats its request at the next leader.
            var unused = LeaderHandover.transferLeadership(leader, members, indexes);
            throw new NotLeaderException("The leader is among the masters to remove");
        }
        Set<Integer> unhealthyIndexes = Set.copyOf(
                findProblems(leader).keySet().stream().map(Peer::getMasterIndex).toList());
        for (int index : indexes.stream()
                .sorted(Comparator.comparing(index -> !unhealthyIndexes.contains(index)))
                .toList()) {
            removeVoter(leader, index);
        }
    }

    private void removeVoter(Leadership leader, int index) throws IOException {
        MemberList list = getList();
        if (!list.isSettled()) {
            throw new NotLeaderException("Another change of the members has come first");
        }
        if (list.findMember(index).isPresent()) {
            changer.commitList(leader, list.withRole(index, Role.ROLE_LEAVING));
            awaitCondition(leader, () -> getList().findChangingMember().isEmpty());
        }
        if (getList().findMember(index).isPresent()) {
            throw createFailure(list, "removal");
        }
    }

    /**
     * An old disk of a single master names no witness, so only its {@code --cluster} makes it ask the later members ({@link
     * Members#findStartProblem}).
     */
    private void checkClusterOption(List<HostAndPort> newAddresses) throws ChangeRefusedException {
        if (options.clusterFile().isPresent()) {
            checkClusterFile(options.clusterFile().get(), newAddresses);
        } else if (!options.masterAddresses().containsAll(newAddresses)) {
            throw new ChangeRefusedException(
                    ("The --cluster of the only master must name the new ones, or it could later lead alone from an old or"
                                    + " empty disk and lose runs. Start the new masters, put `--cluster %1$s,%2$s` into the"
                                    + " configuration of %1$s, restart it, and repeat this command. For the cluster of"
                                    + " `cluster start`, use --count instead of addresses.")
                            .formatted(options.address(), Joiner.on(',').join(newAddresses)));
        }
    }

    /** The file has the {@code --cluster} of the next start, so no power loss may undo its change. */
    private void checkClusterFile(Path file, List<HostAndPort> newAddresses) throws ChangeRefusedException {
        List<HostAndPort> requiredAddresses = ImmutableList.<HostAndPort>builder()
                .add(options.address())
                .addAll(newAddresses)
                .build();
        try {
            Path realFile = file.toRealPath();
            AtomicFiles.syncPath(realFile);
            AtomicFiles.syncPath(realFile.resolveSibling(""));
            if (ReplicaOptions.readClusterFile(realFile).containsAll(requiredAddresses)) {
                return;
            }
        } catch (IOException | IllegalArgumentException e) {
            throw new ChangeRefusedException(
                    "The master %s cannot read its --cluster-file %s: %s".formatted(options.address(), file, e));
        }
        throw new ChangeRefusedException(
                ("The --cluster-file of the only master must name the new ones, or it could later lead alone from an old or"
                                + " empty disk. Write %s to %s on its machine, and repeat this command. It needs no restart.")
                        .formatted(Joiner.on(',').join(requiredAddresses), file));
    }

    private void checkOtherVoters(Leadership leader, Set<Integer> ignoredIndexes, String remedy) throws IOException {
        var unused = leader.waitUntil(() -> findProblems(leader, ignoredIndexes).isEmpty(), HEALTH_TIMEOUT);
        Map<Peer, String> problemByPeer = findProblems(leader, ignoredIndexes);
        if (!problemByPeer.isEmpty()) {
            throw new ChangeRefusedException(String.join(" ", problemByPeer.values()) + " " + remedy);
        }
        checkAddresses(ignoredIndexes);
    }

    /** A master finds itself in the list by its address. */
    private void checkAddresses(Set<Integer> ignoredIndexes) throws ChangeRefusedException {
        for (Peer peer : members.getPeers()) {
            String ownAddress = peer.getLastProbe()
                    .map(probe -> probe.reply().getAddress())
                    .orElse(peer.getAddress().toString());
            if (!ignoredIndexes.contains(peer.getMasterIndex())
                    && !ownAddress.equals(peer.getAddress().toString())) {
                throw new ChangeRefusedException(
                        "The %s has the --address %s. Give every master the same --cluster first."
                                .formatted(peer, ownAddress));
            }
        }
    }

    private void checkNewMaster(Leadership leader, HostAndPort address) throws ChangeRefusedException {
        ManagedChannel channel = channelFactory.apply(address);
        ProbeReply reply;
        try {
            reply = ReplicationGrpc.newBlockingStub(channel)
                    .withWaitForReady()
                    .withDeadlineAfter(PROBE_TIMEOUT_SECONDS, SECONDS)
                    .probe(ProbeRequest.getDefaultInstance());
        } catch (StatusRuntimeException e) {
            throw new ChangeRefusedException(
                    ("No master with this cluster's credentials answers at %s (%s). First start it with `roundpack master"
                                    + " --address %s --cluster %s --data DIR --credentials DIR`.")
                            .formatted(
                                    address,
                                    e.getStatus().getCode(),
                                    address,
                                    String.join(
                                            ",", Lists.transform(getList().listAddresses(), HostAndPort::toString))));
        } finally {
            channel.shutdownNow();
        }
        if (!reply.getAddress().equals(address.toString())) {
            throw new ChangeRefusedException("The master at %s has the --address %s. Name it by that address."
                    .formatted(address, reply.getAddress()));
        }
        boolean holdsData = reply.getHoldsPacks()
                || reply.getHoldsUnloadedLog()
                || (reply.hasLog() && reply.getLog().getLastEntryIndex() >= 0);
        if (reply.getClusterId().isEmpty()
                ? holdsData
                : !reply.getClusterId().equals(leader.getState().getClusterId())) {
            throw new ChangeRefusedException("The data directory of the master " + address
                    + " belongs to another cluster. Start it with a new, empty one, and without --create-cluster.");
        }
        if (reply.getLog().getCaughtUp() && reply.getLog().getLeader()) {
            throw new ChangeRefusedException("The master " + address
                    + " leads a copy of this cluster. Start it with a new, empty data directory.");
        }
        if (!reply.getDiskProblem().isEmpty()) {
            throw new ChangeRefusedException(
                    "The master " + address + " can store no runs. " + reply.getDiskProblem() + ".");
        }
    }

    private static void checkIsSettled(MemberList list) throws ChangeRefusedException {
        for (Member member : list.getMembers()) {
            if (member.getRole() != Role.ROLE_VOTER) {
                throw new ChangeRefusedException("The master %s is being %s. Wait for the end of that change."
                        .formatted(member.getAddress(), member.getRole() == Role.ROLE_LEAVING ? "removed" : "added"));
            }
        }
    }

    /** The change continues without a caller. */
    private static void awaitCondition(Leadership leader, BooleanSupplier condition) throws IOException {
        while (!leader.waitUntil(condition, Waiting.CALLER_CHECK_INTERVAL)) {
            if (Context.current().isCancelled()) {
                throw new NotLeaderException("The caller has cancelled the request");
            }
        }
    }

    /** @param previousList the list before the change */
    private IOException createFailure(MemberList previousList, String changeName) {
        String cause =
                changer.findFailure(previousList.getVersion()).orElse("Another command has changed the same master");
        return new IOException(
                ("%s. The %s has been reverted, and no run is lost by it. The masters are %s. Repeat the command once they all"
                                + " answer and `cluster status` reports no problem.")
                        .formatted(
                                CharMatcher.is('.').trimTrailingFrom(cause),
                                changeName,
                                Joiner.on(',').join(getList().listAddresses())));
    }

    private Map<Peer, String> findProblems(Leadership leader) {
        return VoterHealth.findProblems(leader.node(), members.get());
    }

    private Map<Peer, String> findProblems(Leadership leader, Set<Integer> ignoredIndexes) {
        return Maps.filterKeys(findProblems(leader), peer -> !ignoredIndexes.contains(peer.getMasterIndex()));
    }

    private Optional<Role> findRole(HostAndPort address) {
        return getList().findMember(address).map(Member::getRole);
    }

    private MemberList getList() {
        return members.get().list();
    }

    private void sendReply(MasterAddresses request, StreamObserver<MasterAddresses> observer, Change change) {
        Status status;
        try {
            List<HostAndPort> addresses = request.getAddressesList().stream()
                    .map(HostAndPort::fromString)
                    .distinct()
                    .toList();
            if (addresses.isEmpty() || !addresses.stream().allMatch(HostAndPort::hasPort)) {
                throw new ChangeRefusedException("The addresses " + addresses + " must be at least one HOST:PORT.");
            }
            Leadership leader = log.getLeadership();
            // A deposed leader must not answer from its list.
            var unused = log.readCurrentState();
            change.applyTo(leader, addresses);
            observer.onNext(MasterAddresses.newBuilder()
                    .addAllAddresses(Lists.transform(getList().listAddresses(), HostAndPort::toString))
                    .build());
            observer.onCompleted();
            return;
        } catch (ChangeRefusedException | IllegalArgumentException e) {
            status = Status.FAILED_PRECONDITION.withDescription(e.getMessage());
        } catch (NotLeaderException | InterruptedIOException e) {
            status = Status.UNAVAILABLE.withDescription(e.getMessage());
        } catch (IOException e) {
            status = Status.ABORTED.withDescription(e.getMessage());
        }
        observer.onError(status.asException());
    }
}
