package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.FailureRules;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.model.Workload;
import io.roundpack.verifier.VerificationException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks that an instance without failure rules relaxes one with them, by the arguments of docs/design/rule-search.md. The relaxation that the
 * model derives is only a witness: its minimum of hosts and each of its virtual items must follow from the rules.
 */
final class RelaxationAudit {
    private final Instance instance;
    private final Instance relaxation;
    private final FailureRules rules;
    private final HostSupply supply;
    private final int[] existingHosts;
    /** Every load in a dimension is a multiple of its entry, which is 0 if no item needs the dimension. */
    private final long[] divisors;

    private RelaxationAudit(Instance instance, FailureRules rules, Instance relaxation) {
        this.instance = instance;
        this.rules = rules;
        this.relaxation = relaxation;
        supply = instance.getHostSupply();
        existingHosts = IntStream.range(0, rules.getListedCount())
                .filter(rules::acceptsItems)
                .toArray();
        divisors = new long[instance.getDimensionCount()];
        for (int item = 0; item < instance.getItemCount(); item++) {
            for (int dimension = 0; dimension < divisors.length; dimension++) {
                if (divisors[dimension] != 1) {
                    divisors[dimension] = LongMath.gcd(divisors[dimension], instance.getDemand(item, dimension));
                }
            }
        }
    }

    /** Throws a {@link VerificationException} unless the optimum of {@code relaxation} is at most that of {@code instance}. */
    static void checkRelaxation(Instance instance, FailureRules rules, Instance relaxation) {
        RelaxationAudit audit = new RelaxationAudit(instance, rules, relaxation);
        try {
            audit.checkRealItems();
            audit.checkMinHostCount();
            audit.checkVirtualItems();
        } catch (VerificationException e) {
            throw new VerificationException(e, "the relaxation of the failure rules");
        }
    }

    private void checkRealItems() {
        HostSupply relaxedSupply = relaxation.getHostSupply();
        checkCondition(
                relaxation.getFailureRules().isEmpty()
                        && relaxation.getItemCount() >= instance.getItemCount()
                        && Arrays.equals(relaxation.copyCapacities(), instance.copyCapacities())
                        && relaxedSupply.getExistingTypes().equals(supply.getExistingTypes())
                        && relaxedSupply.getRestrictions().equals(supply.getRestrictions()),
                "it has other hosts or restrictions, or lacks an item");
        for (int item = 0; item < instance.getItemCount(); item++) {
            checkCondition(
                    Arrays.equals(relaxation.copyDemands(item), instance.copyDemands(item))
                            && relaxedSupply.getRestriction(item) == supply.getRestriction(item)
                            && Ints.asList(instance.copyConflictGroups(item))
                                    .containsAll(Ints.asList(relaxation.copyConflictGroups(item))),
                    "it changes item %d",
                    item);
        }
    }

    private void checkMinHostCount() {
        int maxCount = Math.max(supply.getMinHostCount(), countRestartHosts(HostSupply.UNRESTRICTED));
        ConflictGroups groups = instance.getConflictGroups();
        int claimedCount = relaxation.getHostSupply().getMinHostCount();
        for (int group = 0; group < groups.getGroupCount() && maxCount < claimedCount; group++) {
            maxCount = Math.max(maxCount, countGroupHosts(groups, group));
        }
        checkCondition(claimedCount <= maxCount, "it keeps %d hosts on, but the rules only %d", claimedCount, maxCount);
    }

    /** An added host makes all existing ones count, and the restart of a member needs a host that holds no running member. */
    private int countGroupHosts(ConflictGroups groups, int group) {
        int[] items = IntStream.range(0, groups.getSize(group))
                .map(index -> groups.getItem(group, index))
                .toArray();
        if (!rules.isSpreadGroup(groups.getId(group))) {
            return items.length
                    + (rules.toleratesFailure()
                                    && IntStream.of(items).anyMatch(rules::needsRestart)
                                    && IntStream.of(items).noneMatch(rules::isStopped)
                            ? 1
                            : 0);
        }
        int domainCount = (int) IntStream.of(items)
                .map(supply::getRestriction)
                .distinct()
                .flatMap(this::streamAllowedHosts)
                .map(rules::getDomain)
                .distinct()
                .limit(items.length)
                .count();
        return domainCount < items.length ? existingHosts.length + items.length - domainCount : items.length;
    }

