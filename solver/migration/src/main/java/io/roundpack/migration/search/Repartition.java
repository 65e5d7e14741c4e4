package io.roundpack.migration.search;

import io.roundpack.packing.node.SeededRandom;

/**
 * Returns an item to its origin by dividing the items of both bins anew, with a depth-first search. Between full hosts,
 * an exchange of one or two items for one almost never fits, whereas one of their many subsets often does.
 */
final class Repartition {
    /** Further items stay where they are. */
    private static final int MAX_ENTRY_COUNT = 32;

    private static final int MAX_NODE_COUNT = 600;

    private final Block block;
    private final SeededRandom random;
    private final float[] sizes;
    /** The origin of the returning entry, and its present bin. */
    private final int[] bins = new int[2];
    /** The returning entry, and then the others by descending size. */
    private final int[] entries = new int[MAX_ENTRY_COUNT];

    private final int[] oldBins = new int[MAX_ENTRY_COUNT];
    private int entryCount;
    private int nodeCount;

    Repartition(Block block, SeededRandom random) {
        this.block = block;
        this.random = random;
        sizes = new float[block.entryCount];
        for (int entry = 0; entry < block.entryCount; entry++) {
            sizes[entry] = block.computeSquaredSize(entry);
        }
    }

    /**
     * Returns whether {@code entry}, which must be outside its origin, is now on it, with both bins feasible and their
     * search cost higher by at most {@code maxCostIncrease}. Otherwise every entry is where it was.
     */
    boolean tryReturn(int entry, float maxCostIncrease) {
        bins[0] = block.origins[entry];
        bins[1] = block.getBin(entry);
        entries[0] = entry;
        entryCount = 1;
        nodeCount = 0;
        for (int bin : bins) {
            for (int member = 1; member < block.countMembers(bin); member++) {
                insertEntry(block.getMembers(bin)[member]);
            }
        }
        float allowance = maxCostIncrease;
        for (int index = 0; index < entryCount; index++) {
            int member = entries[index];
            oldBins[index] = block.getBin(member);
            allowance += hasOriginHere(member) && block.isDisplaced(member) ? block.searchCosts[member] : 0;
            block.moveEntry(member, Block.NONE);
        }
        if (block.canReceive(entry, bins[0])) {
            block.moveEntry(entry, bins[0]);
            if (assignEntries(1, allowance)) {
                return true;
            }
        }
        for (int index = 0; index < entryCount; index++) {
            block.moveEntry(entries[index], oldBins[index]);
        }
        return false;
    }

    /** Returns the work of the last {@link #tryReturn}. */
    long getWorkUnits() {
        return (20L + 4L * block.dimensionCount) * (nodeCount + 3L * entryCount);
    }

    private void insertEntry(int entry) {
        if (entry != entries[0] && entryCount < MAX_ENTRY_COUNT && block.isMovable(entry)) {
            int index = entryCount++;
            for (; index > 1 && sizes[entries[index - 1]] < sizes[entry]; index--) {
                entries[index] = entries[index - 1];
            }
            entries[index] = entry;
        }
    }

    private boolean hasOriginHere(int entry) {
        return block.origins[entry] == bins[0] || block.origins[entry] == bins[1];
    }

    /** {@code allowance} limits the search costs of the remaining entries whose origin is one of the two bins. */
    private boolean assignEntries(int index, float allowance) {
        if (index == entryCount) {
            return true;
        }
        int entry = entries[index];
        int preferred = !hasOriginHere(entry) ? random.nextInt(2) : block.origins[entry] == bins[0] ? 0 : 1;
        for (int choice = 0; choice < 2 && nodeCount < MAX_NODE_COUNT; choice++) {
            int bin = bins[preferred ^ choice];
            float cost = choice > 0 && hasOriginHere(entry) ? block.searchCosts[entry] : 0;
            if (cost <= allowance && block.canReceive(entry, bin)) {
                nodeCount++;
                block.moveEntry(entry, bin);
                if (assignEntries(index + 1, allowance - cost)) {
                    return true;
                }
                block.moveEntry(entry, Block.NONE);
            }
        }
        return false;
    }
}
