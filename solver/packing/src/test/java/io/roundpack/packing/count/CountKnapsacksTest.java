package io.roundpack.packing.count;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CountKnapsacksTest {
    private static final long MARGIN = 100;

    @Property(tries = 2000, seed = "1")
    void upperBoundIsNeverBelowBruteForceAndWithinTheMarginGivenEnoughWork(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        long[] prices = Arrays.stream(knapsack.prices)
                .mapToLong(price -> (long) (Math.max(0, price) * HOST_DUAL_VALUE))
                .toArray();
        long[] commonPrices =
                Arrays.stream(prices).map(price -> price * random.nextInt(3)).toArray();
        long bestValue = knapsack.patterns.stream()
                .mapToLong(pattern -> computeValue(pattern, prices))
                .max()
                .orElse(0);
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        CountKnapsacks knapsacks =
                new CountKnapsacks(knapsack.node, commonPrices, CountTree.MAX_GROUP_ROW_COUNT, budget);

        assertThat(knapsacks.openTree(prices).computeUpperBound(0, MARGIN, Integer.MAX_VALUE, budget, pattern -> {
                    assertThat(knapsack.patterns).contains(pattern);
                }))
                .isBetween(bestValue, bestValue + MARGIN);
        assertThat(knapsacks.openTree(prices).computeUpperBound(0, MARGIN, 0, budget, pattern -> {}))
                .isGreaterThanOrEqualTo(bestValue);
    }

    private static long computeValue(Pattern pattern, long[] prices) {
        return Arrays.stream(pattern.toArray()).mapToLong(type -> prices[type]).sum();
    }
}
