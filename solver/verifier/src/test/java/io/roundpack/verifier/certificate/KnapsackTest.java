package io.roundpack.verifier.certificate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.verifier.VerificationException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class KnapsackTest {
    private static final long[] CAPACITIES = {7, 24, 1000, (1L << 31) + 1, Long.MAX_VALUE};
    private static final long[] MAX_PRICES = {3, 40, 1L << 24, 1L << 57};

    @Property(tries = 4_000, seed = "1", shrinking = ShrinkingMode.OFF, maxDiscardRatio = 50)
    void refutesExactlyTheThresholdsThatBruteForceExceeds(@ForAll Random random) {
        Instance instance = generateInstance(random);
        long maxPrice = MAX_PRICES[random.nextInt(MAX_PRICES.length)];
        TypeTable types = new TypeTable(instance);
        long[] prices = random.longs(types.getTypeCount(), 0, maxPrice + 1).toArray();

        PriceArgument.Builder argument = createArgument(prices, random);
        for (int count = random.nextBoolean() ? 0 : random.nextInt(80); count > 0; count--) {
            argument.addCuts(SubsetRowCut.newBuilder()
                    .addAllTypes(random.ints(3, 0, prices.length)
                            .sorted()
                            .distinct()
                            .boxed()
                            .toList())
                    .setPenalty(random.nextInt(10) == 0 ? random.nextLong(maxPrice) : 0));
        }
        long bestDualValue = findBestDualValue(instance, argument.build());
        Assume.that(bestDualValue > 0);
        for (int count = random.nextInt(20); count > 0; count--) {
            // Negative and huge multipliers are legal input that the search must ignore.
            long limit = random.nextInt(20) == 0 ? Long.MAX_VALUE : bestDualValue + 1;
            argument.addMultipliers(MultiplierVector.newBuilder()
                    .addAllValues(random.longs(instance.getDimensionCount(), -1, limit)
                            .boxed()
                            .toList()));
        }
        int shardCount = 1 + random.nextInt(3);

        assertThatNoException()
                .isThrownBy(() -> searchAllShards(new Knapsack(types, argument.build(), bestDualValue), shardCount));
        assertThatThrownBy(() -> searchAllShards(new Knapsack(types, argument.build(), bestDualValue - 1), shardCount))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("has dual value " + bestDualValue + ",");
    }

    /** These trees outgrow the breadth-first expansion and, in one dimension, build the dynamic programming table. */
    @Property(tries = 20, seed = "2", shrinking = ShrinkingMode.OFF)
    void someShardFindsTheOnlyCounterexampleOfALargeTree(@ForAll Random random) {
        long[] capacities = random.longs(1 + random.nextInt(2), 400, 500).toArray();
        long[][] demands = new long[20][];
        Arrays.setAll(demands, item -> random.longs(capacities.length, 30, 100).toArray());
        Instance instance = new Instance(capacities, demands);
        TypeTable types = new TypeTable(instance);
        long[] prices = IntStream.range(0, types.getTypeCount())
                .mapToLong(type -> 1000 * types.getDemands(type)[0] + random.nextInt(1000))
                .toArray();

        PriceArgument argument = createArgument(prices, random).build();
        long bestDualValue = findBestDualValue(instance, argument);
        int shardCount = 1 + random.nextInt(4);

        assertThat(searchAllShards(new Knapsack(types, argument, bestDualValue), shardCount))
                .isPositive();
        assertThatThrownBy(() -> searchAllShards(new Knapsack(types, argument, bestDualValue - 1), shardCount))
                .hasMessageContaining("has dual value " + bestDualValue + ",");
    }

    @Test
    void provesAParityArgumentThatNoLinearBoundCan() {
        long[][] demands = new long[200][];
        Arrays.setAll(demands, item -> new long[] {2L * (item + 1)});
        long[] prices = Arrays.stream(demands).mapToLong(demand -> demand[0]).toArray();
        TypeTable types = new TypeTable(new Instance(new long[] {2001}, demands));

        long nodeCount =
                new Knapsack(types, createArgument(prices, new Random(1)).build(), 2000).searchShard(0, 1);

        assertThat(nodeCount).isLessThan(100_000);
    }

    private static long searchAllShards(Knapsack knapsack, int shardCount) {
        return IntStream.range(0, shardCount)
                .mapToLong(index -> knapsack.searchShard(index, shardCount))
                .sum();
    }

    private static PriceArgument.Builder createArgument(long[] prices, Random random) {
        List<Integer> order = new ArrayList<>(IntStream.range(0, prices.length)
                .filter(type -> prices[type] > 0)
                .boxed()
                .toList());
        Collections.shuffle(order, random);
        return PriceArgument.newBuilder().addAllPrices(Longs.asList(prices)).addAllOrder(order);
    }

    /** Demands are within one unit of a simple fraction of the capacity, so that rounding errors change the answer. */
    private static Instance generateInstance(Random random) {
        long[] capacities = random.ints(1 + random.nextInt(3), 0, CAPACITIES.length)
                .mapToLong(index -> CAPACITIES[index])
                .toArray();
        long[][] demands = new long[1 + random.nextInt(11)][];
        int[][] conflictGroups = new int[demands.length][];
        for (int item = 0; item < demands.length; item++) {
            demands[item] = item > 0 && random.nextInt(3) == 0
                    ? demands[item - 1]
                    : Arrays.stream(capacities)
                            .map(capacity -> Math.max(0, capacity / 7 * random.nextInt(5) + random.nextInt(3) - 1))
                            .toArray();
            conflictGroups[item] = random.ints(random.nextInt(4) / 3, 0, 2).toArray();
        }
        return new Instance(capacities, demands, conflictGroups);
    }

    private static long findBestDualValue(Instance instance, PriceArgument argument) {
        List<Integer> patterns = new ArrayList<>();
        listFeasiblePatterns(instance, 0, instance.copyCapacities(), 0, patterns);
        int[] typeByItem = TypeTable.groupItems(instance);
        return patterns.stream()
                .mapToLong(pattern -> computeDualValue(
                        argument,
                        IntStream.range(0, typeByItem.length)
                                .filter(item -> (pattern & (1 << item)) != 0)
                                .map(item -> typeByItem[item])
                                .toArray()))
                .max()
                .orElseThrow();
    }

    private static long computeDualValue(PriceArgument argument, int[] types) {
        long dualValue = Arrays.stream(types).mapToLong(argument::getPrices).sum();
        for (SubsetRowCut cut : argument.getCutsList()) {
            dualValue -= cut.getPenalty()
                    * (Arrays.stream(types).filter(cut.getTypesList()::contains).count() / 2);
        }
        return dualValue;
    }

    /** Adds {@code pattern}, a bitmask of items, and its feasible extensions with later items. */
    private static void listFeasiblePatterns(
            Instance instance, int pattern, long[] residuals, int usedGroups, List<Integer> patterns) {
        patterns.add(pattern);
        for (int item = LinearTests.countBits(pattern); item < instance.getItemCount(); item++) {
            long[] nextResiduals = instance.copyDemands(item);
            Arrays.setAll(nextResiduals, dimension -> residuals[dimension] - nextResiduals[dimension]);
            int groups = Arrays.stream(instance.copyConflictGroups(item))
                    .map(group -> 1 << group)
                    .sum();
            if (Longs.min(nextResiduals) >= 0 && (groups & usedGroups) == 0) {
                listFeasiblePatterns(instance, pattern | (1 << item), nextResiduals, groups | usedGroups, patterns);
            }
        }
    }
}
