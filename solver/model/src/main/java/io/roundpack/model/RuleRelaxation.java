package io.roundpack.model;

import com.google.common.math.BigIntegerMath;
import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableIntArray;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Derives the instance to which all certificates of an instance with {@link FailureRules} refer. It has no such rules, and its
 * optimum is no higher. Its items are those of the instance, and then <em>virtual items</em> that stand for the capacity and the
 * hosts which restarts need. docs/design/rule-search.md has the argument. Stored certificates depend on every choice made here.
 */
public final class RuleRelaxation {
    /** The restrictions with the most items get marker items. */
    private static final int MAX_MARKED_RESTRICTION_COUNT = 24;

    private record VirtualItem(long[] demands, int[] conflictGroups, int restriction) {}

    private final Instance instance;
    private final FailureRules rules;
    private final HostSupply supply;
    private final int dimensionCount;
    private final int[] existingHosts;
    /** By dimension, the greatest common divisor of the demands, or 0 if no item needs it. */
    private final long[] divisors;

    private final Map<Integer, IndexSet> domainsByRestriction = new HashMap<>();

    private RuleRelaxation(Instance instance, FailureRules rules) {
        this.instance = instance;
        this.rules = rules;
        supply = instance.getHostSupply();
        dimensionCount = instance.getDimensionCount();
        existingHosts = IntStream.range(0, rules.getListedCount())
                .filter(rules::acceptsItems)
                .toArray();
        divisors = new long[dimensionCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            for (int item = 0; item < instance.getItemCount() && divisors[dimension] != 1; item++) {
                divisors[dimension] = LongMath.gcd(divisors[dimension], instance.getDemand(item, dimension));
            }
        }
    }

    /** Returns the relaxation, which is {@code instance} itself if that has no failure rules. */
    public static Instance relaxInstance(Instance instance) {
        return instance.getFailureRules()
                .map(rules -> new RuleRelaxation(instance, rules).createInstance())
                .orElse(instance);
    }

    /** Returns whether the relaxation has more items or a higher minimum of hosts than {@code instance}. */
    public static boolean isStrengthened(Instance instance) {
        Instance relaxation = relaxInstance(instance);
        return relaxation.getItemCount() > instance.getItemCount()
                || relaxation.getHostSupply().getMinHostCount()
                        > instance.getHostSupply().getMinHostCount();
    }

    private Instance createInstance() {
        int minHostCount = Math.max(supply.getMinHostCount(), countGroupHosts());
        if (!rules.toleratesFailure()) {
            return createInstance(List.of(), minHostCount, /* keepsSpreadGroups= */ true);
        }
        int restartHostCount = countRestartHosts(item -> true, existingHosts);
        minHostCount = Math.max(minHostCount, restartHostCount);
        List<VirtualItem> items = createMarkers();
        long[] headrooms = computeMaxHeadrooms();
        // An assignment without an added host has at least this many active hosts that it could replace by another.
        int optionalCount = restartHostCount - countRequiredHosts();
        Optional<VirtualItem> standby = optionalCount > 0
                        && !supply.hasCosts()
                        && Arrays.stream(headrooms).allMatch(room -> room == 0)
                        && (supply.getTypeCount() == 1 || listStoppedItems().allMatch(this::fitsEveryHost))
                ? createStandby()
                : Optional.empty();
        if (standby.isPresent() && items.size() >= optionalCount) {
            items.clear();
        }
        standby.or(() -> createReservation(headrooms)).ifPresent(items::add);
        return createInstance(items, minHostCount, standby.isEmpty());
    }

    private IntStream listStoppedItems() {
        return IntStream.range(0, instance.getItemCount()).filter(rules::isStopped);
    }

    private boolean fitsEveryHost(int item) {
        return supply.getRestriction(item) == HostSupply.UNRESTRICTED
                && Arrays.stream(instance.copyDemands(item)).allMatch(demand -> demand == 0);
    }

    /** A relaxation without spread groups also lacks the groups of stopped items, because a restart ignores both. */
    private Instance createInstance(List<VirtualItem> virtualItems, int minHostCount, boolean keepsSpreadGroups) {
        List<long[]> demands = new ArrayList<>();
        List<int[]> groups = new ArrayList<>();
        ImmutableIntArray.Builder restrictionByItem = ImmutableIntArray.builder();
        for (int item = 0; item < instance.getItemCount(); item++) {
            boolean isStopped = rules.isStopped(item);
            demands.add(instance.copyDemands(item));
            groups.add(Arrays.stream(instance.copyConflictGroups(item))
                    .filter(id -> keepsSpreadGroups || !(isStopped || rules.isSpreadGroup(id)))
                    .toArray());
            restrictionByItem.add(supply.getRestriction(item));
        }
        for (VirtualItem item : virtualItems) {
            demands.add(item.demands);
            groups.add(item.conflictGroups);
            restrictionByItem.add(item.restriction);
        }
        return new Instance(
                instance.copyCapacities(),
                demands.toArray(long[][]::new),
                groups.toArray(int[][]::new),
                new HostSupply(
                        supply.getExistingTypes(), supply.getRestrictions(), restrictionByItem.build(), minHostCount));
    }

