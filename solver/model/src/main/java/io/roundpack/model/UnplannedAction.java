package io.roundpack.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a plan means for one unplanned VM: a row of unplanned.csv. */
public record UnplannedAction(UnplannedVm vm, Kind kind) {
    public enum Kind {
        STAY,
        /** An agent, or the record of a finished job, ends with its host. */
        STOP,
        /** Its host is powered off or in maintenance, or has no storage left for it. The operator must move it. */
        RELOCATE
    }

    static List<UnplannedAction> listActions(Plan plan) {
        Workload workload = plan.getWorkload();
        if (workload.getUnplannedVms().isEmpty()) {
            return List.of();
        }
        Map<String, HostAction.Kind> hostActions = new HashMap<>();
        plan.listHostActions().forEach(action -> hostActions.put(action.hostName(), action.kind()));
        Map<String, List<Vm>> vmsByHost = new HashMap<>();
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            vmsByHost
                    .computeIfAbsent(plan.getHostOfVm(vmIndex), host -> new ArrayList<>())
                    .add(workload.getVms().get(vmIndex));
        }
        Map<String, List<BigDecimal>> residuals = new HashMap<>();
        List<UnplannedAction> actions = new ArrayList<>();
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            HostAction.Kind hostAction = hostActions.get(vm.host());
            Kind kind = Kind.STAY;
            if (hostAction == HostAction.Kind.POWER_OFF || hostAction == HostAction.Kind.MAINTENANCE) {
                kind = vm.kind() == UnplannedVm.Kind.AGENT || vm.kind() == UnplannedVm.Kind.FINISHED
                        ? Kind.STOP
                        : Kind.RELOCATE;
            } else if (vm.kind() == UnplannedVm.Kind.STOPPED && vmsByHost.containsKey(vm.host())) {
                List<BigDecimal> residual = residuals.computeIfAbsent(
                        vm.host(),
                        host -> computeResidual(
                                workload.getHostResources(host), vmsByHost.getOrDefault(host, List.of())));
                kind = subtractIfFits(vm.demands(), residual) ? Kind.STAY : Kind.RELOCATE;
            }
            actions.add(new UnplannedAction(vm, kind));
        }
        return actions;
    }

    private static List<BigDecimal> computeResidual(List<Resource> resources, List<Vm> vms) {
        List<BigDecimal> residual = new ArrayList<>();
        for (Resource resource : resources) {
            residual.add(resource.computeUsableQuantity()
                    .subtract(resource.toQuantity(Workload.sumDemands(vms, residual.size()))));
        }
        return residual;
    }

    private static boolean subtractIfFits(List<BigDecimal> demands, List<BigDecimal> residual) {
        for (int dimension = 0; dimension < demands.size(); dimension++) {
            if (demands.get(dimension).compareTo(residual.get(dimension)) > 0) {
                return false;
            }
        }
        for (int dimension = 0; dimension < demands.size(); dimension++) {
            residual.set(dimension, residual.get(dimension).subtract(demands.get(dimension)));
        }
        return true;
    }
}
