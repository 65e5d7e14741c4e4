package io.roundpack.packing.count;

import java.util.ArrayList;
import java.util.List;

/** The pseudo-costs of branchings: the mean fall of a child's LP objective, in the unit that {@link BranchSelector} defines. */
final class BranchGains {
    /** Indexed by twice the branching index plus the child index. */
    private final double[] sums;

    private final int[] counts;
    final boolean isPathLocal;
    private final List<Change> trail = new ArrayList<>();

    private record Change(int index, double previousSum) {}

    /** @param isPathLocal whether a node learns from its ancestors alone, and not from all nodes before it */
    BranchGains(int branchingCount, boolean isPathLocal) {
        sums = new double[2 * branchingCount];
        counts = new int[sums.length];
        this.isPathLocal = isPathLocal;
    }

    boolean isKnown(int branchingIndex) {
        return counts[2 * branchingIndex] > 0 && counts[2 * branchingIndex + 1] > 0;
    }

    double getMean(int branchingIndex, int childIndex) {
        return sums[2 * branchingIndex + childIndex] / counts[2 * branchingIndex + childIndex];
    }

    void addGain(int branchingIndex, int childIndex, double gain) {
        int index = 2 * branchingIndex + childIndex;
        if (isPathLocal) {
            trail.add(new Change(index, sums[index]));
        }
        sums[index] += gain;
        counts[index]++;
    }

    int getTrailLength() {
        return trail.size();
    }

    /** Removes the path-local gains that were added since the trail had {@code trailLength}. */
    void backtrack(int trailLength) {
        while (trail.size() > trailLength) {
            Change change = trail.remove(trail.size() - 1);
            sums[change.index] = change.previousSum;
            counts[change.index]--;
        }
    }
}
