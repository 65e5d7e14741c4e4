package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.HostSelection;
import io.roundpack.migration.search.PlacementRepair;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/**
 * Appends moves to an executable plan that empty further hosts. VMs can wait on the hosts that the plan has emptied, so a
 * series of extensions reaches host counts whose moves cannot be ordered at once. A VM moves in at most one of them, so it
 * has at most two moves.
 */
record PlanExtension(MigrationInstance migrationInstance, SeededRandom random) {
    /** The rest of a budget is for the order. */
    private static final double SEARCH_SHARE = 0.85;

    private static final long SETUP_WORK_PER_ITEM = 3000;

    /** Returns an extension of {@code plan} to at most {@code hostCount} hosts. Neither has an obstacle. */
    Optional<PlanRecord> extendPlan(PlanRecord plan, int hostCount, WorkBudget budget) {
        MigrationInstance moved = migrationInstance.applyPlan(plan);
        budget.charge(SETUP_WORK_PER_ITEM * migrationInstance.getItemCount());
        int[] hosts = new HostSelection(
                        moved, hostCount, new int[migrationInstance.getHosts().getTypeCount()], random.nextDouble())
                .listHosts();
        return PlacementRepair.repairPlacement(
                        moved, hosts, 0, random, budget.createSlice((long) (SEARCH_SHARE * budget.getRemaining())))
                .filter(migrationInstance::isFeasible)
                .map(placement -> MoveOrder.createPlan(moved, placement, random, budget))
                .filter(extension -> extension.getObstacle() == Obstacle.NO_OBSTACLE)
                .map(extension -> concatenatePlans(plan, extension));
    }

    private PlanRecord concatenatePlans(PlanRecord first, PlanRecord second) {
        int stepCount = first.getMovesList().stream()
                .mapToInt(MoveRecord::getStep)
                .max()
                .orElse(0);
        PlanRecord.Builder plan = second.toBuilder().clearMoves().addAllMoves(first.getMovesList());
        second.getMovesList().forEach(move -> plan.addMoves(move.toBuilder().setStep(stepCount + move.getStep())));
        return plan.setHeadroomMoveCount(first.getHeadroomMoveCount() + second.getHeadroomMoveCount())
                .setTemporaryHostCount(MoveOrder.countTemporaryHosts(migrationInstance.getHosts(), plan))
                .build();
    }
}
