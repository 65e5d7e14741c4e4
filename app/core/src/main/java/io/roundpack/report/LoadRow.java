package io.roundpack.report;

import io.roundpack.model.HostSizes;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import java.util.ArrayList;
import java.util.List;

/**
 * VMs that share a host.
 *
 * @param loads their percentage of one host's usable capacity of each shown resource
 */
record LoadRow(String name, int vmCount, String vmNames, List<String> loads) {
    static LoadRow createRow(String name, List<Vm> vms, List<Resource> hostResources, List<ResourceRow> resources) {
        List<String> loads = new ArrayList<>();
        for (ResourceRow resource : resources) {
            long demand = 0;
            for (Vm vm : vms) {
                demand += vm.demands().get(resource.dimension());
            }
            loads.add(Formats.formatPercent((double) demand, (double)
                    HostSizes.computeUsableCapacity(hostResources.get(resource.dimension()))));
        }
        return new LoadRow(
                name, vms.size(), String.join(", ", vms.stream().map(Vm::name).toList()), loads);
    }
}
