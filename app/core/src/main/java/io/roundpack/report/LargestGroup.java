package io.roundpack.report;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.model.Workload;
import java.util.Arrays;
import java.util.Comparator;

/** The largest anti-affinity group, which the pins may form. {@code size} is zero if there is none. */
record LargestGroup(String name, int size) {
    static LargestGroup findGroup(Workload workload) {
        Multiset<String> groups = LinkedHashMultiset.create();
        workload.getVms().forEach(vm -> groups.addAll(vm.antiAffinityGroups()));
        groups.add("one pinned VM from each host", (int) Arrays.stream(workload.computePinnedItemHosts())
                .filter(host -> host != Workload.NO_HOST)
                .count());
        return groups.elementSet().stream()
                .map(group -> new LargestGroup(group, groups.count(group)))
                .max(Comparator.comparingInt(LargestGroup::size))
                .orElse(new LargestGroup("", 0));
    }
}
