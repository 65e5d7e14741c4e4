package io.roundpack.store.replicated.membership;

import com.google.common.net.HostAndPort;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.disk.DataDirectory;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/** Derives the list with which a master starts from its data directory and its {@code --cluster}. Either may be outdated. */
public final class InitialMembers {
    private InitialMembers() {}

    /** Returns {@link MemberList#EMPTY} if only another master can tell. Fails if the directory is that of another member. */
    public static MemberList selectList(ReplicaOptions options, DataDirectory directory, MemberBinding binding)
            throws IOException {
        OptionalInt storedIndex = binding.findMemberIndex();
        MemberList storedList = binding.findMemberList().orElse(null);
        MemberList list =
                storedList == null ? createList(options, directory) : applyAddresses(options, storedList, storedIndex);
        Optional<Integer> ownIndex = list.findMember(options.address()).map(Member::getIndex);
        if (ownIndex.isEmpty() && list.getVersion() == 0 && hasSameSize(options, list)) {
            ownIndex = Optional.of(options.masterIndex());
        }
        if (storedIndex.isPresent()
                && ownIndex.filter(index -> index != storedIndex.getAsInt()).isPresent()) {
            throw new IOException(
                    ("The data directory %s belongs to the member %s, but --address and --cluster make this"
                                    + " master %s. Start each master with its own directory, and keep the order of --cluster. To"
                                    + " start a cluster from a backup, run `roundpack cluster restore`")
                            .formatted(
                                    directory,
                                    RaftSettings.getPeerId(storedIndex.getAsInt()),
                                    RaftSettings.getPeerId(ownIndex.get())));
        }
        if (options.isSingleMaster() && list.getMembers().size() > 1 && ownIndex.isEmpty()) {
            throw new IOException("The data directory %s belongs to the cluster of %s. Name its masters with --cluster"
                    .formatted(directory, list.listAddresses()));
        }
        return list;
    }

    private static MemberList createList(ReplicaOptions options, DataDirectory directory) throws IOException {
        int masterCount = directory.getMasterCount();
        if (directory.hasChangedMembers()) {
            if (options.isSingleMaster()) {
                throw new IOException(("The list of masters in %s is missing or damaged. Name the other masters with"
                                + " --cluster. If there are none, run `roundpack cluster restore` on this directory")
                        .formatted(directory.getRoot().resolve(MemberBinding.MEMBER_FILE)));
            }
            return MemberList.EMPTY;
        }
        if (options.isSingleMaster() && masterCount != 1) {
            throw new IOException("The data directory %s belongs to a cluster of %d masters. Name them with --cluster"
                    .formatted(directory, masterCount));
        }
        // The others in --cluster are future members, or those of a later list. Members asks them before it starts.
        if (masterCount == 1 && !directory.isEmpty() && options.masterIndex() != MemberView.NO_INDEX) {
            return MemberList.createInitialList(List.of(options.address()));
        }
        return options.canCreateCluster() && options.masterAddresses().size() == masterCount
                ? MemberList.createInitialList(options.masterAddresses())
                : MemberList.EMPTY;
    }

    /**
     * Returns the list that a master without a cluster, or without a list, takes from a peer; empty if it takes none. The peer may be a replaced master,
     * so {@code --cluster} gives the addresses as it does for a stored list.
     */
    static Optional<MemberList> findAdoptedList(ReplicaOptions options, MemberList peerList) {
        Member ownMember = peerList.findMember(options.address()).orElse(null);
        if (ownMember == null || ownMember.getRole() != Member.Role.ROLE_VOTER) {
            return Optional.of(peerList);
        }
        MemberList list = applyAddresses(options, peerList, OptionalInt.of(ownMember.getIndex()));
        // One of two voters has a single witness, so only --cluster shows that this one is still a member.
        boolean hasUnlistedWitness = list.getOldVoters().size() == 2
                && list.getMembers().stream()
                        .filter(member ->
                                !member.equals(ownMember) && list.getOldVoters().contains(member.getIndex()))
                        .anyMatch(member -> !options.masterAddresses().contains(MemberList.parseAddress(member)));
        return hasUnlistedWitness ? Optional.empty() : Optional.of(list);
    }

    /** A {@code --cluster} that lists every member in its order gives their present addresses. */
    private static MemberList applyAddresses(ReplicaOptions options, MemberList list, OptionalInt storedIndex) {
        List<HostAndPort> addresses = options.masterAddresses();
        if (!hasSameSize(options, list)) {
            return list;
        }
        Member ownMember = list.getMembers().get(options.masterIndex());
        boolean hasMoved = !MemberList.parseAddress(ownMember).equals(options.address());
        boolean isOutdatedOrReordered = addresses.stream().anyMatch(list::isFormerAddress)
                || (list.getVersion() > 0 && Set.copyOf(addresses).equals(Set.copyOf(list.listAddresses())));
        return storedIndex.equals(OptionalInt.of(ownMember.getIndex())) && (hasMoved || !isOutdatedOrReordered)
                ? list.withAddresses(addresses)
                : list;
    }

    static boolean hasSameSize(ReplicaOptions options, MemberList list) {
        return options.masterIndex() != MemberView.NO_INDEX
                && options.masterAddresses().size() == list.getMembers().size();
    }
}
