package io.roundpack.migration.search;

import io.roundpack.migration.fleet.Fleet;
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
    private static final int PROPOSALS_PER_BATCH = 256;
    private static final int PROPOSALS_PER_MOVE = 8;

    private final Block block;
    private final int dimensionCount;
    /** The sum of squared demands, indexed by {@code bin * dimensionCount + dimension}. */
    private final double[] squareSums;

    private final double[] risks;

    private HeadroomBalancer(Block block) {
        this.block = block;
        dimensionCount = block.dimensionCount;
        risks = new double[block.binCount];
        squareSums = new double[risks.length * dimensionCount];
        for (int bin = 0; bin < risks.length; bin++) {
            updateRisk(bin);
        }
    }

    /** Exchanges the items of {@code hostByItem} that move anyway or are new. The placement stays feasible. */
    public static void balanceHosts(Fleet fleet, int[] hostByItem, SeededRandom random, WorkBudget totalBudget) {
        Block block =
                Block.selectHosts(fleet, Arrays.stream(hostByItem).distinct().toArray(), hostByItem);
        int[] entries =
                IntStream.range(0, block.entryCount).filter(block::isDisplaced).toArray();
        HeadroomBalancer balancer = new HeadroomBalancer(block);
        WorkBudget budget = totalBudget.createSlice(WORK_PER_ITEM * entries.length);
        while (!budget.isExhausted()) {
            balancer.runBatch(entries, random);
            budget.charge(PROPOSALS_PER_BATCH * (15L + 2L * block.dimensionCount) + block.takeConflictWork());
        }
        block.writeHosts(block.copyBins(), hostByItem);
    }

    private void runBatch(int[] entries, SeededRandom random) {
        for (int proposal = 0; proposal < PROPOSALS_PER_BATCH; proposal++) {
            trySwap(
                    entries[random.nextInt(entries.length)],
                    proposal % PROPOSALS_PER_MOVE == 0
                            ? block.getMembers(random.nextInt(block.binCount))[0]
                            : entries[random.nextInt(entries.length)]);
        }
    }

    private void trySwap(int entry, int partner) {
        int bin = block.getBin(entry);
        int otherBin = block.getBin(partner);
        if (bin == otherBin
                || !block.isDisplaced(entry)
                || !(block.isVacancy(partner) || block.isDisplaced(partner))
                || !reducesRisk(bin, entry, otherBin, partner)
                || block.hasConflict(entry, otherBin, partner, Block.NONE)
                || block.hasConflict(partner, bin, entry, Block.NONE)) {
            return;
        }
        moveEntries(entry, otherBin, partner, bin);
        // The risk rests on rounded demands.
        if (block.isOverloaded(bin) || block.isOverloaded(otherBin)) {
            moveEntries(entry, bin, partner, otherBin);
        }
        updateRisk(bin);
        updateRisk(otherBin);
    }

    private boolean reducesRisk(int bin, int entry, int otherBin, int partner) {
        double totalRisk = risks[bin] + risks[otherBin];
        // Nearly all proposals overload a bin, which is much cheaper to see than their risk.
        return totalRisk > 0
                && canExchange(bin, entry, otherBin, partner)
                && computeRisk(bin, entry, partner) + computeRisk(otherBin, partner, entry) < totalRisk;
    }

    private boolean canExchange(int bin, int entry, int otherBin, int partner) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double change = (double) block.demands[partner * dimensionCount + dimension]
                    - block.demands[entry * dimensionCount + dimension];
            if (Math.abs(change) > -block.getExcess(change > 0 ? bin : otherBin, dimension)) {
                return false;
            }
        }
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

    private void updateRisk(int bin) {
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
    }
}
