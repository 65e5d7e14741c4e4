package io.roundpack.report;

import io.roundpack.model.Instance;
import io.roundpack.model.Plan;
import io.roundpack.model.Vm;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * VMs that share a host.
 *
 * @param loads their percentage of the usable capacity of each shown resource
 */
record LoadRow(String name, int vmCount, String vmNames, List<String> loads) {
    /** Puts host-9 before host-10. */
    private static final Comparator<String> HOST_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    static List<LoadRow> createHostRows(Plan plan, List<ResourceRow> resources) {
        List<Vm> vms = plan.getWorkload().getVms();
        Map<String, List<Vm>> vmsByHost = new TreeMap<>(HOST_ORDER);
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            vmsByHost
                    .computeIfAbsent(plan.getHostOfVm(vmIndex), host -> new ArrayList<>())
                    .add(vms.get(vmIndex));
        }
        return vmsByHost.entrySet().stream()
                .map(host -> createRow(
                        host.getKey(), host.getValue(), plan.getWorkload().getInstance(), resources))
                .toList();
    }

    static LoadRow createRow(String name, List<Vm> vms, Instance instance, List<ResourceRow> resources) {
        List<String> loads = new ArrayList<>();
        for (ResourceRow resource : resources) {
            long demand = 0;
            for (Vm vm : vms) {
                demand += vm.demands().get(resource.dimension());
            }
            loads.add(Formats.formatPercent((double) demand, (double) instance.getCapacity(resource.dimension())));
        }
        return new LoadRow(
                name, vms.size(), String.join(", ", vms.stream().map(Vm::name).toList()), loads);
    }
}
