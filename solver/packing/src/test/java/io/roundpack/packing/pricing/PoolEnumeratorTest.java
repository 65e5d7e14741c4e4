package io.roundpack.packing.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Any four items fit a host and no five do. Type t has the price 1,000 + t. */
class PoolEnumeratorTest {
    @Test
    void raisesTheThresholdToListTheBestPatterns() {
        PoolEnumerator.Enumeration enumeration = enumeratePatterns(20, 3, pattern -> true);

        // The third and fourth best patterns have equal dual values, so neither fits.
        assertThat(enumeration.patterns())
                .containsExactlyInAnyOrder(Pattern.of(16, 17, 18, 19), Pattern.of(15, 17, 18, 19));
        assertThat(enumeration.minDualValue()).isEqualTo(4069);
        assertThat(enumeration.isComplete()).isTrue();
    }

    @Test
    void poolBeyondTheLimitOfACheckerIsIncompleteEvenIfTheFilterLeavesNoPattern() {
        assertThat(enumeratePatterns(20, 3, pattern -> false).isComplete()).isTrue();
        // 102 choose 4 is above 2^22.
        assertThat(enumeratePatterns(102, 3, pattern -> false).isComplete()).isFalse();
    }

    private static PoolEnumerator.Enumeration enumeratePatterns(
            int typeCount, int maxCount, Predicate<Pattern> filter) {
        long[][] demands = new long[typeCount][];
        Arrays.setAll(demands, type -> new long[] {2100 + type, 1});
        PackingNode node = new RootTypes(new Instance(new long[] {10_000, 10}, demands)).getNode();
        PriceArgument.Builder prices = PriceArgument.newBuilder();
        for (int type = 0; type < typeCount; type++) {
            prices.addPrices(1000 + type).addOrder(type);
        }
        return PoolEnumerator.enumeratePatterns(
                node, prices.build(), 4000, maxCount, pattern -> 0, filter, new WorkBudget(Long.MAX_VALUE / 2));
    }
}
