package io.roundpack.migration.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.records.packing.ProblemRecord;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BindingDimensionsTest {
    private static final int HOST_COUNT = 20;
    private static final int ITEM_COUNT = 120;
    private static final int SAMPLE_COUNT = 40;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void completesEveryScoreBelowTheLimit(long seed) {
        Random random = new Random(seed);
        MigrationInstance migrationInstance = createInstance(random);
        Block block = Block.selectHosts(
                migrationInstance, IntStream.range(0, HOST_COUNT).toArray(), migrationInstance.copyOrigins());
        OverloadPenalties penalties = new OverloadPenalties(block, 3);
        BindingDimensions dimensions = new BindingDimensions(block, penalties);
        ExchangeTable table = penalties.getTable(0);
        for (int entry :
                IntStream.range(0, block.entryCount).filter(block::isMovable).toArray()) {
            penalties.scoreExchanges(table, entry, Block.NONE);
            float[] expected = table.scores.clone();
            float limit =
                    Math.min(expected[random.nextInt(expected.length)], expected[random.nextInt(expected.length)]);

            table.resetScores();
            long work = dimensions.addPenalties(table, entry, Block.NONE, limit);

            assertThat(work).isPositive();
            for (int position = 0; position < expected.length; position++) {
                assertThat(Math.min(limit, table.scores[position]))
                        .isCloseTo(Math.min(limit, expected[position]), within(1e-3f));
            }
        }
    }

    /** A host is overloaded in some samples. */
    private static MigrationInstance createInstance(Random random) {
        ProblemRecord.Builder problem =
                ProblemRecord.newBuilder().addAllCapacities(Collections.nCopies(SAMPLE_COUNT, 400L));
        MigrationRecord.Builder migration =
                MigrationRecord.newBuilder().addAllHosts(Collections.nCopies(HOST_COUNT, HostState.ON));
        for (int item = 0; item < ITEM_COUNT; item++) {
            List<Long> demands = random.longs(SAMPLE_COUNT, 1, 100).boxed().toList();
            problem.addCurrentHosts(item % HOST_COUNT).addItemsBuilder().addAllDemands(demands);
            migration
                    .addVmsBuilder()
                    .setItem(item)
                    .setUnit(item)
                    .setHost(item % HOST_COUNT)
                    .addAllDemands(demands);
        }
        return new MigrationInstance(
                problem.setMigration(migration.build().toByteString()).build());
    }
}
