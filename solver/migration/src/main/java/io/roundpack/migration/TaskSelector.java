package io.roundpack.migration;

import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.MigrationTask.Method;
import io.roundpack.migration.proto.PlanRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the tasks of one round of the migration phase. */
final class TaskSelector {
    /** The trade-off table goes up to this many hosts above the minimum. */
    private static final int TRADE_OFF_RANGE = 8;
    /** A smaller part of the fleet leaves an item too few others to exchange with. */
    private static final int MIN_ITEMS_PER_PART = 800;
    /** The last round that narrows down the host count for a limit on moves. */
    private static final int LAST_LIMIT_ROUND = 6;
    /** The last round that improves the trade-off table. */
    private static final int LAST_TRADE_OFF_ROUND = 3;
    /** A proof is due while the estimate is this share of the gap above the bound. */
    private static final double MIN_UNPROVEN_SHARE = 0.15;
    /** Branching gains a move or two. */
    private static final int MAX_BRANCHING_GAP = 12;

    private static final int MIN_SEARCH_TASK_COUNT = 4;
    /** A plan this many times its estimate is not worth improving: a new dive is likely to beat it. */
    private static final double POOR_PLAN_RATIO = 1.25;

    private static final List<Method> POOR_PLAN_METHODS =
            List.of(Method.DRAFT, Method.DIVE, Method.DRAFT, Method.IMPROVEMENT, Method.DIVE);
    private static final List<Method> GOOD_PLAN_METHODS =
            List.of(Method.DRAFT, Method.NEIGHBORHOOD, Method.IMPROVEMENT, Method.DIVE, Method.NEIGHBORHOOD);

    private final Fleet fleet;
    private final Effort effort;
    private final MigrationState state;
    private final PlanSet plans;
    private final MoveBounds bounds;
    private final int minHostCount;
    private final int round;

    /**
     * @param minHostCount the hosts of the incumbent
     * @param round from 1
     */
    TaskSelector(MigrationState state, MoveBounds bounds, int minHostCount, int round) {
        fleet = bounds.fleet();
        effort = new Effort(fleet);
        plans = new PlanSet(state, fleet.getRecord());
        this.state = state;
        this.bounds = bounds;
        this.minHostCount = minHostCount;
        this.round = round;
    }

    /** Returns {@code taskCount} openings. They divide the trade-off table, and the first one attends to the bound. */
    List<MigrationTask> selectOpenings(int taskCount) {
        int[] steps = listTradeOffSteps();
        return IntStream.range(0, taskCount)
                .mapToObj(task -> createTask(Method.OPENING, selectEvery(steps, task, taskCount)).toBuilder()
                        .setPartIndex(task)
                        .build())
                .toList();
    }

    /** Returns a repair on the incumbent's host count, and on more if the moves are limited. */
    MigrationTask selectFallback() {
        IntStream steps = IntStream.concat(
                IntStream.of(0),
                fleet.getRecord().hasMaxMoves() ? IntStream.of(listTradeOffSteps()) : IntStream.empty());
        return createTask(
                Method.REPAIR, steps.map(step -> addHosts(minHostCount, step)).toArray());
    }

    private int addHosts(int hostCount, int step) {
        return Math.min(fleet.getItemCount(), hostCount + step);
    }

    /** Returns 1, 2, 4 and so on, as far as further hosts are of interest. */
    private int[] listTradeOffSteps() {
        int range = fleet.getRecord().hasMaxMoves() ? computeMaxUsefulHostCount() - minHostCount : TRADE_OFF_RANGE;
        return IntStream.iterate(1, step -> step < 2 * range, step -> 2 * step).toArray();
    }

