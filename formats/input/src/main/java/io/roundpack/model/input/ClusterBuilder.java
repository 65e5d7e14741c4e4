package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Host;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the host size that one cluster is planned for, and builds its workload. */
final class ClusterBuilder {
    private final List<ResourceColumn> columns;
    private final List<Vm> vms;
    private final List<Host> inventory;
    private final List<UnplannedVm> unplannedVms;

    ClusterBuilder(List<ResourceColumn> columns, List<Vm> vms, List<Host> inventory, List<UnplannedVm> unplannedVms) {
        this.columns = columns;
        this.vms = new ArrayList<>(vms);
        this.inventory = new ArrayList<>(inventory);
        this.unplannedVms = new ArrayList<>(unplannedVms);
    }

    /**
     * Builds the workload.
     *
     * @throws BadInputException if the cluster has no placement
     */
    Workload buildWorkload(InputSource source, RowRoles roles) {
        Set<String> filledHosts = removeFilledHosts(roles);
        vms.replaceAll(vm -> vm.currentHost() != null && roles.isPinned(vm.row()) ? vm.withPin() : vm);
        checkUnplannedGroups();
        List<Resource> resources = selectResources();
        for (int dimension = 0; dimension < columns.size(); dimension++) {
            ResourceColumn column = columns.get(dimension);
            if (column.isRounded()) {
                ExactDemands.fitFractions(
                        vms, dimension, listSizes(resources.get(dimension), dimension), column::parseQuantity);
                ExactDemands.fitItems(vms, dimension, resources.get(dimension), column::parseQuantity);
            }
        }
        if (columns.stream().anyMatch(ResourceColumn::isRounded)) {
            vms.replaceAll(vm -> vm.withExactDemands(parseQuantities(vm)));
        }
        checkDemands(resources);
        return new Workload(
                source,
                resources,
                vms,
                inventory.stream()
                        .map(host -> limitCapacities(host, resources, filledHosts))
                        .toList(),
                unplannedVms);
    }

    /** Closes and returns the hosts whose excluded rows alone exceed their own size, and then the planned size. */
    private Set<String> removeFilledHosts(RowRoles roles) {
        Map<String, List<Vm>> excludedVms = new LinkedHashMap<>();
        for (Vm vm : vms) {
            if (vm.currentHost() != null && roles.isExcluded(vm.row())) {
                excludedVms
                        .computeIfAbsent(vm.currentHost(), host -> new ArrayList<>())
                        .add(vm);
            }
        }
        Set<String> overloadedHosts = findOverloadedHosts(excludedVms);
        closeHosts(overloadedHosts);
        List<Resource> resources = selectResources();
        excludedVms
                .entrySet()
                .removeIf(entry -> !overloadedHosts.contains(entry.getKey()) && fitsHost(entry.getValue(), resources));
        closeHosts(excludedVms.keySet());
        // Workload.describeHostSizes recognizes a host that is not overloaded by the demands of its rows.
        List<BigDecimal> noDemands = Collections.nCopies(columns.size(), BigDecimal.ZERO);
        excludedVms.forEach((host, hostVms) -> hostVms.forEach(vm -> unplannedVms.add(new UnplannedVm(
                vm.name(),
                vm.row(),
                UnplannedVm.Kind.IMMOVABLE,
                host,
                overloadedHosts.contains(host) ? noDemands : parseQuantities(vm)))));
        unplannedVms.sort(Comparator.comparingInt(UnplannedVm::row));
        vms.removeIf(vm -> roles.isExcluded(vm.row()) && excludedVms.containsKey(vm.currentHost()));
        checkAffinityGroups(Iterables.concat(excludedVms.values()));
        return excludedVms.keySet();
    }

    /** Returns the hosts whose VMs of {@code vmsByHost} exceed their own size, less their own agents. */
    private Set<String> findOverloadedHosts(Map<String, List<Vm>> vmsByHost) {
        Map<String, List<BigDecimal>> capacitiesByHost = new HashMap<>();
        inventory.forEach(host -> capacitiesByHost.put(host.name(), host.capacities()));
        Set<String> hosts = new HashSet<>();
        for (int dimension = 0; dimension < columns.size(); dimension++) {
            ResourceColumn column = columns.get(dimension);
            Map<String, BigDecimal> agentDemands = UnplannedVm.sumAgentDemands(unplannedVms, dimension);
            for (Map.Entry<String, List<Vm>> entry : vmsByHost.entrySet()) {
                List<BigDecimal> capacities = capacitiesByHost.getOrDefault(entry.getKey(), List.of());
                Resource resource =
                        column.resource().withAgentDemand(agentDemands.getOrDefault(entry.getKey(), BigDecimal.ZERO));
                if (!ExactDemands.fitsExactly(
                        entry.getValue(),
                        capacities.isEmpty() ? resource : resource.withHostCapacity(capacities.get(dimension)),
                        column::parseQuantity)) {
                    hosts.add(entry.getKey());
                }
            }
        }
        return hosts;
    }

