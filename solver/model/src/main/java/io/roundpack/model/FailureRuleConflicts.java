package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the spread groups and the restarts that the existing hosts cannot provide, however much room they have. */
final class FailureRuleConflicts {
    private static final String OPTION = "--tolerate-failures 1";

    /** Each distinct set of hosts in an anti-affinity group costs one matching. */
    private static final int MAX_MATCHING_COUNT = 8;

    private final RuleConflicts conflicts;
    private final List<Host> hosts;
    private final List<List<Vm>> vmsByItem;

    FailureRuleConflicts(RuleConflicts conflicts, List<Host> hosts, List<List<Vm>> vmsByItem) {
        this.conflicts = conflicts;
        this.hosts = hosts;
        this.vmsByItem = vmsByItem;
    }

    /** Returns the problems of the groups with several members. An observation only needs the domains of its hosts. */
    List<String> checkSpreadGroups(List<UnplannedVm> unplannedVms, boolean isObservation) {
        Multiset<String> memberships = LinkedHashMultiset.create();
        SetMultimap<String, Integer> itemsByGroup = LinkedHashMultimap.create();
        for (int item = 0; item < vmsByItem.size(); item++) {
            for (Vm vm : vmsByItem.get(item)) {
                for (String group : vm.spreadGroups()) {
                    memberships.add(group);
                    itemsByGroup.put(group, item);
                }
            }
        }
        unplannedVms.forEach(vm -> memberships.addAll(vm.spreadGroups()));
        List<String> groups = memberships.elementSet().stream()
                .filter(group -> memberships.count(group) > 1)
                .toList();
        if (groups.isEmpty()) {
            return List.of();
        }
        List<String> problems = checkDomains(groups.get(0));
        if (problems.isEmpty() && !isObservation) {
            checkUnplannedMembers(unplannedVms, itemsByGroup, problems);
            Map<String, Integer> indexByDomain = new LinkedHashMap<>();
            int[] domainByHost = hosts.stream()
                    .mapToInt(host -> indexByDomain.computeIfAbsent(host.failureDomain(), key -> indexByDomain.size()))
                    .toArray();
            Map<IndexSet, IndexSet> domainsByHosts = new IdentityHashMap<>();
            List<String> domainNames = List.copyOf(indexByDomain.keySet());
            for (String group : groups) {
                List<Integer> items = List.copyOf(itemsByGroup.get(group));
                List<IndexSet> candidates = items.stream()
                        .map(item -> domainsByHosts.computeIfAbsent(
                                conflicts.listCandidates(item),
                                itemHosts -> IndexSet.copyOf(itemHosts.stream().map(host -> domainByHost[host]))))
                        .toList();
                matchDomains(group, items, candidates, domainNames, problems);
            }
        }
        return problems;
    }

    private List<String> checkDomains(String group) {
        IndexSet unknownHosts = IndexSet.createRange(0, hosts.size())
                .filter(host -> hosts.get(host).acceptsVms()
                        && hosts.get(host).failureDomain().isEmpty());
        List<String> problems = new ArrayList<>();
        if (hosts.isEmpty() || !unknownHosts.isEmpty()) {
            problems.add("spread_group " + quoteText(group) + " requires a failure_domain for every host, but "
                    + (hosts.isEmpty()
                            ? "no host is listed"
                            : "none is given for " + conflicts.formatHosts(unknownHosts))
                    + ". Give --hosts that column or, if distinct hosts suffice, use anti_affinity_group.");
        }
        return problems;
    }

    /** The search does not see a member that runs outside the placement, so no other member may have a choice. A pinned one has none. */
    private void checkUnplannedMembers(
            List<UnplannedVm> unplannedVms, SetMultimap<String, Integer> itemsByGroup, List<String> problems) {
        Map<String, String> domainByHost = new HashMap<>();
        hosts.forEach(host -> domainByHost.put(host.name(), host.failureDomain()));
        for (UnplannedVm vm : unplannedVms) {
            String domain = domainByHost.getOrDefault(vm.host(), "");
            for (String group : vm.kind() == UnplannedVm.Kind.STOPPED ? Set.<String>of() : vm.spreadGroups()) {
                itemsByGroup.get(group).stream()
                        .filter(item -> !listSpreadMembers(item, group).stream()
                                .allMatch(member -> member.isStopped() || member.pinned()))
                        .filter(item -> domain.isEmpty()
                                || conflicts.listCandidates(item).stream()
                                        .anyMatch(host ->
                                                hosts.get(host).failureDomain().equals(domain)))
                        .findFirst()
                        .ifPresent(item -> problems.add("spread_group " + quoteText(group) + " separates "
                                + ItemMerger.describeVms(listSpreadMembers(item, group)) + " from "
                                + quoteText(vm.name()) + " (row " + vm.row()
                                + "), which the plan cannot move from host "
                                + quoteText(vm.host())
                                + (domain.isEmpty()
                                        ? ". Give that host a failure_domain."
                                        : ". Keep the group's other VMs out of failure_domain " + quoteText(domain)
                                                + " with allowed_hosts or pins.")));
            }
        }
    }

