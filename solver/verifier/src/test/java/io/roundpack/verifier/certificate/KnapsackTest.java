package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.certificate.SmallInstances.createArgument;
import static io.roundpack.verifier.certificate.SmallInstances.findBestDualValue;
import static io.roundpack.verifier.certificate.SmallInstances.generateInstance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Instance;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.verifier.VerificationException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class KnapsackTest {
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
}