    /** Returns about {@code taskCount} tasks, or none if further work is unlikely to pay. */
    List<MigrationTask> selectTasks(int taskCount) {
        if (plans.plans().isEmpty()) {
            return effort.usesRelaxation() ? selectOpenings(Effort.OPENING_COUNT) : selectFirstAnnealings(taskCount);
        }
        PlanRecord selected = plans.selectPlan();
        if (round <= LAST_LIMIT_ROUND && (!plans.isWithinLimit(selected) || selected.getHostCount() > minHostCount)) {
            List<MigrationTask> tasks = selectLimitTasks(selected, taskCount);
            if (!tasks.isEmpty()) {
                return tasks;
            }
        }
        int hostCount = selected.getHostCount();
        int bound = bounds.computeBound(hostCount);
        if (round == 2
                && !Effort.needsRounds(
                        computeCost(hostCount), bound, state.getRelaxation().getEstimate())) {
            return List.of();
        }
        if (!hasLargeGap(hostCount) || !Effort.isClosing(state, round) || effort.computeRemainingWork(state) <= 0) {
            return List.of();
        }
        return effort.usesRelaxation()
                ? selectColumnTasks(hostCount, taskCount)
                : selectAnnealings(hostCount, taskCount);
    }

    private int computeCost(int hostCount) {
        return PlanSet.computeCost(plans.findPlan(hostCount).orElseThrow());
    }

    private boolean hasLargeGap(int hostCount) {
        return Effort.isLargeGap(computeCost(hostCount), bounds.computeBound(hostCount));
    }

    private List<MigrationTask> selectColumnTasks(int hostCount, int taskCount) {
        List<MigrationTask> tasks = new ArrayList<>();
        int bound = bounds.computeBound(hostCount);
        int gap = computeCost(hostCount) - bound;
        // The estimate of an opening is too rough to go by.
        if (round == 2 || state.getRelaxation().getEstimate() - bound > Math.max(1, MIN_UNPROVEN_SHARE * gap)) {
            tasks.addAll(createParts(Method.PROOF, hostCount, Effort.countProofParts(state.getProofEffort())));
        } else if (gap <= MAX_BRANCHING_GAP) {
            tasks.add(createTask(Method.BRANCHING, hostCount));
        }
        if (round <= LAST_TRADE_OFF_ROUND) {
            for (int step = 1; step <= TRADE_OFF_RANGE; step *= 2) {
                int relaxedHostCount = addHosts(hostCount, step);
                if (hasLargeGap(relaxedHostCount)) {
                    tasks.add(createTask(Method.TRADE_OFF, relaxedHostCount));
                }
            }
        }
        int searchCount = Math.max(Math.max(MIN_SEARCH_TASK_COUNT, taskCount / 2), taskCount - tasks.size());
        boolean isPoor = round == 2
                || computeCost(hostCount)
                        > POOR_PLAN_RATIO * state.getRelaxation().getEstimate();
        List<Method> methods = isPoor ? POOR_PLAN_METHODS : GOOD_PLAN_METHODS;
        for (int index = 0, draftCount = 0; index < searchCount; index++) {
            Method method = methods.get(index % methods.size());
            if (method == Method.DRAFT && draftCount < state.getDraftsCount()) {
                tasks.add(createTask(method, hostCount).toBuilder()
                        .setPartIndex(draftCount++)
                        .build());
            } else {
                tasks.add(createTask(method == Method.DRAFT ? Method.DIVE : method, hostCount));
            }
        }
        return tasks;
    }

    /** Tries further hosts with a quarter of the tasks. As many start from the incumbent. */
    private List<MigrationTask> selectFirstAnnealings(int taskCount) {
        int[] hostCounts = IntStream.of(listTradeOffSteps())
                .map(step -> addHosts(minHostCount, step))
                .toArray();
        List<MigrationTask> tasks = createImprovements(minHostCount, Math.max(1, taskCount / 4));
        int tradeOffTaskCount = Math.min(hostCounts.length, Math.max(1, taskCount / 4));
        for (int task = 0; task < tradeOffTaskCount; task++) {
            tasks.add(createTask(Method.REPAIR, selectEvery(hostCounts, task, tradeOffTaskCount)));
        }
        return addRepairs(tasks, minHostCount, taskCount);
    }

