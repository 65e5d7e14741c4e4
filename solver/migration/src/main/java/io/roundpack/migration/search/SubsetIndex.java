package io.roundpack.migration.search;

import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A bitmap index of up to 64 subsets of each bin of a {@link Block}, by quantized demand and room. The room of a subset
 * is its demand plus the free capacity of its bin. A bin's subsets are the empty one, then those of displaced entries by
 * size, then these with one further entry. A subset's id is {@code bin * SLOT_COUNT + slot}.
 */
final class SubsetIndex {
    static final int SLOT_COUNT = Long.SIZE;

    private static final int MAX_DISPLACED_SUBSET_COUNT = 56;
    private static final int LEVEL_COUNT = 48;
    /** The highest level holds everything above this many mean items. */
    private static final float RANGE_IN_ITEMS = 6;

    /** Fractions of a host, indexed by {@code subset * dimensionCount + dimension}. */
    final float[] demands;
    /** By bin, the slots that the current query admits. */
    final long[] matches;

    private final Block block;
    private final SeededRandom random;
    private final int dimensionCount;
    private final float levelsPerHost;
    /** A subset that is not empty is its parent plus its last entry. */
    private final int[] parents;

    private final int[] lastEntries;
    private final long[] displacedSlots;
    private final long[] usedSlots;
    /** Indexed by {@code dimension * LEVEL_COUNT + level}, then by bin: the slots with at most this demand. */
    private final long[][] demandRows;
    /** Likewise, the slots with at least this room. */
    private final long[][] roomRows;

    private final BitSet staleBins = new BitSet();
    private final int[] candidates;
    private final int[] nextCandidates = new int[SLOT_COUNT];
    private final long[] slotsByDemand = new long[LEVEL_COUNT];
    private final long[] slotsByRoom = new long[LEVEL_COUNT];

    SubsetIndex(Block block, SeededRandom random) {
        this.block = block;
        this.random = random;
        dimensionCount = block.dimensionCount;
        levelsPerHost =
                LEVEL_COUNT / Math.min(1, RANGE_IN_ITEMS * block.binCount / (block.entryCount - block.binCount));
        parents = new int[block.binCount * SLOT_COUNT];
        lastEntries = new int[parents.length];
        demands = new float[parents.length * dimensionCount];
        matches = new long[block.binCount];
        displacedSlots = new long[block.binCount];
        usedSlots = new long[block.binCount];
        demandRows = new long[dimensionCount * LEVEL_COUNT][block.binCount];
        roomRows = new long[dimensionCount * LEVEL_COUNT][block.binCount];
        candidates = new int[block.entryCount];
        staleBins.set(0, block.binCount);
    }

    static boolean isEmpty(int subset) {
        return subset % SLOT_COUNT == 0;
    }

    static int getBin(int subset) {
        return subset / SLOT_COUNT;
    }

    int getParent(int subset) {
        return parents[subset];
    }

    int getLastEntry(int subset) {
        return lastEntries[subset];
    }

    boolean containsEntry(int subset, int entry) {
        while (!isEmpty(subset) && lastEntries[subset] != entry) {
            subset = parents[subset];
        }
        return !isEmpty(subset);
    }

    /** The empty subset counts. */
    int countSubsets(int bin, boolean displacedOnly) {
        return Long.bitCount(displacedOnly ? displacedSlots[bin] : usedSlots[bin]);
    }

    void invalidateBin(int bin) {
        staleBins.set(bin);
    }

