package io.roundpack.model;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.IntMath;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reduces VMs and their rules to items, and rejects the rules that no placement can satisfy.
 *
 * <p>The VMs that are pinned to one host are one item, together with their affinity groups, and all such items share a
 * conflict group. The hosts of a type are interchangeable, so every placement of the items can be renamed to one that keeps the pins, and
 * every placement that keeps the pins is one of the items. A bound for the items therefore holds for the VMs.
 *
 * <p>Very many stopped VMs without demands and rules are bundled by their current host. In any placement the others of a bundle can join
 * one that stays, or else any one, which adds no host and no move. So the bounds hold for them too.
 */
final class ItemMerger {
    /** The key of the pinned items' conflict group, which equals no group name. */
    private static final Object PINNED_ITEMS = new Object();

    /** Up to this number, each stopped VM without demands and rules is an item of its own. */
    private static final int MAX_FREE_ITEM_COUNT = 1000;

    private record PinnedHost(String name) {}

    private record Bundle(@Nullable String host, int index) {}

    private record SpreadGroup(String name) {}

    /** {@code spreadGroups} are the ids of the conflict groups that stand for a spread group of several items. */
    record Items(Instance instance, Set<Integer> spreadGroups) {}

    private ItemMerger() {}

    /** Returns the item of each VM. Items are numbered from 0 by their first VM. */
    static int[] assignItems(List<Vm> vms) {
        Map<String, Vm> pinnedVmByGroup = new HashMap<>();
        List<String> problems = new ArrayList<>();
        for (Vm vm : vms) {
            if (vm.pinned() && vm.affinityGroup() != null) {
                Vm earlier = pinnedVmByGroup.putIfAbsent(vm.affinityGroup(), vm);
                if (earlier != null && !Objects.equals(earlier.currentHost(), vm.currentHost())) {
                    problems.add(describeAffinity(List.of(earlier, vm)) + ", but they are pinned to different hosts.");
                }
            }
        }
        BadInputException.checkNoProblems(problems);
        Map<Object, Integer> itemByKey = new HashMap<>();
        int[] itemByVm = new int[vms.size()];
        int bundleSize = IntMath.divide(
                (int) vms.stream().filter(ItemMerger::isFree).count(), MAX_FREE_ITEM_COUNT, RoundingMode.CEILING);
        Multiset<String> freeVmHosts = HashMultiset.create();
        for (int vmIndex = 0; vmIndex < itemByVm.length; vmIndex++) {
            Vm vm = vms.get(vmIndex);
            Vm pinnedVm = vm.pinned() ? vm : pinnedVmByGroup.get(vm.affinityGroup());
            Object key = pinnedVm != null
                    ? new PinnedHost(Objects.requireNonNull(pinnedVm.currentHost()))
                    : vm.affinityGroup() != null ? vm.affinityGroup() : vmIndex;
            if (isFree(vm)) {
                key = new Bundle(vm.currentHost(), freeVmHosts.add(vm.currentHost(), 1) / bundleSize);
            }
            itemByVm[vmIndex] = itemByKey.computeIfAbsent(key, unused -> itemByKey.size());
        }
        return itemByVm;
    }

    private static boolean isFree(Vm vm) {
        return vm.stoppedRow() != null
                && !vm.stoppedRow().hasHostRules()
                && !vm.pinned()
                && vm.affinityGroup() == null
                && vm.antiAffinityGroups().isEmpty()
                && vm.spreadGroups().isEmpty()
                && vm.demands().stream().allMatch(demand -> demand == 0);
    }

    /** Returns the host to which one of {@code members} is pinned. */
    static @Nullable String findPinnedHost(List<Vm> members) {
        for (Vm vm : members) {
            if (vm.pinned()) {
                return vm.currentHost();
            }
        }
        return null;
    }

