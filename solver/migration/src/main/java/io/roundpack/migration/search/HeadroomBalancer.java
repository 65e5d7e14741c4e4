package io.roundpack.migration.search;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Spreads the free capacity of a feasible placement so that few hosts become overloaded when demands drift. The search
 * leaves many hosts exactly full, and each of them would cost a migration after the slightest change.
 */
public final class HeadroomBalancer {
    /** A host is safe when its free capacity is this fraction of the Euclidean norm of its items' demands. */
    private static final double SAFE_HEADROOM = 0.03;

    private static final long WORK_PER_ITEM = 30_000;
    private static final int MAX_PARTNER_COUNT = 1024;
    /** A pass over all entries that leaves more than this fraction of the risk is the last one. */
    private static final double STALLED_RISK_FRACTION = 0.98;

    // A size or a room is packed into a long, with one field and one guard bit for each of the first dimensions.
    private static final int FIELD_COUNT = 5;
    private static final int FIELD_BITS = 12;
    private static final int FIELD_SCALE = (1 << (FIELD_BITS - 1)) - 2;
    private static final long GUARD_BITS = 0x800_800_800_800_800L;

    private final Block block;
    private final int dimensionCount;
    /** The sum of squared demands, indexed by {@code bin * dimensionCount + dimension}. */
    private final double[] squareSums;

    private final double[] risks;
    /** The displaced entries and the vacancies. */
    private final int[] partners;
    /** By entry, its index in {@link #partners}, if it has one. */
    private final int[] partnerIndexes;
    /** By partner, its demands, rounded down. */
    private final long[] sizes;
    /** By partner, the capacity that its bin has without it, rounded up. The guard bits are set. */
    private final long[] rooms;

    private HeadroomBalancer(Block block) {
        this.block = block;
        dimensionCount = block.dimensionCount;
        risks = new double[block.binCount];
        squareSums = new double[risks.length * dimensionCount];
        partners = IntStream.range(0, block.entryCount)
                .filter(this::isExchangeable)
                .toArray();
        partnerIndexes = new int[block.entryCount];
        for (int index = 0; index < partners.length; index++) {
            partnerIndexes[partners[index]] = index;
        }
        sizes = new long[partners.length];
        rooms = new long[partners.length];
        for (int bin = 0; bin < risks.length; bin++) {
            updateBin(bin);
        }
    }

    /** Exchanges the items of {@code hostByItem} that move anyway or are new. The placement stays feasible. */
    public static void balanceHosts(
            MigrationInstance migrationInstance, int[] hostByItem, SeededRandom random, WorkBudget totalBudget) {
        Block block = Block.selectHosts(
                migrationInstance, migrationInstance.getHosts().listActiveHosts(hostByItem), hostByItem);
        new HeadroomBalancer(block).reduceRisk(random, totalBudget);
        block.writeHosts(block.copyBins(), hostByItem);
    }

    private void reduceRisk(SeededRandom random, WorkBudget totalBudget) {
        WorkBudget budget = totalBudget.createSlice(WORK_PER_ITEM * (partners.length - block.binCount));
        int[] entries = partners.clone();
        double previousRisk;
        do {
            previousRisk = sumInOrder(risks);
            random.shuffle(entries, entries.length);
            for (int entry : entries) {
                if (block.isDisplaced(entry) && risks[block.getBin(entry)] > 0 && !budget.isExhausted()) {
                    exchangeEntry(entry, random.nextInt(partners.length), budget);
                }
            }
        } while (sumInOrder(risks) < STALLED_RISK_FRACTION * previousRisk);
    }

    /** Unlike {@link java.util.stream.DoubleStream#sum}, whose error compensation is unspecified, this is equal on every JDK. */
    static double sumInOrder(double[] values) {
        return Arrays.stream(values).reduce(0, Double::sum);
    }

    /** Makes each exchange of {@code entry} with the partners from {@code firstIndex} on that reduces the risk. */
    private void exchangeEntry(int entry, int firstIndex, WorkBudget budget) {
        int endIndex = firstIndex + Math.min(MAX_PARTNER_COUNT, partners.length);
        int index = findFit(entry, firstIndex, endIndex);
        long fitCount = 0;
        while (index < endIndex) {
            fitCount++;
            if (trySwap(entry, partners[index % partners.length])
                    && !(block.isDisplaced(entry) && risks[block.getBin(entry)] > 0)) {
                break;
            }
            index = findFit(entry, index + 1, endIndex);
        }
        budget.charge(2L * (index - firstIndex) + fitCount * (20 + 8L * dimensionCount) + block.takeConflictWork());
    }

