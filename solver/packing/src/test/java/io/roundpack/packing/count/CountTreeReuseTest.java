package io.roundpack.packing.count;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CountTreeReuseTest {
    /** A tree keeps the ancestors of its last node. Paths from few steps often share, repeat or extend those. */
    @Property(tries = 300, seed = "1")
    void searchOfAnyPathDoesNotDependOnEarlierSearches(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        PriceVector prices = PriceVector.roundPrices(knapsack.node, knapsack.prices);
        long bestDualValue = knapsack.patterns.stream()
                .mapToLong(prices::computeDualValue)
                .max()
                .orElseThrow();
        Assume.that(bestDualValue > 0);
        BoundCertificate certificate = CountRepair.createCertificate(
                prices, prices.computeBound(bestDualValue) + 1, new WorkBudget(Long.MAX_VALUE));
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
}
