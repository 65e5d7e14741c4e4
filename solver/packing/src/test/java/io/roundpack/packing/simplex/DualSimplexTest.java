package io.roundpack.packing.simplex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DualSimplexTest {
    private static final double TOLERANCE = 1e-5;
    private static final double NO_LIMIT = 1e9;

    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 40, 300})
    void solutionAndDualsProveEachOtherOptimal(int rowCount) {
        for (int seed = 0; seed < 5; seed++) {
            LinearProgram program = createPartitioningProgram(rowCount, seed);
            DualSimplex simplex =
                    createSimplex(program, IntStream.range(0, rowCount).toArray());

            assertThat(simplex.solveLp(NO_LIMIT, 100_000, budget)).isEqualTo(DualSimplex.Status.OPTIMAL);

            assertOptimal(program, program.upperBounds(), simplex);
        }
    }

    @Test
    void copySolvesWithFixedColumnsAndLeavesItsSourceUnchanged() {
        LinearProgram program = createPartitioningProgram(80, 1);
        DualSimplex parent = createSimplex(program, IntStream.range(0, 80).toArray());
        parent.solveLp(NO_LIMIT, 100_000, budget);
        double[] values = parent.computeValues();
        double[] upperBounds = program.upperBounds().clone();
        DualSimplex child = new DualSimplex(parent);
        for (int column = 2 * 80; column < values.length; column++) {
            if (values[column] > 0.4) {
                child.fixColumn(column);
                upperBounds[column] = 0;
            }
        }

        assertThat(child.solveLp(NO_LIMIT, 100_000, budget)).isEqualTo(DualSimplex.Status.OPTIMAL);

        assertThat(child.getObjective()).isGreaterThan(parent.getObjective());
        assertOptimal(program, upperBounds, child);
        assertOptimal(program, program.upperBounds(), parent);
    }

    @Test
    void dualsOfAnInfeasibleProgramReachTheLimit() {
        LinearProgram program = createPartitioningProgram(30, 2);
        program.demands()[7] = 1000;
        DualSimplex simplex = createSimplex(program, IntStream.range(0, 30).toArray());

        assertThat(simplex.solveLp(5000, 100_000, budget)).isEqualTo(DualSimplex.Status.ABOVE_LIMIT);

        assertThat(computeDualBound(program, program.upperBounds(), simplex)).isCloseTo(5000, within(1e-3));
    }

    @Test
    void singularBasisIsReplaced() {
        LinearProgram program = createPartitioningProgram(30, 3);
        int[] basis = IntStream.range(0, 30).toArray();
        // Column 30 is the unit vector of row 0 again.
        basis[1] = 30;
        DualSimplex simplex = createSimplex(program, basis);

        assertThat(simplex.solveLp(NO_LIMIT, 100_000, budget)).isEqualTo(DualSimplex.Status.OPTIMAL);

        assertOptimal(program, program.upperBounds(), simplex);
    }

    private DualSimplex createSimplex(LinearProgram program, int[] basis) {
        double[] weights = new double[basis.length];
        Arrays.fill(weights, 1);
        return new DualSimplex(program, basis, weights, budget);
    }

    /** Returns fixed unit columns, then expensive ones that make the program feasible, then random columns. */
    private static LinearProgram createPartitioningProgram(int rowCount, long seed) {
        SeededRandom random = new SeededRandom(seed);
        SparseVectors columns = new SparseVectors();
        double[] costs = new double[10 * rowCount];
        double[] upperBounds = new double[costs.length];
        int[] rows = IntStream.range(0, rowCount).toArray();
        for (int column = 0; column < costs.length; column++) {
            if (column < 2 * rowCount) {
                columns.addEntry(column % rowCount, 1);
                costs[column] = column < rowCount ? 0.3 : 2;
                upperBounds[column] = column < rowCount ? 0 : 2;
            } else {
                random.shuffle(rows, rowCount);
                Arrays.stream(rows, 0, Math.min(rowCount, 2 + random.nextInt(3)))
                        .forEach(row -> columns.addEntry(row, 1 + random.nextInt(8) / 7));
                costs[column] = 1 + random.nextDouble() / 10;
                upperBounds[column] = 1;
            }
            columns.finishVector();
        }
        double[] demands = new double[rowCount];
        Arrays.setAll(demands, row -> 1 + random.nextInt(5) / 4);
        return new LinearProgram(columns, costs, upperBounds, demands);
    }

    private static void assertOptimal(LinearProgram program, double[] upperBounds, DualSimplex simplex) {
        double[] values = simplex.computeValues();
        double[] activities = new double[program.demands().length];
        double cost = 0;
        for (int column = 0; column < values.length; column++) {
            assertThat(values[column]).isBetween(-TOLERANCE, upperBounds[column] + TOLERANCE);
            program.columns().addMultipleTo(activities, column, values[column]);
            cost += program.costs()[column] * values[column];
        }
        assertThat(activities).containsExactly(program.demands(), within(TOLERANCE));
        assertThat(computeDualBound(program, upperBounds, simplex)).isCloseTo(cost, within(TOLERANCE));
        assertThat(simplex.getObjective()).isCloseTo(cost, within(TOLERANCE));
    }

    private static double computeDualBound(LinearProgram program, double[] upperBounds, DualSimplex simplex) {
        double[] duals = new double[program.demands().length];
        Arrays.setAll(duals, simplex::getDual);
        double bound = 0;
        for (int row = 0; row < duals.length; row++) {
            bound += duals[row] * program.demands()[row];
        }
        for (int column = 0; column < upperBounds.length; column++) {
            double[] entries = new double[duals.length];
            program.columns().addMultipleTo(entries, column, 1);
            double reducedCost = program.costs()[column]
                    - IntStream.range(0, duals.length)
                            .mapToDouble(row -> entries[row] * duals[row])
                            .sum();
            bound += Math.min(0, reducedCost) * upperBounds[column];
        }
        return bound;
    }
}
