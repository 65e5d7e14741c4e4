package io.roundpack.packing.count;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares with brute force the nodes and multipliers that the search's own choices rarely produce. */
class CountSubtreeTest {
    /** Another task, with other tightened bounds, may have chosen the path. So a step may repeat or contradict one. */
    @Property(tries = 4000, seed = "1")
    void nodeAtAnyPathIsRefutedIfItHoldsACounterexample(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        BoundCertificate certificate = createFalseCertificate(knapsack);
        PriceArgument argument = certificate.getPrices();
        PriceVector certified = PriceCertificates.readPrices(knapsack.node, certificate);
        long threshold = certified.computeThreshold(certificate.getBound());
        List<Pattern> expected = new ArrayList<>(knapsack.patterns);
        expected.removeIf(pattern -> certified.computeDualValue(pattern) <= threshold);
        List<Step> path = new ArrayList<>(CountTree.ROOT_CHILDREN.path());
        for (int depth = random.nextInt(5); depth >= 0; depth--) {
            int position = random.nextInt(argument.getOrderCount());
            int limit = random.nextInt(5) / 3;
            int childIndex = random.nextInt(3) == 0 ? 0 : 1;
            Branching branching = new Branching(argument.getCountBranching().getRowsCount() + position, limit);
            path.add(new Step(branching.encode(), Branching.CHILD_COUNT, childIndex));
            expected.removeIf(
                    pattern -> (countCopies(pattern, argument.getOrder(position)) > limit) != (childIndex == 0));
        }
        List<Pattern> counterexamples = new ArrayList<>();

        new CountTree(knapsack.node, certificate)
                .search(Subtree.ofNode(path), new WorkBudget(Long.MAX_VALUE), counterexamples::add);

        assertThat(counterexamples)
                .hasSizeGreaterThanOrEqualTo(Math.min(1, expected.size()))
                .allMatch(knapsack.patterns::contains)
                .allMatch(pattern -> certified.computeDualValue(pattern) > threshold);
    }

    /** A tree keeps the ancestors of its last node. Paths from few steps often share, repeat or extend those. */
    @Property(tries = 300, seed = "1")
    void searchOfAnyPathDoesNotDependOnEarlierSearches(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        BoundCertificate certificate = createFalseCertificate(knapsack);
        PriceArgument argument = certificate.getPrices();
        CountTree reused = new CountTree(knapsack.node, certificate);

        for (int index = 0; index < 20; index++) {
            List<Step> path = new ArrayList<>(CountTree.ROOT_CHILDREN.path());
            for (int depth = random.nextInt(4); depth > 0; depth--) {
                int position = (depth + random.nextInt(2)) % argument.getOrderCount();
                Branching branching = new Branching(argument.getCountBranching().getRowsCount() + position, 0);
                path.add(new Step(branching.encode(), Branching.CHILD_COUNT, random.nextInt(2)));
            }
            long budget = random.nextInt(2) == 0 ? 0 : Long.MAX_VALUE;

            assertThat(reused.search(Subtree.ofNode(path), new WorkBudget(budget), pattern -> {}))
                    .isEqualTo(new CountTree(knapsack.node, certificate)
                            .search(Subtree.ofNode(path), new WorkBudget(budget), pattern -> {}));
        }
    }

    /** Small integer prices make ties between a reduced profit and the slack common. */
    @Property(tries = 3000, seed = "1")
    void anyDualsKeepEveryCounterexampleWithinTheColumnBounds(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack instance = new RandomKnapsack(random);
        double[] units = new double[instance.prices.length];
        Arrays.setAll(units, type -> (1.0 + random.nextInt(3)) / PriceVector.HOST_DUAL_VALUE);
        PriceVector prices = PriceVector.roundPrices(instance.node, units);
        int[] order = IntStream.range(0, units.length)
                .filter(type -> instance.node.getCount(type) > 0)
                .toArray();
        CountModel model = new CountModel(new Knapsack(prices, order), List.of());
        NodeLp lp = createLp(model);
        long threshold = 3 + random.nextInt(8);
        double[] duals = new double[lp.rowCount];
        duals[0] = (random.nextInt(3) - 1.0) * random.nextInt(10) / PriceVector.HOST_DUAL_VALUE;

        boolean isClosed = new ExactBound(order.length).closeOrTighten(lp, duals, /* isRay= */ false, threshold);

        for (Pattern pattern : instance.patterns) {
            if (prices.computeDualValue(pattern) > threshold) {
                assertThat(isClosed).isFalse();
                for (int position = 0; position < order.length; position++) {
                    int column = lp.columns.findColumn(position);
                    assertThat(countCopies(pattern, order[position]))
                            .isBetween(
                                    column < 0 ? 0 : lp.lowerBounds[column], column < 0 ? 0 : lp.upperBounds[column]);
                }
            }
        }
    }

    /** The type has four copies that fit together. With an upper bound of 0, its column has been dropped. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 4", "1, 1", "2, 3"})
    void childIsEmptyExactlyIfNoCountWithinTheBoundsBelongsToIt(int lowerBound, int upperBound) {
        PackingNode node =
                new RootTypes(new Instance(new long[] {9}, new long[][] {{1}, {1}, {1}, {1}, {2}})).getNode();
        CountModel model = new CountModel(
                new Knapsack(PriceVector.roundPrices(node, new double[] {1, 1}), new int[] {0, 1}), List.of());
        for (int limit = 0; limit <= 4; limit++) {
            for (int childIndex = 0; childIndex < Branching.CHILD_COUNT; childIndex++) {
                NodeLp lp = createLp(model);
                lp.restrictColumn(0, lowerBound, upperBound);
                lp.compactColumns();

                assertThat(new Branching(0, limit).applyChild(model, lp, childIndex))
                        .as("child %d of limit %d", childIndex, limit)
                        .isEqualTo(childIndex == 0 ? upperBound > limit : lowerBound <= limit);
            }
        }
    }

    /** Claims one host more than the prices prove. */
    private static BoundCertificate createFalseCertificate(RandomKnapsack knapsack) {
        PriceVector prices = PriceVector.roundPrices(knapsack.node, knapsack.prices);
        long bestDualValue = knapsack.patterns.stream()
                .mapToLong(prices::computeDualValue)
                .max()
                .orElseThrow();
        Assume.that(bestDualValue > 0);
        int bound = prices.computeBound(bestDualValue) + 1;
        return CountRepair.createCertificate(prices, bound, new WorkBudget(Long.MAX_VALUE));
    }

    private static NodeLp createLp(CountModel model) {
        return new NodeLp(
                model, new ColumnSet(model, IntStream.range(0, model.size()).toArray()), new RatioTest(model.size()));
    }

    private static int countCopies(Pattern pattern, int type) {
        return Collections.frequency(Ints.asList(pattern.toArray()), type);
    }
}
