package io.roundpack.packing.pricing;

import com.google.common.primitives.Floats;
import java.util.List;

/** How a discount on the price total is divided among the types, so that the pricing tree gets small. */
public final class DiscountShares {
    /** The initial shares of 0 count as this many samples, so that the first few do not spend the whole discount. */
    private static final int INITIAL_WEIGHT = 10;

    private static final int INHERITED_WEIGHT = 40;

    /** Limits the memory of the mean, since the tree changes under the discounts. */
    private static final int MAX_WEIGHT = 200;

    private final float[] shares;
    private int weight;

    /** @param inheritedShares empty, or one non-negative value for each type, at any scale */
    public DiscountShares(int typeCount, List<Float> inheritedShares) {
        shares = inheritedShares.isEmpty() ? new float[typeCount] : Floats.toArray(inheritedShares);
        weight = inheritedShares.isEmpty() ? INITIAL_WEIGHT : INHERITED_WEIGHT;
        normalize(shares);
    }

    /** The shares add up to at most 1. */
    double getShare(int type) {
        return shares[type];
    }

    public List<Float> copyShares() {
        return Floats.asList(shares.clone());
    }

    /**
     * Averages in one sample of how often each type occurs in the tree's nodes. A few types dominate a sample, and a small
     * discount removes them from the tree, so a long step or the plain frequencies would waste most of the discount.
     */
    void addSample(double[] frequencies) {
        float[] direction = new float[shares.length];
        for (int type = 0; type < shares.length; type++) {
            direction[type] = (float) Math.sqrt(frequencies[type]);
        }
        normalize(direction);
        weight = Math.min(MAX_WEIGHT, weight + 1);
        for (int type = 0; type < shares.length; type++) {
            shares[type] += (direction[type] - shares[type]) / weight;
        }
    }

    private static void normalize(float[] values) {
        double total = 0;
        for (float value : values) {
            total += value;
        }
        for (int index = 0; total > 0 && index < values.length; index++) {
            values[index] = (float) (values[index] / total);
        }
    }
}
