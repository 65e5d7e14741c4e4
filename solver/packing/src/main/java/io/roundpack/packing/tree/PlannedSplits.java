package io.roundpack.packing.tree;

import io.roundpack.packing.hints.PlannedSplit;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pool.OpenGaps;
import io.roundpack.packing.pool.PoolSolver;
import io.roundpack.search.Step;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * Plans the top of a pool tree in one round. Each task dives along its own path, and the tasks that share a node compute
 * the same branching for it, so their paths form one tree. Any branching is valid, so no proof depends on the plan.
 */
public final class PlannedSplits {
    /** The child Together gains more, so it has the smaller subtree and gets this share of a node's tasks. */
    private static final double TOGETHER_SHARE = 0.42;
    /** A smaller subtree is not worth two tasks. */
    private static final double MIN_LEVEL_COUNT = 3;

    private PlannedSplits() {}

    /** Returns the splits on the path of {@code part}. All parts must have the same {@code budget}. */
    public static PoolTreeRecord planPath(PackingNode root, PoolTreeRecord tree, PoolRootPart part, WorkBudget budget) {
        PoolBrancher brancher = new PoolBrancher(root, tree);
        PoolTreeRecord.Builder result = PoolTreeRecord.newBuilder().setHasSplitAttempt(true);
        double maxDepth = 1 + StrictMath.log(part.getPartCount()) / -StrictMath.log(1 - TOGETHER_SHARE);
        long nodeWork = (long) (budget.getRemaining() / maxDepth);
        List<Step> path = List.of();
        int index = part.getPartIndex();
        int count = part.getPartCount();
        while (!budget.isExhausted()
                && brancher.splitNode(path, nodeWork, budget) instanceof PoolSolver.Branched branched
                && branched.gap() >= MIN_LEVEL_COUNT * tree.getRoot().getLevelGain()) {
            TypePair pair = brancher.addChildren(path, branched).orElse(null);
            if (pair == null) {
                break;
            }
            result.addSplits(PlannedSplit.newBuilder()
                    .setNode(OpenGaps.hashPath(path))
                    .setBranching(pair.encodeBranching())
                    .setGap((float) branched.gap()));
            if (count == 1) {
                break;
            }
            int togetherCount = (int) Math.round(TOGETHER_SHARE * count);
            boolean isTogether = index < togetherCount;
            path = pair.extendPath(path, isTogether ? TypePair.TOGETHER : TypePair.APART);
            index -= isTogether ? 0 : togetherCount;
            count = isTogether ? togetherCount : count - togetherCount;
        }
        return result.build();
    }
}
