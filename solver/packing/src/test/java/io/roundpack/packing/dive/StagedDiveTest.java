package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.model.Placement;
import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagedDiveTest {
    @ParameterizedTest
    @CsvSource({"3, 2, 2", "40, 1, 3", "300, 5, 3", "250, 7, 4", "260, 5, 5", "200, 3, 12", "1650, 3, 2"})
    void checkpointsLeadToAFeasiblePlacementNearTheLpValue(int itemCount, int dimensionCount, int patternSize) {
        Instance instance = RandomInstances.create(itemCount, itemCount, dimensionCount, 1000, patternSize);
        RootTypes rootTypes = new RootTypes(instance);
        PackingNode root = rootTypes.getNode();
        SeededRandom random = new SeededRandom(1);
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        for (int iteration = 0; iteration < 60; iteration++) {
            lp.runIteration(0.01, 5, new WorkBudget(Long.MAX_VALUE));
        }
        Incumbent incumbent =
                new Incumbent(rootTypes.groupItems(IntStream.range(0, itemCount).toArray()), 1);

        Optional<DiveCheckpoint> checkpoint = Optional.of(DiveCheckpoint.getDefaultInstance());
        while (checkpoint.isPresent()) {
            WorkBudget budget = new WorkBudget(300_000L * itemCount);
            checkpoint = StagedDive.advanceCheckpoint(
                    root,
                    lp.createSnapshot(6),
                    checkpoint.get(),
                    new StagedDive.Options(true, 1),
                    incumbent,
                    random,
                    budget);
        }

        assertThat(new Placement(rootTypes.assignItems(incumbent.getHosts())).findViolation(instance))
                .isEmpty();
        assertThat((double) incumbent.getHostCount()).isLessThan(lp.getObjective() + 3);
    }
}
