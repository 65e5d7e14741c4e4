package io.roundpack.packing.count;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

/**
 * Closes the nodes below a leading position by lowering its price, where that costs less than their search. Every pattern of such a
 * node holds that position, so a discount lowers its LP by the full amount.
 */
final class LeadingDiscounts {
    /** The work of a node that branches. */
    private static final long NODE_WORK = 30_000;

    private static final long NODE_WORK_PER_COLUMN = 150;

    /** In hosts. It keeps the node closed when the tree is searched again from another basis. */
    private static final double MARGIN = 1e-5;

    private final CountModel model;
    private final double hostThreshold;
    private final double discountPerWork;
    private int position = -1;

    /** The estimated work of the subtree of {@link #position} so far, as a price in hosts, less its discounts. */
    private double allowance;

    /** @param discountPerWork the price in hosts that the bound gives up to save a unit of work */
    LeadingDiscounts(CountModel model, long threshold, double discountPerWork) {
        this.discountPerWork = discountPerWork;
        this.model = model;
        hostThreshold = (double) threshold / HOST_DUAL_VALUE;
    }

    /** Returns whether it has lowered a price, which closes the solved node of {@code frame}. */
    boolean applyDiscount(CountSearch.Frame frame) {
        if (frame.leadingPosition != position) {
            position = frame.leadingPosition;
            allowance = 0;
        }
        if (position < 0 || model.getPrice(position) == 0) {
            return false;
        }
        int type = model.knapsack.types[position];
        allowance += discountPerWork
                * (NODE_WORK + NODE_WORK_PER_COLUMN * frame.lp.columns.size())
                / model.node.getCount(type);
        double discount = frame.lp.objective - hostThreshold + MARGIN;
        // An LP that is already below the threshold has a rounding error, and its node needs a branching.
        if (discount > allowance || discount < MARGIN / 2) {
            return false;
        }
        allowance -= discount;
        model.knapsack.priceVector.lowerPrice(type, (long) Math.ceil(discount * HOST_DUAL_VALUE));
        return true;
    }
}
