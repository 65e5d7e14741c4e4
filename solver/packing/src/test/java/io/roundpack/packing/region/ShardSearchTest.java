package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardSearchTest {
    @Test
    void shardWithManySamplesSavesHostsWithoutAnLp() {
        int dimensionCount = 48;
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[500][];
        Arrays.setAll(
                demands,
                item -> LongStream.generate(() -> random.nextInt(250))
                        .limit(dimensionCount)
                        .toArray());
        long[] capacities = new long[dimensionCount];
        Arrays.fill(capacities, 1000);
        PackingNode root = new RootTypes(new Instance(capacities, demands)).getNode();
        List<Pattern> start = FirstFitDecreasing.packItems(root);
        ShardSearch search = new ShardSearch(root, start, null, random);

        search.searchPlacement(new double[0], new WorkBudget(WorkBudget.UNITS_PER_SECOND / 5));

        assertThat(search.getHosts()).hasSizeLessThan(start.size()).allMatch(root::isFeasible);
        assertThat(search.getEstimate()).isZero();
    }
}
