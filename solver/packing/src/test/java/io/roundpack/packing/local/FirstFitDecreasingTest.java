package io.roundpack.packing.local;

import static io.roundpack.packing.local.PlantedInstance.assertFeasiblePlacement;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.local.PlantedInstance.Shape;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FirstFitDecreasingTest {
    @Test
    void putsEachItemOnTheFirstHostThatFitsLargestFirst() {
        PackingNode node =
                new RootTypes(new Instance(new long[] {10}, new long[][] {{3}, {4}, {6}, {7}, {0}})).getNode();
        assertThat(FirstFitDecreasing.packItems(node)).containsExactly(Pattern.of(3, 0, 4), Pattern.of(2, 1));
    }

    @Property(tries = 200, seed = "1")
    void repairsArbitraryLoadsIntoAFeasiblePlacement(
            @ForAll long seed, @ForAll boolean hugeQuantities, @ForAll @IntRange(max = 20) int loadCount) {
        PackingNode node =
                new RootTypes(RandomInstances.create(seed, 40, 3, hugeQuantities ? Long.MAX_VALUE : 9, 3)).getNode();
        SeededRandom random = new SeededRandom(seed);
        List<Pattern> start = IntStream.range(0, loadCount)
                .mapToObj(size -> Pattern.of(IntStream.generate(() -> random.nextInt(node.getTypeCount()))
                        .limit(size)
                        .toArray()))
                .toList();
        List<Pattern> patterns = FirstFitDecreasing.repairPatterns(node, start);
        assertFeasiblePlacement(node, patterns);
        assertThat(patterns).noneMatch(pattern -> pattern.size() == 0);
    }

    @Property(tries = 100, seed = "1")
    void narrowWindowGivesAFeasiblePlacement(@ForAll long seed, @ForAll @IntRange(max = 3000) int comparisonLimit) {
        PackingNode node = new RootTypes(RandomInstances.create(seed, 80, 3, 1000, 3)).getNode();
        assertFeasiblePlacement(node, FirstFitDecreasing.repairPatterns(node, List.of(), comparisonLimit));
    }

    @Test
    void narrowWindowReachesTheRoomOfOldHosts() {
        long[][] demands = IntStream.range(0, 200)
                .mapToObj(item -> new long[] {item < 100 ? 600 + item : item + 100})
                .toArray(long[][]::new);
        PackingNode node = new RootTypes(new Instance(new long[] {1000}, demands)).getNode();
        assertThat(FirstFitDecreasing.repairPatterns(node, List.of(), 10 * demands.length))
                .hasSize(100);
    }

    @Test
    void repairLeavesAFeasiblePlacementUnchanged() {
        PlantedInstance planted = new PlantedInstance(1, new Shape(20, 5, 4, Long.MAX_VALUE, Long.MAX_VALUE), 3);
        List<Pattern> patterns = planted.rootTypes.groupItems(planted.hosts);
        assertThat(FirstFitDecreasing.repairPatterns(planted.node, patterns)).isEqualTo(patterns);
    }
}
