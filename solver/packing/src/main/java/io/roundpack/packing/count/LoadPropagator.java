package io.roundpack.packing.count;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Removes the columns that do not fit beside the least load that a node's lower bounds force. The LP would use fractions of
 * them. This class only selects multipliers for {@link ExactBound}, so it cannot make a node's bounds unsound.
 */
final class LoadPropagator {
    private final int dimensionCount;
    private final ExactBound exactBound;
    long work;

    /** A class of which a pattern needs {@code count} more copies than its columns and its subclasses force. */
    private record ForcedClass(int row, int start, int end, long count) {
        boolean isWithin(int outerStart, int outerEnd) {
            return outerStart <= start && end <= outerEnd;
        }
    }

    LoadPropagator(int dimensionCount, ExactBound exactBound) {
        this.dimensionCount = dimensionCount;
        this.exactBound = exactBound;
    }

    /** Returns whether the forced load exceeds a capacity. Otherwise narrows the bounds of the columns. */
    boolean closeOrTighten(NodeLp lp) {
        int[] forcedColumns = lp.listForcedColumns();
        List<ForcedClass> classes = listForcedClasses(lp, forcedColumns);
        work += 300 + lp.columns.size() / 3;
        long[] minDemands = new long[classes.size()];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            Row demands = lp.rows[dimension];
            long residual = lp.rowUpperBounds[dimension] - computeForcedActivity(lp, demands, forcedColumns);
            for (int index = 0; index < minDemands.length; index++) {
                minDemands[index] = findMinDemand(lp, demands, classes.get(index));
                residual -= minDemands[index] * classes.get(index).count;
            }
            if (residual < demands.maxWeight
                    && exactBound.closeOrTighten(lp, computeMultipliers(lp, dimension, classes, minDemands))) {
                return true;
            }
        }
        return false;
    }

    /** Returns each class before those that contain it. */
    private List<ForcedClass> listForcedClasses(NodeLp lp, int[] forcedColumns) {
        List<Integer> rows = IntStream.range(dimensionCount, lp.rowCount)
                .filter(row -> lp.rowLowerBounds[row] > 0 && !lp.rows[row].isWeighted())
                .boxed()
                .sorted(Comparator.comparingInt(row -> lp.rows[row].end - lp.rows[row].start))
                .toList();
        List<ForcedClass> classes = new ArrayList<>();
        for (int row : rows) {
            Row range = lp.rows[row];
            long count = lp.rowLowerBounds[row] - computeForcedActivity(lp, range, forcedColumns);
            for (ForcedClass inner : classes) {
                count -= inner.isWithin(range.start, range.end) ? inner.count : 0;
            }
            if (count > 0) {
                classes.add(new ForcedClass(row, range.start, range.end, count));
            }
        }
        return classes;
    }

    private static long computeForcedActivity(NodeLp lp, Row row, int[] forcedColumns) {
        long activity = 0;
        for (int column : forcedColumns) {
            activity += (long) row.getWeight(column) * lp.lowerBounds[column];
        }
        return activity;
    }

    private int findMinDemand(NodeLp lp, Row demands, ForcedClass forced) {
        int minDemand = demands.maxWeight;
        for (int column = forced.start; column < forced.end; column++) {
            if (lp.upperBounds[column] > lp.lowerBounds[column]) {
                minDemand = Math.min(minDemand, demands.getWeight(column));
            }
        }
        work += 10 + (forced.end - forced.start) / 2;
        return minDemand;
    }

    /** The multipliers of the classes that hold a column add up to the negated least demand of the innermost one. */
    private static long[] computeMultipliers(NodeLp lp, int dimension, List<ForcedClass> classes, long[] minDemands) {
        long[] multipliers = new long[lp.rowCount];
        multipliers[dimension] = 1;
        for (int index = 0; index < minDemands.length; index++) {
            ForcedClass inner = classes.get(index);
            int outer = index + 1;
            while (outer < minDemands.length && !inner.isWithin(classes.get(outer).start, classes.get(outer).end)) {
                outer++;
            }
            multipliers[inner.row] = (outer < minDemands.length ? minDemands[outer] : 0) - minDemands[index];
        }
        return multipliers;
    }
}
