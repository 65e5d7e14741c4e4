package io.roundpack.packing.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.search.WorkBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardSizesTest {
    @ParameterizedTest
    @CsvSource({"65000, 1, 1, 4", "100000, 21, 1, 21", "100000, 21, 16, 5", "20000, 1, 1, 1", "100000, 400, 1, 40"})
    void shardStaysSmallEnoughForTheLongestRound(int itemCount, int slotCount, int growth, int expectedCount) {
        assertThat(ShardSizes.countShards(itemCount, slotCount, 10 * WorkBudget.UNITS_PER_SECOND, 1000, growth))
                .isEqualTo(expectedCount);
    }
}