    /** Draws the subsets of each invalidated bin anew, and returns the work units. */
    long refreshBins() {
        long work = 0;
        for (int bin = staleBins.nextSetBit(0); bin >= 0; bin = staleBins.nextSetBit(bin + 1)) {
            listSubsets(bin);
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                writeRows(bin, dimension);
            }
            work += 100
                    + 6L * block.countMembers(bin)
                    + dimensionCount * (3L * LEVEL_COUNT + 6L * countSubsets(bin, false));
        }
        staleBins.clear();
        return work;
    }

    private void listSubsets(int bin) {
        int candidateCount = block.countMembers(bin) - 1;
        System.arraycopy(block.getMembers(bin), 1, candidates, 0, candidateCount);
        random.shuffle(candidates, candidateCount);
        int displacedCount = 0;
        for (int index = 0; index < candidateCount; index++) {
            int entry = candidates[index];
            if (block.isDisplaced(entry)) {
                candidates[index] = candidates[displacedCount];
                candidates[displacedCount++] = entry;
            }
        }
        int slotCount = 1;
        for (int parent = 0; parent < slotCount; parent++) {
            for (int index = nextCandidates[parent];
                    index < displacedCount && slotCount < MAX_DISPLACED_SUBSET_COUNT;
                    index++) {
                nextCandidates[slotCount] = index + 1;
                slotCount = appendSubset(bin, slotCount, parent, candidates[index]);
            }
        }
        displacedSlots[bin] = -1L >>> (SLOT_COUNT - slotCount);
        for (int parent = 0, parentCount = slotCount; parent < parentCount; parent++) {
            for (int index = displacedCount; index < candidateCount && slotCount < SLOT_COUNT; index++) {
                slotCount = appendSubset(bin, slotCount, parent, candidates[index]);
            }
        }
        usedSlots[bin] = -1L >>> (SLOT_COUNT - slotCount);
    }

    /** Returns the new slot count, which is unchanged if {@code entry} is pinned. */
    private int appendSubset(int bin, int slotCount, int parentSlot, int entry) {
        if (block.isPinned(entry)) {
            return slotCount;
        }
        int subset = bin * SLOT_COUNT + slotCount;
        int parent = bin * SLOT_COUNT + parentSlot;
        parents[subset] = parent;
        lastEntries[subset] = entry;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            demands[subset * dimensionCount + dimension] =
                    demands[parent * dimensionCount + dimension] + block.demands[entry * dimensionCount + dimension];
        }
        return slotCount + 1;
    }

    private void writeRows(int bin, int dimension) {
        float freeCapacity = Math.max(0, -block.getExcess(bin, dimension));
        Arrays.fill(slotsByDemand, 0);
        Arrays.fill(slotsByRoom, 0);
        for (int slot = countSubsets(bin, false) - 1; slot >= 0; slot--) {
            float demand = demands[(bin * SLOT_COUNT + slot) * dimensionCount + dimension];
            slotsByDemand[findLevel(demand)] |= 1L << slot;
            slotsByRoom[findLevel(demand + freeCapacity)] |= 1L << slot;
        }
        long atMost = 0;
        long atLeast = usedSlots[bin];
        for (int level = 0; level < LEVEL_COUNT; level++) {
            atMost |= slotsByDemand[level];
            demandRows[dimension * LEVEL_COUNT + level][bin] = atMost;
            roomRows[dimension * LEVEL_COUNT + level][bin] = atLeast;
            atLeast &= ~slotsByRoom[level];
        }
    }

    private int findLevel(float share) {
        return Math.max(0, Math.min(LEVEL_COUNT - 1, (int) (share * levelsPerHost)));
    }

    /** Starts a query. */
    void resetMatches(boolean displacedOnly) {
        System.arraycopy(displacedOnly ? displacedSlots : usedSlots, 0, matches, 0, matches.length);
    }

    void admitBin(int bin) {
        matches[bin] = usedSlots[bin];
    }

    /** Keeps the matches within both limits, and those that miss one by less than a level. */
    void filterMatches(int dimension, float maxDemand, float minRoom) {
        long[] demandRow = demandRows[dimension * LEVEL_COUNT + findLevel(maxDemand)];
        long[] roomRow = roomRows[dimension * LEVEL_COUNT + findLevel(minRoom)];
        for (int bin = 0; bin < matches.length; bin++) {
            matches[bin] &= demandRow[bin] & roomRow[bin];
        }
    }
}
