package io.roundpack.packing.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any four of the 20 items fit a host and no five do. Each costs a quarter of a host, so 5 hosts leave no gap. */
class EnumeratedPoolTest {
    private static final int TYPE_COUNT = 20;
    private static final int FULL_PATTERN_COUNT = 4845;
    private static final long AMPLE_BUDGET = Long.MAX_VALUE / 2;

    @Test
    void finishedEnumerationWithinItsGapHasAnArgument() {
        EnumeratedPool pool = enumeratePool(5, AMPLE_BUDGET, List.of());

        assertThat(pool.patterns()).hasSize(FULL_PATTERN_COUNT);
        assertThat(pool.argument()).isNotNull();
    }

    /** The missing patterns leave the gap at zero, so only the enumeration itself can tell. */
    @ParameterizedTest
    @ValueSource(longs = {1, 10_000, 500_000})
    void interruptedEnumerationHasNoArgument(long budget) {
        EnumeratedPool pool = enumeratePool(5, budget, List.of());

        assertThat(pool.patterns()).hasSizeLessThan(FULL_PATTERN_COUNT);
        assertThat(pool.gap()).isZero();
        assertThat(pool.argument()).isNull();
    }

    @Test
    void poolHasNoArgumentIfTheTargetAdmitsOtherPatterns() {
        assertThat(enumeratePool(6, AMPLE_BUDGET, List.of()).argument()).isNull();
    }

    /** With 60 items of slightly lower prices, the definition covers the gap of 0.1 hosts but has 487,635 patterns. */
    @Test
    void poolThatIsCutToItsMaxSizeHasNoArgument() {
        EnumeratedPool pool = enumeratePool(60, 900, 15, AMPLE_BUDGET, List.of());

        assertThat(pool.patterns().size()).isBetween(1, EnumeratedPool.MAX_SIZE);
        assertThat(pool.gap()).isLessThan(0.1);
        assertThat(pool.argument()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void decisionRemovesExactlyThePatternsThatViolateIt(boolean isTogether) {
        PairDecision decision = new PairDecision(3, 7, isTogether);
        EnumeratedPool all = enumeratePool(5, AMPLE_BUDGET, List.of());
        List<Pattern> expected = all.patterns().stream()
                .filter(pattern -> Arrays.stream(pattern.toArray())
                                .filter(type -> type == 3 || type == 7)
                                .count()
                        != (isTogether ? 1 : 2))
                .toList();

        assertThat(enumeratePool(5, AMPLE_BUDGET, List.of(decision)).patterns()).isEqualTo(expected);
        PatternPool pool = all.start().pool();
        assertThat(IntStream.range(0, pool.size())
                        .filter(pattern -> decision.admitsPattern(pool, pattern))
                        .mapToObj(pool::getPattern)
                        .toList())
                .isEqualTo(expected);
    }

    private static EnumeratedPool enumeratePool(int target, long budget, List<PairDecision> decisions) {
        return enumeratePool(TYPE_COUNT, 0, target, budget, decisions);
    }

    private static EnumeratedPool enumeratePool(
            int typeCount, int priceStep, int target, long budget, List<PairDecision> decisions) {
        long[][] demands = new long[typeCount][];
        Arrays.setAll(demands, type -> new long[] {2100 + type, 1});
        PackingNode root = new RootTypes(new Instance(new long[] {10_000, 10}, demands)).getNode();
        PriceArgument.Builder prices = PriceArgument.newBuilder();
        IntStream.range(0, typeCount)
                .forEach(type -> prices.addPrices(PriceVector.HOST_DUAL_VALUE / 4 - priceStep * type)
                        .addOrder(type));
        LpStart start = new LpStart(
                new PatternPool(root.copyCounts(), List.of()), new int[0], Basis.createInitial(new long[typeCount]));
        return EnumeratedPool.enumeratePool(
                root,
                EnumeratedPool.createDefinition(prices.build(), 0.1),
                decisions,
                start,
                target,
                new WorkBudget(budget));
    }
}
