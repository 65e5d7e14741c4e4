package io.roundpack.packing.bound;

/** A column of a linear program: its cost, and its non-zero coefficients by ascending row. */
final class SparseColumn {
    final double cost;
    final int[] rows;
    final int[] coefficients;

    SparseColumn(double cost, int[] rows, int[] coefficients) {
        this.cost = cost;
        this.rows = rows;
        this.coefficients = coefficients;
    }

    double computeDotProduct(double[] rowValues) {
        double product = 0;
        for (int entry = 0; entry < rows.length; entry++) {
            product += coefficients[entry] * rowValues[rows[entry]];
        }
        return product;
    }

    void addTo(double[] rowValues, double factor) {
        for (int entry = 0; entry < rows.length; entry++) {
            rowValues[rows[entry]] += factor * coefficients[entry];
        }
    }

    /** Adds {@code factor} times this column's outer product with itself. */
    void addOuterProduct(CholeskySolver matrix, double factor) {
        for (int second = 0; second < rows.length; second++) {
            for (int first = 0; first <= second; first++) {
                matrix.add(rows[first], rows[second], factor * coefficients[first] * coefficients[second]);
            }
        }
    }
}
