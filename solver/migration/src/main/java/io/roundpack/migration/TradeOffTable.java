package io.roundpack.migration;

import com.google.common.math.IntMath;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.GoalRecord;
import io.roundpack.migration.proto.PlanRecord;
import java.math.RoundingMode;
import java.util.stream.IntStream;

/**
 * The host counts for which the phase looks for plans.
 *
 * @param minHostCount the lowest of them
 */
record TradeOffTable(MoveBounds bounds, int minHostCount) {
    /** A table that only informs goes up to this many hosts above the minimum. */
    static final int DEFAULT_RANGE = 8;
    /** The rows of a decisive table are at most this share of their distance from the minimum apart. */
    private static final int STEP_DIVISOR = 4;

    /** Under a price, a row is worth a further round if its bound would allow a plan that is this many moves better. */
    private static final int MIN_GAIN = 10;

    /** Returns the lowest host count of interest, given that of the incumbent. */
    static int selectMinHostCount(GoalRecord goal, int incumbentHostCount) {
        return goal.getFewestMoves() && !goal.getSharesLimits()
                ? Math.max(incumbentHostCount, goal.getHostLimit())
                : incumbentHostCount;
    }

    private GoalRecord getGoal() {
        return bounds.migrationInstance().getRecord().getGoal();
    }

    private int getHostStep() {
        return bounds.migrationInstance().getHosts().getHostStep();
    }

    private boolean hasLimit() {
        return new PlanGoal(bounds.migrationInstance().getMigration()).hasLimit();
    }

    /** Returns whether a price or a site may select any row, so that the table needs them all. */
    boolean isDecisive() {
        GoalRecord goal = getGoal();
        return goal.getSharesLimits()
                ? goal.hasHostPrice() || bounds.migrationInstance().getRecord().hasMaxMoves()
                : goal.hasHostPrice() && !goal.getFewestMoves();
    }

    /** Returns the distances of the first rows from the minimum, in hosts. They also cover the table of any lower minimum. */
    int[] listSteps() {
        if (isDecisive()) {
            int range = IntMath.divide(computeMaxHostCount(), getHostStep(), RoundingMode.CEILING);
            return IntStream.iterate(1, step -> step < 2 * range, step -> step + Math.max(1, step / STEP_DIVISOR))
                    .toArray();
        }
        int range = hasLimit()
                ? IntMath.divide(computeMaxUsefulHostCount() - minHostCount, getHostStep(), RoundingMode.CEILING)
                : DEFAULT_RANGE;
        return IntStream.iterate(1, step -> step < 2 * range, step -> 2 * step).toArray();
    }

    /** Returns the host counts of the rows at {@code steps}. */
    int[] listHostCounts(IntStream steps) {
        int maxHostCount = isDecisive()
                ? computeMaxHostCount()
                : Math.max(minHostCount, bounds.migrationInstance().getHosts().getMaxUsefulCount());
        return steps.map(step -> (int) Math.min(maxHostCount, minHostCount + (long) step * getHostStep()))
                .distinct()
                .toArray();
    }

    /** Returns some host counts below the table, from {@code incumbentHostCount} on, that {@code moveCount} may reach. */
    int[] listLowerHostCounts(int incumbentHostCount, int moveCount) {
        int lowest = IntStream.range(incumbentHostCount, minHostCount)
                .filter(hostCount -> bounds.computeBound(hostCount) <= moveCount)
                .findFirst()
                .orElse(minHostCount);
        return IntStream.iterate(0, step -> lowest + step < minHostCount, step -> step + Math.max(1, step / 2))
                .map(step -> lowest + step)
                .toArray();
    }

    /** Returns the host count one step above {@code hostCount}. With costs a step could skip {@code maxHostCount}, so it ends there. */
    int advanceHostCount(int hostCount, int maxHostCount) {
        return hostCount < maxHostCount ? hostCount + Math.min(getHostStep(), maxHostCount - hostCount) : hostCount + 1;
    }

    private int computeMaxHostCount() {
        return Math.max(
                hasLimit() ? computeMaxUsefulHostCount() : minHostCount,
                getGoal().hasHostPrice() ? getGoal().getHostLimit() : 0);
    }

    /** Returns the host counts of a decisive table at which a much better plan may exist, and would be selected. */
    int[] listOpenHostCounts(PlanSet plans) {
        PlanRecord selected = plans.selectPlan();
        int maxHostCount = isDecisive() ? computeMaxHostCount() : 0;
        return IntStream.iterate(
                        minHostCount,
                        hostCount -> hostCount <= maxHostCount,
                        hostCount -> advanceHostCount(hostCount, maxHostCount))
                .filter(hostCount -> {
                    int bound = bounds.computeBound(hostCount);
                    if (getGoal().getSharesLimits()) {
                        return bound <= plans.goal().getMaxMoves()
                                && MigrationBudget.isLargeGap(
                                        PlanGoal.computeMoveCost(
                                                plans.findPlan(hostCount).orElseThrow()),
                                        bound);
                    }
                    return hostCount != selected.getHostCount() && computeMaxGain(hostCount, plans) >= MIN_GAIN;
                })
                .toArray();
    }

    /** Returns by how many moves, with the price of the hosts, a plan on {@code hostCount} hosts could beat the selected one. */
    long computeMaxGain(int hostCount, PlanSet plans) {
        PlanRecord selected = plans.selectPlan();
        return PlanGoal.computeMoveCost(selected)
                - bounds.computeBound(hostCount)
                - (long) getGoal().getHostPrice() * (hostCount - selected.getHostCount());
    }

    /** Returns a host count with which each item that must move, or is new, can have a host to itself. */
    int computeMaxUsefulHostCount() {
        MigrationInstance migrationInstance = bounds.migrationInstance();
        if (migrationInstance.getInstance().getHostSupply().hasCosts()) {
            return Math.max(minHostCount, migrationInstance.getHosts().getMaxUsefulCount());
        }
        long usedHostCount = migrationInstance
                .getHosts()
                .listActiveHosts(migrationInstance.getVms().stream()
                        .mapToInt(vm -> vm.host)
                        .toArray())
                .length;
        long newItemCount = IntStream.range(0, migrationInstance.getItemCount())
                .filter(item -> migrationInstance.getMoveCost(item) == 0)
                .count();
        long hostCount =
                usedHostCount + newItemCount + 2L * bounds.countingBound().computeBound(Integer.MAX_VALUE);
        return (int)
                Math.max(minHostCount, Math.min(migrationInstance.getHosts().getMaxUsefulCount(), hostCount));
    }
}