    static Items createItems(List<Resource> resources, List<List<Vm>> vmsByItem, HostSupply supply) {
        long[] capacities =
                resources.stream().mapToLong(Resource::computeUsableCapacity).toArray();
        long[][] demands = new long[vmsByItem.size()][capacities.length];
        int[][] conflictGroups = new int[vmsByItem.size()][];
        Map<Object, Integer> groupIds = new HashMap<>();
        List<String> problems = new ArrayList<>();
        for (int item = 0; item < demands.length; item++) {
            List<Vm> members = vmsByItem.get(item);
            for (int dimension = 0; dimension < capacities.length; dimension++) {
                BigInteger demand = Workload.sumDemands(members, dimension);
                if (demand.compareTo(BigInteger.valueOf(capacities[dimension])) > 0) {
                    Resource resource = resources.get(dimension);
                    problems.add(describeCause(members, members) + ", but their total " + resource.formatName()
                            + " (" + resource.formatQuantity(resource.toQuantity(demand))
                            + ") exceeds the usable host capacity ("
                            + resource.formatQuantity(resource.computeUsableQuantity()) + ").");
                    break;
                }
                demands[item][dimension] = demand.longValueExact();
            }
            conflictGroups[item] = listGroupIds(members, groupIds);
            if (hasDuplicate(conflictGroups[item])) {
                describeSeparations(members, problems);
            }
        }
        BadInputException.checkNoProblems(problems);
        Instance instance = new Instance(capacities, demands, conflictGroups, supply);
        Set<Integer> spreadGroups = new HashSet<>();
        // The ids are consecutive, so they are the indexes of the groups.
        groupIds.forEach((group, id) -> {
            if (group instanceof SpreadGroup && instance.getConflictGroups().getSize(id) > 1) {
                spreadGroups.add(id);
            }
        });
        return new Items(instance, spreadGroups);
    }

    /** Returns the id of each membership, in ascending order. A new group gets the next id in {@code groupIds}. */
    private static int[] listGroupIds(List<Vm> members, Map<Object, Integer> groupIds) {
        List<Object> groups = new ArrayList<>();
        for (Vm vm : members) {
            groups.addAll(vm.antiAffinityGroups());
            vm.spreadGroups().forEach(group -> groups.add(new SpreadGroup(group)));
        }
        if (findPinnedHost(members) != null) {
            groups.add(PINNED_ITEMS);
        }
        int[] ids = new int[groups.size()];
        Function<Object, Integer> nextId = group -> groupIds.size();
        Arrays.setAll(ids, index -> groupIds.computeIfAbsent(groups.get(index), nextId));
        Arrays.sort(ids);
        return ids;
    }

    private static boolean hasDuplicate(int[] sortedIds) {
        for (int index = 1; index < sortedIds.length; index++) {
            if (sortedIds[index] == sortedIds[index - 1]) {
                return true;
            }
        }
        return false;
    }

    /** Adds a problem for each group that separates some of {@code members}. */
    private static void describeSeparations(List<Vm> members, List<String> problems) {
        Map<Object, List<Vm>> membersByGroup = new LinkedHashMap<>();
        for (Vm vm : members) {
            for (String group : vm.antiAffinityGroups()) {
                membersByGroup.computeIfAbsent(group, key -> new ArrayList<>()).add(vm);
            }
            for (String group : vm.spreadGroups()) {
                membersByGroup
                        .computeIfAbsent(new SpreadGroup(group), key -> new ArrayList<>())
                        .add(vm);
            }
        }
        membersByGroup.forEach((group, separated) -> {
            if (separated.size() > 1) {
                problems.add(describeCause(members, separated) + ", but "
                        + (group instanceof SpreadGroup spread
                                ? "spread_group " + quoteText(spread.name()) + " requires separate failure domains"
                                : "anti_affinity_group " + quoteText(group.toString()) + " requires separate hosts")
                        + " for them.");
            }
        });
    }

    /** Says why {@code subset} of an item's {@code members} must share a host. */
    static String describeCause(List<Vm> members, List<Vm> subset) {
        String host = findPinnedHost(members);
        if (host == null) {
            return members.get(0).affinityGroup() == null
                    ? "a host is required for " + describeVms(subset)
                    : describeAffinity(subset);
        }
        return (subset.stream().allMatch(Vm::pinned) ? "pins" : "pins and affinity groups") + " require host "
                + quoteText(host) + " for " + describeVms(subset);
    }

    private static String describeAffinity(List<Vm> members) {
        return "affinity_group " + quoteText(String.valueOf(members.get(0).affinityGroup())) + " requires one host for "
                + describeVms(members);
    }

    static String describeVms(List<Vm> vms) {
        return "VMs " + joinEntries(vms.stream().map(Vm::formatReference).toList());
    }
}
