package io.roundpack.model;

import static com.google.common.collect.ImmutableListMultimap.toImmutableListMultimap;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides for each host of a plan whether its items fit the free capacity of the others. verify repeats the search, so a
 * change of its order or limit changes what stored results must state.
 */
final class RestartSearch {
    /** The comparisons of a demand with a free capacity that one failure may take, for each item of its host. */
    private static final long WORK_PER_ITEM = 10_000;

    /** Sorting a host into a list takes as long as this many steps of a scan. */
    private static final int SORTING_COST = 8;

    /** An item of the failed host, and the hosts on which it fits if no other item goes there. */
    private record Candidates(int item, int[] hosts) {}

    private final Workload workload;
    private final Instance instance;
    /** The index in the workload of each host that is on. */
    private final int[] hostIndexes;
    /** The inverse of {@link #hostIndexes}, with -1 for a host that is off. */
    private final int[] hostByIndex;

    private final int[] addedHosts;
    /** By host, then dimension. The empty hosts follow those of the placement. */
    private final long[][] freeCapacities;

    /** Has the free capacities before any restart. */
    private final FreeCapacityIndex freeCapacityIndex;

    private final int[] hostByItem;
    private final BitSet stoppedItems = new BitSet();
    /** By conflict group, the hosts that run a member. A restart ignores spread groups. */
    private final IndexSet[] hostsByGroup;

    private final List<List<Integer>> unpinnedItemsByHost = new ArrayList<>();

    private long remainingWork;
    /** The dimension in which the last item did not fit. It usually rejects the next host too. */
    private int bindingDimension;

    private RestartSearch(Plan plan, int[] pinnedHosts) {
        workload = plan.getWorkload();
        instance = workload.getInstance();
        Set<Integer> spreadGroups =
                instance.getFailureRules().map(FailureRules::getSpreadGroups).orElse(Set.of());
        Set<String> hostNames = new LinkedHashSet<>(plan.getHostNames());
        Stream.of(HostAction.Kind.KEEP, HostAction.Kind.SPARE, HostAction.Kind.POWER_ON, HostAction.Kind.ADD)
                .map(plan::listHosts)
                .forEach(hostNames::addAll);
        hostIndexes = hostNames.stream().mapToInt(workload::findHostIndex).toArray();
        hostByIndex = new int[workload.getHosts().size()];
        Arrays.fill(hostByIndex, -1);
        for (int host = 0; host < hostIndexes.length; host++) {
            if (hostIndexes[host] != Workload.NO_HOST) {
                hostByIndex[hostIndexes[host]] = host;
            }
        }
        addedHosts = IntStream.range(0, hostIndexes.length)
                .filter(host -> hostIndexes[host] == Workload.NO_HOST)
                .toArray();
        freeCapacities = new long[hostNames.size()][];
        long[] addedLimits = listLoadLimits(workload.getResources());
        for (String name : hostNames) {
            List<Resource> resources = workload.getHostResources(name);
            freeCapacities[unpinnedItemsByHost.size()] =
                    resources.equals(workload.getResources()) ? addedLimits.clone() : listLoadLimits(resources);
            unpinnedItemsByHost.add(new ArrayList<>());
        }
        hostByItem = IntStream.range(0, instance.getItemCount())
                .map(plan::getHostIndexOfItem)
                .toArray();
        for (int item = 0; item < instance.getItemCount(); item++) {
            int host = hostByItem[item];
            addDemands(item, host, -1);
            stoppedItems.set(item, workload.isStoppedItem(item));
            if (pinnedHosts[item] == Workload.NO_HOST && !stoppedItems.get(item)) {
                unpinnedItemsByHost.get(host).add(item);
            }
        }
        Streams.forEachPair(
                hostNames.stream().map(groupStoppedVms(plan)::get),
                Arrays.stream(freeCapacities),
                (vms, capacities) -> subtractStorage(vms, workload.getResources(), capacities));
        subtractDeficits();
        ConflictGroups groups = instance.getConflictGroups();
        hostsByGroup = new IndexSet[groups.getGroupCount()];
        Arrays.setAll(
                hostsByGroup,
                group -> spreadGroups.contains(groups.getId(group))
                        ? IndexSet.EMPTY
                        : IndexSet.copyOf(streamHosts(group)));
        freeCapacityIndex = new FreeCapacityIndex(instance, freeCapacities);
    }

