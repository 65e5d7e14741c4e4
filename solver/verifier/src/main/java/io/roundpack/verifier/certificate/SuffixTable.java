package io.roundpack.verifier.certificate;

/** The dynamic programming rule: the highest dual value that the positions from j on can add within a residual capacity. */
final class SuffixTable {
    /** 256 MB. Capacities are scaled down until the table fits. */
    private static final long MAX_CELL_COUNT = 1 << 25;

    private final int shift;
    private final long[][] bestDualValues;

    SuffixTable(Knapsack knapsack) {
        shift = computeShift(knapsack);
        int capacity = (int) (knapsack.capacities[0] >> shift);
        bestDualValues = new long[knapsack.getPositionCount()][];
        long[] row = new long[capacity + 1];
        for (int position = bestDualValues.length - 1; position >= 0; position--) {
            row = row.clone();
            int demand = (int) (knapsack.demands[position][0] >> shift);
            long price = knapsack.prices[position];
            for (int copy = 0; copy < knapsack.copyLimits[position]; copy++) {
                for (int residual = capacity; residual >= demand; residual--) {
                    // No sum overflows, because none exceeds the total price.
                    row[residual] = Math.max(row[residual], row[residual - demand] + price);
                }
            }
            bestDualValues[position] = row;
        }
    }

    private static int computeShift(Knapsack knapsack) {
        return LinearTests.countBits(knapsack.capacities[0] / (MAX_CELL_COUNT / knapsack.getPositionCount()));
    }

    static long countCells(Knapsack knapsack) {
        return ((knapsack.capacities[0] >> computeShift(knapsack)) + 1) * knapsack.getPositionCount();
    }

    long getBestDualValue(int firstPosition, long residual) {
        return bestDualValues[firstPosition][(int) (residual >> shift)];
    }
}
