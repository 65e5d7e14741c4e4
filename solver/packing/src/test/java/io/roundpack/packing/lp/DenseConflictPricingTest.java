package io.roundpack.packing.lp;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every item is in many groups, so that most pairs conflict and there are more groups than masks. */
class DenseConflictPricingTest {
    private static final int ITEM_COUNT = 1500;
    private static final int GROUP_COUNT = 2000;
    private static final int GROUPS_PER_ITEM = 60;

    private final PackingNode node = createNode(GROUPS_PER_ITEM);

    @Test
    void aPassStopsSoonAfterItsBudgetIsExhaustedAndStillCoversEveryType() {
        WorkBudget unlimited = new WorkBudget(Long.MAX_VALUE);
        WorkBudget exhausted = new WorkBudget(0);
        ColumnGeneration lp = createLp();

        createLp().generateColumns(1, unlimited);
        lp.generateColumns(1, exhausted);

        assertThat(unlimited.getUsed()).isGreaterThan(60_000L * ITEM_COUNT);
        assertThat(exhausted.getUsed()).isLessThan(30_000L * ITEM_COUNT);
        assertThat(lp.createSnapshot(10).getColumns().stream()
                        .flatMapToInt(column -> Arrays.stream(column.pattern().toArray()))
                        .distinct())
                .hasSize(ITEM_COUNT);
    }

    @Test
    void masksChargeTheirSetupAndClearOnlyConflictingRanks() {
        GroupMasks masks = new GroupMasks(node, IntStream.range(0, ITEM_COUNT).toArray());
        int clearedCount = 0;

        for (int entry = 0; entry < ITEM_COUNT; entry++) {
            long cleared = ~masks.removeConflicts(-1, 64, new int[] {entry}, 1);
            clearedCount += Long.bitCount(cleared);
            for (; cleared != 0; cleared &= cleared - 1) {
                assertThat(node.hasConflict(entry, 64 + Long.numberOfTrailingZeros(cleared)))
                        .isTrue();
            }
        }

        assertThat(clearedCount).isPositive();
        assertThat(masks.setupWork).isGreaterThan((long) ITEM_COUNT * GROUPS_PER_ITEM);
    }

    @Test
    void conflictTestsCostMoreOnlyWithVeryManyMemberships() {
        assertThat(node.estimateConflictSlowdown()).isEqualTo(1);
        assertThat(createNode(400).estimateConflictSlowdown()).isEqualTo(2);
    }

    private ColumnGeneration createLp() {
        return new ColumnGeneration(node, WarmStart.createCold(node), new SeededRandom(1));
    }

    private static PackingNode createNode(int groupsPerItem) {
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[ITEM_COUNT][];
        int[][] groups = new int[ITEM_COUNT][];
        for (int item = 0; item < ITEM_COUNT; item++) {
            demands[item] = new long[] {1 + random.nextInt(100), 1 + random.nextInt(100)};
            groups[item] = IntStream.generate(() -> random.nextInt(GROUP_COUNT))
                    .distinct()
                    .limit(groupsPerItem)
                    .sorted()
                    .toArray();
        }
        return new RootTypes(new Instance(new long[] {1000, 1000}, demands, groups)).getNode();
    }
}
