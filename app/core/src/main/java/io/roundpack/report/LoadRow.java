package io.roundpack.report;

import io.roundpack.model.HostSizes;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import java.util.ArrayList;
import java.util.List;

/**
 * VMs that share a host.
 *
 * @param loads their percentage of one host's usable capacity of each shown resource, in their own busiest sample
 */
record LoadRow(String name, int vmCount, String vmNames, List<String> loads) {
    static LoadRow createRow(String name, List<Vm> vms, List<Resource> hostResources, List<ResourceRow> resources) {
        List<String> loads = new ArrayList<>();
        for (ResourceRow resource : resources) {
            long peakDemand = 0;
            long peakCapacity = 1;
            for (int dimension = resource.samples().firstDimension();
                    dimension < resource.samples().endDimension();
                    dimension++) {
                long demand = 0;
                for (Vm vm : vms) {
                    demand += vm.demands().get(dimension);
                }
                long capacity = HostSizes.computeUsableCapacity(hostResources.get(dimension));
                if (peakDemand == 0
                        || (double) demand * (double) peakCapacity > (double) peakDemand * (double) capacity) {
                    peakDemand = demand;
                    peakCapacity = capacity;
                }
            }
            loads.add(Formats.formatPercent((double) peakDemand, (double) peakCapacity));
        }
        return new LoadRow(
                name, vms.size(), String.join(", ", vms.stream().map(Vm::name).toList()), loads);
    }
}