    private List<Vm> listSpreadMembers(int item, String group) {
        return vmsByItem.get(item).stream()
                .filter(vm -> vm.spreadGroups().contains(group))
                .toList();
    }

    private void matchDomains(
            String group, List<Integer> items, List<IndexSet> candidates, List<String> names, List<String> problems) {
        IndexSet members = HostMatching.findDeficientSet(candidates);
        if (members.isEmpty()) {
            return;
        }
        IndexSet domains = HostMatching.joinCandidates(candidates, members);
        IndexSet memberHosts = HostMatching.joinCandidates(
                items.stream().map(conflicts::listCandidates).toList(), members);
        List<Vm> vms = new ArrayList<>();
        members.stream().forEach(member -> vms.addAll(listSpreadMembers(items.get(member), group)));
        problems.add("spread_group " + quoteText(group) + " requires " + members.size()
                + " failure domains for " + ItemMerger.describeVms(vms) + ", but "
                + (domains.isEmpty()
                        ? "no host accepts VMs"
                        : "the hosts that they may use (" + conflicts.formatHosts(memberHosts) + ") are all in "
                                + joinEntries(domains.stream()
                                        .mapToObj(domain -> quoteText(names.get(domain)))
                                        .toList()))
                + ".");
    }

    /** Items that may use every host are left out: a further host of any kind serves them, and the plan adds it. */
    List<String> checkRestarts(int[] pinnedHosts) {
        List<String> problems = new ArrayList<>();
        SetMultimap<String, Integer> itemsByGroup = LinkedHashMultimap.create();
        for (int item = 0; item < vmsByItem.size(); item++) {
            if (!conflicts.isRestricted(item) || Workload.isStoppedItem(vmsByItem.get(item))) {
                continue;
            }
            IndexSet candidates = conflicts.listCandidates(item);
            if (pinnedHosts[item] == Workload.NO_HOST && candidates.size() == 1) {
                problems.add(OPTION + " requires a second host for " + ItemMerger.describeVms(vmsByItem.get(item))
                        + ", but their rules and physical sizes leave only " + conflicts.formatHosts(candidates)
                        + ". Allow another host, or pin them, which exempts them from restarts.");
            }
            for (Vm vm : vmsByItem.get(item)) {
                for (String group : vm.antiAffinityGroups()) {
                    itemsByGroup.put(group, item);
                }
            }
        }
        if (problems.isEmpty()) {
            itemsByGroup
                    .asMap()
                    .forEach((group, items) -> checkGroup(group, List.copyOf(items), pinnedHosts, problems));
        }
        return problems;
    }

    /** A member needs two hosts that no other member has: its own, and one to restart on. */
    private void checkGroup(String group, List<Integer> items, int[] pinnedHosts, List<String> problems) {
        List<IndexSet> candidates =
                items.stream().map(conflicts::listCandidates).toList();
        Set<IndexSet> restartCandidates = new LinkedHashSet<>();
        for (int member = 0; member < items.size() && restartCandidates.size() < MAX_MATCHING_COUNT; member++) {
            if (pinnedHosts[items.get(member)] != Workload.NO_HOST || !restartCandidates.add(candidates.get(member))) {
                continue;
            }
            List<IndexSet> withRestart = new ArrayList<>(candidates);
            withRestart.add(candidates.get(member));
            IndexSet members = HostMatching.findDeficientSet(withRestart);
            if (!members.isEmpty()) {
                IndexSet memberHosts = HostMatching.joinCandidates(withRestart, members);
                List<Vm> vms = members.stream()
                        .filter(index -> index < items.size())
                        .mapToObj(index -> vmsByItem.get(items.get(index)))
                        .flatMap(List::stream)
                        .filter(vm -> vm.antiAffinityGroups().contains(group))
                        .toList();
                problems.add("anti_affinity_group " + quoteText(group) + " and " + OPTION + " require "
                        + members.size() + " hosts for " + ItemMerger.describeVms(vms)
                        + " and the restart of one, but their rules leave only " + conflicts.formatHosts(memberHosts)
                        + ".");
                return;
            }
        }
    }
}
