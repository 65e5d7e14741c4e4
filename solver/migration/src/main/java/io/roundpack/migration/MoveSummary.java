package io.roundpack.migration;

import io.roundpack.model.MoveSchedule;
import io.roundpack.model.Plan;
import java.util.List;
import java.util.OptionalInt;

/**
 * What is known about the moves of a delivered plan.
 *
 * @param lowerBound the VMs that every plan with at most its objective moves
 * @param unavoidableMoveCount the VMs that every plan moves, on any number of hosts
 * @param headroomMoveCount the moves that take their target above its usable capacity
 * @param objectiveBound an objective that the moves alone require of every plan within {@link MoveLimits#maxMoves}; absent without that limit, or if no plan meets it
 * @param tradeOffs the best plans found, by ascending objective; the delivered one is among them
 */
public record MoveSummary(
        MoveLimits limits,
        int lowerBound,
        int unavoidableMoveCount,
        int headroomMoveCount,
        OptionalInt objectiveBound,
        List<TradeOff> tradeOffs) {

    /** Creates a summary without an {@code objectiveBound}. */
    public MoveSummary(
            MoveLimits limits,
            int lowerBound,
            int unavoidableMoveCount,
            int headroomMoveCount,
            List<TradeOff> tradeOffs) {
        this(limits, lowerBound, unavoidableMoveCount, headroomMoveCount, OptionalInt.empty(), tradeOffs);
    }

    /** Returns the estimated times and the dependencies of the moves of the delivered {@code plan}. */
    public MoveSchedule getSchedule(Plan plan) {
        return plan.getSchedule(limits.schedule());
    }

    public boolean exceedsWindow(Plan plan) {
        return limits.schedule().window().isPresent()
                && limits.schedule().isWindowExceeded(getSchedule(plan).getDuration());
    }

    /** One plan, and the bound for its {@code objective}, which is that of {@link Plan#getObjective}. */
    public record TradeOff(
            int hostCount, int objective, int moveCount, int lowerBound, int temporaryHostCount, boolean delivered) {
        /** Creates a row for the objective of the fewest hosts. */
        public TradeOff(int hostCount, int moveCount, int lowerBound, int temporaryHostCount, boolean delivered) {
            this(hostCount, hostCount, moveCount, lowerBound, temporaryHostCount, delivered);
        }
    }
}
