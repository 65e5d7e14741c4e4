package io.roundpack.migration.order;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** The placements on the way to a final one: after the repair of the current placement, and after each further host is empty. */
public final class PartialPlacements {
    private final MigrationInstance migrationInstance;
    private final int[] finalHosts;
    private final MovePriorities priorities;

    public PartialPlacements(
            MigrationInstance migrationInstance, int[] finalHosts, SeededRandom random, WorkBudget budget) {
        this.migrationInstance = migrationInstance;
        this.finalHosts = finalHosts.clone();
        priorities = new MovePriorities(
                migrationInstance,
                finalHosts,
                new MoveSequencer(migrationInstance, finalHosts, random).findSequence(budget),
                MovePriorities.Goal.EARLY_EMPTY_HOSTS,
                budget);
    }

    public int getCount() {
        return priorities.getMilestones().size();
    }

    /** Returns the host of each item at a milestone. New items are on their final hosts. The caller must check that it is feasible. */
    public int[] createPlacement(int milestoneIndex) {
        int[] hostByItem = finalHosts.clone();
        migrationInstance.getVms().forEach(vm -> hostByItem[vm.item] = vm.host);
        for (Transfer transfer :
                priorities.getSequence().subList(0, priorities.getMilestones().get(milestoneIndex))) {
            transfer.vms().forEach(vm -> hostByItem[vm.item] = transfer.targetHost());
        }
        return hostByItem;
    }
}
