package io.roundpack.formats.site;

import static io.roundpack.formats.table.LabelChecker.computeWordKey;
import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.roundpack.formats.vms.OutsideVms;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostNames;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The running members of groups that no plan places, in all clusters and on the hosts that a filter has removed. The search does not
 * see them, so their groups become rules on the hosts of their partners.
 */
final class FixedMembers {
    private final OutsideVms outsideVms;
    private final boolean isObservation;
    private final ListMultimap<String, UnplannedVm> membersByGroupKey = ArrayListMultimap.create();

    /** An observation describes a platform, so it is not refused for a group that no plan can repair. */
    FixedMembers(OutsideVms outsideVms, List<UnplannedVm> unplannedVms, boolean isObservation) {
        this.outsideVms = outsideVms;
        this.isObservation = isObservation;
        addMembers(outsideVms.listSpreadMembers());
        addMembers(unplannedVms);
    }

    void addMembers(List<UnplannedVm> vms) {
        for (UnplannedVm vm : vms) {
            if (vm.kind() == UnplannedVm.Kind.IMMOVABLE || vm.kind() == UnplannedVm.Kind.AGENT) {
                vm.spreadGroups().forEach(group -> membersByGroupKey.put(computeWordKey(group), vm));
            }
        }
    }

    /**
     * Returns the {@code vms} of one cluster, without the {@code hosts} in the failure domains of their fixed partners. It leaves the
     * VMs that are {@code isExcluded} as they are.
     *
     * @throws BadInputException if a group with a fixed member cannot hold
     */
    List<Vm> restrictPartners(List<Vm> vms, List<Host> hosts, Predicate<Vm> isExcluded, boolean toleratesFailure) {
        List<String> problems = new ArrayList<>();
        Map<Set<String>, Set<String>> hostsByClosedDomains = new HashMap<>();
        HostNames hostNames = HostNames.numberHosts(hosts);
        Set<String> acceptingHosts = hostNames.createSet(hostNames.findIndexes(hosts, Host::acceptsVms));
        Supplier<ListMultimap<String, Host>> hostsByDomain =
                Suppliers.memoize(() -> Multimaps.index(hosts, host -> computeWordKey(host.failureDomain())));
        List<Vm> restrictedVms = new ArrayList<>();
        for (Vm vm : vms) {
            Optional<UnplannedVm> partner = vm.pinned() ? Optional.empty() : outsideVms.findAffinityPartner(vm);
            partner.ifPresent(
                    other -> problems.add(describeSharedGroup(vm, String.valueOf(vm.affinityGroup()), other)));
            if (isObservation && partner.isPresent() && vm.currentHost() != null) {
                restrictedVms.add(vm.withPin());
                continue;
            }
            Map<String, UnplannedVm> partnersByDomain = membersByGroupKey.isEmpty() || isExcluded.test(vm)
                    ? Map.of()
                    : findSpreadPartners(vm.spreadGroups(), unused -> true);
            if (partnersByDomain.isEmpty()) {
                restrictedVms.add(vm);
                continue;
            }
            Set<String> openHosts = hostsByClosedDomains.computeIfAbsent(
                    new HashSet<>(partnersByDomain.keySet()),
                    domains -> listOpenHosts(hostNames, hostsByDomain.get(), domains));
            restrictedVms.add(findRemainingHosts(vm, partnersByDomain, openHosts, hosts, acceptingHosts, problems)
                    .map(names -> vm.confineTo(names, toleratesFailure))
                    .orElse(vm));
        }
        BadInputException.checkNoProblems(isObservation ? List.of() : problems);
        return restrictedVms;
    }

    /**
     * Returns the unplanned {@code rows} of one cluster, of which the stopped ones lose the {@code hosts} in the failure domains of their
     * fixed partners outside the cluster. The workload does not contain those partners. A row without another host keeps its own.
     */
    List<UnplannedVm> restrictStoppedPartners(List<UnplannedVm> rows, List<Host> hosts) {
        if (membersByGroupKey.isEmpty()) {
            return rows;
        }
        HostNames hostNames = HostNames.numberHosts(hosts);
        Set<String> allHosts = hostNames.createSet(hostNames.findIndexes(hosts, unused -> true));
        Set<String> rowHosts = rows.stream().map(UnplannedVm::host).collect(toSet());
        ListMultimap<String, Host> hostsByDomain = Multimaps.index(hosts, host -> computeWordKey(host.failureDomain()));
        List<UnplannedVm> restrictedRows = new ArrayList<>();
        for (UnplannedVm row : rows) {
            Set<String> closedDomains = findSpreadPartners(
                            row.spreadGroups(), other -> !rowHosts.contains(other.host()))
                    .keySet();
            if (row.kind() != UnplannedVm.Kind.STOPPED || row.pinned() || closedDomains.isEmpty()) {
                restrictedRows.add(row);
                continue;
            }
            Set<String> openHosts = listOpenHosts(hostNames, hostsByDomain, closedDomains);
            Set<String> remainingHosts =
                    row.allowedHosts().isEmpty() ? openHosts : Sets.intersection(row.allowedHosts(), openHosts);
            restrictedRows.add(
                    !hosts.isEmpty() && openHosts.containsAll(allHosts)
                            ? row
                            : row.withHostRules(
                                    row.requiredLabels(),
                                    remainingHosts.isEmpty() ? Set.of(row.host()) : remainingHosts));
        }
        return restrictedRows;
    }

