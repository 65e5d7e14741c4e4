package io.roundpack.system.exactness;

import io.roundpack.model.Instance;
import java.util.HashSet;
import java.util.Set;

/** The reference solver: dynamic programming over all subsets of the items, in 3^n steps. */
final class BruteForce {
    private BruteForce() {}

    static int computeOptimum(Instance instance) {
        int[] minHostCounts = new int[1 << instance.getItemCount()];
        for (int subset = 1; subset < minHostCounts.length; subset++) {
            int minHostCount = isFeasible(instance, subset) ? 1 : Integer.MAX_VALUE;
            for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
                minHostCount = Math.min(minHostCount, minHostCounts[part] + minHostCounts[subset ^ part]);
            }
            minHostCounts[subset] = minHostCount;
        }
        return minHostCounts[minHostCounts.length - 1];
    }

    private static boolean isFeasible(Instance instance, int subset) {
        long[] residuals = instance.copyCapacities();
        Set<Integer> groups = new HashSet<>();
        for (int remaining = subset; remaining != 0; remaining &= remaining - 1) {
            int item = Integer.numberOfTrailingZeros(remaining);
            for (int dimension = 0; dimension < residuals.length; dimension++) {
                residuals[dimension] -= instance.getDemand(item, dimension);
                if (residuals[dimension] < 0) {
                    return false;
                }
            }
            for (int group : instance.copyConflictGroups(item)) {
                if (!groups.add(group)) {
                    return false;
                }
            }
        }
        return true;
    }
}
