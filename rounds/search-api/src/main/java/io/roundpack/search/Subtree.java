package io.roundpack.search;

import java.util.List;

/**
 * A node and its next siblings, with all their descendants.
 *
 * @param path the edges from the root to the first node; empty for the root
 * @param siblingCount the number of consecutive siblings, including the first node
 */
public record Subtree(List<Step> path, int siblingCount) {
    public static final Subtree ROOT = new Subtree(List.of(), 1);

    public Subtree {
        path = List.copyOf(path);
        int maxSiblingCount = 1;
        if (!path.isEmpty()) {
            Step lastStep = path.get(path.size() - 1);
            maxSiblingCount = lastStep.childCount() - lastStep.childIndex();
        }
        if (siblingCount < 1 || siblingCount > maxSiblingCount) {
            throw new IllegalArgumentException(
                    "siblingCount (" + siblingCount + ") must be in [1, " + maxSiblingCount + "].");
        }
    }

    public static Subtree ofNode(List<Step> path) {
        return new Subtree(path, 1);
    }
}
