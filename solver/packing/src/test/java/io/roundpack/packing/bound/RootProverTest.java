package io.roundpack.packing.bound;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RootProverTest {
    @Property(tries = 200, seed = "1")
    void bruteForceConfirmsEveryProposalAndNoneIsBelowTheVolumeBound(@ForAll long seed) {
        RandomKnapsack knapsack = new RandomKnapsack(new SeededRandom(seed));
        Assume.that(Arrays.stream(knapsack.node.copyCounts()).allMatch(count -> count > 0));

        Optional<BoundCertificate> certificate = propose(knapsack.node, 2);

        assertThat(certificate.stream()).allMatch(knapsack::isProvenBy);
        // A total demand of one unit above a multiple of a huge capacity is below the precision of prices.
        int tolerance = knapsack.node.getCapacity(0) > 20 ? 1 : 0;
        assertThat(certificate.map(BoundCertificate::getBound).orElse(1))
                .isGreaterThanOrEqualTo(
                        VolumeBound.createCertificate(knapsack.node).getBound() - tolerance);
    }

    @Property(tries = 100, seed = "1")
    void bruteForceConfirmsEveryRebalancedProposal(@ForAll long seed) {
        RandomKnapsack knapsack = new RandomKnapsack(new SeededRandom(seed));
        PackingNode node = knapsack.node;
        Assume.that(Arrays.stream(node.copyCounts()).allMatch(count -> count > 0));
        RootProver prover = new RootProver(
                node, new RootProver.Goal(2, node.countItems(), 1e9), new SeededRandom(1), pattern -> {});

        prover.runRebalancedLp(WarmStart.createCold(node), new WorkBudget(2_000_000L * node.getTypeCount()));

        assertThat(prover.getProposal().map(Proposal::certificate).stream()).allMatch(knapsack::isProvenBy);
    }

    @Test
    void rebalancedPricesHaveASmallerTreeThanDiscountedOnes() {
        PackingNode node = createLogNormalNode(300, 0.17);
        ColumnGeneration lp = new ColumnGeneration(node, WarmStart.createCold(node), new SeededRandom(1));
        lp.runIterations(0.25, 0, new WorkBudget(800_000_000));
        int bound = (int) Math.ceil(lp.getObjective());
        RootProver.Goal goal = new RootProver.Goal(bound, bound, Double.MAX_VALUE);
        RootProver discounting = new RootProver(node, goal, new SeededRandom(1), pattern -> {});
        RootProver rebalancing = new RootProver(node, goal, new SeededRandom(1), pattern -> {});

        discounting.runProximalLp(lp.createSnapshot(8), new WorkBudget(800_000_000));
        rebalancing.runRebalancedLp(lp.createSnapshot(8), new WorkBudget(800_000_000));

        Proposal rebalanced = rebalancing.getProposal().orElseThrow();
        assertThat(rebalanced.certificate().getBound()).isEqualTo(bound);
        assertThat(rebalanced.work())
                .isLessThan(discounting.getProposal().orElseThrow().work() / 2);
    }

    private static PackingNode createLogNormalNode(int itemCount, double medianSize) {
        long[] capacities = new long[5];
        Arrays.fill(capacities, 100_000);
        long[][] demands = new long[itemCount][capacities.length];
        Random random = new Random(2);
        for (long[] row : demands) {
            double size = medianSize * StrictMath.exp(0.4 * random.nextGaussian());
            Arrays.setAll(row, dimension ->
                    (long) (capacities[dimension] * Math.min(0.9, size * StrictMath.exp(0.5 * random.nextGaussian()))));
        }
        return new RootTypes(new Instance(capacities, demands)).getNode();
    }

    private static Optional<BoundCertificate> propose(PackingNode node, int minBound) {
        WorkBudget budget = new WorkBudget(5_000_000L * node.getTypeCount());
        RootProver prover = new RootProver(
                node, new RootProver.Goal(minBound, node.countItems(), 1e9), new SeededRandom(1), pattern -> {});
        prover.runProximalLp(WarmStart.createCold(node), budget);
        return prover.getProposal().map(Proposal::certificate);
    }
}
