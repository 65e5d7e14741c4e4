package io.roundpack.packing.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

class PricingTreeTest {
    @Property(tries = 4000, seed = "1")
    void closesExactlyTheSubtreesWithoutAPatternAboveTheThresholdUnderAnyBudget(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        double total = IntStream.range(0, knapsack.prices.length)
                .mapToDouble(type -> knapsack.prices[type] * knapsack.node.getCount(type))
                .sum();
        double highestDualValue = knapsack.patterns.stream()
                .mapToDouble(knapsack::computeDualValue)
                .max()
                .orElseThrow();
        boolean isProvable = random.nextInt(2) == 0;
        int bound = (int) Math.ceil(total / highestDualValue) + (isProvable ? 0 : 1);
        Optional<BoundCertificate> certificate =
                PriceCertificates.createCertificate(knapsack.node, knapsack.prices, bound);
        Statistics.collect(certificate.isPresent() && isProvable);
        Statistics.coverage(coverage -> coverage.check(true).percentage(percentage -> percentage > 20));
        if (certificate.isEmpty()) {
            assertThat(bound < 2 || !isProvable).isTrue();
            return;
        }
        List<Integer> order = certificate.get().getPrices().getOrderList();
        PricingTree tree = new PricingTree(knapsack.node, certificate.get());
        Deque<Subtree> frontier = new ArrayDeque<>(List.of(tree.getRootChildren()));
        boolean isRefuted = false;
        while (!frontier.isEmpty()) {
            Subtree subtree = frontier.pop();
            List<Pattern> counterexamples = new ArrayList<>();
            WorkBudget budget = new WorkBudget((long) random.nextInt(3) * random.nextInt(200));
            if (!(tree.search(subtree, budget, counterexamples::add) instanceof BoundTreeResult.Searched searched)) {
                assertThat(counterexamples)
                        .isNotEmpty()
                        .allMatch(knapsack.node::isFeasible)
                        .allMatch(pattern -> knapsack.computeDualValue(pattern) * (bound - 1) >= total);
                isRefuted = true;
                continue;
            }
            assertThat(counterexamples).isEmpty();
            assertThat(searched.open()).doesNotContain(subtree);
            for (Pattern pattern : knapsack.patterns) {
                int[] positions = Arrays.stream(pattern.toArray())
                        .map(order::indexOf)
                        .sorted()
                        .toArray();
                assertThat(Stream.concat(searched.closed().stream(), searched.open().stream())
                                .filter(part -> containsPattern(part, positions))
                                .count())
                        .isEqualTo(containsPattern(subtree, positions) ? 1 : 0);
                if (knapsack.computeDualValue(pattern) * (bound - 1) >= total) {
                    assertThat(searched.closed()).noneMatch(part -> containsPattern(part, positions));
                }
            }
            frontier.addAll(searched.open());
        }
        assertThat(isRefuted).isEqualTo(!isProvable);
    }

    /** A pattern at a node that was split counts toward the descendants that repeat its last position. */
    static boolean containsPattern(Subtree subtree, int[] positions) {
        int last = subtree.path().size() - 1;
        return IntStream.rangeClosed(0, last).allMatch(index -> {
            int offset = positions[Math.min(index, positions.length - 1)]
                    - subtree.path().get(index).childIndex();
            return offset >= 0 && offset < (index == last ? subtree.siblingCount() : 1);
        });
    }
}