    /** Returns how many active hosts, added ones included, must accept {@code restriction}, so that the largest of them may fail. */
    private int countRestartHosts(int restriction) {
        if (!rules.toleratesFailure()) {
            return 0;
        }
        boolean[] isConfined = new boolean[supply.getRestrictionCount()];
        for (int other = 0; other < isConfined.length; other++) {
            isConfined[other] = restriction == HostSupply.UNRESTRICTED
                    || supply.getAllowedTypes(restriction).containsAll(supply.getAllowedTypes(other));
        }
        int[] items = IntStream.range(0, instance.getItemCount())
                .filter(item -> isConfined[supply.getRestriction(item)] && !rules.isStopped(item))
                .toArray();
        int hostCount = IntStream.of(items).allMatch(this::isPinned) ? 0 : 2;
        for (int dimension = 0; dimension < divisors.length; dimension++) {
            hostCount = Math.max(hostCount, countRestartHosts(restriction, dimension, items));
        }
        return hostCount;
    }

    /** Activates the existing hosts from the largest, and then added ones. The largest active host is the one that fails. */
    private int countRestartHosts(int restriction, int dimension, int[] items) {
        BigInteger deficit = BigInteger.ZERO;
        Map<Integer, BigInteger> pinnedDemands = new HashMap<>(Map.of(Workload.NO_HOST, BigInteger.ZERO));
        for (int item : items) {
            BigInteger demand = BigInteger.valueOf(instance.getDemand(item, dimension));
            deficit = deficit.add(demand);
            if (isPinned(item)) {
                pinnedDemands.merge(rules.getPinnedHost(item), demand, BigInteger::add);
            }
        }
        deficit = deficit.subtract(
                pinnedDemands.values().stream().max(Comparator.naturalOrder()).orElseThrow());
        PriorityQueue<Long> capacities = new PriorityQueue<>(Comparator.reverseOrder());
        streamAllowedHosts(restriction)
                .forEach(host -> capacities.add(roundDown(rules.getRestartCapacity(host, dimension), dimension)));
        long addedCapacity = roundDown(rules.getRestartCapacity(rules.getListedCount(), dimension), dimension);
        int hostCount = 0;
        for (long failedCapacity = 0; deficit.signum() > 0; hostCount++) {
            long capacity = capacities.isEmpty() ? addedCapacity : capacities.remove();
            deficit = deficit.subtract(BigInteger.valueOf(Math.min(capacity, failedCapacity)));
            failedCapacity = Math.max(capacity, failedCapacity);
        }
        return hostCount;
    }

    private void checkVirtualItems() {
        record Marker(int group, int restriction) {}
        Multiset<Marker> markers = LinkedHashMultiset.create();
        List<Integer> sizedItems = new ArrayList<>();
        for (int item = instance.getItemCount(); item < relaxation.getItemCount(); item++) {
            int[] groups = relaxation.copyConflictGroups(item);
            if (groups.length == 1
                    && Arrays.stream(relaxation.copyDemands(item)).allMatch(demand -> demand == 0)) {
                markers.add(new Marker(groups[0], relaxation.getHostSupply().getRestriction(item)));
            } else {
                checkCondition(groups.length == 0, "item %d has demands and a conflict group", item);
                sizedItems.add(item);
            }
        }
        Set<Integer> usedGroups = new HashSet<>();
        ConflictGroups groups = instance.getConflictGroups();
        IntStream.range(0, groups.getGroupCount()).map(groups::getId).forEach(usedGroups::add);
        for (Marker marker : markers.elementSet()) {
            checkCondition(
                    usedGroups.add(marker.group()) && markers.count(marker) <= countRestartHosts(marker.restriction()),
                    "conflict group %d has other items, or more markers than its restriction needs hosts",
                    marker.group());
        }
        for (int item : sizedItems) {
            long[] headrooms = computeMaxHeadrooms();
            checkCondition(
                    sizedItems.size() == 1
                            && (isReservation(item, headrooms) || isStandby(item, headrooms, markers.size())),
                    "no restart leaves room for item %d",
                    item);
        }
    }

