package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountRow;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.runtime.SolverCountTree;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.certificate.CountClaim;
import io.roundpack.verifier.certificate.PackingRules;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The verifier accepts the solver's proof streams for every true count certificate, and for no false one. */
class CountTreeProofTest {
    private static final int SEED_COUNT = Integer.getInteger("roundpack.exactness.seeds", 100) * 4;
    private static final long[] CAPACITIES = {24, 1000, (1L << 29) - 1, 1L << 29, (1L << 40) + 1, Long.MAX_VALUE};

    @ParameterizedTest
    @ValueSource(longs = {4, 1L << 24, 1L << 57})
    void provesExactlyTheBoundsThatBruteForceAllows(long maxPrice) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                checkInstance(new Random(new SplittableRandom(seed).nextLong()), maxPrice);
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e, e);
            }
        }
    }

    private static void checkInstance(Random random, long maxPrice) {
        Instance instance = generateInstance(random);
        RootTypes types = new RootTypes(instance);
        int typeCount = IntStream.range(0, instance.getItemCount())
                        .map(types::getType)
                        .max()
                        .orElseThrow()
                + 1;
        long[] prices = new long[typeCount];
        for (int item = 0; item < instance.getItemCount(); item++) {
            // Prices that follow the demands make the linear bound weak, and so the tree deep.
            double share = (double) instance.getDemand(item, 0) / instance.getCapacity(0);
            prices[types.getType(item)] = 1 + (long) (maxPrice * share * random.nextDouble(0.9, 1));
        }
        long[] itemPrices = IntStream.range(0, instance.getItemCount())
                .mapToLong(item -> prices[types.getType(item)])
                .toArray();
        long bestDualValue = findBestDualValue(instance, itemPrices, 0, instance.copyCapacities(), 0);
        int bound = (int) LongMath.divide(Arrays.stream(itemPrices).sum(), bestDualValue, RoundingMode.CEILING);
        PriceArgument argument = createArgument(prices, random);
        int pathCount = 1 + random.nextInt(2) * random.nextInt(20);

        if (bound >= 2) {
            assertThat(proveBound(instance, argument, bound, pathCount)).isPositive();
        }
        assertThatThrownBy(() -> proveBound(instance, argument, bound + 1, pathCount))
                .isInstanceOf(VerificationException.class);
    }

    @Test
    void provesExactlyTheBoundsThatBruteForceAllowsBelowTheRoot() {
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            try {
                checkInnerNode(new Random(new SplittableRandom(seed).nextLong()));
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + ": " + e, e);
            }
        }
    }

    private static void checkInnerNode(Random random) {
        Instance instance = generateInstance(random);
        PackingNode node = new RootTypes(instance).getNode();
        List<StepRecord> nodePath = new ArrayList<>();
        for (int attempt = 0; attempt < 8; attempt++) {
            int second = random.nextInt(node.getTypeCount());
            int first = random.nextInt(second + 1);
            if (node.isFeasible(Pattern.of(first, second))) {
                int childIndex = random.nextInt(2);
                node = childIndex == 0 ? node.applyTogether(first, second) : node.applyApart(first, second);
                nodePath.add(StepRecord.newBuilder()
                        .setBranching((long) first << Integer.SIZE | second)
                        .setChildCount(2)
                        .setChildIndex(childIndex)
                        .build());
            }
        }
        long[] prices = new long[node.getTypeCount()];
        for (int type = 0; type < prices.length; type++) {
            prices[type] = node.getCount(type) == 0
                    ? 0
                    : 1 + (long) (1e6 * node.getRelativeDemand(type, 0) * random.nextDouble(0.9, 1));
        }
        long total = new PriceVector(node, prices).computeTotal();
        int bound = (int) LongMath.divide(total, findBestDualValue(node, prices, new int[0]), RoundingMode.CEILING);
        PriceArgument argument = createArgument(prices, random);

        if (bound >= 2) {
            assertThat(proveNodeBound(instance, nodePath, argument, bound)).isPositive();
        }
        assertThatThrownBy(() -> proveNodeBound(instance, nodePath, argument, bound + 1))
                .isInstanceOf(VerificationException.class);
    }

    private static long proveNodeBound(
            Instance instance, List<StepRecord> nodePath, PriceArgument argument, int bound) {
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(bound)
                .setPrices(argument)
                .build();
        CountClaim claim = (CountClaim) new PackingRules(instance)
                .checkArithmetic(NodeCertificate.newBuilder()
                        .addAllNode(nodePath)
                        .setCertificate(certificate.toByteString())
                        .build())
                .orElseThrow();
        return claim.provePaths(SolverCountTree::new, List.of(List.of()));
    }

    /** Returns the highest dual value that feasible extensions add to the ascending types of {@code prefix}. */
    private static long findBestDualValue(PackingNode node, long[] prices, int[] prefix) {
        long bestDualValue = 0;
        for (int type = prefix.length == 0 ? 0 : prefix[prefix.length - 1]; type < prices.length; type++) {
            int[] extended = Ints.concat(prefix, new int[] {type});
            if (node.isFeasible(Pattern.of(extended))) {
                bestDualValue = Math.max(bestDualValue, prices[type] + findBestDualValue(node, prices, extended));
            }
        }
        return bestDualValue;
    }

    private static long proveBound(Instance instance, PriceArgument argument, int bound, int pathCount) {
        BoundCertificate certificate = BoundCertificate.newBuilder()
                .setBound(bound)
                .setPrices(argument)
                .build();
        CountClaim claim = (CountClaim) new PackingRules(instance)
                .checkArithmetic(NodeCertificate.newBuilder()
                        .setCertificate(certificate.toByteString())
                        .build())
                .orElseThrow();
        return claim.provePaths(
                SolverCountTree::new,
                CountTreePaths.splitRoot(new RootTypes(instance).getNode(), certificate, pathCount, new Random(bound)));
    }

    private static PriceArgument createArgument(long[] prices, Random random) {
        List<Integer> order = IntStream.range(0, prices.length)
                .filter(type -> prices[type] > 0)
                .boxed()
                .toList();
        PriceArgument.Builder argument =
                PriceArgument.newBuilder().addAllPrices(Longs.asList(prices)).addAllOrder(order);
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            int start = random.nextInt(order.size());
            int end = random.nextInt(start, order.size()) + 1;
            argument.getCountBranchingBuilder()
                    .addRows(CountRow.newBuilder()
                            .setStart(start)
                            .setEnd(end)
                            .addAllWeights(random.ints(random.nextBoolean() ? 0 : end - start, 0, 5)
                                    .boxed()
                                    .toList()));
        }
        return argument.build();
    }

    /** Demands are within one unit of a simple fraction of the capacity, so that scaling changes what fits. */
    private static Instance generateInstance(Random random) {
        long[] capacities = random.ints(1 + random.nextInt(3), 0, CAPACITIES.length)
                .mapToLong(index -> CAPACITIES[index])
                .toArray();
        long[][] demands = new long[2 + random.nextInt(20)][];
        int[][] groups = new int[demands.length][];
        for (int item = 0; item < demands.length; item++) {
            demands[item] = item > 0 && random.nextInt(4) == 0
                    ? demands[item - 1]
                    : Arrays.stream(capacities)
                            .map(capacity -> capacity / 12 * random.nextInt(1, 7) + random.nextInt(3) - 1)
                            .toArray();
            groups[item] =
                    random.ints(random.nextInt(5) / 2, 0, 5).sorted().distinct().toArray();
        }
        return new Instance(capacities, demands, groups);
    }

    private static long findBestDualValue(
            Instance instance, long[] itemPrices, int firstItem, long[] residuals, int usedGroups) {
        long bestDualValue = 0;
        for (int item = firstItem; item < itemPrices.length; item++) {
            long[] nextResiduals = instance.copyDemands(item);
            Arrays.setAll(nextResiduals, dimension -> residuals[dimension] - nextResiduals[dimension]);
            int groups = Arrays.stream(instance.copyConflictGroups(item))
                    .map(group -> 1 << group)
                    .sum();
            if (Longs.min(nextResiduals) >= 0 && (groups & usedGroups) == 0) {
                bestDualValue = Math.max(
                        bestDualValue,
                        itemPrices[item]
                                + findBestDualValue(
                                        instance, itemPrices, item + 1, nextResiduals, groups | usedGroups));
            }
        }
        return bestDualValue;
    }
}
