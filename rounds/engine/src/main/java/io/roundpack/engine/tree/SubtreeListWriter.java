package io.roundpack.engine.tree;

import io.roundpack.records.ledger.SubtreeList;
import java.util.ArrayDeque;
import java.util.Deque;

/** Front-codes a sequence of subtrees. */
public final class SubtreeListWriter {
    private final SubtreeList.Builder list = SubtreeList.newBuilder();
    private final Deque<TreePath> suffix = new ArrayDeque<>();
    private TreePath previous = TreePath.ROOT;
    private boolean uniformSteps = true;

    /** Codes the next subtree against {@code path}. The reader must do the same at the same position. */
    void setReference(TreePath path) {
        previous = path;
    }

    public void addRange(NodeRange range) {
        TreePath path = range.path();
        int sharedLength = path.countSharedSteps(previous);
        list.addSharedLengths(sharedLength)
                .addSuffixLengths(path.getDepth() - sharedLength)
                .addSiblingCounts(range.siblingCount());
        for (TreePath node = path; node.getDepth() > sharedLength; node = node.getParent()) {
            suffix.push(node);
        }
        while (!suffix.isEmpty()) {
            addStep(suffix.pop());
        }
        previous = path;
    }

    /** Stores the branching and child count once, until a step differs in either. */
    private void addStep(TreePath step) {
        int stepCount = list.getChildIndexesCount();
        if (uniformSteps
                && stepCount > 0
                && (step.getBranching() != list.getBranchings(0) || step.getChildCount() != list.getChildCounts(0))) {
            uniformSteps = false;
            for (int index = 1; index < stepCount; index++) {
                list.addBranchings(list.getBranchings(0)).addChildCounts(list.getChildCounts(0));
            }
        }
        if (!uniformSteps || stepCount == 0) {
            list.addBranchings(step.getBranching()).addChildCounts(step.getChildCount());
        }
        list.addChildIndexes(step.getChildIndex());
    }

    public SubtreeList buildList() {
        return list.build();
    }
}
