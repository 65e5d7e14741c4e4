package io.roundpack.migration.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockSearchTest {
    private static final int HOST_COUNT = 8;
    private static final int ITEM_COUNT = 40;

    /** The current placement is feasible, so no VM has to move. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void annealingReturnsDisplacedVmsToTheirHosts(long seed) {
        SeededRandom random = new SeededRandom(seed);
        MigrationInstance migrationInstance = createInstance(random);
        int[] hostByItem = IntStream.range(0, ITEM_COUNT)
                .map(item -> item * HOST_COUNT / ITEM_COUNT)
                .toArray();
        assertThat(migrationInstance.countMovedVms(hostByItem)).isGreaterThan(ITEM_COUNT / 2);
        WorkBudget budget = new WorkBudget(WorkBudget.UNITS_PER_SECOND);

        BlockSearch.improvePlacement(
                migrationInstance, hostByItem, IntStream.range(0, HOST_COUNT).toArray(), 0, random, budget);

        assertThat(migrationInstance.countMovedVms(hostByItem)).isZero();
        assertThat(budget.isExhausted()).as("the search stops at the bound").isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void annealingCompletesADraftOnItsHosts(long seed) {
        SeededRandom random = new SeededRandom(seed);
        MigrationInstance migrationInstance = createInstance(random);
        int[] draft =
                IntStream.range(0, ITEM_COUNT).map(migrationInstance::getOrigin).toArray();
        // Item 1 has taken the room of item 0.
        draft[1] = draft[0];
        draft[0] = MigrationInstance.NO_HOST;

        Optional<int[]> completed = PlacementRepair.completePlacement(
                migrationInstance, draft, 0, random, new WorkBudget(WorkBudget.UNITS_PER_SECOND));

        assertThat(completed.orElseThrow())
                .containsExactly(IntStream.range(0, ITEM_COUNT)
                        .map(migrationInstance::getOrigin)
                        .toArray());
    }

    /** Any five items fit a host, and no six do. */
    private static MigrationInstance createInstance(SeededRandom random) {
        ProblemRecord.Builder problem =
                ProblemRecord.newBuilder().addCapacities(100).addCapacities(100);
        MigrationRecord.Builder migration =
                MigrationRecord.newBuilder().addAllHosts(Collections.nCopies(HOST_COUNT, HostState.ON));
        for (int item = 0; item < ITEM_COUNT; item++) {
            List<Long> demands = List.of(17L + random.nextInt(4), 1L + random.nextInt(20));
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
