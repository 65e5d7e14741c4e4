package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/** Finds the rules that no placement on the existing hosts can meet, and names their VMs and hosts. */
final class RuleConflicts {
    private static final int MAX_PROBLEM_COUNT = 20;

    private final List<Host> hosts;
    private final HostSizes sizes;
    private final HostRestrictions restrictions;
    private final List<List<Vm>> vmsByItem;
    /** Those on which it may end. */
    private final List<IndexSet> hostsByItem;

    private final int[] pinnedHosts;
    private final IndexSet openHosts;
    private final Map<List<Resource>, long[]> capacitiesBySize = new IdentityHashMap<>();
    /** Items with equal rules share one set of hosts. */
    private final Map<IndexSet, IndexSet> openHostsByAcceptingHosts = new IdentityHashMap<>();

    private final List<String> problems = new ArrayList<>();

    RuleConflicts(
            List<Host> hosts,
            HostSizes sizes,
            HostRestrictions restrictions,
            List<List<Vm>> vmsByItem,
            List<IndexSet> hostsByItem,
            int[] pinnedHosts) {
        this.hosts = hosts;
        this.sizes = sizes;
        this.restrictions = restrictions;
        this.vmsByItem = vmsByItem;
        this.hostsByItem = hostsByItem;
        this.pinnedHosts = pinnedHosts;
        openHosts = IndexSet.createRange(0, hosts.size())
                .filter(host -> hosts.get(host).acceptsVms());
    }

    /**
     * Checks the rules.
     *
     * @param restartHostsByItem the hosts on which each item may restart
     * @throws BadInputException if they contradict each other or the hosts
     */
    void checkRules(
            List<UnplannedVm> unplannedVms,
            List<IndexSet> restartHostsByItem,
            int minHostCount,
            boolean toleratesFailure,
            boolean isObservation) {
        if (!hosts.isEmpty() && minHostCount > openHosts.size()) {
            problems.add("--min-hosts (" + minHostCount + ") exceeds the number of hosts that accept VMs ("
                    + openHosts.size() + (openHosts.isEmpty() ? "" : ": " + formatHosts(openHosts))
                    + "). Lower it, or list more hosts in --hosts.");
        }
        checkHostNames(unplannedVms);
        throwProblems();
        for (int item = 0; item < vmsByItem.size() && problems.size() <= MAX_PROBLEM_COUNT; item++) {
            checkItem(item);
        }
        throwProblems();
        checkAntiAffinityGroups();
        throwProblems();
        FailureRuleConflicts failureRules = new FailureRuleConflicts(this, hosts, vmsByItem);
        problems.addAll(failureRules.checkSpreadGroups(unplannedVms, isObservation));
        if (toleratesFailure && !isObservation) {
            RuleConflicts restarts =
                    new RuleConflicts(hosts, sizes, restrictions, vmsByItem, restartHostsByItem, pinnedHosts);
            problems.addAll(new FailureRuleConflicts(restarts, hosts, vmsByItem).checkRestarts(pinnedHosts));
        }
        throwProblems();
    }

    private void throwProblems() {
        if (problems.size() > MAX_PROBLEM_COUNT) {
            problems.subList(MAX_PROBLEM_COUNT, problems.size()).clear();
            problems.add("Further problems are not listed.");
        }
        BadInputException.checkNoProblems(problems);
    }

    private void checkHostNames(List<UnplannedVm> unplannedVms) {
        Set<String> names = new HashSet<>();
        hosts.forEach(host -> names.add(host.name()));
        HostNames hostNames = HostNames.numberNames(names);
        SetMultimap<String, String> vmsByUnknownName = LinkedHashMultimap.create();
        for (List<Vm> members : vmsByItem) {
            for (Vm vm : members) {
                if (!hostNames.containsAll(vm.allowedHosts())) {
                    Sets.difference(vm.allowedHosts(), names)
                            .forEach(name -> vmsByUnknownName.put(name, vm.formatReference()));
                }
            }
        }
        for (UnplannedVm vm : unplannedVms) {
            if (vm.kind() == UnplannedVm.Kind.STOPPED) {
                Sets.difference(vm.allowedHosts(), names)
                        .forEach(name -> vmsByUnknownName.put(name, quoteText(vm.name()) + " (row " + vm.row() + ")"));
            }
        }
        vmsByUnknownName
                .asMap()
                .forEach((name, vms) -> problems.add("allowed_hosts of VMs " + joinEntries(List.copyOf(vms))
                        + " names " + quoteText(name) + ", which is no host of their cluster. Correct the name, or"
                        + " list the host in --hosts."));
    }

