package io.roundpack.verifier.ledger;

import static io.roundpack.verifier.VerificationException.checkCondition;

import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.verifier.VerificationException;
import java.util.ArrayList;
import java.util.List;

/** Decodes and validates a front-coded {@link SubtreeList}, in time proportional to its encoded size. */
final class SubtreeCursor {
    private final SubtreeList list;
    private final TreeShape shape;
    private final List<Step> path = new ArrayList<>();
    private int subtreeIndex = -1;
    private int stepIndex;

    SubtreeCursor(SubtreeList list, TreeShape shape) {
        this.list = list;
        this.shape = shape;
        int stepCount = list.getChildIndexesCount();
        checkCondition(
                list.getSuffixLengthsCount() == list.getSharedLengthsCount()
                        && list.getSiblingCountsCount() == list.getSharedLengthsCount()
                        && (list.getChildCountsCount() == 1 || list.getChildCountsCount() == stepCount)
                        && (list.getBranchingsCount() == 1 || list.getBranchingsCount() == stepCount),
                "the columns of a subtree list have inconsistent lengths");
    }

    /** Moves to the next subtree, or returns false at the end. */
    boolean moveToNext() {
        if (++subtreeIndex == list.getSharedLengthsCount()) {
            return false;
        }
        int suffixLength = list.getSuffixLengths(subtreeIndex);
        checkRange("shared_length", getSharedLength(), 0, path.size());
        checkRange("suffix_length", suffixLength, 0, list.getChildIndexesCount() - stepIndex);
        path.subList(getSharedLength(), path.size()).clear();
        for (int end = stepIndex + suffixLength; stepIndex < end; stepIndex++) {
            path.add(Step.decodeStep(
                    list.getBranchings(list.getBranchingsCount() == 1 ? 0 : stepIndex),
                    list.getChildCounts(list.getChildCountsCount() == 1 ? 0 : stepIndex),
                    list.getChildIndexes(stepIndex),
                    shape.getChildCount(path.size())));
        }
        int parentDepth = path.size() - 1;
        int maxSiblingCount = path.isEmpty()
                ? 1
                : shape.getChildCount(parentDepth) - path.get(parentDepth).childIndex();
        checkRange("sibling_count", getSiblingCount(), 1, maxSiblingCount);
        return true;
    }

    private void checkRange(String field, int value, int min, int max) {
        if (value < min || value > max) {
            throw new VerificationException(
                    "%s (%d) of subtree %d must be in [%d, %d]", field, value, subtreeIndex, min, max);
        }
    }

    /** Returns the path of the first sibling. The next move overwrites it. */
    List<Step> getPath() {
        return path;
    }

    /** Returns the number of leading steps that the path took from the previous one. */
    int getSharedLength() {
        return list.getSharedLengths(subtreeIndex);
    }

    int getSiblingCount() {
        return list.getSiblingCounts(subtreeIndex);
    }
}
