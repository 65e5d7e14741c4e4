package io.roundpack.system.exactness;

import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The reference solver: dynamic programming over all subsets of the items, in 3^n steps. */
final class BruteForce {
    private static final int INFEASIBLE = 1 << 20;

    private BruteForce() {}

    /** Returns the lowest objective of docs/host-types.md. */
    static int computeOptimum(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        int[] addedCounts = countAddedHosts(instance);
        int[] existingCounts = countExistingHosts(instance);
        int allItems = addedCounts.length - 1;
        int optimum = existingCounts[allItems];
        for (int subset = 0; subset < allItems; subset++) {
            if (existingCounts[subset] < INFEASIBLE) {
                optimum = Math.min(optimum, supply.getExistingHostCount() + addedCounts[allItems ^ subset]);
            }
        }
        return Math.max(supply.getMinHostCount(), optimum);
    }

    /** Returns for each subset the fewest existing hosts that are on while they hold it. */
    private static int[] countExistingHosts(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        int[] counts = new int[1 << instance.getItemCount()];
        Arrays.fill(counts, INFEASIBLE);
        counts[0] =
                supply.getExistingTypes().stream().mapToInt(HostType::minCount).sum();
        for (int hostType = 1; hostType < supply.getTypeCount(); hostType++) {
            boolean[] fits = new boolean[counts.length];
            for (int subset = 0; subset < fits.length; subset++) {
                fits[subset] = isFeasible(instance, hostType, subset);
            }
            for (int host = 0; host < supply.getExistingType(hostType).maxCount(); host++) {
                int cost = host < supply.getExistingType(hostType).minCount() ? 0 : 1;
                for (int subset = counts.length - 1; subset > 0; subset--) {
                    for (int part = subset; part > 0; part = (part - 1) & subset) {
                        counts[subset] =
                                fits[part] ? Math.min(counts[subset], counts[subset ^ part] + cost) : counts[subset];
                    }
                }
            }
        }
        return counts;
    }

    /** Returns for each subset the fewest hosts of the unlimited type that hold it. */
    private static int[] countAddedHosts(Instance instance) {
        int[] minHostCounts = new int[1 << instance.getItemCount()];
        for (int subset = 1; subset < minHostCounts.length; subset++) {
            int minHostCount = isFeasible(instance, HostSupply.UNLIMITED_TYPE, subset) ? 1 : Integer.MAX_VALUE;
            for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
                minHostCount = Math.min(minHostCount, minHostCounts[part] + minHostCounts[subset ^ part]);
            }
            minHostCounts[subset] = minHostCount;
        }
        return minHostCounts;
    }

    private static boolean isFeasible(Instance instance, int hostType, int subset) {
        long[] residuals = instance.copyCapacities(hostType);
        Set<Integer> groups = new HashSet<>();
        for (int remaining = subset; remaining != 0; remaining &= remaining - 1) {
            int item = Integer.numberOfTrailingZeros(remaining);
            if (!instance.getHostSupply().acceptsItem(hostType, item)) {
                return false;
            }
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
