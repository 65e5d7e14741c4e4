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

    @Property(tries = 1000, seed = "1")
    void usableCapacitiesAdmitEveryFeasiblePattern(@ForAll long seed) {
        RandomKnapsack knapsack = new RandomKnapsack(new SeededRandom(seed));

        PackingNode tightened = UsableCapacities.tightenCapacities(knapsack.node, new WorkBudget(Long.MAX_VALUE));

        assertThat(knapsack.patterns).allMatch(tightened::isFeasible);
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

    @Test
    void catalogueSizesThatCannotFillAHostAreProvenWithASmallTree() {
        // 33 VMs fill 99% of a host, and the volume bound is 6.
        long[][] demands = new long[199][];
        Arrays.setAll(demands, item -> new long[] {30, item});
        PackingNode node = new RootTypes(new Instance(new long[] {1000, 100_000}, demands)).getNode();

        assertProven(node, propose(node, 7, false), 7);
    }

    @Test
    void projectionProvesABoundThatDependsOnOneCatalogueResource() {
        // At most 13 of the 131 large VMs share a host. The small ones make the whole capacity usable.
        long[][] demands = new long[140][];
        Arrays.setAll(demands, item -> new long[] {item < 131 ? 72 : 1, item});
        PackingNode node = new RootTypes(new Instance(new long[] {1000, 100_000}, demands)).getNode();
        RootProver prover = new RootProver(node, new RootProver.Goal(11, 12, 1e9), new SeededRandom(1), pattern -> {});

        prover.runProjection(new WorkBudget(100_000_000));

        assertProven(node, prover.getProposal().map(Proposal::certificate), 11);
    }

    private static Optional<BoundCertificate> propose(PackingNode root, int minBound, boolean usesCuts) {
        WorkBudget budget = new WorkBudget(5_000_000L * root.getTypeCount());
        PackingNode node = UsableCapacities.tightenCapacities(root, budget);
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
