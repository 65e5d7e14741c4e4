package io.roundpack.report;

import io.roundpack.model.ConflictGroups;
import io.roundpack.model.Workload;
import java.util.LinkedHashSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The largest anti-affinity or spread group, which the pins may form. {@code size} is zero if there is none. */
record LargestGroup(String name, int size) {
    static LargestGroup findGroup(Workload workload) {
        ConflictGroups groups = workload.getInstance().getConflictGroups();
        OptionalInt largest = groups.findLargestGroup();
        if (largest.isEmpty()) {
            return new LargestGroup("", 0);
        }
        int group = largest.getAsInt();
        // Any name that all the items have in common is that of a group of the same size.
        Set<String> names = listGroupNames(workload, groups.getItem(group, 0));
        for (int index = 1; index < groups.getSize(group); index++) {
            names.retainAll(listGroupNames(workload, groups.getItem(group, index)));
        }
        return new LargestGroup(
                names.stream().findFirst().orElse("one pinned VM from each host"), groups.getSize(group));
    }

    private static Set<String> listGroupNames(Workload workload, int item) {
        return workload.getVmsOfItem(item).stream()
                .flatMap(vm -> Stream.concat(vm.antiAffinityGroups().stream(), vm.spreadGroups().stream()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
