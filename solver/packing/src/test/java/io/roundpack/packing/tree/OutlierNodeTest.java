package io.roundpack.packing.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutlierNodeTest {
    private static final int OUTLIER = 0;
    private static final int CUTOFF = 12;

    /**
     * The outlier has room for item 1 or item 2. The LP takes half of each and leaves 9.95 hosts in two dimensions, but either one
     * alone leaves 10.05 hosts in the other's dimension.
     */
    @Test
    void aBranchOnAnOutlierClosesBothChildren() {
        long[][] demands = new long[103][];
        demands[OUTLIER] = new long[] {10, 10, 985};
        demands[1] = new long[] {250, 50, 10};
        demands[2] = new long[] {50, 250, 10};
        Random random = new Random(1);
        for (int item = 3; item < demands.length; item += 2) {
            long first = random.nextLong(60);
            long second = random.nextLong(60);
            demands[item] = new long[] {98 + first, 98 + second, 20};
            demands[item + 1] = new long[] {98 - first, 98 - second, 20};
        }
        PackingNode problem = new RootTypes(new Instance(new long[] {1000, 1000, 1000}, demands)).getNode();
        ColumnGeneration lp = new ColumnGeneration(problem, WarmStart.createCold(problem), new SeededRandom(1));
        lp.runIterations(0.25, 0, new WorkBudget(100_000_000));
        TreeNode root = TreeNode.createRoot(problem);
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

        OutlierNode rootNode = new OutlierNode(root, lp.createSnapshot(4), List.of(), new SeededRandom(1), budget);
        TypePair pair = rootNode.selectPair(CUTOFF, budget).orElseThrow();

        assertThat(rootNode.proveCutoff(CUTOFF, budget)).isEmpty();
        assertThat(pair).isIn(new TypePair(OUTLIER, 1), new TypePair(OUTLIER, 2));
        for (int childIndex : new int[] {TypePair.TOGETHER, TypePair.APART}) {
            TreeNode child = root.followPath(List.of(pair.toStep(childIndex)));
            assertThat(new OutlierNode(child, lp.createSnapshot(4), List.of(), new SeededRandom(1), budget)
                            .proveCutoff(CUTOFF, budget))
                    .hasValueSatisfying(
                            certificate -> assertThat(certificate.getBound()).isEqualTo(CUTOFF));
        }
    }
}