    /** A lowered item lacks under one scaled unit, which it needs wherever it shares a host with another load. */
    private void subtractDeficits() {
        BitSet dimensions = new BitSet();
        for (int item : ExactDemands.findLoweredItems(workload).stream().toArray()) {
            long[] capacities = freeCapacities[hostByItem[item]];
            for (int dimension = 0; dimension < capacities.length; dimension++) {
                if (ExactDemands.computeDeficit(workload, workload.getVmsOfItem(item), dimension) > 0) {
                    capacities[dimension] = Math.max(0, capacities[dimension] - 1);
                    dimensions.set(dimension);
                }
            }
        }
        for (int dimension : dimensions.stream().toArray()) {
            for (int item = 0; item < hostByItem.length; item++) {
                long[] capacities = freeCapacities[hostByItem[item]];
                if (instance.getDemand(item, dimension) > 0
                        && capacities[dimension] == instance.getCapacity(dimension)) {
                    capacities[dimension]--;
                }
            }
        }
    }

    /** Returns the stopped VMs that the instance lacks, by the host that stores them after the plan. */
    private static ListMultimap<String, UnplannedVm> groupStoppedVms(Plan plan) {
        return plan.listUnplannedActions().stream()
                .filter(action -> action.vm().kind() == UnplannedVm.Kind.STOPPED
                        && !action.lacksTarget()
                        && !plan.getWorkload().placesStoppedVms())
                .collect(toImmutableListMultimap(
                        action -> requireNonNullElse(
                                action.targetHost(), action.vm().host()),
                        UnplannedAction::vm));
    }

    private static void subtractStorage(List<UnplannedVm> vms, List<Resource> resources, long[] capacities) {
        for (UnplannedVm vm : vms) {
            Arrays.setAll(capacities, dimension -> {
                Resource resource = resources.get(dimension);
                BigDecimal free = resource.toQuantity(BigInteger.valueOf(capacities[dimension]));
                return resource.scaleQuantity(
                                free.subtract(vm.demands().get(dimension)).max(BigDecimal.ZERO))
                        .longValueExact();
            });
        }
    }

    private static long[] listLoadLimits(List<Resource> resources) {
        return resources.stream()
                .mapToLong(resource -> Math.max(0, resource.computeLongLoadLimit()))
                .toArray();
    }

    static HostFailures analyzeFailures(Plan plan) {
        int[] pinnedHosts = plan.getWorkload().computePinnedItemHosts();
        int pinnedHostCount = (int) Arrays.stream(pinnedHosts)
                .filter(host -> host != Workload.NO_HOST)
                .distinct()
                .count();
        if (plan.getWorkload().toleratesFailure()) {
            // The plan has a checked restart for every host.
            return new HostFailures(plan.getHostCount(), List.of(), List.of(), pinnedHostCount);
        }
        List<String> unabsorbedHosts = new ArrayList<>();
        List<String> undecidedHosts = new ArrayList<>();
        RestartSearch search = new RestartSearch(plan, pinnedHosts);
        for (int host = 0; host < plan.getHostNames().size(); host++) {
            if (!search.canRestartItems(host)) {
                (search.remainingWork < 0 ? undecidedHosts : unabsorbedHosts)
                        .add(plan.getHostNames().get(host));
            }
        }
        return new HostFailures(
                plan.getHostCount() - unabsorbedHosts.size() - undecidedHosts.size(),
                List.copyOf(unabsorbedHosts),
                List.copyOf(undecidedHosts),
                pinnedHostCount);
    }

    /** The items share a host, so none of them conflicts with another. */
    private boolean canRestartItems(int failedHost) {
        List<Integer> items = unpinnedItemsByHost.get(failedHost);
        remainingWork = WORK_PER_ITEM * items.size();
        List<Candidates> contested = new ArrayList<>();
        for (int item : items) {
            int[] hosts = listCandidateHosts(item, failedHost, items.size());
            if (hosts.length == 0) {
                return false;
            }
            // Otherwise the other items leave one of these hosts untouched, wherever they go.
            if (hosts.length < items.size()) {
                contested.add(new Candidates(item, hosts));
            }
        }
        contested.sort(Comparator.<Candidates>comparingInt(candidates -> candidates.hosts.length)
                .thenComparingDouble(candidates -> -computeSize(candidates.item)));
        return hasTotalRoom(contested) && assignItems(contested);
    }

    /** The empty hosts come first, so that the search needs no backtracking if one of them has room for all items. */
    private int[] listCandidateHosts(int item, int failedHost, int maxCount) {
        int[] groups = instance.getConflictGroups().copyGroups(item);
        IntUnaryOperator finder = createHostFinder(item, maxCount);
        int[] hosts = new int[Math.min(maxCount, freeCapacities.length)];
        int count = 0;
        for (int host = finder.applyAsInt(freeCapacities.length - 1);
                host >= 0 && count < hosts.length;
                host = finder.applyAsInt(host - 1)) {
            if (host != failedHost
                    && fitsHost(item, host)
                    && workload.acceptsRestart(hostIndexes[host], item)
                    && !runsMember(host, groups)) {
                hosts[count++] = host;
            }
        }
        return Arrays.copyOf(hosts, count);
    }

