package io.roundpack.migration;

import java.util.List;

/**
 * What is known about the moves of a delivered plan.
 *
 * @param lowerBound the VMs that every plan on at most as many hosts moves
 * @param unavoidableMoveCount the VMs that every plan moves, on any number of hosts
 * @param headroomMoveCount the moves that take their target above its usable capacity
 * @param tradeOffs the best plans found, by ascending host count; the delivered one is among them
 */
public record MoveSummary(
        MoveLimits limits, int lowerBound, int unavoidableMoveCount, int headroomMoveCount, List<TradeOff> tradeOffs) {

    /** One plan, and the bound for its host count. */
    public record TradeOff(int hostCount, int moveCount, int lowerBound, int temporaryHostCount, boolean delivered) {}
}
