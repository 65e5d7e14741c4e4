package io.roundpack.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The hosts of each group's members after a plan, so that a stopped VM can start where it is left. */
final class GroupMembers {
    private final Workload workload;
    private final Set<String> targetHosts;
    /** A host is repeated for each member, so that one can be removed. */
    private final ListMultimap<String, String> hostsByAffinityGroup = ArrayListMultimap.create();

    private final SetMultimap<String, String> hostsByAntiAffinityGroup = HashMultimap.create();

    /** The affinity groups whose VMs leave each host. */
    private final SetMultimap<String, String> departedGroups = HashMultimap.create();

    /** The anti-affinity groups of the VMs that arrive on each host. */
    private final SetMultimap<String, String> arrivedGroups = HashMultimap.create();

    private final SetMultimap<String, FailureDomain> domainsBySpreadGroup = HashMultimap.create();

    /** The domains that a member of each spread group enters. */
    private final SetMultimap<String, FailureDomain> enteredDomains = HashMultimap.create();

    /** {@code targetHosts} are those to which a stopped VM can be relocated. */
    GroupMembers(Plan plan, Iterable<String> targetHosts) {
        workload = plan.getWorkload();
        this.targetHosts = ImmutableSet.copyOf(targetHosts);
        List<Vm> vms = workload.getVms();
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            Vm vm = vms.get(vmIndex);
            String host = plan.getHostOfVm(vmIndex);
            addMember(vm.affinityGroup(), vm.antiAffinityGroups(), host);
            for (String group : vm.spreadGroups()) {
                FailureDomain domain = workload.getFailureDomain(host);
                domainsBySpreadGroup.put(group, domain);
                if (vm.currentHost() == null || !domain.equals(workload.getFailureDomain(vm.currentHost()))) {
                    enteredDomains.put(group, domain);
                }
            }
            if (!host.equals(vm.currentHost())) {
                arrivedGroups.putAll(host, vm.antiAffinityGroups());
                if (vm.currentHost() != null && vm.affinityGroup() != null) {
                    departedGroups.put(vm.currentHost(), vm.affinityGroup());
                }
            }
        }
    }

    /** Returns whether the moves violate a group of {@code vm} if it stays. */
    boolean isDisplaced(UnplannedVm vm) {
        return departedGroups.containsEntry(vm.host(), vm.affinityGroup())
                || vm.antiAffinityGroups().stream().anyMatch(group -> arrivedGroups.containsEntry(vm.host(), group))
                || hasMemberInDomain(enteredDomains, vm, vm.host());
    }

    private boolean hasMemberInDomain(SetMultimap<String, FailureDomain> domainsByGroup, UnplannedVm vm, String host) {
        return vm.spreadGroups().stream()
                .anyMatch(group -> domainsByGroup.containsEntry(group, workload.getFailureDomain(host)));
    }

    /** Returns whether the rules on hosts of {@code vm} admit {@code host}. */
    boolean acceptsVm(UnplannedVm vm, String host) {
        return workload.acceptsUnplannedVm(workload.findHostIndex(host), vm);
    }

    /** Returns whether the rules and groups of {@code vm} allow it on {@code host}, given the members that were added. */
    boolean allowsHost(UnplannedVm vm, String host) {
        List<String> requiredHosts =
                vm.affinityGroup() == null ? List.of() : hostsByAffinityGroup.get(vm.affinityGroup());
        return acceptsVm(vm, host)
                && (requiredHosts.isEmpty() || requiredHosts.contains(host))
                && vm.antiAffinityGroups().stream()
                        .noneMatch(group -> hostsByAntiAffinityGroup.containsEntry(group, host))
                && !hasMemberInDomain(domainsBySpreadGroup, vm, host);
    }

    void addVm(UnplannedVm vm, String host) {
        if (targetHosts.contains(host)) {
            addMember(vm.affinityGroup(), vm.antiAffinityGroups(), host);
            vm.spreadGroups().forEach(group -> domainsBySpreadGroup.put(group, workload.getFailureDomain(host)));
        }
    }

    /** Undoes {@link #addVm} for a target that {@link #allowsHost} has accepted. */
    void removeVm(UnplannedVm vm, String host) {
        hostsByAffinityGroup.remove(vm.affinityGroup(), host);
        vm.antiAffinityGroups().forEach(group -> hostsByAntiAffinityGroup.remove(group, host));
        vm.spreadGroups().forEach(group -> domainsBySpreadGroup.remove(group, workload.getFailureDomain(host)));
    }

    private void addMember(@Nullable String affinityGroup, List<String> antiAffinityGroups, String host) {
        if (affinityGroup != null) {
            hostsByAffinityGroup.put(affinityGroup, host);
        }
        antiAffinityGroups.forEach(group -> hostsByAntiAffinityGroup.put(group, host));
    }
}
