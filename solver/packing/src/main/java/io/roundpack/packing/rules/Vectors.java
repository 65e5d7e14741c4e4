package io.roundpack.packing.rules;

/** Arithmetic on quantities by dimension. */
final class Vectors {
    private Vectors() {}

    static void addScaled(long[] sums, long[] values, int factor) {
        for (int dimension = 0; dimension < sums.length; dimension++) {
            sums[dimension] += factor * values[dimension];
        }
    }

    static double computeDotProduct(long[] values, double[] weights) {
        double sum = 0;
        for (int dimension = 0; dimension < values.length; dimension++) {
            sum += (double) values[dimension] * weights[dimension];
        }
        return sum;
    }

    /** The totals of many hosts may exceed a long. */
    static void addToTotals(double[] totals, long[] values) {
        for (int dimension = 0; dimension < totals.length; dimension++) {
            totals[dimension] += (double) values[dimension];
        }
    }

    static boolean isWithin(long[] values, long[] limits) {
        for (int dimension = 0; dimension < values.length; dimension++) {
            if (values[dimension] > limits[dimension]) {
                return false;
            }
        }
        return true;
    }

    static boolean isSumWithin(long[] first, long[] second, long[] limits) {
        for (int dimension = 0; dimension < first.length; dimension++) {
            if (first[dimension] + second[dimension] > limits[dimension]) {
                return false;
            }
        }
        return true;
    }
}
