package io.roundpack.packing.hosts;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.model.HostSupply;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A node of the tree over host counts: a range for each host type, and one for each cost class of docs/design/host-types.md. A class has the
 * index of its first type, and the unlimited type is one of its own.
 */
final class CountRanges {
    final int[] minCounts;
    final int[] maxCounts;
    final int[] minClassCounts;
    final int[] maxClassCounts;
    final int[] classByType;

    private final HostSupply supply;
    private final int maxObjective;

    /** Creates the root for the counts that cost at most {@code maxObjective}. */
    CountRanges(HostSupply supply, int maxObjective) {
        this.supply = supply;
        this.maxObjective = maxObjective;
        minCounts = new int[supply.getTypeCount()];
        maxCounts = new int[minCounts.length];
        minClassCounts = new int[minCounts.length];
        maxClassCounts = new int[minCounts.length];
        classByType = new int[minCounts.length];
        maxCounts[UNLIMITED_TYPE] = supply.computeAddedHostLimit(maxObjective);
        maxClassCounts[UNLIMITED_TYPE] = maxCounts[UNLIMITED_TYPE];
        Map<Integer, Integer> classByCost = new HashMap<>();
        for (int hostType = 1; hostType < minCounts.length; hostType++) {
            minCounts[hostType] = supply.getExistingType(hostType).minCount();
            maxCounts[hostType] = supply.getExistingType(hostType).maxCount();
            classByCost.putIfAbsent(supply.getCost(hostType), hostType);
            classByType[hostType] = classByCost.getOrDefault(supply.getCost(hostType), hostType);
            maxClassCounts[classByType[hostType]] += maxCounts[hostType];
        }
    }

    /** Returns the sum of {@code counts} for each class. */
    int[] sumByClass(int[] counts) {
        int[] sums = new int[counts.length];
        for (int hostType = 0; hostType < counts.length; hostType++) {
            sums[classByType[hostType]] += counts[hostType];
        }
        return sums;
    }

    /** Returns whether no counts are within the ranges and the objective. */
    boolean isEmpty() {
        int[] lowest = sumByClass(minCounts);
        int[] highest = sumByClass(maxCounts);
        for (int index = 0; index < lowest.length; index++) {
            lowest[index] = Math.max(lowest[index], minClassCounts[index]);
            if (lowest[index] > Math.min(highest[index], maxClassCounts[index])) {
                return true;
            }
        }
        return supply.sumCosts(lowest) > maxObjective;
    }

    /** Returns whether all hosts of the types' ranges may be used at once. */
    boolean allowsAllHosts() {
        int[] highest = sumByClass(maxCounts);
        return supply.sumCosts(maxCounts) <= maxObjective
                && IntStream.range(0, highest.length).allMatch(index -> highest[index] <= maxClassCounts[index]);
    }

    /** Returns the sum of {@code thresholds} over the hosts with the highest ones per cost, one of them in part. The node is not empty, and {@code ranking} is that of {@link #rankTypes}. */
    BigInteger computeMaxSum(List<BigInteger> thresholds, int[] ranking) {
        int[] counts = minCounts.clone();
        int[] classCounts = sumByClass(counts);
        for (int hostType : ranking) {
            int missingCount = Math.max(0, minClassCounts[classByType[hostType]] - classCounts[classByType[hostType]]);
            int addedCount = Math.min(missingCount, maxCounts[hostType] - counts[hostType]);
            counts[hostType] += addedCount;
            classCounts[classByType[hostType]] += addedCount;
        }
        long freeCost = maxObjective - supply.sumCosts(counts);
        BigInteger sum = BigInteger.ZERO;
        for (int hostType : ranking) {
            int freeCount = Math.min(
                    maxCounts[hostType] - counts[hostType],
                    maxClassCounts[classByType[hostType]] - classCounts[classByType[hostType]]);
            classCounts[classByType[hostType]] += freeCount;
            long cost = supply.getCost(hostType);
            long addedCost = Math.min(freeCost, cost * freeCount);
            freeCost -= addedCost;
            long typeCost = cost * counts[hostType] + addedCost;
            BigInteger threshold = thresholds.get(hostType);
            if (typeCost != 0 && threshold.signum() != 0) {
                sum = sum.add(
                        typeCost == cost
                                ? threshold
                                : threshold
                                        .multiply(BigInteger.valueOf(typeCost))
                                        .divide(BigInteger.valueOf(cost)));
            }
        }
        return sum;
    }

    /** Returns the host types by descending threshold per cost, which does not depend on the ranges. */
    int[] rankTypes(List<BigInteger> thresholds) {
        return IntStream.range(0, minCounts.length)
                .boxed()
                .sorted((first, second) -> compareRatios(thresholds, second, first))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private int compareRatios(List<BigInteger> thresholds, int firstType, int secondType) {
        int firstCost = supply.getCost(firstType);
        int secondCost = supply.getCost(secondType);
        return firstCost == secondCost
                ? thresholds.get(firstType).compareTo(thresholds.get(secondType))
                : thresholds
                        .get(firstType)
                        .multiply(BigInteger.valueOf(secondCost))
                        .compareTo(thresholds.get(secondType).multiply(BigInteger.valueOf(firstCost)));
    }
}
