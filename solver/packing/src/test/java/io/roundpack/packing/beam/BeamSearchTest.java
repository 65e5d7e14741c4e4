package io.roundpack.packing.beam;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.local.PlantedInstance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The instances have a planted placement that fills every host to 99% in five dimensions. */
class BeamSearchTest {
    private static final int HOST_COUNT = 40;

    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @ParameterizedTest
    @CsvSource({"1, 3, 1", "2, 3, 4", "3, 4, 1"})
    void findsAPlantedPlacementThatFirstFitMisses(long seed, int itemsPerHost, int groupSize) {
        PackingNode node = createNode(seed, itemsPerHost, groupSize);
        assertThat(FirstFitDecreasing.packItems(node).size()).isGreaterThan(HOST_COUNT);

        List<Pattern> hosts = searchCover(solveSmoothedLp(node));

        PlantedInstance.assertFeasiblePlacement(node, hosts);
        assertThat(hosts).hasSize(HOST_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 1", "2, 4, 4"})
    void smoothedLpSamplesFeasiblePatternsAndEstimatesTheHostCount(long seed, int itemsPerHost, int groupSize) {
        PackingNode node = createNode(seed, itemsPerHost, groupSize);

        SmoothedLp lp = solveSmoothedLp(node);

        assertThat(lp.getGraph().patterns).doesNotHaveDuplicates().allMatch(node::isFeasible);
        assertThat(lp.getFreeEnergy()).isCloseTo(HOST_COUNT, within(0.5));
    }

    private static PackingNode createNode(long seed, int itemsPerHost, int groupSize) {
        return new PlantedInstance(
                        seed, new PlantedInstance.Shape(HOST_COUNT, itemsPerHost, 5, 9900, 10_000), groupSize)
                .node;
    }

    private SmoothedLp solveSmoothedLp(PackingNode node) {
        SmoothedLp lp = new SmoothedLp(node, WarmStart.createCold(node), 0.01, new SeededRandom(1));
        for (int iteration = 0; iteration < 10; iteration++) {
            lp.runIteration(10_000_000, 0.02, budget);
        }
        return lp;
    }

    private List<Pattern> searchCover(SmoothedLp lp) {
        BeamSearch beam = new BeamSearch(lp, new SeededRandom(1), budget);
        while (beam.getUncoveredCount() > 0) {
            assertThat(beam.advanceLevel(budget.createSlice(1_000_000))).isTrue();
        }
        return beam.getFixedPatterns();
    }
}