    /** A spread group adds a host for each domain that it lacks. Any other group needs a further host for a restart, unless that of a stopped member serves. */
    private int countGroupHosts() {
        ConflictGroups groups = instance.getConflictGroups();
        int maxCount = 0;
        for (int group = 0; group < groups.getGroupCount(); group++) {
            boolean isSpread = rules.isSpreadGroup(groups.getId(group));
            boolean restarts = false;
            boolean hasStoppedMember = false;
            BitSet domains = new BitSet();
            for (int index = 0; index < groups.getSize(group); index++) {
                int item = groups.getItem(group, index);
                restarts |= !isSpread && rules.toleratesFailure() && rules.needsRestart(item);
                hasStoppedMember |= rules.isStopped(item);
                if (isSpread) {
                    domainsByRestriction
                            .computeIfAbsent(supply.getRestriction(item), this::findDomains)
                            .addTo(domains);
                }
            }
            int count = groups.getSize(group) + (restarts && !hasStoppedMember ? 1 : 0);
            int missingCount = isSpread ? count - domains.cardinality() : 0;
            maxCount = Math.max(maxCount, missingCount > 0 ? existingHosts.length + missingCount : count);
        }
        return maxCount;
    }

    private IndexSet findDomains(int restriction) {
        return IndexSet.copyOf(Arrays.stream(listAllowedHosts(restriction)).map(rules::getDomain));
    }

    private int[] listAllowedHosts(int restriction) {
        return restriction == HostSupply.UNRESTRICTED || supply.getTypeCount() == 1
                ? existingHosts
                : supply.getAllowedTypes(restriction).stream()
                        .flatMap(type -> rules.getHostsOfType(type).stream())
                        .toArray();
    }

    /**
     * Returns the fewest of {@code hosts} that still hold the counted running items without their largest. If all of them are too few, it
     * returns their number plus that of the added hosts.
     */
    private int countRestartHosts(IntPredicate isCounted, int[] hosts) {
        int[] items = IntStream.range(0, instance.getItemCount())
                .filter(item -> !rules.isStopped(item) && isCounted.test(item))
                .toArray();
        int minCount = Arrays.stream(items).allMatch(this::isPinned) ? 0 : 2;
        return IntStream.range(0, dimensionCount)
                .map(dimension -> countRestartHosts(sumSurvivingDemands(items, dimension), hosts, dimension))
                .reduce(minCount, Math::max);
    }

    private int countRestartHosts(BigInteger demand, int[] hosts, int dimension) {
        if (demand.signum() == 0) {
            return 0;
        }
        long[] capacities = Arrays.stream(hosts)
                .mapToLong(host -> getRestartCapacity(host, dimension))
                .sorted()
                .toArray();
        BigInteger remaining = demand;
        for (int count = 2; count <= capacities.length; count++) {
            remaining = remaining.subtract(BigInteger.valueOf(capacities[capacities.length - count]));
            if (remaining.signum() <= 0) {
                return count;
            }
        }
        long addedCapacity = getRestartCapacity(rules.getListedCount(), dimension);
        long largestCapacity = capacities.length == 0 ? 0 : capacities[capacities.length - 1];
        // The first added host and the largest existing one: the larger of the two fails.
        remaining = remaining.subtract(BigInteger.valueOf(Math.min(addedCapacity, largestCapacity)));
        return capacities.length
                + 1
                + BigIntegerMath.divide(
                                remaining.max(BigInteger.ZERO), BigInteger.valueOf(addedCapacity), RoundingMode.CEILING)
                        .intValueExact();
    }

    /** Returns the demand of {@code items}, less the most that is pinned to one host. */
    private BigInteger sumSurvivingDemands(int[] items, int dimension) {
        BigInteger total = BigInteger.ZERO;
        Map<Integer, BigInteger> pinnedDemands = new HashMap<>();
        for (int item : items) {
            BigInteger demand = BigInteger.valueOf(instance.getDemand(item, dimension));
            total = total.add(demand);
            if (isPinned(item)) {
                pinnedDemands.merge(rules.getPinnedHost(item), demand, BigInteger::add);
            }
        }
        return total.subtract(pinnedDemands.values().stream().reduce(BigInteger.ZERO, BigInteger::max));
    }

