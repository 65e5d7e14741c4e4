package io.roundpack.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The hosts and failure domains that the members of a group occupy outside the placement. Their partners must not enter these. */
final class FixedPartners {
    private final HostNames hostNames;
    private final BitSet openHosts;
    private final ListMultimap<FailureDomain, Integer> indexesByDomain = ArrayListMultimap.create();
    private final Map<String, Host> hostsByName = new HashMap<>();
    private final SetMultimap<String, String> hostsByAntiAffinityGroup = HashMultimap.create();
    private final SetMultimap<String, FailureDomain> domainsBySpreadGroup = HashMultimap.create();

    /** Takes those of {@code rows} that no plan can move: the running ones, and the stopped ones on a host that is off or unavailable. */
    FixedPartners(List<Host> hosts, List<UnplannedVm> rows) {
        hostNames = HostNames.numberHosts(hosts);
        openHosts = hostNames.findIndexes(hosts, Host::acceptsVms);
        hosts.forEach(host -> indexesByDomain.put(host.getDomain(), hostNames.getIndex(host.name())));
        hosts.forEach(host -> hostsByName.put(host.name(), host));
        for (UnplannedVm row : rows) {
            Host host = hostsByName.get(row.host());
            if (host == null || (row.kind() == UnplannedVm.Kind.STOPPED && StoppedVms.canLeave(host))) {
                continue;
            }
            row.spreadGroups().forEach(group -> domainsBySpreadGroup.put(group, host.getDomain()));
            if (host.state() == Host.State.OFF) {
                row.antiAffinityGroups().forEach(group -> hostsByAntiAffinityGroup.put(group, host.name()));
            }
        }
    }

    boolean hasPartner(List<String> antiAffinityGroups, Set<String> spreadGroups) {
        return antiAffinityGroups.stream().anyMatch(hostsByAntiAffinityGroup::containsKey)
                || spreadGroups.stream().anyMatch(domainsBySpreadGroup::containsKey);
    }

    boolean blocksHost(List<String> antiAffinityGroups, Set<String> spreadGroups, Host host) {
        return antiAffinityGroups.stream().anyMatch(group -> hostsByAntiAffinityGroup.containsEntry(group, host.name()))
                || spreadGroups.stream().anyMatch(group -> domainsBySpreadGroup.containsEntry(group, host.getDomain()));
    }

    /** Returns the indexes, by {@link HostNames}, of the hosts that the groups block. Spread groups do not block {@code exemptDomain}. */
    BitSet findBlockedHosts(
            List<String> antiAffinityGroups, Set<String> spreadGroups, @Nullable FailureDomain exemptDomain) {
        BitSet blockedHosts = new BitSet();
        antiAffinityGroups.forEach(
                group -> blockedHosts.or(hostNames.findIndexes(hostsByAntiAffinityGroup.get(group))));
        spreadGroups.stream()
                .flatMap(group -> domainsBySpreadGroup.get(group).stream())
                .filter(domain -> !domain.equals(exemptDomain))
                .forEach(domain -> indexesByDomain.get(domain).forEach(blockedHosts::set));
        return blockedHosts;
    }

    /** Returns {@code vm} without the blocked hosts, unless no other is left. It may stay in its present failure domain. */
    Vm restrictVm(Vm vm, boolean toleratesFailure) {
        if (vm.pinned()
                || !hasPartner(vm.antiAffinityGroups(), vm.spreadGroups())
                || !hostNames.containsAll(vm.allowedHosts())) {
            return vm;
        }
        Host currentHost = hostsByName.get(vm.currentHost());
        BitSet hosts = (BitSet) openHosts.clone();
        Stream.of(vm.allowedHosts(), vm.placementHosts())
                .filter(names -> !names.isEmpty())
                .forEach(names -> hosts.and(hostNames.findIndexes(names)));
        int candidateCount = hosts.cardinality();
        hosts.andNot(findBlockedHosts(
                vm.antiAffinityGroups(), vm.spreadGroups(), currentHost == null ? null : currentHost.getDomain()));
        return hosts.isEmpty() || hosts.cardinality() == candidateCount
                ? vm
                : vm.confineTo(hostNames.createSet(hosts), toleratesFailure);
    }
}
