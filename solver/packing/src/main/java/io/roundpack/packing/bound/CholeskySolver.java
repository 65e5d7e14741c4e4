package io.roundpack.packing.bound;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Solves a dense symmetric positive definite system as U'U, with the upper triangle stored in panels of 16 columns.
 * Every entry accumulates its products in the same order for any vector width, so the results are reproducible.
 */
final class CholeskySolver {
    private static final VectorSpecies<Double> DOUBLES =
            DoubleVector.SPECIES_PREFERRED.length() > 8 ? DoubleVector.SPECIES_512 : DoubleVector.SPECIES_PREFERRED;
    private static final int WIDTH = 16;
    private static final int BLOCK_HEIGHT = 4;
    private static final double MIN_RELATIVE_PIVOT = 1e-14;

    /** Panel p holds entry (row, 16 p + c) at index 16 row + c. */
    private final double[][] panels;
    /** Zero for a row that depends on earlier ones, which removes it from the system. */
    private final double[] inversePivots;

    private final double[] diagonal;

    CholeskySolver(int size) {
        panels = new double[(size + WIDTH - 1) / WIDTH][];
        Arrays.setAll(panels, panel -> new double[(panel + 1) * WIDTH * WIDTH]);
        inversePivots = new double[panels.length * WIDTH];
        diagonal = new double[inversePivots.length];
    }

    void clear() {
        for (double[] panel : panels) {
            Arrays.fill(panel, 0);
        }
    }

    /** Adds {@code value} to an entry with {@code row <= column}. */
    void add(int row, int column, double value) {
        panels[column >> 4][row * WIDTH + (column & 15)] += value;
    }

    void factorizeMatrix(WorkBudget budget) {
        Arrays.setAll(diagonal, row -> get(row, row));
        for (int panel = 0; panel < panels.length; panel++) {
            for (int firstRow = 0; firstRow < (panel + 1) * WIDTH; firstRow += BLOCK_HEIGHT) {
                for (int column = 0; column < WIDTH; column += 2 * DOUBLES.length()) {
                    subtractEarlierRows(panels[panel], column, panels[firstRow / WIDTH], firstRow);
                }
                finishBlock(panel, firstRow);
            }
        }
        long size = diagonal.length;
        budget.charge(size * size * size / 50 + 2 * size * size);
    }

    /** Replaces the right-hand side {@code values} with the solution. */
    void solveSystem(double[] values, WorkBudget budget) {
        for (int column = 0; column < values.length; column++) {
            double value = values[column];
            for (int row = 0; row < column; row++) {
                value -= get(row, column) * values[row];
            }
            values[column] = value * inversePivots[column];
        }
        for (int column = values.length - 1; column >= 0; column--) {
            double value = values[column] * inversePivots[column];
            values[column] = value;
            for (int row = 0; row < column; row++) {
                values[row] -= get(row, column) * value;
            }
        }
        budget.charge((long) values.length * values.length);
    }

    private double get(int row, int column) {
        return panels[column >> 4][row * WIDTH + (column & 15)];
    }

    private void finishBlock(int panelIndex, int firstRow) {
        double[] panel = panels[panelIndex];
        for (int row = firstRow; row < firstRow + BLOCK_HEIGHT; row++) {
            for (int earlier = firstRow; earlier < row; earlier++) {
                double factor = get(earlier, row);
                for (int column = 0; column < WIDTH; column++) {
                    panel[row * WIDTH + column] -= factor * panel[earlier * WIDTH + column];
                }
            }
            if (row / WIDTH == panelIndex) {
                double pivot = get(row, row);
                inversePivots[row] = pivot > MIN_RELATIVE_PIVOT * diagonal[row] ? 1 / Math.sqrt(pivot) : 0;
            }
            for (int column = 0; column < WIDTH; column++) {
                panel[row * WIDTH + column] *= inversePivots[row];
            }
        }
    }

    /** Updates four rows by two vectors of {@code panel}; eight accumulators fit the registers of AVX2. */
    private static void subtractEarlierRows(double[] panel, int column, double[] factors, int firstRow) {
        int laneCount = DOUBLES.length();
        int target = firstRow * WIDTH + column;
        DoubleVector left0 = DoubleVector.fromArray(DOUBLES, panel, target);
        DoubleVector right0 = DoubleVector.fromArray(DOUBLES, panel, target + laneCount);
        DoubleVector left1 = DoubleVector.fromArray(DOUBLES, panel, target + WIDTH);
        DoubleVector right1 = DoubleVector.fromArray(DOUBLES, panel, target + WIDTH + laneCount);
        DoubleVector left2 = DoubleVector.fromArray(DOUBLES, panel, target + 2 * WIDTH);
        DoubleVector right2 = DoubleVector.fromArray(DOUBLES, panel, target + 2 * WIDTH + laneCount);
        DoubleVector left3 = DoubleVector.fromArray(DOUBLES, panel, target + 3 * WIDTH);
        DoubleVector right3 = DoubleVector.fromArray(DOUBLES, panel, target + 3 * WIDTH + laneCount);
        for (int source = column, factor = firstRow % WIDTH; source < target; source += WIDTH, factor += WIDTH) {
            DoubleVector left = DoubleVector.fromArray(DOUBLES, panel, source);
            DoubleVector right = DoubleVector.fromArray(DOUBLES, panel, source + laneCount);
            left0 = left0.sub(left.mul(factors[factor]));
            right0 = right0.sub(right.mul(factors[factor]));
            left1 = left1.sub(left.mul(factors[factor + 1]));
            right1 = right1.sub(right.mul(factors[factor + 1]));
            left2 = left2.sub(left.mul(factors[factor + 2]));
            right2 = right2.sub(right.mul(factors[factor + 2]));
            left3 = left3.sub(left.mul(factors[factor + 3]));
            right3 = right3.sub(right.mul(factors[factor + 3]));
        }
        left0.intoArray(panel, target);
        right0.intoArray(panel, target + laneCount);
        left1.intoArray(panel, target + WIDTH);
        right1.intoArray(panel, target + WIDTH + laneCount);
        left2.intoArray(panel, target + 2 * WIDTH);
        right2.intoArray(panel, target + 2 * WIDTH + laneCount);
        left3.intoArray(panel, target + 3 * WIDTH);
        right3.intoArray(panel, target + 3 * WIDTH + laneCount);
    }
}
