package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.migration.fleet.Fleet;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the passes of the search by shards on {@link SmallFleet}s. */
class ShardSearchTest {
    private static final int FLEET_COUNT = 150;
    private static final long TASK_BUDGET = 3_000_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPassYieldsAValidPlacementWhicheverTasksAreLost(boolean hasTypes) throws Exception {
        SeededRandom random = new SeededRandom(1);
        int completeCount = 0;
        for (int index = 0; index < FLEET_COUNT; index++) {
            SmallFleet small = new SmallFleet(random, hasTypes);
            Fleet fleet = new Fleet(small.record);
            int[] hosts = IntStream.range(0, SmallFleet.LISTED_HOST_COUNT + random.nextInt(2))
                    .filter(fleet.getHosts()::acceptsVms)
                    .toArray();
            int hostCount = fleet.getHosts().countHosts(hosts);
            ShardSearch search = ShardSearch.startSearch(fleet, hostCount, hosts);
            while (!search.getRecord().getIsFinished()) {
                List<MigrationResult> results = runPass(search, 1 + random.nextInt(3), random);
                search = search.mergeResults(results.subList(random.nextInt(results.size()), results.size()));

                int[] placement = search.createPlacement();
                assertThat(fleet.isFeasible(placement)).as("fleet %d", index).isTrue();
                for (int item = 0; item < placement.length; item++) {
                    assertThat(small.pinnedHosts[item]).isIn(-1, placement[item]);
                    assertThat(fleet.getHosts().acceptsVms(placement[item])).isTrue();
                }
            }
            if (search.getRecord().getIsComplete()) {
                completeCount++;
                assertThat(fleet.getHosts().countHosts(search.createPlacement()))
                        .isLessThanOrEqualTo(hostCount);
            }
        }
        assertThat(completeCount).isGreaterThan(FLEET_COUNT / 2);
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
