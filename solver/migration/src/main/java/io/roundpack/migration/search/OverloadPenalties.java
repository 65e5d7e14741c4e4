package io.roundpack.migration.search;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * The weighted overload of each bin of a {@link Block}, in moves. A weight grows while its constraint is violated, and
 * decays otherwise. Part of the growth goes to the bin's large items and travels with them: otherwise an item that is
 * hard to place moves on, at no cost, before any bin has made room for it.
 */
final class OverloadPenalties {
    /** Keeps a table in the L2 cache, and a step's cost independent of the instance's size. */
    private static final int MAX_TABLE_SIZE = 1536;

    private static final float BIN_SHARE = 0.5f;
    private static final float MAX_WEIGHT = 1e6f;
    private static final float MIN_WEIGHT = 0.5f;
    /** The schedules suit this many dimensions. One overload violates many samples, so they share that much weight. */
    private static final float RESOURCE_COUNT = 5;

    private final Block block;
    private final int dimensionCount;
    private final ExchangeTable[] tables;
    private final int tableSize;
    /** Converts fractions of a host to multiples of a mean item, and scales the weights of samples. */
    private final float itemsPerBin;
    /** Indexed by {@code entry * dimensionCount + dimension}. That of a vacancy is the bin's own weight. */
    private final float[] entryWeights;
    /** The sums over each bin's members, indexed by {@code bin * dimensionCount + dimension}. */
    private final float[] binWeights;

    private final float[] penalties;
    private final boolean[] overloaded;
    private int overloadedCount;

    OverloadPenalties(Block block, float initialWeight) {
        this.block = block;
        dimensionCount = block.dimensionCount;
        float weightFactor = block.hasSamples() ? RESOURCE_COUNT / dimensionCount : 1;
        itemsPerBin = weightFactor * (block.entryCount - block.binCount) / block.binCount;
        int tableCount = IntMath.divide(block.entryCount, MAX_TABLE_SIZE, RoundingMode.CEILING);
        tableSize = IntMath.divide(block.entryCount, tableCount, RoundingMode.CEILING);
        tables = new ExchangeTable[tableCount];
        Arrays.setAll(
                tables,
                index -> new ExchangeTable(
                        dimensionCount, index * tableSize, Math.min(tableSize, block.entryCount - index * tableSize)));
        entryWeights = new float[block.demands.length];
        for (int index = 0; index < entryWeights.length; index++) {
            int entry = index / dimensionCount;
            entryWeights[index] = initialWeight * itemsPerBin * block.demands[index];
            getTable(entry).demands[index % dimensionCount][entry % tableSize] = block.demands[index];
        }
        binWeights = new float[block.binCount * dimensionCount];
        penalties = new float[block.binCount];
        overloaded = new boolean[block.binCount];
        for (int bin = 0; bin < block.binCount; bin++) {
            updateBin(bin);
        }
    }

    ExchangeTable getTable(int entry) {
        return tables[entry / tableSize];
    }

    boolean isOverloaded(int bin) {
        return overloaded[bin];
    }

    boolean isFeasible() {
        return overloadedCount == 0;
    }

    float getPenalty(int bin) {
        return penalties[bin];
    }

    float getBinWeight(int bin, int dimension) {
        return binWeights[bin * dimensionCount + dimension];
    }

    float getEntryWeight(int entry, int dimension) {
        return entryWeights[entry * dimensionCount + dimension];
    }