    /** The markers of a restriction have no demands and share a conflict group, so that it gets that many hosts. */
    private List<VirtualItem> createMarkers() {
        int[] itemCounts = new int[supply.getRestrictionCount()];
        IntStream.range(0, instance.getItemCount())
                .filter(rules::needsRestart)
                .forEach(item -> itemCounts[supply.getRestriction(item)]++);
        ConflictGroups groups = instance.getConflictGroups();
        int groupId = groups.getGroupCount() == 0 ? 0 : groups.getId(groups.getGroupCount() - 1) + 1;
        List<VirtualItem> markers = new ArrayList<>();
        for (int restriction : IntStream.range(1, itemCounts.length)
                .filter(index -> itemCounts[index] > 0)
                .boxed()
                .sorted(Comparator.comparingInt(index -> -itemCounts[index]))
                .limit(MAX_MARKED_RESTRICTION_COUNT)
                .toList()) {
            IndexSet allowedTypes = supply.getAllowedTypes(restriction);
            int count = countRestartHosts(
                    item -> allowedTypes.containsAll(supply.getAllowedTypes(supply.getRestriction(item))),
                    listAllowedHosts(restriction));
            VirtualItem marker = new VirtualItem(new long[dimensionCount], new int[] {groupId++}, restriction);
            IntStream.range(0, count).forEach(index -> markers.add(marker));
        }
        return markers;
    }

    /** Returns by dimension the most that a restart may add to the usable capacity of a host. */
    private long[] computeMaxHeadrooms() {
        long[] headrooms = new long[dimensionCount];
        IntStream.concat(Arrays.stream(existingHosts), IntStream.of(rules.getListedCount()))
                .forEach(host -> {
                    long[] capacities = computeEffectiveCapacities(rules.getType(host));
                    Arrays.setAll(
                            headrooms,
                            dimension -> Math.max(
                                    headrooms[dimension], getRestartCapacity(host, dimension) - capacities[dimension]));
                });
        return headrooms;
    }

    /** Among identical hosts, any unpinned one can hold the standby item, so it need not be replaced. */
    private int countRequiredHosts() {
        BitSet hosts = findPinnedHosts();
        if (supply.getTypeCount() > 1) {
            Arrays.stream(existingHosts).filter(rules::isKeptOn).forEach(hosts::set);
        }
        return hosts.cardinality();
    }

    private BitSet findPinnedHosts() {
        return IntStream.range(0, instance.getItemCount())
                .filter(this::isPinned)
                .map(rules::getPinnedHost)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns an item that fills the most valuable host without a pin, apart from the dimensions of stopped items, which stay there. */
    private Optional<VirtualItem> createStandby() {
        long[] factors = toArray(dimension ->
                listStoppedItems().anyMatch(item -> instance.getDemand(item, dimension) > 0) ? 0 : 1);
        BitSet pinnedHosts = findPinnedHosts();
        IntStream types = supply.getTypeCount() == 1
                ? IntStream.of(HostSupply.UNLIMITED_TYPE)
                : Arrays.stream(existingHosts)
                        .filter(host -> !pinnedHosts.get(host))
                        .map(rules::getType)
                        .distinct();
        return selectLargest(types.mapToObj(this::computeEffectiveCapacities)
                .map(capacities -> new VirtualItem(
                        toArray(dimension -> factors[dimension] * capacities[dimension]),
                        new int[0],
                        HostSupply.UNRESTRICTED))
                .toList());
    }

    /** Returns an item for the usable capacity that the restart of the largest item takes. */
    private Optional<VirtualItem> createReservation(long[] headrooms) {
        return selectLargest(IntStream.range(0, instance.getItemCount())
                .filter(rules::needsRestart)
                .mapToObj(item -> new VirtualItem(
                        toArray(dimension -> Math.max(0, instance.getDemand(item, dimension) - headrooms[dimension])),
                        new int[0],
                        supply.getRestriction(item)))
                .toList());
    }

    /** Weighs each dimension by the fourth power of the hosts that its total demand fills. An item without demands is omitted. */
    private Optional<VirtualItem> selectLargest(List<VirtualItem> candidates) {
        double[] weights = new double[dimensionCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double volume = 0;
            for (int item = 0; item < instance.getItemCount(); item++) {
                volume += (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
            }
            weights[dimension] = volume * volume * volume * volume / instance.getCapacity(dimension);
        }
        Optional<VirtualItem> largest = Optional.empty();
        double maxSize = 0;
        for (VirtualItem candidate : candidates) {
            double size = 0;
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                size += weights[dimension] * (double) candidate.demands[dimension];
            }
            if (size > maxSize) {
                maxSize = size;
                largest = Optional.of(candidate);
            }
        }
        return largest;
    }

    private long[] computeEffectiveCapacities(int type) {
        long[] capacities = instance.copyCapacities(type);
        return toArray(dimension -> roundDown(capacities[dimension], dimension));
    }

    private long getRestartCapacity(int host, int dimension) {
        return roundDown(rules.getRestartCapacity(host, dimension), dimension);
    }

    /** Returns the greatest load that is possible within {@code capacity}. */
    private long roundDown(long capacity, int dimension) {
        return divisors[dimension] == 0 ? 0 : capacity - capacity % divisors[dimension];
    }

    private long[] toArray(IntToLongFunction valueByDimension) {
        return IntStream.range(0, dimensionCount).mapToLong(valueByDimension).toArray();
    }

    private boolean isPinned(int item) {
        return rules.getPinnedHost(item) != Workload.NO_HOST;
    }
}
