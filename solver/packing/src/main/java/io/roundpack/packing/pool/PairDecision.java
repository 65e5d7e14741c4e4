package io.roundpack.packing.pool;

import io.roundpack.packing.node.Pattern;

/** A step of the packing tree, in terms of two root types that have one copy each. */
public record PairDecision(int firstType, int secondType, boolean isTogether) {
    boolean admitsPattern(PatternPool pool, int pattern) {
        return admitsTypes(pool.containsType(pattern, firstType), pool.containsType(pattern, secondType));
    }

    boolean admitsPattern(Pattern pattern) {
        boolean hasFirst = false;
        boolean hasSecond = false;
        for (int index = 0; index < pattern.size(); index++) {
            hasFirst |= pattern.getType(index) == firstType;
            hasSecond |= pattern.getType(index) == secondType;
        }
        return admitsTypes(hasFirst, hasSecond);
    }

    private boolean admitsTypes(boolean hasFirst, boolean hasSecond) {
        return isTogether ? hasFirst == hasSecond : !(hasFirst && hasSecond);
    }
}
