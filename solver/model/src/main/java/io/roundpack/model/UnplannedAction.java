package io.roundpack.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a plan means for one unplanned VM: a row of unplanned.csv.
 *
 * @param targetHost for a stopped VM that is relocated, a host with storage for it in the final placement, if any has
 */
public record UnplannedAction(
        UnplannedVm vm, Kind kind, @Nullable String targetHost) {
    public enum Kind {
        STAY,
        /** An agent, or the record of a finished job, ends with its host. */
        STOP,
        /** Its host is powered off or in maintenance, or has no storage left for it. */
        RELOCATE
    }

    static List<UnplannedAction> listActions(Plan plan) {
        Workload workload = plan.getWorkload();
        if (workload.getUnplannedVms().isEmpty()) {
            return List.of();
        }
        Map<String, HostAction.Kind> hostActions = new HashMap<>();
        plan.listHostActions().forEach(action -> hostActions.put(action.hostName(), action.kind()));
        Map<String, List<BigDecimal>> residuals = computeResiduals(plan);
        List<UnplannedAction> actions = new ArrayList<>();
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            HostAction.Kind hostAction = hostActions.get(vm.host());
            List<BigDecimal> residual = residuals.get(vm.host());
            Kind kind = Kind.STAY;
            if (hostAction == HostAction.Kind.POWER_OFF || hostAction == HostAction.Kind.MAINTENANCE) {
                kind = vm.kind() == UnplannedVm.Kind.AGENT || vm.kind() == UnplannedVm.Kind.FINISHED
                        ? Kind.STOP
                        : Kind.RELOCATE;
            } else if (vm.kind() == UnplannedVm.Kind.STOPPED
                    && residual != null
                    && !subtractIfFits(vm.demands(), residual)) {
                kind = Kind.RELOCATE;
            }
            actions.add(new UnplannedAction(vm, kind, null));
        }
        Deque<String> targets = new ArrayDeque<>(plan.getHostNames());
        actions.replaceAll(action -> action.kind == Kind.RELOCATE && action.vm.kind() == UnplannedVm.Kind.STOPPED
                ? new UnplannedAction(action.vm, action.kind, assignTarget(action.vm, targets, residuals))
                : action);
        return actions;
    }

    /** Returns the usable capacity that the placement leaves on each of its hosts, at the host's real size. */
    private static Map<String, List<BigDecimal>> computeResiduals(Plan plan) {
        Workload workload = plan.getWorkload();
        ListMultimap<String, Vm> vmsByHost = ArrayListMultimap.create();
        for (int vmIndex = 0; vmIndex < workload.getVms().size(); vmIndex++) {
            vmsByHost.put(plan.getHostOfVm(vmIndex), workload.getVms().get(vmIndex));
        }
        Map<String, List<BigDecimal>> residuals = new HashMap<>();
        for (String host : plan.getHostNames()) {
            List<BigDecimal> residual = new ArrayList<>();
            for (Resource resource : workload.getHostResources(host)) {
                residual.add(resource.computeUsableQuantity()
                        .subtract(resource.toQuantity(Workload.sumDemands(vmsByHost.get(host), residual.size()))));
            }
            residuals.put(host, residual);
        }
        return residuals;
    }

    /** Tries {@code targets} round-robin, so that the VMs do not all have to start on one host. */
    private static @Nullable String assignTarget(
            UnplannedVm vm, Deque<String> targets, Map<String, List<BigDecimal>> residuals) {
        for (int attempt = 0; attempt < targets.size(); attempt++) {
            String host = targets.remove();
            targets.add(host);
            if (subtractIfFits(vm.demands(), requireNonNull(residuals.get(host)))) {
                return host;
            }
        }
        return null;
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
