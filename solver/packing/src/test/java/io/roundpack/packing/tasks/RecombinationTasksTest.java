package io.roundpack.packing.tasks;

import static io.roundpack.packing.tasks.RecombinationTasks.POPULATION_SIZE;
import static io.roundpack.packing.tasks.RecombinationTasks.advancePopulation;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.hints.PartialPlacement;
import io.roundpack.packing.hints.Population;
import org.junit.jupiter.api.Test;

class RecombinationTasksTest {
    private final Population full =
            advancePopulation(Population.getDefaultInstance(), createOffspring(POPULATION_SIZE, 100, 5000));

    @Test
    void aChildReplacesOnlyAWorseMemberOfItsIndex() {
        Population improved = advancePopulation(full, createOffspring(1, 99, 1));
        Population next = advancePopulation(improved, createOffspring(2, 99.5, 2));

        assertThat(next.getMembersList())
                .hasSize(POPULATION_SIZE)
                .extracting(PartialPlacement::getEstimate)
                .startsWith(99.0, 99.5, 100.0);
    }

    @Test
    void aPopulationIsDiscardedOnlyAfterManyChildrenWithoutProgress() {
        Population stalled = advancePopulation(full, createOffspring(POPULATION_SIZE, 99.999, 70));
        Population improved = advancePopulation(stalled, createOffspring(POPULATION_SIZE, 99.9, 70));
        Population discarded = advancePopulation(stalled, createOffspring(POPULATION_SIZE, 99.998, 70));

        assertThat(stalled.getMembersList()).hasSize(POPULATION_SIZE);
        assertThat(improved.getMembersList()).hasSize(POPULATION_SIZE);
        assertThat(improved.getChildCount()).isZero();
        assertThat(discarded.getMembersList()).isEmpty();
    }

    private static Population createOffspring(int memberCount, double estimate, int childCount) {
        Population.Builder offspring = Population.newBuilder().setChildCount(childCount);
        for (int index = 0; index < memberCount; index++) {
            offspring.addMembersBuilder().setIndex(index).setEstimate(estimate);
        }
        return offspring.build();
    }
}