    private void checkItem(int item) {
        List<Vm> members = vmsByItem.get(item);
        int pinnedHost = pinnedHosts[item];
        if (pinnedHost != Workload.NO_HOST && !hostsByItem.get(item).contains(pinnedHost)) {
            members.stream()
                    .filter(vm -> !restrictions.findFinalHosts(vm).contains(pinnedHost))
                    .forEach(vm -> problems.add(ItemMerger.describeCause(members, List.of(vm))
                            + ", but the VM needs a host with " + describeNeeds(vm) + "."));
        } else if (!hostsByItem.get(item).intersects(openHosts) && !mayUseAddedHost(members)) {
            problems.add(describeUnacceptedItem(members));
        } else {
            checkFit(item);
        }
    }

    /** Where no host accepts VMs, a plan adds hosts of which only the size is known. */
    private boolean mayUseAddedHost(List<Vm> members) {
        return openHosts.isEmpty()
                && members.stream()
                        .allMatch(vm -> vm.requiredLabels().isEmpty()
                                && vm.allowedHosts().isEmpty()
                                && restrictions.fitsAddedHost(vm));
    }

    private String describeUnacceptedItem(List<Vm> members) {
        for (Vm vm : members) {
            IndexSet vmHosts = restrictions.findFinalHosts(vm);
            if (!vmHosts.intersects(openHosts) && !mayUseAddedHost(List.of(vm))) {
                return "VM " + vm.formatReference() + " needs a host with " + describeNeeds(vm) + ", but "
                        + (vmHosts.isEmpty()
                                ? "there is none" + (hosts.isEmpty() ? "" : " among " + formatAllHosts()) + "."
                                : "all such hosts are in maintenance or unavailable: " + formatHosts(vmHosts) + ".");
            }
        }
        List<String> choices = members.stream()
                .filter(vm -> !restrictions.findFinalHosts(vm).containsAll(openHosts))
                .map(vm -> quoteText(vm.name()) + " may run on "
                        + formatHosts(restrictions.findFinalHosts(vm).intersect(openHosts)))
                .limit(MAX_PROBLEM_COUNT)
                .toList();
        return ItemMerger.describeCause(members, members) + ", but no host accepts them all: "
                + String.join("; ", choices) + ".";
    }

    private String describeNeeds(Vm vm) {
        List<String> needs = new ArrayList<>();
        if (!vm.requiredLabels().isEmpty()) {
            needs.add("the required_labels " + quoteText(String.join(";", vm.requiredLabels())));
        }
        if (!vm.allowedHosts().isEmpty()) {
            needs.add("a name in the allowed_hosts " + quoteText(String.join(";", vm.allowedHosts())));
        }
        if (!vm.placementHosts().isEmpty()) {
            needs.add("a name among " + quoteText(String.join(";", vm.placementHosts()))
                    + ", which the members of its groups outside the plan leave");
        }
        List<Resource> resources = sizes.getAddedResources();
        // The greatest sample of a time series implies the others.
        Map<String, HostRestrictions.MinCapacity> peaksByName = new LinkedHashMap<>();
        for (HostRestrictions.MinCapacity capacity : restrictions.listMinCapacities(vm)) {
            peaksByName.merge(
                    resources.get(capacity.dimension()).name(),
                    capacity,
                    BinaryOperator.maxBy(Comparator.comparing(HostRestrictions.MinCapacity::quantity)));
        }
        peaksByName.forEach((name, peak) -> needs.add("a physical " + name + " of at least "
                + resources.get(peak.dimension()).formatQuantity(peak.quantity())
                + " (--overcommit applies only to a sum of VMs)"));
        return String.join(" and ", needs);
    }

