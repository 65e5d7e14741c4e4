package io.roundpack.report;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import io.roundpack.model.Plan;
import io.roundpack.model.Vm;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One host's load under the plan, and before it if the workload has current hosts. */
record HostRow(LoadRow after, @Nullable LoadRow before) {
    /** Puts host-9 before host-10. */
    private static final Comparator<String> HOST_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    /** Returns a row for each host that runs a VM before or after the plan. */
    static TableRows<HostRow> createRows(Plan plan, List<ResourceRow> resources) {
        List<Vm> vms = plan.getWorkload().getVms();
        ListMultimap<String, Vm> before =
                MultimapBuilder.hashKeys().arrayListValues().build();
        ListMultimap<String, Vm> after =
                MultimapBuilder.hashKeys().arrayListValues().build();
        for (int vmIndex = 0; vmIndex < vms.size(); vmIndex++) {
            Vm vm = vms.get(vmIndex);
            after.put(plan.getHostOfVm(vmIndex), vm);
            if (vm.currentHost() != null) {
                before.put(vm.currentHost(), vm);
            }
        }
        return TableRows.createRows(
                Sets.union(before.keySet(), after.keySet()).stream()
                        .sorted(HOST_ORDER)
                        .toList(),
                host -> new HostRow(
                        LoadRow.createRow(
                                host, after.get(host), plan.getWorkload().getHostResources(host), resources),
                        plan.getWorkload().hasCurrentHosts()
                                ? LoadRow.createRow(
                                        host,
                                        before.get(host),
                                        plan.getWorkload().getHostResources(host),
                                        resources)
                                : null));
    }
}