    /**
     * Returns the first index of a partner whose exchange with {@code entry} may overload no bin, or {@code endIndex}.
     * Indexes wrap around. Nearly all exchanges fail this test, which is much cheaper than their risk.
     */
    private int findFit(int entry, int firstIndex, int endIndex) {
        long size = sizes[partnerIndexes[entry]];
        long room = rooms[partnerIndexes[entry]];
        for (int index = firstIndex; index < endIndex; index++) {
            int wrapped = index < sizes.length ? index : index - sizes.length;
            if (((room - sizes[wrapped]) & (rooms[wrapped] - size) & GUARD_BITS) == GUARD_BITS) {
                return index;
            }
        }
        return endIndex;
    }

    private boolean isExchangeable(int entry) {
        return block.isVacancy(entry) || block.isDisplaced(entry);
    }

    private boolean trySwap(int entry, int partner) {
        int bin = block.getBin(entry);
        int otherBin = block.getBin(partner);
        if (bin == otherBin || !isExchangeable(partner)) {
            return false;
        }
        double totalRisk = risks[bin] + risks[otherBin];
        double risk = computeRisk(bin, entry, partner);
        if (risk >= totalRisk
                || risk + computeRisk(otherBin, partner, entry) >= totalRisk
                || block.hasConflict(entry, otherBin, partner, Block.NONE)
                || block.hasConflict(partner, bin, entry, Block.NONE)) {
            return false;
        }
        moveEntries(entry, otherBin, partner, bin);
        // The risk rests on rounded demands.
        if (block.isOverloaded(bin) || block.isOverloaded(otherBin)) {
            moveEntries(entry, bin, partner, otherBin);
        }
        updateBin(bin);
        updateBin(otherBin);
        return true;
    }

    private void moveEntries(int entry, int bin, int partner, int partnerBin) {
        block.moveEntry(entry, bin);
        if (!block.isVacancy(partner)) {
            block.moveEntry(partner, partnerBin);
        }
    }

    /** Returns the risk of {@code bin} once {@code added} has replaced {@code removed}, infinite if overloaded. */
    private double computeRisk(int bin, int removed, int added) {
        double risk = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double removedDemand = block.demands[removed * dimensionCount + dimension];
            double addedDemand = block.demands[added * dimensionCount + dimension];
            double headroom = removedDemand - addedDemand - block.getExcess(bin, dimension);
            if (headroom < 0) {
                return Double.POSITIVE_INFINITY;
            }
            if (headroom < SAFE_HEADROOM) {
                double squareSum = squareSums[bin * dimensionCount + dimension]
                        + addedDemand * addedDemand
                        - removedDemand * removedDemand;
                double shortfall = Math.max(0, 1 - headroom / (SAFE_HEADROOM * Math.sqrt(squareSum)));
                risk += shortfall * shortfall;
            }
        }
        return risk;
    }

    private void updateBin(int bin) {
        int[] members = block.getMembers(bin);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double squareSum = 0;
            for (int member = 1; member < block.countMembers(bin); member++) {
                double demand = block.demands[members[member] * dimensionCount + dimension];
                squareSum += demand * demand;
            }
            squareSums[bin * dimensionCount + dimension] = squareSum;
        }
        risks[bin] = computeRisk(bin, members[0], members[0]);
        for (int member = 0; member < block.countMembers(bin); member++) {
            if (isExchangeable(members[member])) {
                packFields(members[member], bin);
            }
        }
    }

    private void packFields(int entry, int bin) {
        long size = 0;
        long room = GUARD_BITS;
        for (int field = 0; field < Math.min(FIELD_COUNT, dimensionCount); field++) {
            float demand = block.demands[entry * dimensionCount + field];
            float scale = FIELD_SCALE / block.getMaxCapacity(field);
            size |= (long) (scale * demand) << (FIELD_BITS * field);
            room |= (long) (scale * (demand - block.getExcess(bin, field)) + 1) << (FIELD_BITS * field);
        }
        sizes[partnerIndexes[entry]] = size;
        rooms[partnerIndexes[entry]] = room;
    }
}
