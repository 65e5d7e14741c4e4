package io.roundpack.migration;

import static io.roundpack.migration.columns.Auction.CostFunction.TEMPORARY_HOST_COST;

import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.order.MoveTimes;
import io.roundpack.migration.proto.GoalRecord;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import java.util.Comparator;

/** The one definition of which plan is better, for one cluster and for the sum over several. See docs/planning.md. */
record PlanGoal(DecodedMigration migration) {

    private static final double WINDOW_AIM_SHARE = 1.25;

    /** A plan takes further existing hosts to be executable, but adds none, and under a price powers none on, for stopped VMs. */
    static final Comparator<Score> BY_OBSTACLES = Comparator.comparingInt(Score::missingCount)
            .thenComparingInt(Score::excessHostCount)
            .thenComparingInt(Score::overfilledCount);

    /**
     * The figures that decide among plans with different host counts.
     *
     * @param excessHostCount the hosts above {@link GoalRecord#getHostLimit}
     * @param excessSeconds the time by which the plans exceed the window
     * @param missingCount the plans that need a missing host
     * @param overfilledCount the other plans with an overfilled host
     */
    record Score(
            long hostCount,
            int excessHostCount,
            int missingCount,
            int overfilledCount,
            int moveCount,
            double cost,
            long excessSeconds) {
        static final Score ZERO = new Score(0, 0, 0, 0, 0, 0, 0);

        Score addScore(Score other) {
            return new Score(
                    hostCount + other.hostCount,
                    excessHostCount + other.excessHostCount,
                    missingCount + other.missingCount,
                    overfilledCount + other.overfilledCount,
                    moveCount + other.moveCount,
                    cost + other.cost,
                    excessSeconds + other.excessSeconds);
        }
    }

    /** Returns what a plan costs without its memory, in moves. It is at least the number of moved VMs. */
    static int computeMoveCost(PlanRecord plan) {
        return plan.getMovesCount()
                + TEMPORARY_HOST_COST * (plan.getTemporaryHostCount() + plan.getOverfilledHostCount());
    }

    MigrationRecord record() {
        return migration.record();
    }

    int getMaxMoves() {
        return record().hasMaxMoves() ? record().getMaxMoves() : Integer.MAX_VALUE;
    }

    /** Returns whether a limit on the number or the duration of the moves may exclude a plan. */
    boolean hasLimit() {
        return record().hasMaxMoves() || record().getSchedule().hasWindowSeconds();
    }

    boolean isWithinLimits(PlanRecord plan) {
        return plan.getMovesCount() <= getMaxMoves() && computeExcessSeconds(plan) == 0;
    }

    /** Returns the moves at which to aim. A window is likely to allow a few more than {@code plan} has, the best within it. */
    int estimateMoveLimit(PlanRecord plan) {
        return record().getSchedule().hasWindowSeconds()
                ? Math.min(getMaxMoves(), (int) (WINDOW_AIM_SHARE * plan.getMovesCount()))
                : getMaxMoves();
    }

    long computeExcessSeconds(PlanRecord plan) {
        return new MoveTimes(migration).computeExcessSeconds(plan);
    }

    /** Returns the scaled memory of all moves, or 0 if memory is not a resource. */
    double sumMemory(PlanRecord plan) {
        double memory = 0;
        if (record().getGoal().hasMemoryDimension()) {
            for (MoveRecord move : plan.getMovesList()) {
                memory += (double) migration
                        .vms()
                        .get(move.getVm())
                        .demands[record().getGoal().getMemoryDimension()];
            }
        }
        return memory;
    }

    /** Returns the cost, in moves, of moves that cost {@code moveCost} and copy the scaled {@code memory}. */
    double computeCost(int moveCost, double memory) {
        return moveCost + record().getGoal().getMemoryCost() * memory;
    }

    double computeCost(PlanRecord plan) {
        return computeCost(computeMoveCost(plan), sumMemory(plan));
    }

    /** Returns the greatest host count at which a plan can be without an obstacle. */
    int getExistingHostLimit() {
        return record().getGoal().hasExistingHostLimit()
                ? record().getGoal().getExistingHostLimit()
                : Integer.MAX_VALUE;
    }

    boolean hasAvoidableObstacle(PlanRecord plan) {
        return plan.getObstacle() != Obstacle.NO_OBSTACLE && plan.getHostCount() <= getExistingHostLimit();
    }

    /** Returns whether a site may have to select a plan for its few moves, although another ranks above it here. */
    boolean needsAlternatives() {
        return record().hasMaxMoves() && record().getGoal().getSharesLimits();
    }

    /** Returns whether a plan with these counts, without an obstacle and within the window, would be delivered instead of {@code plan}. */
    boolean isBetterThan(int hostCount, int moveCount, PlanRecord plan) {
        Score score = computeScore(
                        PlanRecord.newBuilder().setHostCount(hostCount).build())
                .addScore(new Score(0, 0, 0, 0, moveCount, moveCount, 0));
        return orderScores(Integer.MAX_VALUE).compare(score, computeScore(plan)) < 0;
    }

    /** Returns whether an order of the moves to a placement could beat {@code plan}, which has no more hosts. */
    boolean canImprove(PlanRecord plan, int movedVmCount, double memory) {
        if (hasAvoidableObstacle(plan)
                || computeExcessSeconds(plan) > 0
                || (movedVmCount < plan.getMovesCount()
                        && (plan.getMovesCount() > getMaxMoves() || needsAlternatives()))) {
            return true;
        }
        double cost = computeCost(movedVmCount, memory);
        return cost < computeCost(plan) || (cost == computeCost(plan) && memory < sumMemory(plan));
    }

    /** Orders plans without regard to their hosts, best first. */
    Comparator<PlanRecord> orderByCost() {
        return Comparator.<PlanRecord>comparingInt(plan -> Math.max(0, plan.getMovesCount() - getMaxMoves()))
                .thenComparingLong(this::computeExcessSeconds)
                .thenComparingInt(PlanRecord::getObstacleValue)
                .thenComparingDouble(this::computeCost);
    }

    Score computeScore(PlanRecord plan) {
        return new Score(
                plan.getHostCount() * (1L + record().getGoal().getExtraWeight()),
                Math.max(0, plan.getHostCount() - record().getGoal().getHostLimit()),
                plan.getObstacle() == Obstacle.MISSING_HOST ? 1 : 0,
                plan.getObstacle() == Obstacle.OVERFILLED_HOST ? 1 : 0,
                plan.getMovesCount(),
                computeCost(plan),
                computeExcessSeconds(plan));
    }

    /** Orders the candidates for delivery, best first. {@code maxHostCount} is a further limit on their hosts. */
    Comparator<Score> orderScores(int maxHostCount) {
        GoalRecord goal = record().getGoal();
        return Comparator.<Score>comparingInt(score -> Math.max(0, score.moveCount - getMaxMoves()))
                .thenComparingLong(Score::excessSeconds)
                .thenComparingInt(Score::missingCount)
                .thenComparingLong(score -> Math.max(0, score.hostCount - maxHostCount))
                .thenComparing(BY_OBSTACLES)
                .thenComparingDouble(score ->
                        goal.hasHostPrice() ? score.cost + (double) goal.getHostPrice() * (double) score.hostCount : 0)
                .thenComparingLong(Score::hostCount)
                .thenComparingDouble(Score::cost);
    }
}
