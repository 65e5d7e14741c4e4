package io.roundpack.verifier.certificate;

/** The dynamic programming rule: the highest worth that the positions from j on can add within a residual capacity. */
final class SuffixTable {
    /** 256 MB. Capacities are scaled down until the table fits. */
    private static final long MAX_CELL_COUNT = 1 << 25;

    private final int shift;
    private final long[][] bestWorths;

    SuffixTable(Knapsack knapsack) {
        shift = computeShift(knapsack);
        int capacity = (int) (knapsack.capacities[0] >> shift);
        bestWorths = new long[knapsack.getPositionCount()][];
        long[] row = new long[capacity + 1];
        for (int position = bestWorths.length - 1; position >= 0; position--) {
            row = row.clone();
            int demand = (int) (knapsack.demands[position][0] >> shift);
            long price = knapsack.prices[position];
            for (int copy = 0; copy < knapsack.copyLimits[position]; copy++) {
                for (int residual = capacity; residual >= demand; residual--) {
                    // No sum overflows, because none exceeds the total price.
                    row[residual] = Math.max(row[residual], row[residual - demand] + price);
                }
            }
            bestWorths[position] = row;
        }
    }

    private static int computeShift(Knapsack knapsack) {
        return LinearTests.countBits(knapsack.capacities[0] / (MAX_CELL_COUNT / knapsack.getPositionCount()));
    }

    static long countCells(Knapsack knapsack) {
        return ((knapsack.capacities[0] >> computeShift(knapsack)) + 1) * knapsack.getPositionCount();
    }

    long getBestWorth(int firstPosition, long residual) {
        return bestWorths[firstPosition][(int) (residual >> shift)];
    }
}
