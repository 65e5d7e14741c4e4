package io.roundpack.migration;

import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.model.Instance;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches for a plan that leaves the spare hosts while a cost is minimized. The cheapest placements may take too many small hosts, so this
 * bisects on how many of the largest hosts replace them.
 */
record SpareSearch(MigrationInstance migrationInstance, Repair repair) {
    interface Repair {
        /** Adds a plan on {@code hosts}, and returns whether it has found one within {@code budget}. */
        boolean addPlan(int[] hosts, WorkBudget budget);
    }
    /** Does nothing unless spares are needed beside costs, and every known plan has an obstacle. */
    void searchPlans(PlanSet plans, WorkBudget budget) {
        HostTable table = migrationInstance.getHosts();
        int spareCount = migrationInstance.getRecord().getGoal().getSpareHostCount();
        int hostCount = table.countExistingHosts() - spareCount;
        int[] requiredHosts = IntStream.concat(
                        table.streamKeepOnHosts(),
                        IntStream.range(0, migrationInstance.getItemCount())
                                .filter(migrationInstance::isPinned)
                                .map(migrationInstance::getOrigin))
                .distinct()
                .toArray();
        if (spareCount == 0
                || hostCount < Math.max(1, requiredHosts.length)
                || plans.plans().stream().anyMatch(plan -> plan.getObstacle() == Obstacle.NO_OBSTACLE)) {
            return;
        }
        int[] bySize = table.rankHosts(table.getListedCount(), this::computeSize);
        int[] byValue = table.rankHosts(table.getListedCount(), host -> computeSize(host) / table.getCost(host));
        for (int low = 0, high = hostCount, largeCount = high;
                low <= high && !budget.isExhausted();
                largeCount = (low + high) >>> 1) {
            int[] hosts = Stream.of(requiredHosts, Arrays.copyOf(bySize, largeCount), byValue)
                    .flatMapToInt(Arrays::stream)
                    .distinct()
                    .limit(hostCount)
                    .toArray();
            if (repair.addPlan(hosts, budget.createSlice(budget.getRemaining() / 5))) {
                high = largeCount - 1;
            } else {
                low = largeCount + 1;
            }
        }
    }

    /** Returns the sum of the host's shares of the largest capacities. */
    private double computeSize(int host) {
        Instance instance = migrationInstance.getInstance();
        long[] capacities = migrationInstance.getHosts().getCapacities(host);
        return IntStream.range(0, capacities.length)
                .mapToDouble(dimension -> (double) capacities[dimension] / instance.getCapacity(dimension))
                .sum();
    }
}
