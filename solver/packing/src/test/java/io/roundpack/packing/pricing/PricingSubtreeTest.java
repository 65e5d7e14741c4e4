package io.roundpack.packing.pricing;

import static io.roundpack.packing.pricing.PricingTreeTest.containsPattern;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares with brute force what a search from the root never sees: any sibling range, penalties, and very large prices. */
class PricingSubtreeTest {
    /** At the larger scale, dual values exceed the int lanes of the pruning rules. */
    private static final double[] PRICE_SCALES = {1, 1, 300};

    @Property(tries = 6000, seed = "1")
    void partsOfAnySiblingRangeCoverItAndHideNoCounterexample(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        BoundCertificate certificate = createCertificate(knapsack, 2 + random.nextInt(3), random);
        PriceVector prices = PriceCertificates.readPrices(knapsack.node, certificate);
        long threshold = prices.computeThreshold(certificate.getBound());
        List<Integer> order = certificate.getPrices().getOrderList();
        Subtree subtree = selectSubtree(order.size(), random);
        List<Pattern> counterexamples = new ArrayList<>();

        BoundTreeResult result = new PricingTree(knapsack.node, certificate)
                .search(subtree, new WorkBudget((long) random.nextInt(3) * random.nextInt(3000)), counterexamples::add);

        if (!(result instanceof BoundTreeResult.Searched searched)) {
            assertThat(counterexamples)
                    .isNotEmpty()
                    .allMatch(knapsack.patterns::contains)
                    .allMatch(pattern -> prices.computeDualValue(pattern) > threshold);
            return;
        }
        for (Pattern pattern : knapsack.patterns) {
            int[] positions = Arrays.stream(pattern.toArray())
                    .map(order::indexOf)
                    .sorted()
                    .toArray();
            long closedCount = searched.closed().stream()
                    .filter(part -> containsPattern(part, positions))
                    .count();
            long openCount = searched.open().stream()
                    .filter(part -> containsPattern(part, positions))
                    .count();
            assertThat(closedCount + openCount).isEqualTo(containsPattern(subtree, positions) ? 1 : 0);
            if (positions[0] >= 0
                    && positions.length >= subtree.path().size()
                    && prices.computeDualValue(pattern) > threshold) {
                assertThat(closedCount).isZero();
            }
        }
    }

    @Property(tries = 3000, seed = "1")
    void poolHoldsExactlyThePatternsFromItsMinDualValue(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        BoundCertificate certificate = createCertificate(knapsack, 2, random);
        PriceVector prices = PriceCertificates.readPrices(knapsack.node, certificate);
        long cutPenalty =
                random.nextInt(2) * prices.getPrice(certificate.getPrices().getOrder(0)) / 2;
        ToLongFunction<Pattern> penalties = pattern -> cutPenalty
                * (Arrays.stream(pattern.toArray()).filter(type -> type < 3).count() / 2);
        Pattern boundary = knapsack.patterns.get(random.nextInt(knapsack.patterns.size()));
        int maxCount = 1 + random.nextInt(40);

        PoolEnumerator.Enumeration pool = PoolEnumerator.enumeratePatterns(
                knapsack.node,
                certificate.getPrices(),
                Math.max(1, prices.computeDualValue(boundary) - penalties.applyAsLong(boundary) + random.nextInt(2)),
                maxCount,
                penalties,
                pattern -> true,
                new WorkBudget(Long.MAX_VALUE / 2));

        assertThat(pool.isComplete()).isTrue();
        assertThat(pool.patterns())
                .hasSizeLessThanOrEqualTo(maxCount)
                .containsExactlyInAnyOrderElementsOf(knapsack.patterns.stream()
                        .filter(pattern -> Arrays.stream(pattern.toArray()).allMatch(type -> prices.getPrice(type) > 0))
                        .filter(pattern -> prices.computeDualValue(pattern) - penalties.applyAsLong(pattern)
                                >= pool.minDualValue())
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({"-1, 2", "0x20000000, 2", "0, 1"})
    void treeRejectsAMultiplierOrBoundWithWhichItsRulesAreUnsound(long multiplier, int bound) {
        PackingNode node = new RootTypes(new Instance(new long[] {10}, new long[][] {{6}, {6}})).getNode();
        BoundCertificate.Builder certificate = BoundCertificate.newBuilder().setBound(bound);
        certificate
                .getPricesBuilder()
                .addPrices(1)
                .addOrder(0)
                .addMultipliersBuilder()
                .addValues(multiplier);

        assertThatIllegalArgumentException().isThrownBy(() -> new PricingTree(node, certificate.build()));
    }

    /** Returns a claim that may be false. */
    private static BoundCertificate createCertificate(RandomKnapsack knapsack, int bound, SeededRandom random) {
        double scale = PRICE_SCALES[random.nextInt(PRICE_SCALES.length)];
        Optional<BoundCertificate> created = PriceCertificates.createCertificate(
                knapsack.node,
                Arrays.stream(knapsack.prices).map(price -> scale * price).toArray(),
                bound);
        Assume.that(created.isPresent());
        return created.get();
    }

    /** The path may be infeasible, pruned or already above the threshold. */
    private static Subtree selectSubtree(int childCount, SeededRandom random) {
        List<Step> path = new ArrayList<>();
        int position = 0;
        for (int depth = random.nextInt(3); depth >= 0; depth--) {
            position = Math.min(childCount - 1, position + random.nextInt(3));
            path.add(new Step(0, childCount, position));
        }
        return new Subtree(path, 1 + random.nextInt(childCount - position));
    }
}
