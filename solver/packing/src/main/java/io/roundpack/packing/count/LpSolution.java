package io.roundpack.packing.count;

import io.roundpack.packing.node.Pattern;
import java.util.Arrays;

/** The columns with a positive value in the solution of a node's LP. */
final class LpSolution {
    static final double INTEGER_TOLERANCE = 1e-6;

    private final CountModel model;
    final int[] positions;
    final double[] values;
    int size;

    LpSolution(CountModel model) {
        this.model = model;
        positions = new int[model.size()];
        values = new double[model.size()];
    }

    void readFrom(NodeLp lp) {
        size = 0;
        for (int index = 0; index < lp.rowCount; index++) {
            int column = lp.basis[index];
            if (column >= 0 && lp.basicValues[index] > INTEGER_TOLERANCE) {
                positions[size] = lp.columns.positions[column];
                values[size++] = Math.min(lp.basicValues[index], lp.upperBounds[column]);
            }
        }
        for (int column = 0; column < lp.columns.size(); column++) {
            if (lp.nonbasicValues[column] != 0) {
                positions[size] = lp.columns.positions[column];
                values[size++] = lp.nonbasicValues[column];
            }
        }
    }

    static boolean isFractional(double value) {
        return Math.abs(value - Math.rint(value)) > INTEGER_TOLERANCE;
    }

    double computeCount(Row row) {
        double count = 0;
        for (int index = 0; index < size; index++) {
            count += values[index] * row.getWeight(positions[index]);
        }
        return count;
    }

    /** Returns the sum of the conflict groups of all columns. */
    int countMemberships() {
        int count = 0;
        for (int index = 0; index < size; index++) {
            count += model.getGroups(positions[index]).length;
        }
        return count;
    }

    /**
     * Returns the conflict group with the highest count above {@code minCount}, or -1. Ties go to the group of the first column, and
     * then to the lowest group.
     */
    int findViolatedGroup(double minCount) {
        // A group in the high half, and the index of one of its columns in the low half.
        long[] memberships = new long[countMemberships()];
        for (int index = 0, offset = 0; index < size; index++) {
            for (int group : model.getGroups(positions[index])) {
                memberships[offset++] = (long) group << 32 | index;
            }
        }
        Arrays.sort(memberships);
        int bestGroup = -1;
        int bestFirstIndex = -1;
        double bestCount = minCount;
        for (int offset = 0; offset < memberships.length; ) {
            int group = (int) (memberships[offset] >>> 32);
            int firstIndex = (int) memberships[offset];
            double count = 0;
            while (offset < memberships.length && memberships[offset] >>> 32 == group) {
                count += values[(int) memberships[offset++]];
            }
            if (count > bestCount || (count == bestCount && firstIndex < bestFirstIndex)) {
                bestGroup = group;
                bestFirstIndex = firstIndex;
                bestCount = count;
            }
        }
        return bestGroup;
    }

    /** Returns the pattern of the values rounded down. It need not be feasible. */
    Pattern roundDown() {
        int[] counts = new int[size];
        Arrays.setAll(counts, index -> (int) (values[index] + INTEGER_TOLERANCE));
        int[] types = new int[Arrays.stream(counts).sum()];
        for (int index = 0, offset = 0; index < size; offset += counts[index++]) {
            Arrays.fill(types, offset, offset + counts[index], model.knapsack.types[positions[index]]);
        }
        return Pattern.of(types);
    }

    /** Replaces this solution with the lower bounds of the columns of {@code lp}. */
    void readLowerBounds(NodeLp lp) {
        size = 0;
        for (int column : lp.listForcedColumns()) {
            positions[size] = lp.columns.positions[column];
            values[size++] = lp.lowerBounds[column];
        }
    }
}
