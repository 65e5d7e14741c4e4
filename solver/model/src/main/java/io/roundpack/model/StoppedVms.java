package io.roundpack.model;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns stopped rows into VMs to place, which have only their storage demands and their rules. docs/hosts.md states the result.
 * Stored runs derive it again, so they depend on every choice made here.
 */
final class StoppedVms {
    /** What becomes of a stopped VM that violates a group on its current host. */
    enum ViolationPolicy {
        /** The plan repairs the violation, unless the group has more members than they have hosts or failure domains. */
        REPAIR,
        /** The VM loses that group. It is pinned, or evacuated within its failure domain. */
        PIN
    }

    private enum GroupKind {
        AFFINITY,
        ANTI_AFFINITY,
        SPREAD
    }

    private record Group(GroupKind kind, String name) {}

    private record HostRules(Set<String> requiredLabels, Set<String> allowedHosts, List<BigDecimal> minCapacities) {}

    private final InputSource source;
    private final List<Host> hosts;
    private final HostSizes sizes;
    private final ViolationPolicy policy;
    private final int[] openHosts;
    private final HostNames hostNames;
    /** The open hosts that accept a row but for its groups, by the indexes of {@link #hostNames}. */
    private final Map<HostRules, BitSet> hostsByRules = new HashMap<>();

    private final Map<FailureDomain, BitSet> hostsByDomain = new HashMap<>();

    private final Set<String> names = new HashSet<>();
    /** For each member, whether it may end on the host with an index. */
    private final ListMultimap<Group, IntPredicate> membersByGroup = ArrayListMultimap.create();

    private final Map<Group, Boolean> isOversizeByGroup = new HashMap<>();
    /** The hosts, or for a spread group the failure domains, of the running members and of the stopped ones so far. */
    private final SetMultimap<Group, Object> locationsByGroup = HashMultimap.create();

    private final FixedPartners fixedPartners;

