package io.roundpack.packing.bound;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CountProverTest {
    /** All VMs fit one host but for their pairs. The LP has rows for few of the pairs, so the tree branches on each of the others. */
    @Test
    void aPassThatReachesTheDepthLimitLeavesNoCertificate() {
        long[][] demands = new long[1400][];
        int[][] groups = new int[demands.length][];
        Arrays.setAll(demands, item -> new long[] {1});
        Arrays.setAll(groups, item -> new int[] {item / 2});
        PackingNode root = ItemNode.createNode(new Instance(new long[] {demands.length}, demands, groups));
        double[] prices = new double[demands.length];
        Arrays.fill(prices, 1.9 / prices.length);
        SeededRandom random = new SeededRandom(1);
        CountProver prover = new CountProver(root, 1, random);
        WorkBudget budget = new WorkBudget(20 * WorkBudget.UNITS_PER_SECOND);

        assertThat(prover.attemptProof(new ColumnGeneration(root, new WarmStart(List.of(), prices), random), 2, budget))
                .isFalse();

        assertThat(budget.isExhausted()).isFalse();
        assertThat(prover.getUnfinishedCertificate()).isEmpty();
    }

    @Test
    void aPassWithoutBudgetLeavesACertificateWhoseTreeCloses() {
        // A host holds three of these 100 VMs, so they need 34 hosts although their volume is below 29.
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[100][];
        Arrays.setAll(demands, item -> new long[] {28_000 + random.nextInt(500), random.nextInt(1000)});
        PackingNode root = new RootTypes(new Instance(new long[] {100_000, 100_000}, demands)).getNode();
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        RootProver.annealPrices(lp, new WorkBudget(50_000_000));
        CountProver prover = new CountProver(root, 29, random);

        assertThat(prover.attemptProof(lp, 34, new WorkBudget(0))).isFalse();

        assertThat(prover.createProposal(new WorkBudget(0))).isEmpty();
        BoundCertificate certificate = prover.getUnfinishedCertificate().orElseThrow();
        assertThat(certificate.getBound()).isEqualTo(34);
        assertThat(new CountTree(root, certificate).search(Subtree.ROOT, new WorkBudget(Long.MAX_VALUE), pattern -> {}))
                .isInstanceOf(BoundTreeResult.Searched.class);
    }
}