    /** Returns one fixed partner for the key of each failure domain that has any. An unknown domain has the empty key. */
    private Map<String, UnplannedVm> findSpreadPartners(Set<String> groups, Predicate<UnplannedVm> isIncluded) {
        Map<String, UnplannedVm> partners = new LinkedHashMap<>();
        for (String group : groups) {
            for (UnplannedVm other : Iterables.filter(membersByGroupKey.get(computeWordKey(group)), isIncluded::test)) {
                partners.putIfAbsent(computeWordKey(outsideVms.getFailureDomain(other.host())), other);
            }
        }
        return partners;
    }

    /** An unknown domain may be any other. The hosts' states do not matter, because apply changes them. */
    private static Set<String> listOpenHosts(
            HostNames hostNames, ListMultimap<String, Host> hostsByDomain, Set<String> closedDomains) {
        if (closedDomains.contains("")) {
            return Set.of();
        }
        BitSet indexes = new BitSet();
        indexes.set(0, hostNames.getNames().size());
        hostsByDomain.get("").stream()
                .filter(host -> host.failureDomain().isEmpty())
                .forEach(host -> indexes.clear(hostNames.getIndex(host.name())));
        closedDomains.forEach(
                domain -> hostsByDomain.get(domain).forEach(host -> indexes.clear(hostNames.getIndex(host.name()))));
        return hostNames.createSet(indexes);
    }

    /** Returns nothing if the partners leave the VM all its hosts. */
    private Optional<Set<String>> findRemainingHosts(
            Vm vm,
            Map<String, UnplannedVm> partnersByDomain,
            Set<String> openHosts,
            List<Host> hosts,
            Set<String> acceptingHosts,
            List<String> problems) {
        Set<String> ownHosts = vm.pinned() ? Set.of(String.valueOf(vm.currentHost())) : vm.allowedHosts();
        Set<String> remainingHosts = ownHosts.isEmpty() ? openHosts : Sets.intersection(ownHosts, openHosts);
        if (remainingHosts.stream().noneMatch(acceptingHosts::contains)) {
            problems.add(describeConflict(vm, partnersByDomain, hosts));
        }
        if (remainingHosts.isEmpty()) {
            return Optional.ofNullable(vm.currentHost()).map(Set::of);
        }
        return vm.pinned() || openHosts.containsAll(acceptingHosts) ? Optional.empty() : Optional.of(remainingHosts);
    }

    private String describeConflict(Vm vm, Map<String, UnplannedVm> partnersByDomain, List<Host> hosts) {
        String ownDomain = computeWordKey(outsideVms.getFailureDomain(String.valueOf(vm.currentHost())));
        UnplannedVm other = Stream.of("", ownDomain)
                .flatMap(key -> Stream.ofNullable(partnersByDomain.get(key)))
                .findFirst()
                .orElse(partnersByDomain.values().iterator().next());
        String domain = outsideVms.getFailureDomain(other.host());
        String group = vm.spreadGroups().stream()
                .filter(name -> membersByGroupKey.containsEntry(computeWordKey(name), other))
                .findFirst()
                .orElseThrow();
        boolean lacksDomains = domain.isEmpty()
                || hosts.stream()
                        .anyMatch(host ->
                                host.acceptsVms() && host.failureDomain().isEmpty());
        return "spread_group " + quoteText(group) + " separates VM " + vm.formatReference() + " from "
                + describeMember(other)
                + (lacksDomains
                        ? ". Give that host and all that accept VMs one row with a failure_domain in --hosts."
                        : " in failure_domain " + quoteText(domain)
                                + ", but the VM has no host in a domain without such a member.");
    }

    static String describeSharedGroup(Vm vm, String group, UnplannedVm other) {
        return "VM " + vm.formatReference() + " shares the group " + quoteText(group) + " with " + describeMember(other)
                + ". Pass --exclude for all VMs of the group, so that none moves.";
    }

    private static String describeMember(UnplannedVm vm) {
        return quoteText(vm.name()) + " (row " + vm.row() + "), which the plan cannot move from host "
                + quoteText(vm.host());
    }
}
