package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.MoveBound;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.BlockSearch;
import io.roundpack.migration.search.HeadroomBalancer;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.migration.search.PlacementRepair;
import io.roundpack.model.Placement;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/**
 * Runs the tasks of the migration phase.
 *
 * @param incumbent the host of each item in the first phase's placement
 */
record TaskRunner(Fleet fleet, MoveBound bound, PlanSet plans, int[] incumbent, SeededRandom random) {
    private static final double SEARCH_SHARE = 0.85;

    MigrationResult runTask(MigrationTask task, WorkBudget budget) {
        MigrationResult.Builder result = MigrationResult.newBuilder();
        for (int index = 0; index < task.getRepairedHostCountsCount(); index++) {
            int hostCount = task.getRepairedHostCounts(index);
            WorkBudget slice = budget.createSlice(budget.getRemaining() / (task.getRepairedHostCountsCount() - index));
            PlacementRepair.repairPlacement(fleet, hostCount, bound.computeBound(hostCount), random, sliceSearch(slice))
                    .flatMap(hosts -> createPlan(hosts, slice))
                    .ifPresent(result::addPlans);
        }
        if (task.getImprovedHostCount() > 0) {
            improvePlan(task, budget, result);
        }
        return result.build();
    }

    private void improvePlan(MigrationTask task, WorkBudget budget, MigrationResult.Builder result) {
        int[] start = findPlacement(task.getImprovedHostCount());
        int[] hostByItem = start.clone();
        int[] hosts = task.getPartCount() == 1
                ? BlockSearch.selectHosts(fleet, start, task.getImprovedHostCount())
                : BlockSearch.partitionHosts(
                        fleet, start, task.getPartCount(), new SeededRandom(task.getPartitionSeed()))[
                        task.getPartIndex()];
        BlockSearch.improvePlacement(
                fleet, hostByItem, hosts, bound.computeBound(task.getImprovedHostCount()), random, sliceSearch(budget));
        if (task.getPartCount() == 1) {
            int[] rematched = HostMatcher.matchHosts(fleet, hostByItem);
            boolean isBetter = fleet.countMovedVms(rematched) < fleet.countMovedVms(hostByItem);
            result.addPlans(createPlan(isBetter ? rematched : hostByItem, budget)
                    .orElseGet(() -> MoveOrder.createPlan(fleet, start, random, budget)));
            return;
        }
        result.setImprovedHostCount(task.getImprovedHostCount());
        for (int item = 0; item < start.length; item++) {
            if (hostByItem[item] != start[item]) {
                result.addChangedItems(item).addChangedHosts(hostByItem[item]);
            }
        }
    }

    /** Returns the best known placement on at most {@code hostCount} hosts, which the incumbent must not exceed. */
    int[] findPlacement(int hostCount) {
        return plans.findPlan(hostCount)
                .map(plan -> Ints.toArray(plan.getHostsList()))
                .orElseGet(() -> HostMatcher.matchHosts(fleet, incumbent));
    }

    /** Returns nothing if {@code hostByItem} fails the exact check, which takes quantities above 2^53. */
    Optional<PlanRecord> createPlan(int[] hostByItem, WorkBudget budget) {
        int[] balanced = HostMatcher.preferExistingHosts(fleet, hostByItem);
        HeadroomBalancer.balanceHosts(fleet, balanced, random, budget.createSlice(budget.getRemaining() / 4));
        return new Placement(balanced).findViolation(fleet.getInstance()).isPresent()
                ? Optional.empty()
                : Optional.of(MoveOrder.createPlan(fleet, balanced, random, budget));
    }

    private static WorkBudget sliceSearch(WorkBudget budget) {
        return budget.createSlice((long) (SEARCH_SHARE * budget.getRemaining()));
    }
}
