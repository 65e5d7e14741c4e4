package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.model.Instance;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSizesTest {
    @ParameterizedTest
    @CsvSource({"65000, 1, 1, 4", "100000, 21, 1, 21", "100000, 21, 16, 5", "20000, 1, 1, 1", "100000, 400, 1, 40"})
    void shardStaysSmallEnoughForTheLongestRound(int itemCount, int slotCount, int growth, int expectedCount) {
        assertThat(ShardSizes.countShards(itemCount, slotCount, 10 * WorkBudget.UNITS_PER_SECOND, 1000, growth))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"5, 8, false, 8", "5, 400, false, 40", "50, 400, false, 50", "5, 400, true, 400"})
    void furtherSeedsUseOnlyTheSlotsOfAFullRound(
            int shardCount, int slotCount, boolean usesAllWorkers, int expectedCount) {
        assertThat(ShardSizes.countTasks(createContext(slotCount, usesAllWorkers), shardCount, slotCount))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"5, 8, 8", "5, 400, 40", "40, 100, 100", "40, 400, 160"})
    void shardsWithACostForMovesGetSeveralSeeds(int shardCount, int slotCount, int expectedCount) {
        assertThat(ShardSizes.countNearTasks(createContext(slotCount, false), shardCount, slotCount))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 400})
    void moreSlotsDoNotShrinkTheShardsOfTheFirstPass(int slotCount) {
        assertThat(ShardSizes.countFirstShards(
                        createContext(slotCount, false), 100_000, 3 * WorkBudget.UNITS_PER_SECOND))
                .isEqualTo(16);
    }

    private static PlanningContext createContext(int slotCount, boolean usesAllWorkers) {
        return new PlanningContext(
                new RootTypes(new Instance(new long[] {1}, new long[][] {{1}})).getNode(),
                SolverParameters.newBuilder().setUseAllWorkers(usesAllWorkers).build(),
                new SearchState(new Solution(1, ByteString.EMPTY), 1, ByteString.EMPTY),
                SearchHints.getDefaultInstance(),
                new FrontierSummary(1000, List.of()),
                new RoundLimits(1, slotCount, 1, 1));
    }
}