    private boolean fitsHost(List<Vm> hostVms, List<Resource> resources) {
        return IntStream.range(0, resources.size())
                .allMatch(dimension -> ExactDemands.fitsExactly(
                        hostVms, resources.get(dimension), columns.get(dimension)::parseQuantity));
    }

    private void closeHosts(Set<String> names) {
        inventory.replaceAll(host -> names.contains(host.name()) ? host.withState(Host.State.UNAVAILABLE) : host);
    }

    private List<BigDecimal> parseQuantities(Vm vm) {
        return columns.stream().map(column -> column.parseQuantity(vm)).toList();
    }

    /** Returns the resource at the planned size, and then at the real size of each host that accepts VMs. */
    private List<Resource> listSizes(Resource resource, int dimension) {
        return Stream.concat(
                        Stream.of(resource),
                        inventory.stream()
                                .filter(host ->
                                        host.acceptsVms() && !host.capacities().isEmpty())
                                .map(host -> resource.withHostCapacity(
                                        host.capacities().get(dimension))))
                .distinct()
                .toList();
    }

    /** No VM of the placement can join or stay with one of {@code immovableVms}. */
    private void checkAffinityGroups(Iterable<Vm> immovableVms) {
        Map<String, Vm> immovableVmByGroup = new HashMap<>();
        for (Vm vm : immovableVms) {
            if (vm.affinityGroup() != null) {
                immovableVmByGroup.putIfAbsent(vm.affinityGroup(), vm);
            }
        }
        List<String> problems = new ArrayList<>();
        for (Vm vm : vms) {
            Vm immovableVm = immovableVmByGroup.remove(vm.affinityGroup());
            if (immovableVm != null) {
                problems.add("affinity_group " + quoteText(String.valueOf(vm.affinityGroup()))
                        + " requires one host for VM " + vm.formatReference() + " and the excluded "
                        + immovableVm.formatReference() + ", but the excluded rows alone overload host "
                        + quoteText(String.valueOf(immovableVm.currentHost())) + ". Exclude all of the group or none.");
            }
        }
        BadInputException.checkNoProblems(problems);
    }

    /** The plan neither moves an agent or an immovable row nor sees its groups, so no VM that may move can depend on it. */
    private void checkUnplannedGroups() {
        Map<String, UnplannedVm> vmByAffinityGroup = new HashMap<>();
        Map<String, UnplannedVm> agentByAntiAffinityGroup = new HashMap<>();
        for (UnplannedVm vm : unplannedVms) {
            if (vm.kind() != UnplannedVm.Kind.STOPPED && vm.affinityGroup() != null) {
                vmByAffinityGroup.putIfAbsent(vm.affinityGroup(), vm);
            }
            if (vm.kind() == UnplannedVm.Kind.AGENT) {
                vm.antiAffinityGroups().forEach(group -> agentByAntiAffinityGroup.putIfAbsent(group, vm));
            }
        }
        List<String> problems = new ArrayList<>();
        for (Vm vm : Iterables.filter(vms, vm -> !vm.pinned())) {
            reportGroup(vm, vm.affinityGroup(), vmByAffinityGroup, problems);
            vm.antiAffinityGroups().forEach(group -> reportGroup(vm, group, agentByAntiAffinityGroup, problems));
        }
        BadInputException.checkNoProblems(problems);
    }

    private static void reportGroup(
            Vm vm, @Nullable String group, Map<String, UnplannedVm> vmByGroup, List<String> problems) {
        UnplannedVm other = vmByGroup.remove(group);
        if (other != null) {
            problems.add("VM " + vm.formatReference() + " shares the group " + quoteText(String.valueOf(group))
                    + " with "
                    + quoteText(other.name()) + " (row " + other.row() + "), which the plan cannot move from host "
                    + quoteText(other.host()) + ". Pass --exclude for all VMs of the group, so that none moves.");
        }
    }

