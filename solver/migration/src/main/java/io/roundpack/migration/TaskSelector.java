package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.MoveBound;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.PlanRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the tasks of one round of the migration phase.
 *
 * @param minHostCount the hosts of the incumbent
 * @param round from 1
 */
record TaskSelector(Fleet fleet, MoveBound bound, PlanSet plans, int minHostCount, int round, int taskCount) {
    /** The trade-off table goes up to this many hosts above the minimum. */
    private static final int TRADE_OFF_RANGE = 8;
    /** A smaller part of the fleet leaves an item too few others to exchange with. */
    private static final int MIN_ITEMS_PER_PART = 800;

    /** Returns no task if the plan to deliver is proven optimal. */
    List<MigrationTask> selectTasks() {
        if (plans.plans().isEmpty()) {
            return selectFirstTasks();
        }
        PlanRecord selected = plans.selectPlan();
        if (!plans.isWithinLimit(selected) || selected.getHostCount() > minHostCount) {
            List<MigrationTask> tasks = selectLimitTasks(selected);
            if (!tasks.isEmpty()) {
                return tasks;
            }
        }
        int hostCount = selected.getHostCount();
        if (selected.getMovesCount() <= bound.computeBound(hostCount) && selected.getTemporaryHostCount() == 0) {
            return List.of();
        }
        List<MigrationTask> tasks = createImprovements(hostCount, (taskCount + 1) / 2);
        // Where repairs fail, the trade-off table gets its rows by giving the best plan further hosts.
        for (int step = TRADE_OFF_RANGE; step > 1 && tasks.size() < taskCount; step /= 2) {
            int relaxedHostCount = Math.min(fleet.getItemCount(), hostCount + step);
            if (plans.findPlan(relaxedHostCount).orElseThrow().getHostCount() == hostCount) {
                tasks.addAll(createImprovements(relaxedHostCount, 1));
            }
        }
        return fillRound(tasks, hostCount);
    }

    /** Tries the host counts 1, 2, 4 and so on above the minimum with a quarter of the tasks. As many start from the incumbent. */
    private List<MigrationTask> selectFirstTasks() {
        int range = fleet.getRecord().hasMaxMoves() ? computeMaxUsefulHostCount() - minHostCount : TRADE_OFF_RANGE;
        int[] hostCounts = IntStream.iterate(1, step -> step < 2 * range, step -> 2 * step)
                .map(step -> Math.min(fleet.getItemCount(), minHostCount + step))
                .filter(hostCount -> hostCount > minHostCount)
                .distinct()
                .toArray();
        List<MigrationTask> tasks = createImprovements(minHostCount, Math.max(1, taskCount / 4));
        int tradeOffTaskCount = Math.min(hostCounts.length, Math.max(1, taskCount / 4));
        for (int task = 0; task < tradeOffTaskCount; task++) {
            tasks.add(createRepair(
                    IntStream.iterate(task, index -> index < hostCounts.length, index -> index + tradeOffTaskCount)
                            .map(index -> hostCounts[index])
                            .toArray()));
        }
        return fillRound(tasks, minHostCount);
    }

    /** Divides the host counts between the most that have exceeded the limit on moves and the fewest that have met it. */
    private List<MigrationTask> selectLimitTasks(PlanRecord selected) {
        int high = plans.isWithinLimit(selected) ? selected.getHostCount() - 1 : computeMaxUsefulHostCount();
        int low = plans.findPlan(high).orElseThrow().getHostCount();
        while (low <= high && bound.computeBound(low) > plans.maxMoves()) {
            low++;
        }
        List<MigrationTask> tasks = new ArrayList<>();
        // Each host count gets a repair and an improvement. Rounds alternate, so that few tasks try more counts.
        int levelCount = (taskCount + 1) / 2;
        for (int task = 0; task < taskCount && low <= high; task++) {
            int hostCount = high - (int) ((high - low + 1L) * (task / 2 * 2 + round % 2) / (2 * levelCount));
            tasks.add(
                    task % 2 == 0
                            ? createRepair(hostCount)
                            : createImprovements(hostCount, 1).get(0));
        }
        return tasks;
    }

    /** Returns a host count with which each item that must move, or is new, can have a host to itself. */
    private int computeMaxUsefulHostCount() {
        long usedHostCount =
                fleet.getVms().stream().mapToInt(vm -> vm.host).distinct().count();
        long newItemCount = IntStream.range(0, fleet.getItemCount())
                .filter(item -> fleet.getMoveCost(item) == 0)
                .count();
        long hostCount = usedHostCount + newItemCount + 2L * bound.computeBound(Integer.MAX_VALUE);
        return (int) Math.max(minHostCount, Math.min(fleet.getItemCount(), hostCount));
    }

    /** The tasks divide a large fleet among themselves. Otherwise each of them tries the whole. */
    private List<MigrationTask> createImprovements(int hostCount, int count) {
        int partCount = Ints.constrainToRange(fleet.getItemCount() / MIN_ITEMS_PER_PART, 1, count);
        List<MigrationTask> tasks = new ArrayList<>();
        for (int index = 0; index < (partCount > 1 ? partCount : count); index++) {
            tasks.add(MigrationTask.newBuilder()
                    .setImprovedHostCount(hostCount)
                    .setPartCount(partCount)
                    .setPartIndex(index % partCount)
                    .setPartitionSeed(round)
                    .build());
        }
        return tasks;
    }

    private List<MigrationTask> fillRound(List<MigrationTask> tasks, int hostCount) {
        while (tasks.size() < taskCount) {
            tasks.add(createRepair(hostCount));
        }
        return tasks;
    }

    private static MigrationTask createRepair(int... hostCounts) {
        return MigrationTask.newBuilder()
                .addAllRepairedHostCounts(Ints.asList(hostCounts))
                .build();
    }
}
