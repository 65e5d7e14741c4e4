package io.roundpack.packing.strategy;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;

/** Scales the budgets of the solver's parameters to an instance. */
public final class Budgets {
    /** The work of the LP and of its dives depends on the types more than on their copies. */
    private static final int MAX_COPIES_PER_TYPE = 3;

    private Budgets() {}

    /** Returns {@code seconds} at 1,000 VMs, in work units. */
    static long scaleBudget(PackingNode root, double seconds) {
        return scaleBudget(countScaledItems(root), seconds);
    }

    /** Returns {@code seconds} at 1,000 items, in work units for {@code itemCount} items. */
    public static long scaleBudget(int itemCount, double seconds) {
        double size = itemCount / 1000.0;
        return (long) (seconds * WorkBudget.UNITS_PER_SECOND * Math.min(size, StrictMath.pow(size, 0.6)));
    }

    /** Like {@link #scaleBudget}, but in proportion at every size, so that an LP gets as many iterations. */
    static long scaleLpBudget(PackingNode root, double seconds) {
        return (long) (seconds * WorkBudget.UNITS_PER_SECOND * (countScaledItems(root) / 1000.0));
    }

    private static int countScaledItems(PackingNode root) {
        return Math.min(root.countItems(), MAX_COPIES_PER_TYPE * root.getTypeCount());
    }
}
