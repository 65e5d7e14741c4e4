package io.roundpack.system.exactness;

import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** The reference solver: dynamic programming over all subsets of the items, in 3^n steps. */
final class BruteForce {
    private static final int INFEASIBLE = 1 << 29;

    private BruteForce() {}

    /** Returns the lowest objective of docs/design/host-types.md. */
    static int computeOptimum(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        int[] addedCounts = countAddedHosts(instance);
        int[][] existingCosts = computeExistingCosts(instance);
        int allItems = addedCounts.length - 1;
        int optimum = existingCosts[supply.getMinHostCount()][allItems];
        for (int subset = 0; subset < allItems; subset++) {
            if (existingCosts[0][subset] < INFEASIBLE) {
                int addedCount = Math.max(
                        addedCounts[allItems ^ subset], supply.getMinHostCount() - supply.getExistingHostCount());
                optimum = Math.min(
                        optimum, supply.getExistingCost() + addedCount * supply.getCost(HostSupply.UNLIMITED_TYPE));
            }
        }
        return optimum;
    }

    /** Returns, by a minimum of hosts and by subset, the lowest cost of existing hosts that are on and hold the subset. */
    private static int[][] computeExistingCosts(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        int[][] costs = new int[supply.getMinHostCount() + 1][1 << instance.getItemCount()];
        Arrays.stream(costs).forEach(row -> Arrays.fill(row, INFEASIBLE));
        costs[0][0] = 0;
        for (int hostType = 1; hostType < supply.getTypeCount(); hostType++) {
            boolean[] fits = new boolean[costs[0].length];
            for (int subset = 0; subset < fits.length; subset++) {
                fits[subset] = isFeasible(instance, hostType, subset);
            }
            HostType type = supply.getExistingType(hostType);
            for (int host = 0; host < type.maxCount(); host++) {
                addHost(costs, fits, type.cost(), host < type.minCount());
            }
        }
        return costs;
    }

    private static void addHost(int[][] costs, boolean[] fits, int cost, boolean isRequired) {
        for (int minCount = costs.length - 1; minCount >= 0; minCount--) {
            int[] previous = costs[Math.max(0, minCount - 1)];
            for (int subset = fits.length - 1; subset >= 0; subset--) {
                int lowest = previous[subset];
                for (int part = subset; part > 0; part = (part - 1) & subset) {
                    lowest = fits[part] ? Math.min(lowest, previous[subset ^ part]) : lowest;
                }
                costs[minCount][subset] = Math.min(isRequired ? INFEASIBLE : costs[minCount][subset], lowest + cost);
            }
        }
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
