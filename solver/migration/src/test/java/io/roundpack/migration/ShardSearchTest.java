package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.shards.ShardFunction;
import io.roundpack.migration.shards.ShardSearch;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the passes of the search by shards on {@link SmallInstance}s. */
class ShardSearchTest {
    private static final int INSTANCE_COUNT = 150;
    private static final long TASK_BUDGET = 3_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPassYieldsAValidPlacementWhicheverTasksAreLost(boolean hasTypes) throws Exception {
        SeededRandom random = new SeededRandom(1);
        int completeCount = 0;
        for (int index = 0; index < INSTANCE_COUNT; index++) {
            SmallInstance small = new SmallInstance(random, hasTypes);
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            int[] hosts = IntStream.range(0, SmallInstance.LISTED_HOST_COUNT + random.nextInt(2))
                    .filter(migrationInstance.getHosts()::acceptsVms)
                    .toArray();
            int hostCount = migrationInstance.getHosts().countHosts(hosts);
            ShardSearch search = ShardSearch.startSearch(migrationInstance, hostCount, hosts);
            while (!search.getRecord().getIsFinished()) {
                List<MigrationResult> results = runPass(search, 1 + random.nextInt(3), random);
                search = search.mergeResults(results.subList(random.nextInt(results.size()), results.size()));

                int[] placement = search.createPlacement();
                assertThat(migrationInstance.isFeasible(placement))
                        .as("instance %d", index)
                        .isTrue();
                for (int item = 0; item < placement.length; item++) {
                    assertThat(small.pinnedHosts[item]).isIn(-1, placement[item]);
                    assertThat(migrationInstance.getHosts().acceptsVms(placement[item]))
                            .isTrue();
                }
            }
            if (search.getRecord().getIsComplete()) {
                completeCount++;
                assertThat(migrationInstance.getHosts().countHosts(search.createPlacement()))
                        .isLessThanOrEqualTo(hostCount);
            }
        }
        assertThat(completeCount).isGreaterThan(INSTANCE_COUNT / 2);
    }

    @Test
    void aPassCountsOnlyTheShardsThatReturnedAndEndsNoSearchWithoutAll() throws Exception {
        SeededRandom random = new SeededRandom(2);
        int partialPassCount = 0;
        for (int index = 0; index < INSTANCE_COUNT / 5; index++) {
            MigrationInstance migrationInstance = new MigrationInstance(new SmallInstance(random, false).record);
            int[] hosts = IntStream.range(0, SmallInstance.LISTED_HOST_COUNT)
                    .filter(migrationInstance.getHosts()::acceptsVms)
                    .toArray();
            ShardSearch search = ShardSearch.startSearch(
                    migrationInstance, migrationInstance.getHosts().countHosts(hosts), hosts);
            MigrationResult.Builder result = runPass(search, 2, random).get(0).toBuilder();
            result.getShardBuilder().setWorkShare(1);

            assertThat(search.mergeResults(List.of()).getRecord()).isEqualTo(search.getRecord());
            if (result.getTask().getPartCount() == 2) {
                partialPassCount++;
                ShardSearch merged = search.mergeResults(List.of(result.build()));
                assertThat(merged.getRecord().getWholePassCount()).isEqualTo(0.5f);
                assertThat(merged.getRecord().getStalledCount()).isZero();
                assertThat(merged.getRecord().getIsFinished()).isFalse();
            }
        }
        assertThat(partialPassCount).isPositive();
    }

    private static List<MigrationResult> runPass(ShardSearch search, int shardCount, SeededRandom random)
            throws InvalidProtocolBufferException {
        List<MigrationResult> results = new ArrayList<>();
        for (HeuristicTask task : search.planPass(shardCount, new RoundLimits(1, 2, 1, 1))) {
            results.add(MigrationResult.parseFrom(
                    new ShardFunction().runTask(task.input(), random.nextLong(), new WorkBudget(TASK_BUDGET))));
        }
        return results;
    }
}
