package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.Heuristic.Method;
import java.util.List;

/** Shares of slots for the heuristics that improve the incumbent or the root LP. */
record SlotMix(List<Share> shares) {
    /** Before the root LP is usable. */
    static final SlotMix ROOT_LP =
            new SlotMix(List.of(new Share(Method.ROOT_LP, 0.7), new Share(Method.LOCAL_SEARCH, 0.3)));

    private static final SlotMix SMALL_PATTERNS = new SlotMix(List.of(
            new Share(Method.BACKTRACKING_DIVE, 0.5),
            new Share(Method.ROOT_LP, 0.07),
            new Share(Method.LOCAL_SEARCH, 0.03),
            new Share(Method.STAGED_DIVE, 0.4)));

    private static final SlotMix MEDIUM_PATTERNS = new SlotMix(List.of(
            new Share(Method.BACKTRACKING_DIVE, 0.15),
            new Share(Method.ROOT_LP, 0.1),
            new Share(Method.LOCAL_SEARCH, 0.1),
            new Share(Method.STAGED_DIVE, 0.65)));

    private static final SlotMix LARGE_PATTERNS = new SlotMix(List.of(
            new Share(Method.BACKTRACKING_DIVE, 0.15),
            new Share(Method.ROOT_LP, 0.15),
            new Share(Method.LOCAL_SEARCH, 0.5),
            new Share(Method.STAGED_DIVE, 0.2)));

    private static final double GOLDEN_RATIO = 0.6180339887498949;

    record Share(Method method, double fraction) {}

    /** Returns the mix for {@code patternSize} VMs per host. LP dives suit the smallest patterns, then beam dives. */
    static SlotMix forPatternSize(double patternSize) {
        if (patternSize < 3) {
            return SMALL_PATTERNS;
        }
        return patternSize < 7.5 ? MEDIUM_PATTERNS : LARGE_PATTERNS;
    }

    /** Returns a value in [0, 1) that is 0 in round 0 and evenly spread over the rounds. */
    static double computePhase(int round) {
        return (round * GOLDEN_RATIO) % 1;
    }

    /** Rounds {@code share} of {@code slotCount} up or down, so that even one slot is shared fairly over the rounds. */
    static int countSlots(double share, int slotCount, int round) {
        return (int) (share * slotCount + computePhase(round));
    }

    Method selectMethod(int slot, int slotCount, int round) {
        double position = (slot + computePhase(round)) / slotCount;
        for (Share share : shares) {
            position -= share.fraction();
            if (position < 0) {
                return share.method();
            }
        }
        return shares.get(shares.size() - 1).method();
    }
}
