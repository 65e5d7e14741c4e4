package io.roundpack.packing.count;

/** The pseudo-costs of branchings: the mean fall of a child's LP objective for each unit of distance. */
final class BranchGains {
    /** Indexed by twice the branching index plus the child index. */
    private final double[] sums;

    private final int[] counts;

    BranchGains(int branchingCount) {
        sums = new double[2 * branchingCount];
        counts = new int[sums.length];
    }

    boolean isKnown(int branchingIndex) {
        return counts[2 * branchingIndex] > 0 && counts[2 * branchingIndex + 1] > 0;
    }

    double getMean(int branchingIndex, int childIndex) {
        return sums[2 * branchingIndex + childIndex] / counts[2 * branchingIndex + childIndex];
    }

    void addGain(int branchingIndex, int childIndex, double gain) {
        sums[2 * branchingIndex + childIndex] += gain;
        counts[2 * branchingIndex + childIndex]++;
    }
}
