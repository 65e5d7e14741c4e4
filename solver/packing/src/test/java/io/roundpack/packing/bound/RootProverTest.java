package io.roundpack.packing.bound;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RootProverTest {
    @Property(tries = 200, seed = "1")
    void bruteForceConfirmsEveryProposalAndNoneIsBelowTheVolumeBound(@ForAll long seed, @ForAll boolean usesCuts) {
        RandomKnapsack knapsack = new RandomKnapsack(new SeededRandom(seed));
        Assume.that(Arrays.stream(knapsack.node.copyCounts()).allMatch(count -> count > 0));

        Optional<BoundCertificate> certificate = propose(knapsack.node, 2, usesCuts);

        assertThat(certificate.stream()).allMatch(knapsack::isProvenBy);
        // A total demand of one unit above a multiple of a huge capacity is below the precision of prices.
        int tolerance = knapsack.node.getCapacity(0) > 20 ? 1 : 0;
        assertThat(certificate.map(BoundCertificate::getBound).orElse(1))
                .isGreaterThanOrEqualTo(Math.min(
                                usesCuts ? 2 : Integer.MAX_VALUE,
                                VolumeBound.createCertificate(knapsack.node).getBound())
                        - tolerance);
    }

    @Test
    void cutsProveAHostMoreThanTheLp() {
        // Two triples in which any two VMs, and no VMs of different triples, share a host: the LP value is 3.
        long[][] demands = {{40, 1}, {41, 1}, {42, 1}, {1, 40}, {1, 41}, {1, 42}};
        int[][] groups = {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {0, 3, 6}, {1, 4, 7}, {2, 5, 8}};
        PackingNode node = new RootTypes(new Instance(new long[] {100, 100}, demands, groups)).getNode();

        assertThat(propose(node, 4, false)).isEmpty();
        assertProven(node, propose(node, 4, true), 4);
    }

    private static Optional<BoundCertificate> propose(PackingNode node, int minBound, boolean usesCuts) {
        WorkBudget budget = new WorkBudget(5_000_000L * node.getTypeCount());
        RootProver prover = new RootProver(
                node, new RootProver.Goal(minBound, node.countItems(), 1e9), new SeededRandom(1), pattern -> {});
        if (usesCuts) {
            prover.runCutLp(new CutMaster(node, WarmStart.createCold(node), List.of()), budget);
        } else {
            prover.runProximalLp(WarmStart.createCold(node), budget);
        }
        return prover.getProposal().map(Proposal::certificate);
    }

    private static void assertProven(PackingNode node, Optional<BoundCertificate> certificate, int expectedBound) {
        assertThat(certificate.map(BoundCertificate::getBound)).contains(expectedBound);
        PricingTree tree = new PricingTree(node, certificate.orElseThrow());
        assertThat(tree.search(Subtree.ROOT, new WorkBudget(100_000_000), pattern -> {}))
                .isInstanceOfSatisfying(
                        BoundTreeResult.Searched.class,
                        searched -> assertThat(searched.open()).isEmpty());
    }
}