    private StoppedVms(
            InputSource source,
            List<Host> hosts,
            HostSizes sizes,
            FixedPartners fixedPartners,
            ViolationPolicy policy) {
        this.fixedPartners = fixedPartners;
        this.source = source;
        this.hosts = hosts;
        this.sizes = sizes;
        this.policy = policy;
        hostNames = HostNames.numberHosts(hosts);
        openHosts = IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).acceptsVms())
                .toArray();
    }

    /** Returns a VM for each stopped row that a plan can place, in the order of {@code rows}. */
    static List<Vm> createVms(
            InputSource source,
            List<Resource> resources,
            List<Vm> inputVms,
            List<Host> hosts,
            List<UnplannedVm> rows,
            ViolationPolicy policy) {
        StoppedVms builder = new StoppedVms(
                source, hosts, HostSizes.computeSizes(resources, hosts, rows), new FixedPartners(hosts, rows), policy);
        inputVms.forEach(builder::addInputVm);

        List<UnplannedVm> movableRows =
                rows.stream().filter(builder::isPlaceable).toList();
        movableRows.forEach(builder::addStoppedRow);
        return movableRows.stream()
                .flatMap(row -> builder.createVm(row).stream())
                .toList();
    }

    private void addInputVm(Vm vm) {
        names.add(vm.name());
        for (Group group : listGroups(vm.affinityGroup(), vm.antiAffinityGroups(), vm.spreadGroups())) {
            membersByGroup.put(
                    group,
                    host -> vm.pinned()
                            ? hosts.get(host).name().equals(vm.currentHost())
                            : hosts.get(host).meetsRules(vm.requiredLabels(), vm.allowedHosts()));
            if (vm.currentHost() != null) {
                locationsByGroup.put(group, getLocation(group, getHost(vm.currentHost())));
            }
        }
    }

    private void addStoppedRow(UnplannedVm row) {
        int ownHost = sizes.findHostIndex(row.host());
        listGroups(row)
                .forEach(group ->
                        membersByGroup.put(group, host -> host == ownHost || (!row.pinned() && acceptsVm(row, host))));
    }

    /** Returns whether a plan can move a stopped VM from {@code host}. */
    static boolean canLeave(Host host) {
        return host.state() == Host.State.ON || host.state() == Host.State.MAINTENANCE;
    }

    private static List<Group> listGroups(UnplannedVm row) {
        return listGroups(row.affinityGroup(), row.antiAffinityGroups(), row.spreadGroups());
    }

    private static List<Group> listGroups(
            @Nullable String affinityGroup, List<String> antiAffinityGroups, Set<String> spreadGroups) {
        List<Group> groups = new ArrayList<>();
        Stream.ofNullable(affinityGroup).forEach(name -> groups.add(new Group(GroupKind.AFFINITY, name)));
        antiAffinityGroups.forEach(name -> groups.add(new Group(GroupKind.ANTI_AFFINITY, name)));
        spreadGroups.forEach(name -> groups.add(new Group(GroupKind.SPREAD, name)));
        return groups;
    }

    private static Object getLocation(Group group, Host host) {
        return group.kind == GroupKind.SPREAD ? host.getDomain() : host.name();
    }

    private Host getHost(String name) {
        return hosts.get(sizes.findHostIndex(name));
    }

    /** Returns whether {@code row} is a stopped VM on a running host, and some host that it may use has its storage. */
    private boolean isPlaceable(UnplannedVm row) {
        int ownHost = sizes.findHostIndex(row.host());
        Host.State state = hosts.get(ownHost).state();
        if (row.kind() != UnplannedVm.Kind.STOPPED || !canLeave(hosts.get(ownHost)) || !hasExactScale(row)) {
            return false;
        }
        return (state == Host.State.ON && hasStorage(row, ownHost))
                || (!row.pinned()
                        && IntStream.of(openHosts).anyMatch(host -> acceptsVm(row, host) && hasStorage(row, host)));
    }

    /** A demand may be rounded up only where the bounds allow for that. The reader selects such a scale. */
    private boolean hasExactScale(UnplannedVm row) {
        List<Resource> resources = sizes.getAddedResources();
        return IntStream.range(0, resources.size())
                .allMatch(dimension -> row.demands().get(dimension).signum() == 0
                        || scaleDemand(row, dimension).stripTrailingZeros().scale() <= 0
                        || source.roundedResources()
                                .contains(resources.get(dimension).name()));
    }

    private BigDecimal scaleDemand(UnplannedVm row, int dimension) {
        BigDecimal demand = row.demands().get(dimension);
        return demand.signum() == 0
                ? BigDecimal.ZERO
                : demand.multiply(
                        new BigDecimal(sizes.getAddedResources().get(dimension).scale()));
    }

    private boolean hasStorage(UnplannedVm row, int host) {
        List<Resource> resources = sizes.getResources(host);
        return IntStream.range(0, resources.size())
                .filter(dimension -> row.demands().get(dimension).signum() > 0)
                .allMatch(dimension -> scaleDemand(row, dimension)
                                .compareTo(
                                        BigDecimal.valueOf(HostSizes.computeUsableCapacity(resources.get(dimension))))
                        <= 0);
    }

    private boolean acceptsVm(UnplannedVm row, int host) {
        return row.acceptsHost(hosts.get(host), sizes.getResources(host))
                && !fixedPartners.blocksHost(row.antiAffinityGroups(), row.spreadGroups(), hosts.get(host));
    }

    /** Returns nothing for a VM that would have to be pinned, but cannot be. */
    private Optional<Vm> createVm(UnplannedVm row) {
        Host host = getHost(row.host());
        List<Group> groups = listGroups(row);
        Set<Group> droppedGroups = groups.stream()
                .filter(group -> isViolated(group, host) && (policy == ViolationPolicy.PIN || isOversize(group)))
                .collect(toSet());
        // Within its failure domain, a move changes nothing for its spread groups.
        boolean isEvacuated = host.state() == Host.State.MAINTENANCE
                && !droppedGroups.isEmpty()
                && droppedGroups.stream().allMatch(group -> group.kind == GroupKind.SPREAD)
                && !listAllowedHosts(row, true).equals(Set.of(row.host()));
        boolean isPinned = row.pinned() || (!droppedGroups.isEmpty() && !isEvacuated);
        if (isPinned && (host.state() != Host.State.ON || !hasStorage(row, sizes.findHostIndex(row.host())))) {
            return Optional.empty();
        }
        // The pin would extend to its affinity group, and exempt the running members from their restarts.
        if (isPinned
                && !row.pinned()
                && source.getToleratedFailureCount() > 0
                && groups.stream()
                        .anyMatch(group -> group.kind == GroupKind.AFFINITY && !droppedGroups.contains(group))) {
            return Optional.empty();
        }
        groups.stream()
                .filter(group -> !isViolated(group, host))
                .forEach(group -> locationsByGroup.put(group, getLocation(group, host)));
        Predicate<Group> isKept = group -> !droppedGroups.contains(group);
        boolean hasOwnHostSet = isEvacuated
                || (host.acceptsVms() && !host.meetsRules(row.requiredLabels(), row.allowedHosts()))
                || fixedPartners.hasPartner(row.antiAffinityGroups(), row.spreadGroups());
        return Optional.of(new Vm(
                names.add(row.name()) ? row.name() : row.name() + " (row " + row.row() + ")",
                row.row(),
                IntStream.range(0, row.demands().size())
                        .mapToObj(dimension -> scaleDemand(row, dimension)
                                .setScale(0, RoundingMode.CEILING)
                                .longValueExact())
                        .toList(),
                selectNames(groups, GroupKind.AFFINITY, isKept).findFirst().orElse(null),
                selectNames(groups, GroupKind.ANTI_AFFINITY, isKept).toList(),
                row.host(),
                isPinned,
                source.roundedResources().isEmpty() ? List.of() : row.demands(),
                hasOwnHostSet ? Set.of() : row.requiredLabels(),
                hasOwnHostSet ? listAllowedHosts(row, isEvacuated) : row.allowedHosts(),
                selectNames(groups, GroupKind.SPREAD, isKept).collect(toSet()),
                row.id(),
                Set.of(),
                row));
    }

    private static Stream<String> selectNames(List<Group> groups, GroupKind kind, Predicate<Group> filter) {
        return groups.stream()
                .filter(group -> group.kind == kind && filter.test(group))
                .map(Group::name);
    }

    private boolean isViolated(Group group, Host host) {
        boolean isShared = locationsByGroup.containsEntry(group, getLocation(group, host));
        return group.kind == GroupKind.AFFINITY ? locationsByGroup.containsKey(group) && !isShared : isShared;
    }

    private boolean isOversize(Group group) {
        List<IntPredicate> members = membersByGroup.get(group);
        return group.kind != GroupKind.AFFINITY
                && isOversizeByGroup.computeIfAbsent(
                        group,
                        unused -> IntStream.of(openHosts)
                                        .filter(host -> members.stream().anyMatch(member -> member.test(host)))
                                        .mapToObj(host -> getLocation(group, hosts.get(host)))
                                        .distinct()
                                        .limit(members.size())
                                        .count()
                                < members.size());
    }

    /** A stopped VM may stay on a host that its rules bar. Unknown names remain, so that they are reported. */
    private Set<String> listAllowedHosts(UnplannedVm row, boolean keepsDomain) {
        BitSet indexes = (BitSet) hostsByRules
                .computeIfAbsent(
                        new HostRules(row.requiredLabels(), row.allowedHosts(), row.minCapacities()),
                        unused -> hostNames.findIndexes(
                                hosts,
                                host -> host.acceptsVms()
                                        && row.acceptsHost(host, sizes.getResources(sizes.findHostIndex(host.name())))))
                .clone();
        indexes.andNot(
                fixedPartners.findBlockedHosts(row.antiAffinityGroups(), row.spreadGroups(), /* exemptDomain= */ null));
        if (keepsDomain) {
            indexes.and(hostsByDomain.computeIfAbsent(
                    getHost(row.host()).getDomain(),
                    domain -> hostNames.findIndexes(
                            hosts, host -> host.getDomain().equals(domain))));
        }
        indexes.set(hostNames.getIndex(row.host()));
        Set<String> knownHosts = hostNames.createSet(indexes);
        Set<String> unknownHosts =
                Sets.filter(row.allowedHosts(), name -> sizes.findHostIndex(name) == Workload.NO_HOST);
        return unknownHosts.isEmpty() ? knownHosts : Sets.union(knownHosts, unknownHosts);
    }
}
