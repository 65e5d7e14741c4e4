package io.roundpack.cli.node;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.roundpack.cli.StateHome;
import io.roundpack.store.replicated.membership.MemberBinding;
import io.roundpack.store.replicated.membership.MemberList;
import io.roundpack.store.replicated.proto.MemberListRecord;
import io.roundpack.store.replicated.proto.MemberListRecord.Member;
import io.roundpack.store.replicated.proto.StoredMember;
import io.roundpack.store.replicated.raft.RaftSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Derives the masters of {@code cluster start} from the replicated list in their data directories, since a change of the members
 * continues without the command that has begun it. The stored file contributes the ports, and the masters that are yet to be added.
 */
final class LocalMasterList {
    private LocalMasterList() {}

    /** The caller holds the lock of {@link NodeProcesses}. */
    static void updateMastersFile() throws IOException {
        Map<String, HostAndPort> addressByName = StateHome.readLocalMasterNodes();
        Map<String, StoredMember> memberByName = new HashMap<>();
        for (String name : addressByName.keySet()) {
            MemberBinding.readMember(StateHome.getClusterDirectory().resolve(name))
                    .filter(member -> member.getMemberList().getVersion() > 0)
                    .ifPresent(member -> memberByName.put(name, member));
        }
        List<MemberListRecord> lists = memberByName.values().stream()
                .map(StoredMember::getMemberList)
                .sorted(Comparator.comparingLong(MemberListRecord::getVersion).reversed())
                .toList();
        // The masters themselves report a directory of another cluster.
        if (lists.stream().map(MemberListRecord::getClusterId).distinct().count() != 1) {
            return;
        }
        Map<String, HostAndPort> derived = deriveMasters(new MemberList(lists.get(0)), addressByName, memberByName);
        if (!derived.isEmpty() && !List.copyOf(derived.entrySet()).equals(List.copyOf(addressByName.entrySet()))) {
            StateHome.writeLocalMasters(derived);
        }
    }

    private static Map<String, HostAndPort> deriveMasters(
            MemberList list, Map<String, HostAndPort> addressByName, Map<String, StoredMember> memberByName) {
        Map<String, HostAndPort> derived = new LinkedHashMap<>();
        for (Member member : list.getMembers()) {
            String memberId = RaftSettings.getPeerId(member.getIndex()).toString();
            HostAndPort address = MemberList.parseAddress(member);
            findName(memberByName, stored -> stored.getMemberId().equals(memberId))
                    .or(() -> findName(addressByName, address::equals))
                    .or(() -> findAddedName(address))
                    .ifPresent(name -> derived.put(name, addressByName.getOrDefault(name, address)));
        }
        addressByName.forEach((name, address) -> {
            if (!list.isFormerAddress(address)) {
                derived.putIfAbsent(name, address);
            }
        });
        return derived;
    }

    private static <T> Optional<String> findName(Map<String, T> valueByName, Predicate<T> condition) {
        return Maps.filterValues(valueByName, condition::test).keySet().stream().findFirst();
    }

    /** Returns empty for a master that the operator has started, and added by its address. */
    private static Optional<String> findAddedName(HostAndPort address) {
        return Optional.of(LocalMasters.getAddedName(address.getPort()))
                .filter(name -> address.getHost().equals(StateHome.DEFAULT_ADDRESS.getHost())
                        && Files.isDirectory(StateHome.getClusterDirectory().resolve(name)));
    }
}
