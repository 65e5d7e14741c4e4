package io.roundpack.packing.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.roundpack.model.Instance;
import io.roundpack.packing.hints.RepairPart;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RandomInstances;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PriceRepairTest {
    private final WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

    @Property(tries = 1500, seed = "1")
    void treeIsRefutedExactlyIfADualValueExceedsTheThreshold(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        BoundCertificate certificate = createCertificate(knapsack, random);

        BoundTreeResult result =
                new PricingTree(knapsack.node, certificate).search(Subtree.ROOT, budget, pattern -> {});

        assertThat(result instanceof BoundTreeResult.Searched).isEqualTo(knapsack.isProvenBy(certificate));
    }

    @Property(tries = 1500, seed = "1")
    void separatelyRepairedPartsCombineToATrueCertificate(@ForAll long seed) {
        SeededRandom random = new SeededRandom(seed);
        RandomKnapsack knapsack = new RandomKnapsack(random);
        BoundCertificate original = createCertificate(knapsack, random);
        double share = random.nextDouble();

        BoundCertificate combined = PriceRepair.combineParts(
                repairShare(knapsack.node, original, 0, share), repairShare(knapsack.node, original, share, 1));
        BoundCertificate repaired = PriceRepair.finishRepair(knapsack.node, original, combined);

        assertThat(repaired.getBound() < 2 || knapsack.isProvenBy(repaired)).isTrue();
    }

    @Test
    void treeRefusesAnOrderThatOmitsAPricedType() {
        PackingNode node = new RootTypes(new Instance(new long[] {10}, new long[][] {{4}, {5}, {6}})).getNode();
        BoundCertificate.Builder certificate =
                PriceCertificates.createCertificate(node, new double[] {0.5, 0.5, 0.5}, 2).orElseThrow().toBuilder();
        certificate.getPricesBuilder().clearOrder().addOrder(0);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new PricingTree(node, certificate.build()))
                .withMessageContaining("each of the 3 priced types");
    }

    @Test
    void aPartThatExceedsItsBudgetContinuesInItsRemainder() {
        PackingNode node = new RootTypes(RandomInstances.create(1, 120, 5, 1000, 4)).getNode();
        double[] prices = WarmStart.createCold(node).copyPrices();
        Arrays.setAll(prices, type -> 1.2 * prices[type]);
        int bound = PriceVector.roundPrices(node, prices).computeBound(PriceVector.HOST_DUAL_VALUE) - 1;
        BoundCertificate original =
                PriceCertificates.createCertificate(node, prices, bound).orElseThrow();
        WorkBudget wholePass = new WorkBudget(Long.MAX_VALUE);
        Optional<RepairPart> part =
                Optional.of(RepairPart.newBuilder().setEndShare(1).build());
        PriceRepair.repairPart(node, original, part.orElseThrow(), wholePass, pattern -> {});

        BoundCertificate combined = original;
        int taskCount = 0;
        for (; part.isPresent(); taskCount++) {
            PriceRepair.Result result = PriceRepair.repairPart(
                    node, original, part.orElseThrow(), new WorkBudget(wholePass.getUsed() * 3 / 4), pattern -> {});
            combined = PriceRepair.combineParts(combined, result.repaired());
            part = result.remainder();
        }

        assertThat(taskCount).isGreaterThan(1);
        assertThat(new PricingTree(node, original).search(Subtree.ROOT, budget, pattern -> {}))
                .isInstanceOf(BoundTreeResult.Refuted.class);
        assertThat(new PricingTree(node, PriceRepair.finishRepair(node, original, combined))
                        .search(Subtree.ROOT, budget, pattern -> {}))
                .isInstanceOf(BoundTreeResult.Searched.class);
    }

    private BoundCertificate repairShare(PackingNode node, BoundCertificate certificate, double start, double end) {
        RepairPart part =
                RepairPart.newBuilder().setStartShare(start).setEndShare(end).build();
        return PriceRepair.repairPart(node, certificate, part, budget, pattern -> {})
                .repaired();
    }

    private BoundCertificate createCertificate(RandomKnapsack knapsack, SeededRandom random) {
        PriceVector prices = PriceVector.roundPrices(knapsack.node, knapsack.prices);
        int bound = prices.computeBound(PriceVector.HOST_DUAL_VALUE);
        Assume.that(bound >= 2);
        CertificateDraft draft = new CertificateDraft(prices, random);
        draft.selectMultipliers(prices.computeThreshold(bound), budget);
        return draft.toCertificate(bound);
    }
}
