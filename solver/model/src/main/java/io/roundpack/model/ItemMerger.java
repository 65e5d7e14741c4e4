package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Merges the VMs of each item and rejects the rules that no placement can satisfy. */
final class ItemMerger {
    private ItemMerger() {}

    static Instance createInstance(List<Resource> resources, List<List<Vm>> vmsByItem) {
        long[] capacities =
                resources.stream().mapToLong(Resource::computeUsableCapacity).toArray();
        long[][] demands = new long[vmsByItem.size()][capacities.length];
        int[][] conflictGroups = new int[vmsByItem.size()][];
        Map<String, Integer> groupIds = new HashMap<>();
        for (int item = 0; item < demands.length; item++) {
            List<Vm> members = vmsByItem.get(item);
            for (int dimension = 0; dimension < capacities.length; dimension++) {
                BigInteger demand = Workload.sumDemands(members, dimension);
                if (demand.compareTo(BigInteger.valueOf(capacities[dimension])) > 0) {
                    Resource resource = resources.get(dimension);
                    throw new BadInputException(describeAffinity(members) + ", but their total " + resource.name()
                            + " (" + resource.formatQuantity(resource.toQuantity(demand))
                            + ") exceeds the usable host capacity ("
                            + resource.formatQuantity(resource.computeUsableQuantity()) + ").");
                }
                demands[item][dimension] = demand.longValueExact();
            }
            conflictGroups[item] = mergeConflictGroups(members, groupIds);
        }
        return new Instance(capacities, demands, conflictGroups);
    }

    private static int[] mergeConflictGroups(List<Vm> members, Map<String, Integer> groupIds) {
        Map<String, List<Vm>> membersByGroup = new LinkedHashMap<>();
        for (Vm vm : members) {
            for (String group : vm.antiAffinityGroups()) {
                membersByGroup.computeIfAbsent(group, key -> new ArrayList<>()).add(vm);
            }
        }
        membersByGroup.forEach((group, separated) -> {
            if (separated.size() > 1) {
                throw new BadInputException(describeAffinity(separated) + ", but anti_affinity_group "
                        + quoteText(group) + " requires separate hosts for them.");
            }
        });
        return membersByGroup.keySet().stream()
                .mapToInt(group -> groupIds.computeIfAbsent(group, key -> groupIds.size()))
                .toArray();
    }

    private static String describeAffinity(List<Vm> members) {
        List<String> names = members.stream()
                .map(vm -> quoteText(vm.name()) + " (row " + vm.row() + ")")
                .toList();
        return "affinity_group " + quoteText(String.valueOf(members.get(0).affinityGroup()))
                + " requires one host for VMs " + joinEntries(names);
    }
}
