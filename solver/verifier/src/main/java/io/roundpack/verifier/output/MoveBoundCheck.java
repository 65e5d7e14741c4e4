package io.roundpack.verifier.output;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.roundpack.model.Host;
import io.roundpack.model.Instance;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Derives the lower bound on moves of docs/planning.md from the named input. It shares no code with the search. */
final class MoveBoundCheck {
    private MoveBoundCheck() {}

    /** Returns a number of VMs that every placement on at most {@code hostCount} hosts moves. */
    static long computeBound(Workload workload, int hostCount) {
        List<Vm> runningVms = workload.getVms().stream()
                .filter(vm -> vm.currentHost() != null)
                .toList();
        Map<String, List<Vm>> vmsByHost = runningVms.stream().collect(groupingBy(Vm::currentHost));
        long stayingCount = workload.getHosts().stream()
                .filter(Host::acceptsVms)
                .map(host -> countStayingVms(workload.getInstance(), vmsByHost.getOrDefault(host.name(), List.of())))
                .sorted(Comparator.reverseOrder())
                .limit(hostCount)
                .reduce(0L, Long::sum);
        long splitCount = runningVms.stream()
                .filter(vm -> vm.affinityGroup() != null)
                .collect(groupingBy(Vm::affinityGroup))
                .values()
                .stream()
                .mapToLong(group ->
                        group.size() - findGreatestFrequency(group.stream().map(Vm::currentHost)))
                .sum();
        return Math.max(splitCount, runningVms.size() - stayingCount);
    }

    private static long countStayingVms(Instance instance, List<Vm> vms) {
        long count = vms.size()
                + 1
                - findGreatestFrequency(vms.stream()
                        .flatMap(vm -> vm.antiAffinityGroups().stream().distinct()));
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            int index = dimension;
            long residual = instance.getCapacity(dimension);
            long fittingCount = 0;
            for (long demand :
                    vms.stream().map(vm -> vm.demands().get(index)).sorted().toList()) {
                fittingCount += demand <= residual ? 1 : 0;
                residual -= demand <= residual ? demand : 0;
            }
            count = Math.min(count, fittingCount);
        }
        return count;
    }

    /** Returns 1 for no values. */
    private static long findGreatestFrequency(Stream<String> values) {
        return values.collect(groupingBy(value -> value, counting())).values().stream()
                .reduce(1L, Math::max);
    }
}
