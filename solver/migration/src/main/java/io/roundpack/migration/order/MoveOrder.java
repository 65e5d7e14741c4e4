package io.roundpack.migration.order;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.HostTable;
import io.roundpack.migration.fleet.RunningVm;
import io.roundpack.migration.proto.GoalRecord;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.HostSupply;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Orders the moves to a placement, and groups them into steps whose moves may all run at once. */
public final class MoveOrder {
    private final HostLoads loads;
    private final int maxParallelMoves;
    private final int[] hostByVm;
    /** By host, the moves to or from it in the current step. */
    private final int[] moveCounts;

    private MoveOrder(Fleet fleet, int hostLimit) {
        loads = HostLoads.createCurrentLoads(fleet);
        maxParallelMoves = fleet.getRecord().getMaxParallelMoves();
        hostByVm = fleet.getVms().stream().mapToInt(vm -> vm.host).toArray();
        moveCounts = new int[Math.max(hostLimit, fleet.getHosts().getListedCount())];
    }

    /** Returns the plan that leads to the feasible placement {@code hostByItem}, whatever the {@code budget}. */
    public static PlanRecord createPlan(Fleet fleet, int[] hostByItem, SeededRandom random, WorkBudget budget) {
        return createPlan(fleet, hostByItem, new MoveSequencer(fleet, hostByItem, random).findSequence(budget), budget);
    }

    /** Returns the plan of {@code transfers}, which are valid one after the other and lead to {@code hostByItem}. */
    static PlanRecord createPlan(Fleet fleet, int[] hostByItem, List<Transfer> transfers, WorkBudget budget) {
        List<Transfer> remaining = transfers;
        PlanRecord.Builder plan =
                PlanRecord.newBuilder().setHostCount(fleet.getHosts().countHosts(hostByItem));
        Arrays.stream(hostByItem).forEach(plan::addHosts);
        MoveOrder order = new MoveOrder(
                fleet, remaining.stream().mapToInt(Transfer::targetHost).max().orElse(0) + 1);
        for (int step = 1; !remaining.isEmpty(); step++) {
            WorkBudget.checkInterrupt();
            budget.charge(10L * remaining.size());
            remaining = order.addStep(remaining, step, plan);
        }
        budget.charge(order.loads.getWorkUnits() + 1000L * fleet.getVms().size());
        return plan.setObstacle(needsMissingHost(fleet, plan) ? Obstacle.MISSING_HOST : Obstacle.NO_OBSTACLE)
                .setTemporaryHostCount(countTemporaryHosts(fleet.getHosts(), plan))
                .build();
    }

    /** Returns the number of targets of the moves that are neither on before them nor counted after them. */
    public static int countTemporaryHosts(HostTable hosts, PlanRecord.Builder plan) {
        Set<Integer> finalHosts = new HashSet<>(Ints.asList(hosts.listActiveHosts(Ints.toArray(plan.getHostsList()))));
        finalHosts.addAll(plan.getRestartHostsList());
        return (int) plan.getMovesList().stream()
                .map(MoveRecord::getTargetHost)
                .filter(host -> !hosts.isPoweredOn(host) && !finalHosts.contains(host))
                .distinct()
                .count();
    }

    /** A cost does not show how many hosts a plan leaves. */
    private static boolean lacksSpares(Fleet fleet, PlanRecord.Builder plan) {
        int spareCount = fleet.getRecord().getGoal().getSpareHostCount();
        if (spareCount == 0) {
            return false;
        }
        HostSupply supply = fleet.getInstance().getHostSupply();
        int[] counts = fleet.getHosts()
                .countTypes(Ints.toArray(
                        Lists.newArrayList(Iterables.concat(plan.getHostsList(), plan.getRestartHostsList()))));
        return Arrays.stream(supply.completeCounts(counts)).sum() > supply.getExistingHostCount() - spareCount;
    }

    public static boolean needsMissingHost(Fleet fleet, PlanRecord.Builder plan) {
        GoalRecord goal = fleet.getRecord().getGoal();
        int listedCount = fleet.getHosts().getListedCount();
        return goal.hasExistingHostLimit()
                && (plan.getHostCount() > goal.getExistingHostLimit()
                        || lacksSpares(fleet, plan)
                        || Collections.max(plan.getHostsList()) >= listedCount
                        || plan.getRestartHostsList().stream().anyMatch(host -> host >= listedCount)
                        || plan.getMovesList().stream().anyMatch(move -> move.getTargetHost() >= listedCount));
    }

    /**
     * Adds the transfers that can run now, and returns the others. Arrivals at a host keep their order, so a transfer
     * that runs early only makes room, and the first remaining one is always valid.
     */
    private List<Transfer> addStep(List<Transfer> transfers, int step, PlanRecord.Builder plan) {
        Arrays.fill(moveCounts, 0);
        BitSet blockedHosts = new BitSet();
        BitSet visitedUnits = new BitSet();
        List<Transfer> started = new ArrayList<>();
        List<Transfer> postponed = new ArrayList<>();
        for (Transfer transfer : transfers) {
            int unit = transfer.vms().get(0).unit;
            int target = transfer.targetHost();
            if (started.isEmpty()
                    || (!blockedHosts.get(target)
                            && !visitedUnits.get(unit)
                            && isWithinParallelLimit(transfer)
                            && loads.canReceive(target, transfer.vms(), transfer.usesHeadroom()))) {
                started.add(transfer);
                for (RunningVm vm : transfer.vms()) {
                    if (transfer.usesHeadroom()
                            && loads.hasHeadroom(target)
                            && !loads.canReceive(target, List.of(vm), false)) {
                        plan.setHeadroomMoveCount(plan.getHeadroomMoveCount() + 1);
                    }
                    loads.addVm(vm, target);
                    moveCounts[target]++;
                    moveCounts[hostByVm[vm.index]]++;
                    plan.addMoves(MoveRecord.newBuilder()
                            .setVm(vm.index)
                            .setTargetHost(target)
                            .setStep(step));
                }
            } else {
                postponed.add(transfer);
                blockedHosts.set(target);
            }
            visitedUnits.set(unit);
        }
        for (Transfer transfer : started) {
            for (RunningVm vm : transfer.vms()) {
                loads.removeVm(vm, hostByVm[vm.index]);
                hostByVm[vm.index] = transfer.targetHost();
            }
        }
        return postponed;
    }

    /** An affinity group above the limit has its hosts to itself. */
    private boolean isWithinParallelLimit(Transfer transfer) {
        int maxCount = Math.max(0, maxParallelMoves - transfer.vms().size());
        return moveCounts[transfer.targetHost()] <= maxCount
                && transfer.vms().stream().allMatch(vm -> moveCounts[hostByVm[vm.index]] <= maxCount);
    }
}
