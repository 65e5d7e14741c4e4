package io.roundpack.migration.boxes;

import java.util.function.ToLongFunction;

/**
 * Bounds the value of a host's patterns by branching on which of its own items stay. The box value of the capacity that they
 * leave stands for all other items. docs/design/move-bound.md has the rule.
 */
final class HostValuation {
    static final long STAY_PRICE = 1 << 12;
    /** Keeps a pinned item in the best pattern of its host. Its price cancels in the bound. */
    static final long PIN_PRICE = STAY_PRICE << 12;

    /** Further nodes count with their bounds. */
    private static final int MAX_NODE_COUNT = 400;

    /** The own items of the last host by descending dual value, of which the node of its value has decided the first {@link #decidedCount}. */
    int[] items = {};

    int decidedCount;
    /** By position: whether that node keeps the item. */
    boolean[] bestStays = {};
    /** The capacity that it leaves. */
    final long[] bestResidual;
    /** What the last host is worth if all its items stay and nothing arrives, feasible or not. */
    long ownValue;
    /** The calls of the box function so far. */
    long callCount;

    private final BoxModel model;
    private final ToLongFunction<long[]> function;
    private final long[] residual;
    private long[] dualValues = {};
    /** By position: what the items from there on are worth above their box values. */
    private long[] surpluses = {};

    private boolean[] stays = {};
    private long bestValue;
    private int nodeCount;

    HostValuation(BoxModel model, ToLongFunction<long[]> function) {
        this.model = model;
        this.function = function;
        residual = new long[model.dimensions.length];
        bestResidual = residual.clone();
    }

    /** Returns the price of {@code item}, given the value of its demands. */
    static long computePrice(BoxModel model, int item, long boxValue) {
        return boxValue + (model.restrictions.isFixed(item) ? PIN_PRICE : 0);
    }

    /** Returns a value that no pattern of the listed {@code host} exceeds. */
    long computeValue(int host) {
        int[] ownItems = model.ownItems[host];
        int count = ownItems.length;
        items = new int[count];
        dualValues = new long[count];
        surpluses = new long[count + 1];
        ownValue = 0;
        // An insertion sort. It is stable, so ties have the order of the verifier.
        for (int index = 0; index < count; index++) {
            long boxValue = function.applyAsLong(model.demands[ownItems[index]]);
            long value = computePrice(model, ownItems[index], boxValue) + STAY_PRICE * model.stayCounts[host][index];
            int position = index;
            for (; position > 0 && dualValues[position - 1] < value; position--) {
                items[position] = items[position - 1];
                dualValues[position] = dualValues[position - 1];
                surpluses[position] = surpluses[position - 1];
            }
            items[position] = ownItems[index];
            dualValues[position] = value;
            surpluses[position] = value - boxValue;
            ownValue += value;
        }
        for (int position = count - 1; position >= 0; position--) {
            surpluses[position] += surpluses[position + 1];
        }
        stays = new boolean[count];
        bestStays = new boolean[count];
        System.arraycopy(model.capacities[host], 0, residual, 0, residual.length);
        bestValue = -1;
        nodeCount = 0;
        callCount += count + 1L + (long) count * count / 64;
        searchNode(0, function.applyAsLong(residual), 0);
        return bestValue;
    }

    private void searchNode(int position, long residualValue, long value) {
        long bound = value + surpluses[position] + residualValue;
        if (bound <= bestValue) {
            return;
        } else if (position == items.length || ++nodeCount > MAX_NODE_COUNT) {
            bestValue = bound;
            decidedCount = position;
            System.arraycopy(stays, 0, bestStays, 0, position);
            System.arraycopy(residual, 0, bestResidual, 0, residual.length);
            return;
        }
        long[] demands = model.demands[items[position]];
        boolean fits = true;
        for (int dimension = 0; dimension < demands.length; dimension++) {
            residual[dimension] -= demands[dimension];
            fits &= residual[dimension] >= 0;
        }
        if (fits) {
            stays[position] = true;
            callCount++;
            searchNode(position + 1, function.applyAsLong(residual), value + dualValues[position]);
        }
        for (int dimension = 0; dimension < demands.length; dimension++) {
            residual[dimension] += demands[dimension];
        }
        stays[position] = false;
        searchNode(position + 1, residualValue, value);
    }
}
