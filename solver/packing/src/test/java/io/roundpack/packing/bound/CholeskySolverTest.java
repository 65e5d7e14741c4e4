package io.roundpack.packing.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class CholeskySolverTest {
    @Property
    void solvesDiagonallyDominantSystemsOfEverySize(@ForAll @IntRange(min = 1, max = 70) int size) {
        SeededRandom random = new SeededRandom(size);
        double[] expected = new double[size];
        Arrays.setAll(expected, row -> random.nextDouble());
        CholeskySolver solver = new CholeskySolver(size);
        double[] values = new double[size];
        for (int column = 0; column < size; column++) {
            solver.add(column, column, size);
            values[column] += size * expected[column];
            for (int row = 0; row < column; row++) {
                double entry = random.nextDouble() - 0.5;
                solver.add(row, column, entry);
                values[row] += entry * expected[column];
                values[column] += entry * expected[row];
            }
        }

        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        solver.factorizeMatrix(budget);
        solver.solveSystem(values, budget);

        assertThat(values).containsExactly(expected, within(1e-10));
    }
}