    /** Returns for each resource the smallest capacity of a usable host, and the largest demand of one host's agents. */
    private List<Resource> selectResources() {
        Map<String, Host> hostByName = Maps.uniqueIndex(inventory, Host::name);
        List<Resource> resources = new ArrayList<>();
        for (ResourceColumn column : columns) {
            int dimension = resources.size();
            Map<String, BigDecimal> agentDemands = UnplannedVm.sumAgentDemands(unplannedVms, dimension);
            inventory.stream().filter(host -> !host.acceptsVms()).forEach(host -> agentDemands.remove(host.name()));
            Resource largest = column.resource()
                    .withAgentDemand(agentDemands.values().stream().reduce(BigDecimal.ZERO, BigDecimal::max));
            Resource smallest = inventory.stream()
                    .filter(host -> host.acceptsVms() && !host.capacities().isEmpty())
                    .map(host -> host.capacities().get(dimension))
                    .min(Comparator.naturalOrder())
                    .map(largest::withHostCapacity)
                    .orElse(largest);
            // An instance needs a positive capacity, even of a GPU that no VM of this cluster uses.
            boolean isAbsent = getCapacity(smallest).signum() <= 0
                    && Workload.sumDemands(vms, dimension).signum() == 0
                    && unplannedVms.stream()
                            .noneMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED
                                    && mayUsePlannedHost(vm, hostByName.get(vm.host()))
                                    && vm.demands().get(dimension).signum() > 0);
            resources.add(isAbsent ? largest : smallest);
        }
        return resources;
    }

    private static boolean mayUsePlannedHost(UnplannedVm vm, @Nullable Host host) {
        return host == null || host.acceptsVms() || (host.state() == Host.State.MAINTENANCE && !vm.pinned());
    }

    private static BigInteger getCapacity(Resource resource) {
        return resource.scaleQuantity(resource.computeUsableQuantity());
    }

    private void checkDemands(List<Resource> resources) {
        InputErrors errors = new InputErrors();
        Map<Integer, Cell> oversizeNames = new HashMap<>();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            if (getCapacity(resource).signum() <= 0) {
                errors.addColumnError("the smallest host has " + resource.formatQuantity(resource.hostCapacity())
                        + " of "
                        + quoteText(resource.name()) + ", which leaves room for no VM after headroom and agents."
                        + " Put hosts of another kind in a cluster of their own.");
                continue;
            }
            long capacity = resource.computeUsableCapacity();
            for (Vm vm : vms) {
                if (vm.demands().get(dimension) > capacity) {
                    errors.addError(createOversizeError(vm, resource, dimension));
                    oversizeNames.put(vm.row(), new Cell(vm.row(), ColumnHeaders.NAME, vm.name(), false));
                }
            }
        }
        errors.setRowNames(List.copyOf(oversizeNames.values()));
        errors.throwIfAny();
    }

    private RowException createOversizeError(Vm vm, Resource resource, int dimension) {
        Cell cell = columns.get(dimension).getCell(vm.row());
        boolean hasLargerHost = inventory.stream()
                .anyMatch(host -> host.acceptsVms()
                        && !host.capacities().isEmpty()
                        && host.capacities().get(dimension).compareTo(resource.hostCapacity()) > 0);
        return hasLargerHost
                ? cell.createError(
                        "exceeds the usable capacity (" + resource.formatQuantity(resource.computeUsableQuantity())
                                + ") of the smallest host, which the cluster is planned for. Put hosts of another size in a"
                                + " cluster of their own, or pass --exclude for the VM.")
                : CapacityPolicy.createOversizeError(cell, resource);
    }

    /** Keeps the capacities only of a host that is larger than the planned size, and is usable or was closed for that size. */
    private static Host limitCapacities(Host host, List<Resource> resources, Set<String> filledHosts) {
        List<BigDecimal> capacities = new ArrayList<>();
        boolean isLarger = false;
        for (BigDecimal capacity : host.capacities()) {
            BigDecimal plannedCapacity = resources.get(capacities.size()).hostCapacity();
            isLarger |= capacity.compareTo(plannedCapacity) > 0;
            capacities.add(capacity.max(plannedCapacity));
        }
        boolean isRelevant = host.acceptsVms() || filledHosts.contains(host.name());
        return new Host(host.name(), host.state(), isLarger && isRelevant ? capacities : List.of());
    }
}
