package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.MigrationResult;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.search.BlockSearch;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.migration.search.HostSelection;
import io.roundpack.migration.search.PlacementRepair;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** The steps that anneal a placement. They need no prices, and suit instances of any size. */
record AnnealingSearch(Findings findings) {
    /** The rest of a budget is for the order. */
    private static final double SEARCH_SHARE = 0.85;

    /** Less does not even assign the items of the hosts that a repair empties. */
    private static final long MIN_WORK_PER_ITEM = 2000;

    /** Repairs the current placement on each of the ascending {@code hostCounts}, where a plan can still improve. */
    void repairPlacements(List<Integer> hostCounts, WorkBudget budget) {
        boolean isLarge = new MigrationBudget(findings.migrationInstance).usesShards();
        for (int index = 0; index < hostCounts.size(); index++) {
            // The setup of a large repair exceeds a short budget, and without a search only the last count has a
            // chance.
            if (isLarge
                    && index < hostCounts.size() - 1
                    && budget.getRemaining() < MIN_WORK_PER_ITEM * findings.migrationInstance.getItemCount()) {
                continue;
            }
            int hostCount = hostCounts.get(index);
            WorkBudget slice = budget.createSlice(budget.getRemaining() / (hostCounts.size() - index));
            if (!findings.isOptimal(hostCount)) {
                repairPlacement(findings.migrationInstance, hostCount, findings.computeBound(hostCount), slice);
            }
        }
    }

    /**
     * Repairs the current placement on {@code hostCount} hosts: first on those that are the most expensive to empty, and then,
     * if their types differ from those of the best plan, on hosts with the plan's types.
     *
     * @param migrationInstance that of the findings, with other weights or lower capacities
     * @param moveBound the search ends once it moves at most that many VMs
     */
    void repairPlacement(MigrationInstance migrationInstance, int hostCount, int moveBound, WorkBudget budget) {
        HostSelection selection = findings.selectHosts(migrationInstance, hostCount);
        int[] provenHosts = selection.listHosts();
        if (migrationInstance.getHosts().hasTypes()
                && selection.exchangeTypes(findings.random.nextDouble() * findings.random.nextDouble())) {
            repairOnHosts(
                    migrationInstance, selection.listHosts(), moveBound, budget.createSlice(budget.getRemaining() / 2));
            if (findings.isOptimal(hostCount)) {
                return;
            }
        }
        repairOnHosts(migrationInstance, provenHosts, moveBound, budget);
    }

    private void repairOnHosts(MigrationInstance migrationInstance, int[] hosts, int moveBound, WorkBudget budget) {
        PlacementRepair.repairPlacement(migrationInstance, hosts, moveBound, findings.random, sliceSearch(budget))
                .ifPresent(placement -> findings.offerPlacement(placement, budget));
    }

    /** Finds hosts for the items that an auction has left out, at the cost of some moves. */
    void completeDraft(int[] draft, int hostCount, WorkBudget budget) {
        PlacementRepair.completePlacement(
                        findings.migrationInstance,
                        draft,
                        findings.computeBound(hostCount),
                        findings.random,
                        sliceSearch(budget))
                .ifPresent(hosts -> findings.offerPlacement(hosts, budget));
    }

    /** Improves the best plan on at most {@code hostCount} hosts, or else the incumbent. There is a plan afterwards. */
    void improvePlan(int hostCount, WorkBudget budget) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        int[] hostByItem = findings.findPlacement(hostCount);
        annealHosts(hostByItem, BlockSearch.selectHosts(migrationInstance, hostByItem, hostCount), hostCount, budget);
        int[] rematched = HostMatcher.rematchHosts(migrationInstance, hostByItem);
        boolean isBetter = migrationInstance.countMovedVms(rematched) < migrationInstance.countMovedVms(hostByItem);
        findings.offerPlacement(isBetter ? rematched : hostByItem, budget);
        findings.ensurePlan(hostCount, budget);
    }

    /** Improves one part of the hosts of the best plan, and adds the changes to {@code result}. */
    void improvePart(MigrationTask task, WorkBudget budget, MigrationResult.Builder result) {
        int[] start = findings.findPlacement(task.getHostCounts(0));
        int[] hostByItem = start.clone();
        int[][] parts = BlockSearch.partitionHosts(
                findings.migrationInstance, start, task.getPartCount(), new SeededRandom(task.getRound()));
        annealHosts(hostByItem, parts[task.getPartIndex()], task.getHostCounts(0), budget);
        reportChanges(start, hostByItem, result);
    }

    /** Adds the items whose hosts differ between {@code start} and {@code hostByItem} to {@code result}. */
    static void reportChanges(int[] start, int[] hostByItem, MigrationResult.Builder result) {
        for (int item = 0; item < start.length; item++) {
            if (hostByItem[item] != start[item]) {
                result.addChangedItems(item).addChangedHosts(hostByItem[item]);
            }
        }
    }

    /** Offers the best plan on the host count of the disjoint {@code parts}, at least one, with their changes. */
    void joinChanges(List<MigrationResult> parts, WorkBudget budget) {
        int[] hostByItem = findings.findPlacement(parts.get(0).getTask().getHostCounts(0));
        for (MigrationResult part : parts) {
            for (int index = 0; index < part.getChangedItemsCount(); index++) {
                hostByItem[part.getChangedItems(index)] = part.getChangedHosts(index);
            }
        }
        findings.offerPlacement(hostByItem, budget);
    }

    private void annealHosts(int[] hostByItem, int[] hosts, int hostCount, WorkBudget budget) {
        BlockSearch.improvePlacement(
                findings.migrationInstance,
                hostByItem,
                hosts,
                findings.computeBound(hostCount),
                findings.random,
                sliceSearch(budget));
    }

    private static WorkBudget sliceSearch(WorkBudget budget) {
        return budget.createSlice((long) (SEARCH_SHARE * budget.getRemaining()));
    }
}
