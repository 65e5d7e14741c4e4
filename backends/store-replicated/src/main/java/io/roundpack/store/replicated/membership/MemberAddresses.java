package io.roundpack.store.replicated.membership;

import io.roundpack.store.replicated.proto.MemberAddress;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Keeps two processes from voting as one member. A {@code --cluster} gives a member a new address without a commit, while the
 * process at the old one may still run. So masters cooperate only if they take the same process for each member that may have moved.
 */
public final class MemberAddresses {
    private MemberAddresses() {}

    public static List<MemberAddress> listAddresses(MemberView view, MemberBinding binding) {
        List<MemberAddress> addresses = new ArrayList<>();
        for (Member member : view.list().getMembers()) {
            addresses.add(MemberAddress.newBuilder()
                    .setIndex(member.getIndex())
                    .setAddress(view.findPeer(member.getIndex())
                            .map(Peer::getReportedAddress)
                            .orElse(member.getAddress()))
                    .setListedAddress(member.getAddress())
                    .setDirectoryId(
                            member.getIndex() == view.ownIndex()
                                    ? binding.getDirectoryId()
                                    : view.findPeer(member.getIndex())
                                            .map(Peer::getDirectoryId)
                                            .orElse(""))
                    .setMoved(binding.hasMoved(member.getIndex()))
                    .build());
        }
        return addresses;
    }

    /** Two masters mean the same process if they list one address, or if the process has reported the other's address or report. */
    public static Optional<String> findConflict(List<MemberAddress> ownAddresses, List<MemberAddress> peerAddresses) {
        for (MemberAddress own : ownAddresses) {
            for (MemberAddress peer : peerAddresses) {
                if (own.getIndex() == peer.getIndex()
                        && (own.getMoved() || peer.getMoved())
                        && Collections.disjoint(
                                List.of(own.getAddress(), own.getListedAddress()),
                                List.of(peer.getAddress(), peer.getListedAddress()))) {
                    return Optional.of(
                            "it has the member %s at %s, and this master at %s. Restart the masters with the same --cluster"
                                    .formatted(
                                            RaftSettings.getPeerId(own.getIndex()),
                                            peer.getListedAddress(),
                                            own.getListedAddress()));
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Returns whether the owner of {@code addresses} has last reached none of {@code directoryIds} as the member {@code index}. One name
     * can lead to several machines.
     */
    public static boolean namesOtherDirectory(List<MemberAddress> addresses, int index, List<String> directoryIds) {
        return !directoryIds.isEmpty()
                && listDirectoryIds(addresses, index).stream().anyMatch(id -> !directoryIds.contains(id));
    }

    /** Returns at most one id; none from release 0.8.0, or for a member that has never answered. */
    public static List<String> listDirectoryIds(List<MemberAddress> addresses, int index) {
        return addresses.stream()
                .filter(address ->
                        address.getIndex() == index && !address.getDirectoryId().isEmpty())
                .map(MemberAddress::getDirectoryId)
                .toList();
    }
}