    private List<MigrationTask> selectAnnealings(int hostCount, int taskCount) {
        if (round > LAST_TRADE_OFF_ROUND) {
            return createImprovements(hostCount, taskCount);
        }
        List<MigrationTask> tasks = createImprovements(hostCount, (taskCount + 1) / 2);
        // Where repairs fail, the trade-off table gets its rows by giving the best plan further hosts.
        for (int step = TRADE_OFF_RANGE; step > 1 && tasks.size() < taskCount - 1; step /= 2) {
            int relaxedHostCount = addHosts(hostCount, step);
            if (plans.findPlan(relaxedHostCount).orElseThrow().getHostCount() == hostCount) {
                tasks.add(createTask(round % 2 == 0 ? Method.REPAIR : Method.IMPROVEMENT, relaxedHostCount));
            }
        }
        return addRepairs(tasks, hostCount, taskCount);
    }

    /** Divides the host counts between the most that have exceeded the limit on moves and the fewest that have met it. */
    private List<MigrationTask> selectLimitTasks(PlanRecord selected, int taskCount) {
        int high = plans.isWithinLimit(selected) ? selected.getHostCount() - 1 : computeMaxUsefulHostCount();
        int low = plans.findPlan(high).orElseThrow().getHostCount();
        while (low <= high && bounds.computeBound(low) > plans.maxMoves()) {
            low++;
        }
        List<MigrationTask> tasks = new ArrayList<>();
        // Each host count gets two methods. Rounds alternate, so that few tasks try more counts.
        int levelCount = (taskCount + 1) / 2;
        Method firstMethod = effort.usesRelaxation() ? Method.TRADE_OFF : Method.REPAIR;
        Method secondMethod = effort.usesRelaxation() ? Method.DIVE : Method.IMPROVEMENT;
        for (int task = 0; task < taskCount && low <= high; task++) {
            int hostCount = high - (int) ((high - low + 1L) * (task / 2 * 2 + round % 2) / (2 * levelCount));
            tasks.add(createTask(task % 2 == 0 ? firstMethod : secondMethod, hostCount));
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
        long hostCount =
                usedHostCount + newItemCount + 2L * bounds.countingBound().computeBound(Integer.MAX_VALUE);
        return (int) Math.max(minHostCount, Math.min(fleet.getItemCount(), hostCount));
    }

    /** The tasks divide the fleet among themselves. Otherwise each of them tries the whole. */
    private List<MigrationTask> createImprovements(int hostCount, int count) {
        int partCount = Ints.constrainToRange(fleet.getItemCount() / MIN_ITEMS_PER_PART, 1, count);
        return new ArrayList<>(createParts(Method.IMPROVEMENT, hostCount, partCount));
    }

    private List<MigrationTask> createParts(Method method, int hostCount, int partCount) {
        return IntStream.range(0, partCount)
                .mapToObj(index -> createTask(method, hostCount).toBuilder()
                        .setPartCount(partCount)
                        .setPartIndex(index)
                        .build())
                .toList();
    }

    private List<MigrationTask> addRepairs(List<MigrationTask> tasks, int hostCount, int taskCount) {
        tasks.addAll(Collections.nCopies(Math.max(0, taskCount - tasks.size()), createTask(Method.REPAIR, hostCount)));
        return tasks;
    }

    private MigrationTask createTask(Method method, int... hostCounts) {
        return MigrationTask.newBuilder()
                .setMethod(method)
                .addAllHostCounts(Ints.asList(hostCounts))
                .setRound(round)
                .build();
    }

    private static int[] selectEvery(int[] values, int firstIndex, int stride) {
        return IntStream.iterate(firstIndex, index -> index < values.length, index -> index + stride)
                .map(index -> values[index])
                .toArray();
    }
}