    /** Returns a function from a host to the last one up to it that may suit {@code item}, or to -1. */
    private IntUnaryOperator createHostFinder(int item, int maxCount) {
        IndexSet accepting = workload.getRestartHosts(item);
        long count = (long) accepting.size() + addedHosts.length;
        // A scan takes hostIndexes.length / count steps for each accepting host that it finds.
        if (SORTING_COST * count * count > hostIndexes.length * Math.min(count, maxCount)) {
            return freeCapacityIndex.createFilter(instance.copyDemands(item))::findPreviousHost;
        }
        int[] hosts = IntStream.concat(accepting.stream().map(index -> hostByIndex[index]), IntStream.of(addedHosts))
                .sorted()
                .toArray();
        return lastHost -> {
            int position = lastHost < 0 ? -1 : Arrays.binarySearch(hosts, lastHost);
            position = position < 0 ? -position - 2 : position;
            return position < 0 ? -1 : hosts[position];
        };
    }

    private boolean runsMember(int host, int[] groups) {
        for (int group : groups) {
            if (hostsByGroup[group].contains(host)) {
                return true;
            }
        }
        return false;
    }

    private IntStream streamHosts(int group) {
        ConflictGroups groups = instance.getConflictGroups();
        return IntStream.range(0, groups.getSize(group))
                .map(index -> groups.getItem(group, index))
                .filter(item -> !stoppedItems.get(item))
                .map(item -> hostByItem[item]);
    }

    private double computeSize(int item) {
        return IntStream.range(0, instance.getDimensionCount())
                .mapToDouble(
                        dimension -> (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension))
                .max()
                .orElseThrow();
    }

    /** The items of each prefix need no more in all than their candidate hosts have free. */
    private boolean hasTotalRoom(List<Candidates> contested) {
        BitSet countedHosts = new BitSet();
        long[] totalCapacities = new long[instance.getDimensionCount()];
        long[] totalDemands = new long[totalCapacities.length];
        for (Candidates candidates : contested) {
            for (int host : candidates.hosts) {
                for (int dimension = 0; dimension < totalCapacities.length && !countedHosts.get(host); dimension++) {
                    // The items' total fits one host, so counting no more than that changes nothing and cannot
                    // overflow.
                    totalCapacities[dimension] += Math.min(
                            freeCapacities[host][dimension],
                            instance.getCapacity(dimension) - totalCapacities[dimension]);
                }
                countedHosts.set(host);
            }
            for (int dimension = 0; dimension < totalDemands.length; dimension++) {
                totalDemands[dimension] += instance.getDemand(candidates.item, dimension);
                if (totalDemands[dimension] > totalCapacities[dimension]) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A depth-first search, which leaves the free capacities as it found them. */
    private boolean assignItems(List<Candidates> contested) {
        // By depth, the index of the candidate that holds the item, or of the next one to try.
        int[] choices = new int[contested.size() + 1];
        int depth = 0;
        while (depth >= 0 && depth < contested.size() && remainingWork >= 0) {
            Candidates candidates = contested.get(depth);
            remainingWork -= instance.getDimensionCount();
            if (choices[depth] == candidates.hosts.length) {
                if (--depth >= 0) {
                    addDemands(contested.get(depth).item, contested.get(depth).hosts[choices[depth]++], 1);
                }
            } else if (fitsHost(candidates.item, candidates.hosts[choices[depth]])) {
                addDemands(candidates.item, candidates.hosts[choices[depth]], -1);
                choices[++depth] = 0;
            } else {
                choices[depth]++;
            }
        }
        for (int index = 0; index < depth; index++) {
            addDemands(contested.get(index).item, contested.get(index).hosts[choices[index]], 1);
        }
        return depth == contested.size();
    }

    private boolean fitsHost(int item, int host) {
        long[] capacities = freeCapacities[host];
        if (instance.getDemand(item, bindingDimension) > capacities[bindingDimension]) {
            return false;
        }
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            if (instance.getDemand(item, dimension) > capacities[dimension]) {
                bindingDimension = dimension;
                return false;
            }
        }
        return true;
    }

    private void addDemands(int item, int host, int sign) {
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            freeCapacities[host][dimension] += sign * instance.getDemand(item, dimension);
        }
    }
}
