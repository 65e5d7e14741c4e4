package io.roundpack.model;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The hosts and failure domains that the members of a group occupy outside the placement. Their partners must not enter these. */
final class FixedPartners {
    private final List<Host> hosts;
    private final Map<String, Host> hostsByName = new HashMap<>();
    private final SetMultimap<String, String> hostsByAntiAffinityGroup = HashMultimap.create();
    private final SetMultimap<String, FailureDomain> domainsBySpreadGroup = HashMultimap.create();

    /** Takes those of {@code rows} that no plan can move: the running ones, and the stopped ones on a host that is off or unavailable. */
    FixedPartners(List<Host> hosts, List<UnplannedVm> rows) {
        this.hosts = hosts;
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

    /** Returns {@code vm} without the blocked hosts, unless no other is left. It may stay in its present failure domain. */
    Vm restrictVm(Vm vm, boolean toleratesFailure) {
        if (vm.pinned()
                || !hasPartner(vm.antiAffinityGroups(), vm.spreadGroups())
                || !hostsByName.keySet().containsAll(vm.allowedHosts())) {
            return vm;
        }
        Host currentHost = hostsByName.get(vm.currentHost());
        List<Host> candidates = hosts.stream()
                .filter(host ->
                        host.acceptsVms() && host.meetsRules(Set.of(), vm.allowedHosts()) && vm.mayEndOn(host.name()))
                .toList();
        Set<String> names = candidates.stream()
                .filter(host -> !blocksHost(
                        vm.antiAffinityGroups(),
                        currentHost != null && currentHost.getDomain().equals(host.getDomain())
                                ? Set.of()
                                : vm.spreadGroups(),
                        host))
                .map(Host::name)
                .collect(toSet());
        return names.isEmpty() || names.size() == candidates.size() ? vm : vm.confineTo(names, toleratesFailure);
    }
}