    /** Returns by dimension the most by which a restart can exceed a load that fits the host's type. */
    private long[] computeMaxHeadrooms() {
        checkCondition(rules.toleratesFailure(), "it has a virtual item, but no failure is tolerated");
        long[] headrooms = new long[divisors.length];
        for (int host : Ints.concat(existingHosts, new int[] {rules.getListedCount()})) {
            long[] capacities = instance.copyCapacities(rules.getType(host));
            for (int dimension = 0; dimension < headrooms.length; dimension++) {
                headrooms[dimension] = Math.max(
                        headrooms[dimension],
                        roundDown(rules.getRestartCapacity(host, dimension), dimension)
                                - roundDown(capacities[dimension], dimension));
            }
        }
        return headrooms;
    }

    /** The restart host of an item has room for all of it but the headroom. */
    private boolean isReservation(int virtualItem, long[] headrooms) {
        int restriction = relaxation.getHostSupply().getRestriction(virtualItem);
        return IntStream.range(0, instance.getItemCount())
                .filter(item -> rules.needsRestart(item) && supply.getRestriction(item) == restriction)
                .anyMatch(item -> IntStream.range(0, headrooms.length)
                        .allMatch(dimension -> relaxation.getDemand(virtualItem, dimension)
                                <= Math.max(0, instance.getDemand(item, dimension) - headrooms[dimension])));
    }

    /**
     * Without headroom and spread groups, a restart empties an active host. That host, or an inactive one that replaces it, then holds
     * the item. So some active host must have no pin, no marker and, where hosts differ, no keep_on.
     */
    private boolean isStandby(int virtualItem, long[] headrooms, int markerCount) {
        Set<Integer> pinnedHosts = new HashSet<>();
        IntStream.range(0, instance.getItemCount())
                .filter(this::isPinned)
                .forEach(item -> pinnedHosts.add(rules.getPinnedHost(item)));
        boolean hasTypes = supply.getTypeCount() > 1;
        long requiredCount = IntStream.of(existingHosts)
                .filter(host -> pinnedHosts.contains(host) || (hasTypes && rules.isKeptOn(host)))
                .count();
        ConflictGroups groups = relaxation.getConflictGroups();
        return Arrays.stream(headrooms).allMatch(headroom -> headroom == 0)
                && !supply.hasCosts()
                && IntStream.range(0, groups.getGroupCount()).map(groups::getId).noneMatch(rules::isSpreadGroup)
                && IntStream.range(0, instance.getItemCount())
                        .filter(rules::isStopped)
                        .allMatch(item -> mayStayBeside(item, virtualItem))
                && requiredCount + markerCount < countRestartHosts(HostSupply.UNRESTRICTED)
                && relaxation.getHostSupply().getRestriction(virtualItem) == HostSupply.UNRESTRICTED
                && (!hasTypes
                        || IntStream.of(existingHosts)
                                .anyMatch(host -> !pinnedHosts.contains(host) && fitsHost(virtualItem, host)));
    }

    /** A stopped item stays on the emptied host, or follows to the one that replaces it. The restarts have ignored its groups. */
    private boolean mayStayBeside(int item, int virtualItem) {
        boolean hasTypes = supply.getTypeCount() > 1;
        return relaxation.copyConflictGroups(item).length == 0
                && supply.getRestriction(item) == HostSupply.UNRESTRICTED
                && IntStream.range(0, divisors.length)
                        .allMatch(dimension -> instance.getDemand(item, dimension) == 0
                                || (!hasTypes && relaxation.getDemand(virtualItem, dimension) == 0));
    }

    private boolean fitsHost(int virtualItem, int host) {
        long[] capacities = instance.copyCapacities(rules.getType(host));
        return IntStream.range(0, capacities.length)
                .allMatch(dimension -> relaxation.getDemand(virtualItem, dimension) <= capacities[dimension]);
    }

    private long roundDown(long capacity, int dimension) {
        return divisors[dimension] == 0 ? 0 : capacity / divisors[dimension] * divisors[dimension];
    }

    /** The listed hosts have the unlimited type only if it is the only one. */
    private IntStream streamAllowedHosts(int restriction) {
        return restriction == HostSupply.UNRESTRICTED || supply.getTypeCount() == 1
                ? IntStream.of(existingHosts)
                : supply.getAllowedTypes(restriction).stream().flatMap(type -> rules.getHostsOfType(type).stream());
    }

    private boolean isPinned(int item) {
        return rules.getPinnedHost(item) != Workload.NO_HOST;
    }
}
