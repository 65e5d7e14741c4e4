package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import org.junit.jupiter.api.Test;

class StagedDiveTest {
    @Test
    void diveOfThreeThousandTypesEndsNearTheLpWithinThreeTasks() {
        SolvedInstance solved = new SolvedInstance(RandomInstances.create(1, 3000, 3, 100_000, 5));
        Incumbent incumbent = solved.createFirstFitIncumbent(1);
        SeededRandom random = new SeededRandom(1);
        DiveCheckpoint checkpoint = DiveCheckpoint.getDefaultInstance();
        int taskCount = 0;

        do {
            checkpoint = StagedDive.advanceCheckpoint(
                    solved.root, solved.solution, checkpoint, incumbent, random, new WorkBudget(500_000_000));
            taskCount++;
        } while (checkpoint.hasFixedHosts());

        solved.assertFeasible(incumbent);
        assertThat(taskCount).isBetween(2, 3);
        assertThat(incumbent.getHostCount()).isLessThanOrEqualTo(solved.computeRoundedUpLpValue() + 1);
    }
}
