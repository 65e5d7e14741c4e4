package io.roundpack.apply;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostFailures;
import io.roundpack.model.InputSource;
import io.roundpack.model.Objective;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps --tolerate-failures when hosts are powered off in a state that may differ from the plan's placement.
 *
 * @param approvedPins the ids of the VMs that the approved plan pins. No other pin exempts a VM from its restart.
 */
record RestartCheck(HostClusterState state, Plan plan, Set<String> approvedPins, Predicate<String> isOn) {
    /** Returns the {@code candidates} that must stay on: none, one or all. */
    static Set<String> selectNeededHosts(
            HostClusterState state,
            Plan plan,
            Set<String> approvedPins,
            List<String> candidates,
            Predicate<String> isOn) {
        Set<String> allHosts = Set.copyOf(candidates);
        Predicate<String> staysOn = isOn.and(host -> !allHosts.contains(host));
        RestartCheck check = new RestartCheck(state, plan, approvedPins, staysOn);
        if (candidates.isEmpty() || check.absorbsFailures()) {
            return Set.of();
        }
        // One empty host takes the VMs of any other of its kind.
        String keptHost = candidates.get(0);
        return new RestartCheck(state, plan, approvedPins, staysOn.or(keptHost::equals)).absorbsFailures()
                ? Set.of(keptHost)
                : allHosts;
    }

    /** A host in maintenance that still has VMs may fail too, but takes no restart. So it is on only for its own failure. */
    boolean absorbsFailures() {
        return (hasPlannedRestarts() || findsRestarts(host -> true))
                && state.workload.getVms().stream()
                        .map(Vm::currentHost)
                        .filter(host -> host != null && !isOn.test(host))
                        .distinct()
                        .allMatch(host -> new RestartCheck(state, plan, approvedPins, isOn.or(host::equals))
                                .findsRestarts(host::equals));
    }

    private boolean hasPlannedRestarts() {
        Map<String, Integer> indexes = new HashMap<>();
        List<Vm> plannedVms = plan.getWorkload().getInputVms();
        for (int index = 0; index < plannedVms.size(); index++) {
            indexes.put(plannedVms.get(index).name(), index);
        }
        List<Vm> vms = listRunningVms();
        List<Optional<String>> restartHosts = vms.stream()
                .map(vm -> Optional.ofNullable(indexes.get(vm.name()))
                        .flatMap(plan::findRestartHost)
                        .filter(isOn))
                .toList();
        try {
            var unused = new Plan(createWorkload(vms, 1), listHosts(vms), restartHosts);
            return true;
        } catch (BadInputException e) {
            return false;
        }
    }

    private boolean findsRestarts(Predicate<String> mayFail) {
        List<Vm> vms = listRunningVms();
        try {
            HostFailures failures = new Plan(createWorkload(vms, 0), listHosts(vms)).getHostFailures();
            return failures.unabsorbedHosts().stream().noneMatch(mayFail)
                    && failures.undecidedHosts().stream().noneMatch(mayFail);
        } catch (BadInputException e) {
            return false;
        }
    }

    /** Their placement hosts bind no restart. */
    private List<Vm> listRunningVms() {
        return state.workload.getVms().stream()
                .filter(vm -> vm.currentHost() != null && isOn.test(vm.currentHost()))
                .map(vm -> removeUnapprovedPin(vm).withPlacementHosts(Set.of()))
                .toList();
    }

    private Vm removeUnapprovedPin(Vm vm) {
        if (!vm.pinned() || approvedPins.contains(VmRow.selectId(vm.id(), vm.name(), state.usesIds))) {
            return vm;
        }
        return new Vm(
                vm.name(),
                vm.row(),
                vm.demands(),
                vm.affinityGroup(),
                vm.antiAffinityGroups(),
                vm.currentHost(),
                /* pinned= */ false,
                vm.exactDemands(),
                vm.requiredLabels(),
                vm.allowedHosts(),
                vm.spreadGroups(),
                vm.id(),
                vm.placementHosts(),
                vm.restartHosts(),
                vm.stoppedRow());
    }

    private static List<String> listHosts(List<Vm> vms) {
        return vms.stream().map(vm -> String.valueOf(vm.currentHost())).toList();
    }

    /** Returns a workload in which exactly the hosts of {@link #isOn} are on after any plan. It is no observation, in which affinity groups and pins would form no items. */
    private Workload createWorkload(List<Vm> vms, int toleratedFailureCount) {
        Workload workload = state.workload;
        InputSource source = workload.getSource();
        return Workload.restoreWithUnplacedStoppedVms(
                new InputSource(
                        source.sha256(),
                        source.options()
                                .withReading(source.options().reading().toBuilder()
                                        .setIsObservation(false)
                                        .build())
                                .withToleratedFailures(toleratedFailureCount)
                                .withSpareHosts(0)
                                .withMinHosts(0)
                                .withObjective(Objective.HOSTS),
                        List.of()),
                workload.getResources(),
                vms,
                workload.getHosts().stream()
                        .map(host -> isOn.test(host.name())
                                ? host.withState(Host.State.ON).withKeepOn(true)
                                : host.withState(Host.State.UNAVAILABLE))
                        .toList(),
                workload.getUnplannedVms().stream()
                        .filter(vm -> vm.kind() != UnplannedVm.Kind.IMMOVABLE)
                        .toList());
    }
}
