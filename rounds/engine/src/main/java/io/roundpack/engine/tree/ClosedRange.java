package io.roundpack.engine.tree;

import io.roundpack.search.ClosedSubtree;
import java.util.ArrayList;
import java.util.List;

/**
 * A searched subtree.
 *
 * @param bound see {@link ClosedSubtree#bound()}; 0 in a bound tree
 */
public record ClosedRange(NodeRange range, int bound) {
    /**
     * Merges adjacent siblings into one range, and a complete range into its parent, with the least of their bounds.
     *
     * @param ranges disjoint and in depth-first order
     * @param minDepth no range is merged into a parent above this depth
     */
    public static List<ClosedRange> coalesceRanges(List<ClosedRange> ranges, int minDepth) {
        List<ClosedRange> stack = new ArrayList<>();
        for (ClosedRange next : ranges) {
            ClosedRange current = next;
            while (true) {
                TreePath path = current.range.path();
                if (!stack.isEmpty() && stack.get(stack.size() - 1).isFollowedBy(path)) {
                    ClosedRange previous = stack.remove(stack.size() - 1);
                    int siblingCount = previous.range.siblingCount() + current.range.siblingCount();
                    current = new ClosedRange(
                            new NodeRange(previous.range.path(), siblingCount),
                            Math.min(previous.bound, current.bound));
                } else if (path.getDepth() > minDepth && current.range.siblingCount() == path.getChildCount()) {
                    current = new ClosedRange(new NodeRange(path.getParent(), 1), current.bound);
                } else {
                    break;
                }
            }
            stack.add(current);
        }
        return stack;
    }

    private boolean isFollowedBy(TreePath path) {
        return range.getEndIndex() == path.getChildIndex() && range.path().isSiblingOf(path);
    }
}
