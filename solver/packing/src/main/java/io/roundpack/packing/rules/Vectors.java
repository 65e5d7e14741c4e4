package io.roundpack.packing.rules;

/** Arithmetic on quantities by dimension. */
final class Vectors {
    private Vectors() {}

    static void addScaled(double[] sums, double[] values, double factor) {
        for (int dimension = 0; dimension < sums.length; dimension++) {
            sums[dimension] += factor * values[dimension];
        }
    }

    static double computeDotProduct(double[] values, double[] weights) {
        double sum = 0;
        for (int dimension = 0; dimension < values.length; dimension++) {
            sum += values[dimension] * weights[dimension];
        }
        return sum;
    }

    static boolean isWithin(double[] values, double[] limits) {
        for (int dimension = 0; dimension < values.length; dimension++) {
            if (values[dimension] > limits[dimension]) {
                return false;
            }
        }
        return true;
    }

    static boolean isSumWithin(double[] first, double[] second, double[] limits) {
        for (int dimension = 0; dimension < first.length; dimension++) {
            if (first[dimension] + second[dimension] > limits[dimension]) {
                return false;
            }
        }
        return true;
    }
}
