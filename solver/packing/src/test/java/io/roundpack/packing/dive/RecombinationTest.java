package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.hints.PartialPlacement;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecombinationTest {
    private static final int POPULATION_SIZE = 8;

    @Test
    void childrenLowerTheEstimatesOfTheirParents() {
        SolvedInstance solved = new SolvedInstance(RandomInstances.create(300, 300, 5, 1000, 3));
        Incumbent incumbent = solved.createFirstFitIncumbent(1);
        SeededRandom random = new SeededRandom(1);
        List<PartialPlacement> population = List.of();
        List<List<PartialPlacement>> generations = new ArrayList<>();

        for (int round = 0; round < 10; round++) {
            List<PartialPlacement> improved = new Recombination(
                            solved.root, solved.solution, incumbent, random, new WorkBudget(100_000_000))
                    .createOffspring(population, POPULATION_SIZE)
                    .improved();
            population = Recombination.selectFittest(Stream.concat(population.stream(), improved.stream()));
            if (population.size() == POPULATION_SIZE) {
                generations.add(population);
            }
        }

        assertThat(computeMeanEstimate(population)).isLessThan(computeMeanEstimate(generations.get(0)) - 0.01);
        assertThat(population)
                .flatMap(member -> WarmStartRecords.toPatterns(member.getHosts()))
                .allMatch(solved.root::isFeasible);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 91, 200})
    void returnsAFeasibleImprovementAtOnce(int itemCount) {
        SolvedInstance solved = new SolvedInstance(RandomInstances.create(itemCount, itemCount, 5, 1000, 4));
        Incumbent incumbent = solved.createFirstFitIncumbent(1);
        int initialHostCount = incumbent.getHostCount();
        WorkBudget budget = new WorkBudget(WorkBudget.UNITS_PER_SECOND);

        new Recombination(solved.root, solved.solution, incumbent, new SeededRandom(1), budget)
                .createOffspring(List.of(), POPULATION_SIZE);

        solved.assertFeasible(incumbent);
        assertThat(incumbent.getHostCount()).isLessThan(initialHostCount);
        assertThat(budget.isExhausted()).isFalse();
    }

    private static double computeMeanEstimate(List<PartialPlacement> members) {
        return members.stream()
                .mapToDouble(PartialPlacement::getEstimate)
                .average()
                .orElseThrow();
    }
}
