package io.roundpack.migration.search;

import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.DimensionSelector;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A mutable assignment of some items to some hosts, called bins here, which may exceed capacities. An entry is an item
 * or the vacancy of a bin. A vacancy has no demands and never moves, so a move is an exchange with it. Entries are
 * sorted by origin. Loads are exact until they exceed a capacity by 2^63; beyond that, only the check of the finished plan is.
 */
final class Block {
    static final int NONE = -1;

    final int binCount;
    final int entryCount;
    final int dimensionCount;
    /** By entry, the bin on which it needs no move, or {@link #NONE}. */
    final int[] origins;
    /** By entry, what the search pays while it is outside its origin: its base cost, unless {@link SizeBias} scales it. */
    final float[] searchCosts;
    /** Fractions of the mean bin, indexed by {@code entry * dimensionCount + dimension}. */
    final float[] demands;
    /** By bin, the entries whose origin it is. */
    final int[][] originalEntries;

    private final MigrationInstance migrationInstance;
    private final int[] hosts;
    private final int[] items;
    private final int[] moveCosts;
    private final float[] baseCosts;
    private final double[] memoryCosts;
    private final int[] bins;
    /** By bin. The first member is its vacancy. */
    private final int[][] members;

    private final int[] memberCounts;
    private final long[] exactDemands;
    private final long[] exactExcesses;
    private final double[] scales;
    /** The dimension of the instance for each of the block, which has no dominated ones. */
    private final int[] dimensions;

    private int moveCount;
    private double memoryCost;
    private long conflictWork;

    /** Assigns each of {@code blockItems} as {@code hostByItem} does. One whose host is not a bin stays unassigned. */
    Block(MigrationInstance migrationInstance, int[] hosts, int[] blockItems, int[] hostByItem) {
        this.migrationInstance = migrationInstance;
        this.hosts = Arrays.stream(hosts).sorted().toArray();
        Instance instance = migrationInstance.getInstance();
        binCount = hosts.length;
        entryCount = binCount + blockItems.length;
        dimensions = DimensionSelector.selectDimensions(
                instance.getDimensionCount() < DimensionSelector.MIN_DIMENSION_COUNT
                        ? List.of()
                        : Arrays.stream(blockItems)
                                .mapToObj(instance::copyDemands)
                                .toList(),
                Stream.concat(
                                Stream.of(instance.copyCapacities()),
                                Arrays.stream(hosts).mapToObj(migrationInstance.getHosts()::getCapacities))
                        .toList());
        dimensionCount = dimensions.length;
        // A vacancy is written as the complement of its bin.
        items = IntStream.concat(IntStream.range(0, binCount).map(bin -> ~bin), Arrays.stream(blockItems))
                .boxed()
                .sorted(Comparator.comparingInt(item -> findSortKey(item, hostByItem)))
                .mapToInt(Integer::intValue)
                .toArray();
        origins = Arrays.stream(items)
                .map(item -> item < 0 ? NONE : findBin(migrationInstance.getOrigin(item)))
                .toArray();
        moveCosts = new int[entryCount];
        Arrays.setAll(moveCosts, entry -> origins[entry] == NONE ? 0 : migrationInstance.getMoveCost(items[entry]));
        baseCosts = new float[entryCount];
        memoryCosts = new double[entryCount];
        for (int entry = 0; entry < entryCount; entry++) {
            if (origins[entry] != NONE) {
                baseCosts[entry] = (float) migrationInstance.computeSearchCost(items[entry]);
                memoryCosts[entry] = migrationInstance.computeMemoryCost(items[entry]);
            }
        }
        searchCosts = baseCosts.clone();
        originalEntries = Indexes.groupIndexes(origins, binCount);
        scales = new double[dimensionCount];
        exactExcesses = new long[binCount * dimensionCount];
        Arrays.setAll(
                exactExcesses, index -> -getCapacities(index / dimensionCount)[dimensions[index % dimensionCount]]);
        double[] meanCapacities = migrationInstance.getHosts().computeMeanCapacities(hosts);
        Arrays.setAll(scales, dimension -> 1 / meanCapacities[dimensions[dimension]]);
        exactDemands = new long[entryCount * dimensionCount];
        demands = new float[exactDemands.length];
        for (int index = 0; index < demands.length; index++) {
            int item = items[index / dimensionCount];
            exactDemands[index] = item < 0 ? 0 : instance.getDemand(item, dimensions[index % dimensionCount]);
            demands[index] = (float) ((double) exactDemands[index] * scales[index % dimensionCount]);
        }
        bins = new int[entryCount];
        Arrays.fill(bins, NONE);
        members = new int[binCount][4];
        memberCounts = new int[binCount];
        Arrays.fill(memberCounts, 1);
        for (int entry = 0; entry < entryCount; entry++) {
            if (isVacancy(entry)) {
                bins[entry] = ~items[entry];
                members[bins[entry]][0] = entry;
            } else {
                moveEntry(entry, findBin(hostByItem[items[entry]]));
            }
        }
    }

