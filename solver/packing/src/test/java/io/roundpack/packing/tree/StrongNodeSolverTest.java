package io.roundpack.packing.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StrongNodeSolverTest {
    private static final int OPTIMUM = 4;

    /** Two triples that conflict with each other. Any two items of a triple fit a host, so the LP is 3. */
    private static final PackingNode ROOT = new RootTypes(new Instance(
                    new long[] {100, 100},
                    new long[][] {{40, 0}, {41, 0}, {42, 0}, {0, 40}, {0, 41}, {0, 42}},
                    new int[][] {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {0, 3, 6}, {1, 4, 7}, {2, 5, 8}}))
            .getNode();

    @ParameterizedTest
    @EnumSource(NodePricing.class)
    void oneBranchClosesTheGapOfTwoOddCycles(NodePricing pricing) {
        StrongNodeSolver solver = new StrongNodeSolver(pricing, ROOT, new SeededRandom(1), pattern -> {});
        TreeNode root = TreeNode.createRoot(ROOT);
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);

        NodeSolver.Outcome outcome = solver.solveNode(root, WarmStart.createCold(ROOT), OPTIMUM, budget);
        WarmStart solution = ((NodeSolver.Unproven) outcome).solution();
        TypePair pair = solver.selectPair(root, solution, OPTIMUM, budget).orElseThrow();

        for (int childIndex : new int[] {TypePair.TOGETHER, TypePair.APART}) {
            assertThat(solver.solveNode(root.followPath(List.of(pair.toStep(childIndex))), solution, OPTIMUM, budget))
                    .isInstanceOfSatisfying(
                            NodeSolver.Proven.class,
                            proven ->
                                    assertThat(proven.certificate().getBound()).isEqualTo(OPTIMUM));
        }
    }
}