    /** Scores the exchange of {@code first}, and {@code second} unless it is none, with each entry of {@code table}. */
    void scoreExchanges(ExchangeTable table, int first, int second) {
        int bin = block.getBin(first);
        table.resetScores();
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            float demand = block.demands[first * dimensionCount + dimension];
            float weight = entryWeights[first * dimensionCount + dimension];
            if (second != Block.NONE) {
                demand += block.demands[second * dimensionCount + dimension];
                weight += entryWeights[second * dimensionCount + dimension];
            }
            table.addTargetPenalties(dimension, demand, weight);
            table.addSourcePenalties(
                    dimension,
                    block.getExcess(bin, dimension) - demand,
                    binWeights[bin * dimensionCount + dimension] - weight);
        }
    }

    /** Raises each violated constraint's weight by the fraction {@code growth}, and multiplies the others by {@code factor}. */
    void adaptWeights(float growth, float factor) {
        for (int bin = 0; bin < block.binCount; bin++) {
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                float weight = binWeights[bin * dimensionCount + dimension];
                if (block.getExcess(bin, dimension) <= 0) {
                    scaleWeight(bin, dimension, weight < MAX_WEIGHT ? factor : Math.min(1, factor));
                } else if (weight < MAX_WEIGHT) {
                    raiseWeight(bin, dimension, growth * weight);
                }
            }
            updateBin(bin);
        }
    }

    private void scaleWeight(int bin, int dimension, float factor) {
        int[] members = block.getMembers(bin);
        for (int member = 0; member < block.countMembers(bin); member++) {
            int index = members[member] * dimensionCount + dimension;
            // The constant keeps a weight out of the subnormal range, where arithmetic is slow.
            float floor = MIN_WEIGHT * itemsPerBin * block.demands[index] + 1e-9f;
            float scaled = factor * entryWeights[index];
            entryWeights[index] = scaled > floor ? scaled : floor;
        }
    }

    private void raiseWeight(int bin, int dimension, float increase) {
        int[] members = block.getMembers(bin);
        float squareSum = 0;
        for (int member = 1; member < block.countMembers(bin); member++) {
            float demand = block.demands[members[member] * dimensionCount + dimension];
            squareSum += demand * demand;
        }
        entryWeights[members[0] * dimensionCount + dimension] += BIN_SHARE * increase;
        for (int member = 1; member < block.countMembers(bin); member++) {
            int index = members[member] * dimensionCount + dimension;
            entryWeights[index] += (1 - BIN_SHARE) * increase * block.demands[index] * block.demands[index] / squareSum;
        }
    }

    /** Lets the bins' own weights follow their loads, after two bins have exchanged all their items. Both then need {@link #updateBin}. */
    void swapBins(int firstBin, int secondBin) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            int first = block.getMembers(firstBin)[0] * dimensionCount + dimension;
            int second = block.getMembers(secondBin)[0] * dimensionCount + dimension;
            float weight = entryWeights[first];
            entryWeights[first] = entryWeights[second];
            entryWeights[second] = weight;
        }
    }

    /** Brings the tables up to date after the members of {@code bin} have changed. */
    void updateBin(int bin) {
        int[] members = block.getMembers(bin);
        int memberCount = block.countMembers(bin);
        float penalty = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            float weight = 0;
            for (int member = 0; member < memberCount; member++) {
                weight += entryWeights[members[member] * dimensionCount + dimension];
            }
            binWeights[bin * dimensionCount + dimension] = weight;
            penalty += weight * ExchangeTable.computePenalty(block.getExcess(bin, dimension));
        }
        penalties[bin] = penalty;
        overloadedCount -= overloaded[bin] ? 1 : 0;
        overloaded[bin] = block.isOverloaded(bin);
        overloadedCount += overloaded[bin] ? 1 : 0;
        for (int member = 0; member < memberCount; member++) {
            updateEntry(members[member], bin);
        }
    }

    private void updateEntry(int entry, int bin) {
        ExchangeTable table = getTable(entry);
        int position = entry - table.firstEntry;
        table.initialScores[position] = block.isPinned(entry)
                ? Float.POSITIVE_INFINITY
                : (block.origins[entry] == bin ? block.searchCosts[entry] : 0) - penalties[bin];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            int index = entry * dimensionCount + dimension;
            // A vacancy's weight stays with its bin.
            float weight = block.isVacancy(entry) ? 0 : entryWeights[index];
            table.weights[dimension][position] = weight;
            table.remainingWeights[dimension][position] = binWeights[bin * dimensionCount + dimension] - weight;
            table.remainingExcesses[dimension][position] = block.getExcess(bin, dimension) - block.demands[index];
        }
    }
}
