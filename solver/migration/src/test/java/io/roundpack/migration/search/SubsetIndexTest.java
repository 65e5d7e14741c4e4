package io.roundpack.migration.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ItemRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubsetIndexTest {
    private static final int HOST_COUNT = 12;
    private static final int ITEM_COUNT = 96;
    private static final int DIMENSION_COUNT = 2;

    private final SeededRandom random = new SeededRandom(1);
    private final Block block = createBlock();
    private final SubsetIndex index = new SubsetIndex(block, random);

    @Test
    void queriesAdmitEveryFittingSubsetWhileItemsMove() {
        int fittingCount = 0;
        int admittedCount = 0;
        for (int query = 0; query < 200; query++) {
            moveRandomEntry();
            float demand = (float) (0.4 * random.nextDouble());
            index.resetMatches(false);
            for (int dimension = 0; dimension < DIMENSION_COUNT; dimension++) {
                index.filterMatches(dimension, demand + 0.05f, demand);
            }
            for (int bin = 0; bin < HOST_COUNT; bin++) {
                admittedCount += Long.bitCount(index.matches[bin]);
                for (int slot = 0; slot < index.countSubsets(bin, false); slot++) {
                    if (fitsLimits(bin * SubsetIndex.SLOT_COUNT + slot, demand + 0.05f, demand)) {
                        assertThat(index.matches[bin] >>> slot & 1).isOne();
                        fittingCount++;
                    }
                }
            }
        }
        assertThat(fittingCount).isPositive();
        assertThat(admittedCount).isLessThan(2 * fittingCount);
    }

    /** Also checks that {@code subset} holds only movable entries of its bin. */
    private boolean fitsLimits(int subset, float maxDemand, float minRoom) {
        int bin = SubsetIndex.getBin(subset);
        int[] entries = IntStream.range(0, block.entryCount)
                .filter(entry -> index.containsEntry(subset, entry))
                .toArray();
        assertThat(IntStream.of(entries).allMatch(entry -> block.getBin(entry) == bin && block.isMovable(entry)))
                .isTrue();
        return IntStream.range(0, DIMENSION_COUNT).allMatch(dimension -> {
            double demand = IntStream.of(entries)
                    .mapToDouble(entry -> block.demands[entry * DIMENSION_COUNT + dimension])
                    .sum();
            return demand <= maxDemand && demand - block.getExcess(bin, dimension) >= minRoom;
        });
    }

    private void moveRandomEntry() {
        int entry = random.nextInt(block.entryCount);
        if (block.isMovable(entry)) {
            index.invalidateBin(block.getBin(entry));
            block.moveEntry(entry, random.nextInt(HOST_COUNT));
            index.invalidateBin(block.getBin(entry));
        }
        index.refreshBins();
    }

    private Block createBlock() {
        int[] hostByItem =
                IntStream.range(0, ITEM_COUNT).map(item -> item % HOST_COUNT).toArray();
        ProblemRecord.Builder problem = ProblemRecord.newBuilder()
                .addAllCapacities(Collections.nCopies(DIMENSION_COUNT, 1024L))
                .setMigration(MigrationRecord.newBuilder()
                        .addAllHosts(Collections.nCopies(HOST_COUNT, HostState.ON))
                        .addAllPinnedItems(List.of(0, 1, 2))
                        .build()
                        .toByteString());
        for (int host : hostByItem) {
            problem.addCurrentHosts(host)
                    .addItems(ItemRecord.newBuilder()
                            .addDemands(1 + random.nextInt(240))
                            .addDemands(1 + random.nextInt(240)));
        }
        return Block.selectHosts(
                new MigrationInstance(problem.build()),
                IntStream.range(0, HOST_COUNT).toArray(),
                hostByItem);
    }
}
