package io.roundpack.packing.strategy;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;

/** Scales the budgets of the solver's parameters to an instance. */
final class Budgets {
    /** The work of the LP and of its dives depends on the types more than on their copies. */
    private static final int MAX_COPIES_PER_TYPE = 3;

    private Budgets() {}

    /** Returns {@code seconds} at 1,000 VMs, in work units. */
    static long scaleBudget(PackingNode root, double seconds) {
        double size = computeSize(root);
        return (long) (seconds * WorkBudget.UNITS_PER_SECOND * Math.min(size, StrictMath.pow(size, 0.6)));
    }

    /** Like {@link #scaleBudget}, but in proportion at every size, so that an LP gets as many iterations. */
    static long scaleLpBudget(PackingNode root, double seconds) {
        return (long) (seconds * WorkBudget.UNITS_PER_SECOND * computeSize(root));
    }

    private static double computeSize(PackingNode root) {
        return Math.min(root.countItems(), MAX_COPIES_PER_TYPE * root.getTypeCount()) / 1000.0;
    }
}
