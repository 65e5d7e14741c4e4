package io.roundpack.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The loads that the restarts of a plan cause. */
final class RestartLoads {
    private RestartLoads() {}

    /** Returns for each restart host its own VMs' demands plus the most that one failure adds, in the resources' units. */
    static Map<String, BigDecimal[]> computePeakLoads(Plan plan) {
        record Route(String failedHost, String target) {}
        Workload workload = plan.getWorkload();
        Map<Route, List<Vm>> vmsByRoute = new LinkedHashMap<>();
        Map<String, List<Vm>> vmsByHost = new HashMap<>();
        for (int vmIndex = 0; vmIndex < workload.getVms().size() && workload.toleratesFailure(); vmIndex++) {
            Vm vm = workload.getVms().get(vmIndex);
            String host = plan.getHostOfVm(vmIndex);
            vmsByHost.computeIfAbsent(host, key -> new ArrayList<>()).add(vm);
            plan.findRestartHost(vmIndex)
                    .ifPresent(target -> vmsByRoute
                            .computeIfAbsent(new Route(host, target), key -> new ArrayList<>())
                            .add(vm));
        }
        Map<String, BigDecimal[]> peakLoads = new HashMap<>();
        vmsByRoute.forEach((route, vms) -> peakLoads.merge(route.target(), sumDemands(workload, vms), (peak, load) -> {
            Arrays.setAll(peak, dimension -> peak[dimension].max(load[dimension]));
            return peak;
        }));
        peakLoads.forEach((host, peak) -> {
            BigDecimal[] load = sumDemands(workload, vmsByHost.getOrDefault(host, List.of()));
            Arrays.setAll(peak, dimension -> peak[dimension].add(load[dimension]));
        });
        return peakLoads;
    }

    private static BigDecimal[] sumDemands(Workload workload, List<Vm> vms) {
        BigDecimal[] demands = new BigDecimal[workload.getResources().size()];
        Arrays.setAll(
                demands,
                dimension -> ExactDemands.sumQuantities(
                        vms, dimension, workload.getResources().get(dimension)));
        return demands;
    }
}
