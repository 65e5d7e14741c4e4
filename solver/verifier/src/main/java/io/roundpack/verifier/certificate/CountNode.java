package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import io.roundpack.records.packing.CountProofStep;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The bounds of one node of a count tree, and the rules of docs/design/count-tree.md that tighten or close it. */
final class CountNode {
    private final Knapsack knapsack;
    private final CountRows rows;
    /**
     * Ascending. A position that is not listed has the upper bound 0, so deep nodes are cheap. This array and the bounds
     * that it indexes are shared with other nodes, and are replaced instead of modified.
     */
    private int[] positions;

    private int[] lowerBounds;
    private int[] upperBounds;
    private @Nullable RowBounds branchedRows;
    /** Whether a rule has shown that the node has no counterexample. */
    private boolean isClosed;

    /** A linked list whose first entry for a row holds that row's bounds. */
    private record RowBounds(
            int row, long lower, long upper, @Nullable RowBounds next) {}

    /** Creates the root node. */
    CountNode(Knapsack knapsack, CountRows rows) {
        this.knapsack = knapsack;
        this.rows = rows;
        positions = IntStream.range(0, knapsack.getPositionCount()).toArray();
        lowerBounds = new int[positions.length];
        upperBounds = knapsack.copyLimits;
    }

    /** Creates a copy, whose changes leave {@code parent} as it is. */
    CountNode(CountNode parent) {
        knapsack = parent.knapsack;
        rows = parent.rows;
        positions = parent.positions;
        lowerBounds = parent.lowerBounds;
        upperBounds = parent.upperBounds;
        branchedRows = parent.branchedRows;
        isClosed = parent.isClosed;
    }

    CountNode createChild(long branching, int childIndex) {
        long subject = branching >> Integer.SIZE;
        int count = (int) branching;
        checkCondition(
                subject >= 0
                        && subject - rows.getListedRowCount() < knapsack.getPositionCount()
                        && count >= 0
                        && count < Integer.MAX_VALUE,
                "branching %d is out of range",
                branching);
        int lower = childIndex == 0 ? count + 1 : 0;
        long upper = childIndex == 0 ? CountRows.NO_BOUND : count;
        CountNode child = new CountNode(this);
        if (subject < rows.getListedRowCount()) {
            child.restrictRow(rows.getListedRowId((int) subject), lower, upper);
        } else {
            child.restrictPosition((int) subject - rows.getListedRowCount(), lower, upper);
        }
        return child;
    }

    private void restrictRow(int row, int lower, long upper) {
        RowBounds old = findRowBounds(row);
        branchedRows = new RowBounds(row, Math.max(old.lower, lower), Math.min(old.upper, upper), branchedRows);
        isClosed |= branchedRows.lower > branchedRows.upper;
    }

    private void restrictPosition(int position, int lower, long upper) {
        int index = Arrays.binarySearch(positions, position);
        if (index < 0) {
            isClosed |= lower > 0;
            return;
        }
        if (lower > lowerBounds[index]) {
            lowerBounds = lowerBounds.clone();
            lowerBounds[index] = lower;
        }
        if (upper < upperBounds[index]) {
            upperBounds = upperBounds.clone();
            upperBounds[index] = (int) upper;
        }
        isClosed |= lowerBounds[index] > upperBounds[index];
    }

    private RowBounds findRowBounds(int row) {
        for (RowBounds bounds = branchedRows; bounds != null; bounds = bounds.next) {
            if (bounds.row == row) {
                return bounds;
            }
        }
        return new RowBounds(row, 0, rows.getUpperBound(row), null);
    }