    /** {@link ItemMerger} reports an item that exceeds even an added host. */
    private void checkFit(int item) {
        List<Vm> members = vmsByItem.get(item);
        long[] addedCapacities = getCapacities(Workload.NO_HOST);
        long[] demands = new long[addedCapacities.length];
        for (Vm vm : members) {
            for (int dimension = 0; dimension < demands.length; dimension++) {
                if (vm.demands().get(dimension) > addedCapacities[dimension] - demands[dimension]) {
                    return;
                }
                demands[dimension] += vm.demands().get(dimension);
            }
        }
        IndexSet candidates = listCandidates(item);
        for (int host = candidates.findNext(0); host >= 0; host = candidates.findNext(host + 1)) {
            if (findExcess(demands, host) < 0) {
                return;
            }
        }
        if (candidates.isEmpty()) {
            return;
        }
        List<String> shortages = new ArrayList<>();
        candidates.stream().forEach(host -> {
            int dimension = findExcess(demands, host);
            Resource resource = sizes.getResources(host).get(dimension);
            shortages.add(quoteText(hosts.get(host).name()) + " has a usable " + resource.formatName() + " of "
                    + resource.formatQuantity(resource.toQuantity(BigInteger.valueOf(getCapacities(host)[dimension])))
                    + " for a demand of "
                    + resource.formatQuantity(resource.toQuantity(BigInteger.valueOf(demands[dimension]))));
        });
        String subject = members.size() == 1 && !members.get(0).pinned()
                ? "VM " + members.get(0).formatReference() + " fits no host that accepts it: "
                : ItemMerger.describeCause(members, members) + ", but they fit no host that they may use: ";
        problems.add(subject + joinEntries(shortages) + ".");
    }

    /** Returns the first dimension in which {@code demands} exceed the usable capacity of {@code host}, or -1. */
    private int findExcess(long[] demands, int host) {
        long[] capacities = getCapacities(host);
        for (int dimension = 0; dimension < demands.length; dimension++) {
            if (demands[dimension] > capacities[dimension]) {
                return dimension;
            }
        }
        return -1;
    }

    private long[] getCapacities(int host) {
        return capacitiesBySize.computeIfAbsent(
                sizes.getResources(host),
                size -> size.stream()
                        .mapToLong(HostSizes::computeUsableCapacity)
                        .toArray());
    }

    /** Returns the hosts that the rules, the pin and the states leave to {@code item}. */
    IndexSet listCandidates(int item) {
        return pinnedHosts[item] == Workload.NO_HOST
                ? openHostsByAcceptingHosts.computeIfAbsent(hostsByItem.get(item), openHosts::intersect)
                : IndexSet.of(pinnedHosts[item]);
    }

    /** Members that may use every host are left out: a further host of any kind serves them, and the plan adds it. */
    private void checkAntiAffinityGroups() {
        SetMultimap<String, Integer> itemsByGroup = LinkedHashMultimap.create();
        for (int item = 0; item < vmsByItem.size(); item++) {
            for (Vm vm : vmsByItem.get(item)) {
                if (!vm.antiAffinityGroups().isEmpty() && isRestricted(item)) {
                    for (String group : vm.antiAffinityGroups()) {
                        itemsByGroup.put(group, item);
                    }
                }
            }
        }
        for (String group : itemsByGroup.keySet()) {
            List<Integer> items = List.copyOf(itemsByGroup.get(group));
            List<IndexSet> candidates = items.stream().map(this::listCandidates).toList();
            IndexSet members = HostMatching.findDeficientSet(candidates);
            if (!members.isEmpty()) {
                IndexSet memberHosts = HostMatching.joinCandidates(candidates, members);
                List<Vm> vms = members.stream()
                        .mapToObj(member -> vmsByItem.get(items.get(member)))
                        .flatMap(List::stream)
                        .filter(vm -> vm.antiAffinityGroups().contains(group))
                        .toList();
                problems.add("anti_affinity_group " + quoteText(group) + " requires " + members.size()
                        + " hosts for " + ItemMerger.describeVms(vms) + ", but their rules leave only "
                        + formatHosts(memberHosts) + ".");
            }
        }
    }

    /** Returns whether a rule, a pin or a physical size limits the hosts of {@code item}. */
    boolean isRestricted(int item) {
        return pinnedHosts[item] != Workload.NO_HOST
                || listCandidates(item).size() < openHosts.size()
                || vmsByItem.get(item).stream()
                        .anyMatch(vm -> !vm.allowedHosts().isEmpty());
    }

    private String formatAllHosts() {
        return joinEntries(hosts.stream().map(host -> quoteText(host.name())).toList());
    }

    String formatHosts(IndexSet hostSet) {
        return joinEntries(hostSet.stream()
                .mapToObj(host -> quoteText(hosts.get(host).name()))
                .toList());
    }
}
