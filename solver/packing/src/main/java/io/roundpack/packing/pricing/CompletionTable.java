package io.roundpack.packing.pricing;

/** The dynamic-programming bound of a one-dimensional knapsack. It ignores conflicts between different types. */
final class CompletionTable {
    private static final int MAX_CAPACITY = 1 << 18;
    private static final int MAX_CELL_COUNT = 1 << 22;
    /** Entries saturate here, and a saturated entry bounds nothing. */
    private static final int MAX_DUAL_VALUE = (1 << 30) - 1;

    private final int shift;
    private final int positionsPerRow;
    /** Row r, column c: the highest dual value of the positions from r * positionsPerRow on within capacity c. */
    private final int[][] rows;

    private long setupWork;

    CompletionTable(Knapsack knapsack) {
        int size = knapsack.size();
        // A fine table would cost more than the whole search of a few types.
        shift = Knapsack.computeShift(knapsack.capacities[0], Math.min(MAX_CAPACITY, 64L << Math.min(size, 20)));
        int capacity = knapsack.capacities[0] >> shift;
        positionsPerRow = 1 + (int) ((long) size * capacity / MAX_CELL_COUNT);
        rows = new int[size / positionsPerRow + 1][];
        int[] best = new int[capacity + 1];
        int[] shifted = new int[capacity + 1];
        for (int position = size; position >= 0; position--) {
            int remaining = position < size ? knapsack.copyLimits[position] : 0;
            for (int batch = 1; remaining > 0; batch *= 2) {
                int copyCount = Math.min(batch, remaining);
                remaining -= copyCount;
                int demand = (knapsack.demands[0][position] >> shift) * copyCount;
                long dualValue = Math.min(MAX_DUAL_VALUE, knapsack.prices[position]) * copyCount;
                System.arraycopy(best, 0, shifted, demand, best.length - demand);
                addItem(best, shifted, demand, (int) Math.min(MAX_DUAL_VALUE, dualValue));
                setupWork += capacity / 6;
            }
            if (position % positionsPerRow == 0) {
                rows[position / positionsPerRow] = best.clone();
                setupWork += capacity / 4;
            }
        }
    }

    long getSetupWork() {
        return setupWork;
    }

    /** Returns false only if no pattern of positions from {@code position} on within {@code residual} exceeds {@code dualValue}. */
    boolean canExceed(int position, int residual, long dualValue) {
        int best = rows[position / positionsPerRow][residual >> shift];
        return best > dualValue || best == MAX_DUAL_VALUE;
    }

    private static void addItem(int[] best, int[] shifted, int demand, int dualValue) {
        for (int capacity = demand; capacity < best.length; capacity++) {
            best[capacity] = Math.max(best[capacity], Math.min(MAX_DUAL_VALUE, shifted[capacity] + dualValue));
        }
    }
}