    /**
     * Applies the Lagrangian bound and reduced-cost fixing.
     *
     * @throws ArithmeticException if a product or a partial sum overflows
     */
    void applyMultipliers(CountProofStep step) {
        if (isClosed) {
            return;
        }
        long priceMultiplier = step.getPriceMultiplier();
        checkCondition(priceMultiplier >= 0, "price_multiplier (%d) must not be negative", priceMultiplier);
        checkValue("the number of multipliers", step.getMultipliersCount(), step.getRowsCount());
        long minDualValue = knapsack.threshold + 1;
        long slack = Math.multiplyExact(-priceMultiplier, minDualValue);
        long[] costs = new long[positions.length];
        for (int index = 0; priceMultiplier > 0 && index < costs.length; index++) {
            costs[index] =
                    Math.multiplyExact(priceMultiplier, Math.min(knapsack.prices[positions[index]], minDualValue));
        }
        for (int index = 0; index < step.getRowsCount(); index++) {
            RowBounds bounds = findRowBounds(step.getRows(index));
            long multiplier = step.getMultipliers(index);
            long bound = multiplier > 0 ? bounds.upper : bounds.lower;
            checkCondition(
                    bound != CountRows.NO_BOUND, "row %d has a positive multiplier but no upper bound", bounds.row);
            slack = Math.addExact(slack, Math.multiplyExact(multiplier, bound));
            rows.subtractWeights(bounds.row, multiplier, positions, costs);
        }
        for (int index = 0; index < costs.length; index++) {
            int count = costs[index] > 0 ? upperBounds[index] : lowerBounds[index];
            slack = Math.addExact(slack, Math.multiplyExact(costs[index], count));
        }
        if (slack < 0) {
            isClosed = true;
        } else {
            fixPositions(costs, slack);
        }
    }

    private void fixPositions(long[] costs, long slack) {
        int keptCount = 0;
        while (keptCount < costs.length && !mayNarrowBounds(keptCount, costs[keptCount], slack)) {
            keptCount++;
        }
        if (keptCount == costs.length) {
            return;
        }
        int[] keptPositions = positions.clone();
        int[] keptLowerBounds = lowerBounds.clone();
        int[] keptUpperBounds = upperBounds.clone();
        for (int index = keptCount; index < costs.length; index++) {
            int lower = lowerBounds[index];
            int upper = upperBounds[index];
            if (mayNarrowBounds(index, costs[index], slack)) {
                int maxDistance = (int) Math.min(upper - lower, slack / Math.abs(costs[index]));
                if (costs[index] < 0) {
                    upper = lower + maxDistance;
                } else {
                    lower = upper - maxDistance;
                }
            }
            if (upper > 0) {
                keptPositions[keptCount] = positions[index];
                keptLowerBounds[keptCount] = lower;
                keptUpperBounds[keptCount++] = upper;
            }
        }
        positions = Arrays.copyOf(keptPositions, keptCount);
        lowerBounds = Arrays.copyOf(keptLowerBounds, keptCount);
        upperBounds = Arrays.copyOf(keptUpperBounds, keptCount);
    }

    /** Avoids a division for most positions. */
    private boolean mayNarrowBounds(int index, long cost, long slack) {
        int range = upperBounds[index] - lowerBounds[index];
        return range > 0 && Math.absExact(cost) > (range > 1 ? 0 : slack);
    }

    /** Checks that the node is empty, has a negative slack, or is closed by its forced pattern. */
    void checkClosed() {
        if (isClosed || !isForcedPatternFeasible()) {
            return;
        }
        long dualValue = 0;
        for (int index = 0; index < positions.length; index++) {
            dualValue =
                    Math.addExact(dualValue, Math.multiplyExact(knapsack.prices[positions[index]], lowerBounds[index]));
        }
        checkCondition(
                dualValue <= knapsack.threshold,
                "the prices are refuted: a feasible pattern has dual value %d, above the threshold %d",
                dualValue,
                knapsack.threshold);
        checkCondition(Arrays.equals(lowerBounds, upperBounds), "no rule closes the node");
    }

    /** The lower bounds are within the copy limits, so only the capacities and conflicts between types are open. */
    private boolean isForcedPatternFeasible() {
        long[] residuals = knapsack.capacities.clone();
        BitSet conflicts = new BitSet();
        for (int index = 0; index < positions.length; index++) {
            if (lowerBounds[index] == 0) {
                continue;
            }
            int position = positions[index];
            if (conflicts.get(position)) {
                return false;
            }
            conflicts.or(BitSet.valueOf(knapsack.conflicts[position]));
            for (int dimension = 0; dimension < residuals.length; dimension++) {
                residuals[dimension] -= Math.multiplyExact(knapsack.demands[position][dimension], lowerBounds[index]);
                if (residuals[dimension] < 0) {
                    return false;
                }
            }
        }
        return true;
    }
}
