package io.roundpack.packing.count;

import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the few types whose price is far above that of similar types, such as those that fill a resource which is otherwise
 * ample. A node's LP replaces one of them with the next, so a branch gains only if it covers them all.
 */
final class PriceOutliers {
    /** A type is compared with the median of this many on each side of it. */
    private static final int NEIGHBOR_COUNT = 8;

    /** In hosts. */
    private static final double MIN_EXCESS = 0.02;

    private static final double MAX_SHARE = 0.03;
    private static final double MIN_SIZE = 1e-9;
    private static final long POSITION_WORK = 150;

    private PriceOutliers() {}

    /**
     * Returns the positions of the outliers in {@code order}, in which similar types are neighbors.
     *
     * @param sizes by type, the demand in the fullest dimension
     * @param hostValue about the dual value of a full host
     */
    static BitSet findPositions(PriceVector prices, long hostValue, int[] order, float[] sizes, WorkBudget budget) {
        BitSet outliers = new BitSet();
        double[] window = new double[2 * NEIGHBOR_COUNT + 1];
        if (order.length < window.length) {
            return outliers;
        }
        double[] unitPrices = new double[order.length];
        Arrays.setAll(
                unitPrices,
                position -> (double) prices.getPrice(order[position]) / (MIN_SIZE + sizes[order[position]]));
        double[] excesses = new double[order.length];
        for (int position = 0; position < order.length; position++) {
            int start = Math.max(0, Math.min(order.length - window.length, position - NEIGHBOR_COUNT));
            System.arraycopy(unitPrices, start, window, 0, window.length);
            Arrays.sort(window);
            excesses[position] = (unitPrices[position] - window[NEIGHBOR_COUNT]) * sizes[order[position]];
        }
        double[] sorted = excesses.clone();
        Arrays.sort(sorted);
        double minExcess =
                Math.max(MIN_EXCESS * (double) hostValue, sorted[(int) ((1 - MAX_SHARE) * (sorted.length - 1))]);
        for (int position = 0; position < order.length; position++) {
            outliers.set(position, excesses[position] > minExcess);
        }
        budget.charge(POSITION_WORK * order.length);
        return outliers;
    }
}