    /** Returns the block of the items that {@code hostByItem} has on {@code hosts}. */
    static Block selectHosts(MigrationInstance migrationInstance, int[] hosts, int[] hostByItem) {
        int[] sortedHosts = Arrays.stream(hosts).sorted().toArray();
        int[] items = IntStream.range(0, hostByItem.length)
                .filter(item -> Arrays.binarySearch(sortedHosts, hostByItem[item]) >= 0)
                .toArray();
        return new Block(migrationInstance, hosts, items, hostByItem);
    }

    /** Returns whether there are so many dimensions that they must be samples of time series. */
    boolean hasSamples() {
        return dimensionCount >= DimensionSelector.MIN_DIMENSION_COUNT;
    }

    private long[] getCapacities(int bin) {
        return migrationInstance.getHosts().getCapacities(hosts[bin]);
    }

    /** Returns the sum of the capacities of {@code bin}, each as a fraction of the mean bin. */
    double computeBinSize(int bin) {
        double size = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            size += (double) getCapacities(bin)[dimensions[dimension]] * scales[dimension];
        }
        return size;
    }

    /** Returns a capacity that no bin exceeds, as a fraction of the mean bin. */
    float getMaxCapacity(int dimension) {
        return (float)
                ((double) migrationInstance.getInstance().getCapacity(dimensions[dimension]) * scales[dimension]);
    }

    private int findSortKey(int item, int[] hostByItem) {
        if (item < 0) {
            return ~item;
        }
        int bin = findBin(migrationInstance.getOrigin(item));
        bin = bin == NONE ? findBin(hostByItem[item]) : bin;
        return bin == NONE ? item % binCount : bin;
    }

    private int findBin(int host) {
        return Math.max(NONE, Arrays.binarySearch(hosts, host));
    }

    int getBin(int entry) {
        return bins[entry];
    }

    int[] copyBins() {
        return bins.clone();
    }

    /** Returns the live array, of which the first {@link #countMembers} elements are valid. */
    int[] getMembers(int bin) {
        return members[bin];
    }

    int countMembers(int bin) {
        return memberCounts[bin];
    }

    /** {@code entry} must not be a vacancy. */
    int getItem(int entry) {
        return items[entry];
    }

    boolean isVacancy(int entry) {
        return items[entry] < 0;
    }

    boolean isPinned(int entry) {
        return items[entry] >= 0 && migrationInstance.isPinned(items[entry]);
    }

    boolean isMovable(int entry) {
        return items[entry] >= 0 && !migrationInstance.isPinned(items[entry]);
    }

    /** Returns whether a further move of {@code entry} costs nothing. */
    boolean isDisplaced(int entry) {
        return items[entry] >= 0 && bins[entry] != origins[entry];
    }

    /** Returns the {@link MigrationInstance#computeSearchCost} of {@code entry}, or 0 if its origin is no bin. */
    float getBaseCost(int entry) {
        return baseCosts[entry];
    }

    /** Returns the change in search cost if {@code entry} moves to {@code otherBin}, which must not be its bin. */
    float computeTransferCost(int entry, int otherBin) {
        return origins[entry] == bins[entry]
                ? searchCosts[entry]
                : origins[entry] == otherBin ? -searchCosts[entry] : 0;
    }

    float computeSquaredSize(int entry) {
        float sum = 0;
        for (int index = entry * dimensionCount; index < (entry + 1) * dimensionCount; index++) {
            sum += demands[index] * demands[index];
        }
        return sum;
    }

    /** Returns the sum of the move costs of the assigned entries that are outside their origins. */
    int getMoveCount() {
        return moveCount;
    }

    /** Returns {@link #getMoveCount} plus what the memory of those entries costs. */
    double computeCost() {
        return moveCount == 0 ? 0 : moveCount + memoryCost;
    }

    /** Returns the load minus the capacity, as a fraction of the mean bin. */
    float getExcess(int bin, int dimension) {
        return (float) ((double) exactExcesses[bin * dimensionCount + dimension] * scales[dimension]);
    }

    boolean isOverloaded(int bin) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            if (exactExcesses[bin * dimensionCount + dimension] > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether two bins can exchange all their members without a new overload or a violated restriction. */
    boolean canSwapBins(int firstBin, int secondBin) {
        HostTable table = migrationInstance.getHosts();
        return (table.getType(hosts[firstBin]) == table.getType(hosts[secondBin])
                        && Arrays.equals(getCapacities(firstBin), getCapacities(secondBin)))
                || (table.canHold(hosts[firstBin], listItems(secondBin))
                        && table.canHold(hosts[secondBin], listItems(firstBin)));
    }

    private int[] listItems(int bin) {
        int[] binItems = new int[memberCounts[bin] - 1];
        Arrays.setAll(binItems, index -> items[members[bin][index + 1]]);
        return binItems;
    }

    /**
     * Returns whether {@code bin} does not accept {@code entry}, or has a member in conflict with it other than itself and
     * the two ignored.
     */
    boolean hasConflict(int entry, int bin, int firstIgnored, int secondIgnored) {
        return hasConflict(entry, bin, member -> member == firstIgnored || member == secondIgnored);
    }

    boolean hasConflict(int entry, int bin, IntPredicate isIgnored) {
        if (isVacancy(entry)) {
            return false;
        } else if (!migrationInstance.getHosts().acceptsItem(hosts[bin], items[entry])) {
            return true;
        }
        int groupCount = migrationInstance.countConflictGroups(items[entry]);
        for (int index = 1; groupCount > 0 && index < memberCounts[bin]; index++) {
            int member = members[bin][index];
            conflictWork += migrationInstance.estimateConflictWork(items[entry], items[member]);
            if (member != entry
                    && migrationInstance.hasConflict(items[entry], items[member])
                    && !isIgnored.test(member)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code entry} fits {@code bin}, which it is not on, without a conflict. */
    boolean canReceive(int entry, int bin) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            if (exactExcesses[bin * dimensionCount + dimension] + exactDemands[entry * dimensionCount + dimension]
                    > 0) {
                return false;
            }
        }
        return !hasConflict(entry, bin, NONE, NONE);
    }

    /** Returns the work of {@link #hasConflict} since the last call. */
    long takeConflictWork() {
        long work = conflictWork;
        conflictWork = 0;
        return work;
    }

    /** Moves {@code entry} to {@code bin} or {@link #NONE}, whatever that violates. */
    void moveEntry(int entry, int bin) {
        int oldBin = bins[entry];
        if (oldBin != NONE) {
            int index = 1;
            while (members[oldBin][index] != entry) {
                index++;
            }
            members[oldBin][index] = members[oldBin][--memberCounts[oldBin]];
            addLoad(entry, oldBin, -1);
        }
        bins[entry] = bin;
        if (bin != NONE) {
            if (memberCounts[bin] == members[bin].length) {
                members[bin] = Arrays.copyOf(members[bin], 2 * memberCounts[bin]);
            }
            members[bin][memberCounts[bin]++] = entry;
            addLoad(entry, bin, 1);
        }
    }

    private void addLoad(int entry, int bin, int sign) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            exactExcesses[bin * dimensionCount + dimension] += sign * exactDemands[entry * dimensionCount + dimension];
        }
        moveCount += origins[entry] == bin ? 0 : sign * moveCosts[entry];
        memoryCost += origins[entry] == bin ? 0 : sign * memoryCosts[entry];
    }

    /** Writes the hosts of the block's items, given the bin of each entry, into {@code hostByItem}. */
    void writeHosts(int[] binByEntry, int[] hostByItem) {
        for (int entry = 0; entry < entryCount; entry++) {
            if (items[entry] >= 0) {
                hostByItem[items[entry]] = hosts[binByEntry[entry]];
            }
        }
    }
}
