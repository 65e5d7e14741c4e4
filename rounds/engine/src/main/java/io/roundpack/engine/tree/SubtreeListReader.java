package io.roundpack.engine.tree;

import io.roundpack.records.ledger.SubtreeList;

/** Decodes the output of {@link SubtreeListWriter}. */
public final class SubtreeListReader {
    private final SubtreeList list;
    private TreePath previous = TreePath.ROOT;
    private int subtreeIndex;
    private int stepIndex;

    public SubtreeListReader(SubtreeList list) {
        this.list = list;
    }

    void setReference(TreePath path) {
        previous = path;
    }

    public boolean hasNext() {
        return subtreeIndex < list.getSharedLengthsCount();
    }

    public NodeRange readRange() {
        TreePath path = previous.getAncestor(list.getSharedLengths(subtreeIndex));
        for (int remaining = list.getSuffixLengths(subtreeIndex); remaining > 0; remaining--) {
            path = path.appendStep(
                    list.getBranchings(list.getBranchingsCount() == 1 ? 0 : stepIndex),
                    list.getChildCounts(list.getChildCountsCount() == 1 ? 0 : stepIndex),
                    list.getChildIndexes(stepIndex));
            stepIndex++;
        }
        previous = path;
        return new NodeRange(path, list.getSiblingCounts(subtreeIndex++));
    }
}
