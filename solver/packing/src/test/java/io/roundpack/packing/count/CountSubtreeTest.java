package io.roundpack.packing.count;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.Pattern;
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

/** Compares with brute force the nodes and multipliers that the search's own choices rarely produce. */
class CountSubtreeTest {
    /** Another task, with other tightened bounds, may have chosen the path. So a step may repeat or contradict one. */
    @Property(tries = 4000, seed = "1")
    void nodeAtAnyPathIsRefutedIfItHoldsACounterexample(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        PriceVector prices = PriceVector.roundPrices(knapsack.node, knapsack.prices, List.of());
        long bestDualValue = knapsack.patterns.stream()
                .mapToLong(prices::computeDualValue)
                .max()
                .orElseThrow();
        Assume.that(bestDualValue > 0);
        int bound = prices.computeBound(bestDualValue) + 1;
        BoundCertificate certificate = CountRepair.createCertificate(prices, bound, new WorkBudget(Long.MAX_VALUE));
        PriceArgument argument = certificate.getPrices();
        PriceVector certified = PriceCertificates.readPrices(knapsack.node, certificate);
        long threshold = certified.computeThreshold(bound);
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

    /** Small integer prices make ties between a reduced profit and the slack common. */
    @Property(tries = 3000, seed = "1")
    void anyDualsKeepEveryCounterexampleWithinTheColumnBounds(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack instance = new RandomKnapsack(random);
        double[] units = new double[instance.prices.length];
        Arrays.setAll(units, type -> (1.0 + random.nextInt(3)) / PriceVector.HOST_DUAL_VALUE);
        PriceVector prices = PriceVector.roundPrices(instance.node, units, List.of());
        int[] order = IntStream.range(0, units.length)
                .filter(type -> instance.node.getCount(type) > 0)
                .toArray();
        CountModel model = new CountModel(new Knapsack(prices, order), List.of());
        NodeLp lp = new NodeLp(
                model, new ColumnSet(model, IntStream.range(0, order.length).toArray()), new RatioTest(order.length));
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

    private static int countCopies(Pattern pattern, int type) {
        return Collections.frequency(Ints.asList(pattern.toArray()), type);
    }
}
