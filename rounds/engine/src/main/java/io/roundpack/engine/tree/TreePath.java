package io.roundpack.engine.tree;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.roundpack.search.Step;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable path that shares its prefix with its parent. Comparisons stop at the first shared object, so they cost
 * the length of the unshared suffixes. No result depends on which objects are shared.
 */
public final class TreePath {
    public static final TreePath ROOT = new TreePath(null, 0, 1, 0);

    private final @Nullable TreePath parent;
    private final long branching;
    private final int childCount;
    private final int childIndex;
    private final int depth;

    private TreePath(@Nullable TreePath parent, long branching, int childCount, int childIndex) {
        checkArgument(
                childIndex >= 0 && childIndex < childCount,
                "childIndex (%s) must be in [0, childCount (%s)).",
                childIndex,
                childCount);
        this.parent = parent;
        this.branching = branching;
        this.childCount = childCount;
        this.childIndex = childIndex;
        this.depth = parent == null ? 0 : parent.depth + 1;
    }

    /** Returns the path of {@code steps}, which shares the objects of its common prefix with {@code reference}. */
    public static TreePath fromSteps(List<Step> steps, TreePath reference) {
        TreePath path = reference.getAncestor(Math.min(reference.depth, steps.size()));
        for (TreePath node = path; node.depth > 0; node = node.getParent()) {
            Step step = steps.get(node.depth - 1);
            if (!node.hasStep(step.branching(), step.childCount(), step.childIndex())) {
                path = node.getParent();
            }
        }
        for (Step step : steps.subList(path.depth, steps.size())) {
            path = path.appendStep(step.branching(), step.childCount(), step.childIndex());
        }
        return path;
    }

    public static TreePath fromSteps(List<Step> steps) {
        return fromSteps(steps, ROOT);
    }

    public List<Step> toSteps() {
        Step[] steps = new Step[depth];
        for (TreePath node = this; node.depth > 0; node = node.getParent()) {
            steps[node.depth - 1] = new Step(node.branching, node.childCount, node.childIndex);
        }
        return List.of(steps);
    }

    public TreePath appendStep(long stepBranching, int stepChildCount, int stepChildIndex) {
        return new TreePath(this, stepBranching, stepChildCount, stepChildIndex);
    }

    TreePath getSibling(int siblingIndex) {
        return siblingIndex == childIndex ? this : getParent().appendStep(branching, childCount, siblingIndex);
    }

    TreePath getParent() {
        return requireNonNull(parent, "The root has no parent.");
    }

    TreePath getAncestor(int ancestorDepth) {
        checkArgument(
                ancestorDepth >= 0 && ancestorDepth <= depth,
                "ancestorDepth (%s) must be in [0, %s].",
                ancestorDepth,
                depth);
        TreePath node = this;
        while (node.depth > ancestorDepth) {
            node = node.getParent();
        }
        return node;
    }

    public int getDepth() {
        return depth;
    }

    long getBranching() {
        return branching;
    }

    int getChildCount() {
        return childCount;
    }

    int getChildIndex() {
        return childIndex;
    }

    /** Returns the length of the longest common prefix. */
    int countSharedSteps(TreePath other) {
        int sharedCount = Math.min(depth, other.depth);
        TreePath left = getAncestor(sharedCount);
        TreePath right = other.getAncestor(sharedCount);
        while (left != right) {
            if (!left.hasStep(right.branching, right.childCount, right.childIndex)) {
                sharedCount = left.depth - 1;
            }
            left = left.getParent();
            right = right.getParent();
        }
        return sharedCount;
    }

    public boolean startsWith(TreePath prefix) {
        return depth >= prefix.depth && countSharedSteps(prefix) == prefix.depth;
    }

    /** Returns whether both paths are children of the same split of the same parent, or both are the root. */
    boolean isSiblingOf(TreePath other) {
        return depth == other.depth
                && branching == other.branching
                && childCount == other.childCount
                && (depth == 0 || getParent().startsWith(other.getParent()));
    }

    /** Compares in depth-first preorder. */
    public int compareDepthFirst(TreePath other) {
        int sharedCount = countSharedSteps(other);
        if (sharedCount == Math.min(depth, other.depth)) {
            return Integer.compare(depth, other.depth);
        }
        return Integer.compare(getAncestor(sharedCount + 1).childIndex, other.getAncestor(sharedCount + 1).childIndex);
    }

    private boolean hasStep(long stepBranching, int stepChildCount, int stepChildIndex) {
        return childIndex == stepChildIndex && childCount == stepChildCount && branching == stepBranching;
    }

    @Override
    public String toString() {
        return toSteps().stream()
                .map(step -> Integer.toString(step.childIndex()))
                .collect(Collectors.joining("/", "/", ""));
    }
}
