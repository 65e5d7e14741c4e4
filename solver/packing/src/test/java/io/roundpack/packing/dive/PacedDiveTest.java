package io.roundpack.packing.dive;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacedDiveTest {
    private static final int ITEM_COUNT = 3000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shortBudgetAfterAShortLpEndsNearTheLpEstimate(long seed) {
        PackingNode root = new RootTypes(RandomInstances.create(seed, ITEM_COUNT, 3, 100_000, 6)).getNode();
        SeededRandom random = new SeededRandom(seed);
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        lp.runIterations(0.5, 0, new WorkBudget(100_000L * ITEM_COUNT));
        WorkBudget budget = new WorkBudget(100_000L * ITEM_COUNT);

        List<Pattern> hosts = PacedDive.findPlacement(root, lp.createSnapshot(8), null, random, budget);

        assertThat(hosts).allMatch(root::isFeasible);
        assertThat(hosts.stream().mapToInt(Pattern::size).sum()).isEqualTo(ITEM_COUNT);
        assertThat((double) hosts.size()).isLessThan(lp.getObjective() + 2);
    }
}
