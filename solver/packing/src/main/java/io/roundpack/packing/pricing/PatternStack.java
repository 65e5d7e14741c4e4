package io.roundpack.packing.pricing;

import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current path of a depth-first search of a pricing tree. Node k of its table is the prefix of length k. */
final class PatternStack {
    private final Knapsack knapsack;
    private final ChildIndex index;
    private final @Nullable CompletionTable completions;
    private final NodeTable nodes;
    private int depth;
    private long threshold;
    private long nodeCount;
    private long unchargedWork;

    PatternStack(Knapsack knapsack, List<LagrangianBound> bounds) {
        this.knapsack = knapsack;
        index = new ChildIndex(knapsack, bounds);
        completions = knapsack.capacities.length == 1 ? new CompletionTable(knapsack) : null;
        nodes = new NodeTable(knapsack, index);
        nodes.ensureCapacity(8);
        unchargedWork = index.getSetupWork() + (completions == null ? 0 : completions.getSetupWork());
    }

    /** Empties the path and starts a search for patterns with a dual value above {@code newThreshold}. */
    void reset(long newThreshold) {
        threshold = newThreshold;
        depth = 0;
        nodes.createRoot(threshold);
        unchargedWork += index.getNodeWork(0);
    }

    /** Raises the threshold for the rest of the search. */
    void raiseThreshold(long newThreshold) {
        threshold = Math.max(threshold, newThreshold);
    }

    int getDepth() {
        return depth;
    }

    int getPosition(int pathIndex) {
        return nodes.positions[pathIndex + 1];
    }

    int[] copyPath() {
        return Arrays.copyOfRange(nodes.positions, 1, depth + 1);
    }

    /** Lowers the current pattern's dual value to the threshold. The bounds of the earlier prices remain valid. */
    void lowerPathPrices() {
        knapsack.priceVector.repairPrices(toPattern(), threshold);
        for (int pathIndex = 0; pathIndex < depth; pathIndex++) {
            int position = getPosition(pathIndex);
            knapsack.prices[position] = knapsack.priceVector.getPrice(knapsack.types[position]);
            nodes.dualValues[pathIndex + 1] = nodes.dualValues[pathIndex] + knapsack.prices[position];
        }
    }

    long getDualValue() {
        return nodes.dualValues[depth];
    }

    boolean isAboveThreshold() {
        return getDualValue() > threshold;
    }

    /** Returns the number of nodes created so far. */
    long getNodeCount() {
        return nodeCount;
    }

    Pattern toPattern() {
        return toPattern(depth);
    }

    /** Charges the work done since the previous call. */
    void chargeWork(WorkBudget budget) {
        budget.charge(unchargedWork);
        unchargedWork = 0;
    }

    /** Returns the lowest unvisited child of the prefix of length {@code prefixLength}, or {@link NodeTable#NO_CHILD}. */
    int peekChild(int prefixLength) {
        return nodes.peekChild(prefixLength);
    }

    /** Marks the children of the current pattern below {@code position} as visited. */
    void skipChildrenBelow(int position) {
        nodes.skipChildrenBelow(depth, position);
    }

    /**
     * Continues the search among the descendants of the prefix of length {@code baseDepth} whose next position is below
     * {@code endPosition}. Pauses at a pattern above the threshold, or after about {@code workLimit} units.
     *
     * @return false if no such descendant is left
     */
    boolean advance(int baseDepth, int endPosition, long workLimit) {
        long endWork = unchargedWork + workLimit;
        while (true) {
            int position = peekChild(depth);
            if (depth == baseDepth && position >= endPosition) {
                return false;
            }
            if (position == NodeTable.NO_CHILD) {
                depth--;
                continue;
            }
            skipChildrenBelow(position + 1);
            if (push(position) && (isAboveThreshold() || unchargedWork >= endWork)) {
                return true;
            }
        }
    }

    /** Marks the children up to {@code position} as visited, and appends it unless it was visited or is pruned. */
    boolean enterChild(int position) {
        skipChildrenBelow(position);
        boolean isCandidate = peekChild(depth) == position;
        skipChildrenBelow(position + 1);
        return isCandidate && push(position);
    }

    /** Appends {@code position}, which {@link #peekChild} returned, unless an exact rule prunes it. */
    boolean push(int position) {
        unchargedWork += index.getCandidateWork();
        if (!nodes.admitsChild(depth, position)) {
            return false;
        }
        int firstChild = nodes.findFirstGrandchild(depth, position);
        if (completions != null
                && !completions.canExceed(
                        firstChild,
                        nodes.computeResidual(depth, position, 0),
                        threshold - nodes.dualValues[depth] - knapsack.prices[position])) {
            return false;
        }
        nodes.ensureCapacity(depth + 2);
        nodes.createChild(depth + 1, depth, position, threshold);
        if (knapsack.isRelaxed && isNearCapacity(position) && !knapsack.node.isFeasible(toPattern(depth + 1))) {
            return false;
        }
        nodes.findChildren(++depth, firstChild);
        for (int pathIndex = 0; index.hasConflicts && pathIndex < depth; pathIndex++) {
            nodes.removeConflicts(depth, getPosition(pathIndex));
        }
        nodeCount++;
        unchargedWork += index.getNodeWork(firstChild);
        return true;
    }

    /** Makes the first {@code length} entries of {@code target}, which were pushed before, the current path. */
    void moveTo(int[] target, int length) {
        depth = countSharedPositions(target, length);
        for (int pathIndex = depth; pathIndex < length; pathIndex++) {
            push(target[pathIndex]);
        }
    }

    /** Returns the unvisited children of the current pattern. */
    int[] listChildren() {
        return nodes.listChildren(depth);
    }

    private int countSharedPositions(int[] target, int length) {
        int mismatch = Arrays.mismatch(nodes.positions, 1, depth + 1, target, 0, length);
        return mismatch < 0 ? length : mismatch;
    }

    /** Each shifted demand is less than one unit too low, so a residual of one unit per entry proves a fit. */
    private boolean isNearCapacity(int position) {
        for (int dimension = 0; dimension < knapsack.capacities.length; dimension++) {
            if (nodes.computeResidual(depth, position, dimension) <= depth) {
                return true;
            }
        }
        return false;
    }

    private Pattern toPattern(int length) {
        int[] types = new int[length];
        Arrays.setAll(types, pathIndex -> knapsack.types[getPosition(pathIndex)]);
        return Pattern.of(types);
    }
}
