package io.roundpack.formats.site;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.Iterables;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.vms.CapacityPolicy;
import io.roundpack.formats.vms.ResourceColumn;
import io.roundpack.formats.vms.RowRoles;
import io.roundpack.model.BadInputException;
import io.roundpack.model.ExactDemands;
import io.roundpack.model.Host;
import io.roundpack.model.HostInventory;
import io.roundpack.model.HostSizes;
import io.roundpack.model.InputSource;
import io.roundpack.model.Resource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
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
import org.jspecify.annotations.Nullable;

/** Builds the workload of one cluster. */
final class HostClusterBuilder {
    private final List<ResourceColumn> columns;
    private List<Vm> vms;
    private final List<Host> inventory;
    private final List<UnplannedVm> unplannedVms;

    HostClusterBuilder(
            List<ResourceColumn> columns, List<Vm> vms, List<Host> inventory, List<UnplannedVm> unplannedVms) {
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
    Workload buildWorkload(InputSource source, RowRoles roles, FixedMembers fixedMembers) {
        closeOverloadedHosts(roles, fixedMembers);
        vms.replaceAll(vm -> vm.currentHost() != null && roles.isPinned(vm.row()) ? vm.withPin() : vm);
        checkUnplannedGroups();
        vms = fixedMembers.restrictPartners(
                vms, inventory, vm -> roles.isExcluded(vm.row()), source.getToleratedFailureCount() > 0);
        List<Resource> resources =
                columns.stream().map(ResourceColumn::resource).toList();
        boolean isObservation = source.options().reading().isObservation();
        List<Host> hosts = HostInventory.listHosts(vms, inventory, unplannedVms, isObservation);
        HostSizes sizes = HostSizes.computeSizes(resources, hosts, unplannedVms);
        for (int dimension = 0; dimension < columns.size(); dimension++) {
            ResourceColumn column = columns.get(dimension);
            if (column.isRounded()) {
                // The argument for lowered fractions does not cover the demands of stopped VMs.
                if (!hasStoppedDemand(dimension)) {
                    ExactDemands.fitFractions(vms, dimension, sizes.listUsableSizes(dimension), column::parseQuantity);
                }
                ExactDemands.fitItems(vms, dimension, sizes, column::parseQuantity);
            }
        }
        if (columns.stream().anyMatch(ResourceColumn::isRounded)) {
            vms.replaceAll(vm -> vm.withExactDemands(parseQuantities(vm)));
        }
        if (!isObservation) {
            checkDemands(hosts, sizes);
        }
        return new Workload(
                source, resources, vms, inventory, fixedMembers.restrictStoppedPartners(unplannedVms, inventory));
    }

    private boolean hasStoppedDemand(int dimension) {
        return unplannedVms.stream()
                .anyMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED
                        && vm.demands().get(dimension).signum() > 0);
    }

    /** Closes the hosts whose excluded rows alone exceed their size, and takes those rows out of the placement. */
    private void closeOverloadedHosts(RowRoles roles, FixedMembers fixedMembers) {
        Map<String, List<Vm>> excludedVms = new LinkedHashMap<>();
        for (Vm vm : vms) {
            if (vm.currentHost() != null && roles.isExcluded(vm.row())) {
                excludedVms
                        .computeIfAbsent(vm.currentHost(), host -> new ArrayList<>())
                        .add(vm);
            }
        }
        excludedVms.keySet().retainAll(findOverloadedHosts(excludedVms));
        inventory.replaceAll(
                host -> excludedVms.containsKey(host.name()) ? host.withState(Host.State.UNAVAILABLE) : host);
        List<BigDecimal> noDemands = Collections.nCopies(columns.size(), BigDecimal.ZERO);
        List<UnplannedVm> immovableVms = new ArrayList<>();
        excludedVms.forEach((host, hostVms) -> hostVms.forEach(
                vm -> immovableVms.add(new UnplannedVm(vm.name(), vm.row(), UnplannedVm.Kind.IMMOVABLE, host, noDemands)
                        .withSpreadGroups(vm.spreadGroups())
                        .withId(vm.id()))));
        fixedMembers.addMembers(immovableVms);
        unplannedVms.addAll(immovableVms);
        unplannedVms.sort(Comparator.comparingInt(UnplannedVm::row));
        vms.removeIf(vm -> roles.isExcluded(vm.row()) && excludedVms.containsKey(vm.currentHost()));
        checkAffinityGroups(Iterables.concat(excludedVms.values()));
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

    private List<BigDecimal> parseQuantities(Vm vm) {
        return columns.stream().map(column -> column.parseQuantity(vm)).toList();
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
            problems.add(FixedMembers.describeSharedGroup(vm, String.valueOf(group), other));
        }
    }

    /** Returns a sentence that names the largest host that accepts VMs, or nothing if all have its size in {@code dimension}. */
    private static String describeLargestHost(List<Host> hosts, HostSizes sizes, int dimension) {
        long capacity =
                HostSizes.computeUsableCapacity(sizes.getAddedResources().get(dimension));
        List<Host> largestHosts = IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).acceptsVms()
                        && HostSizes.computeUsableCapacity(
                                        sizes.getResources(host).get(dimension))
                                == capacity)
                .mapToObj(hosts::get)
                .toList();
        return largestHosts.isEmpty() || largestHosts.size() == hosts.size()
                ? ""
                : " No host that accepts VMs has more than "
                        + quoteText(largestHosts.get(0).name()) + ".";
    }

    /** Reports the cells that exceed every host that accepts VMs. */
    private void checkDemands(List<Host> hosts, HostSizes sizes) {
        List<Resource> resources = sizes.getAddedResources();
        InputErrors errors = new InputErrors();
        Map<Integer, Cell> oversizeNames = new HashMap<>();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            long capacity = resource.computeUsableCapacity();
            String detail = describeLargestHost(hosts, sizes, dimension);
            for (Vm vm : vms) {
                if (vm.demands().get(dimension) > capacity) {
                    errors.addError(CapacityPolicy.createOversizeError(
                            columns.get(dimension).getCell(vm.row()), resource, detail));
                    oversizeNames.put(vm.row(), new Cell(vm.row(), VmFields.NAME.name(), vm.name(), false));
                }
            }
        }
        errors.setRowNames(List.copyOf(oversizeNames.values()));
        errors.throwIfAny();
    }
}
