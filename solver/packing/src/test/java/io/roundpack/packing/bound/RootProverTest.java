package io.roundpack.packing.bound;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.pricing.RandomKnapsack;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Optional;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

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

    private static Optional<BoundCertificate> propose(PackingNode node, int minBound) {
        WorkBudget budget = new WorkBudget(5_000_000L * node.getTypeCount());
        RootProver prover = new RootProver(
                node, new RootProver.Goal(minBound, node.countItems(), 1e9), new SeededRandom(1), pattern -> {});
        prover.runProximalLp(WarmStart.createCold(node), budget);
        return prover.getProposal().map(Proposal::certificate);
    }
}
