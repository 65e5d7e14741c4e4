package io.roundpack.packing.pool;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.Pattern;

/** A step of the packing tree, in terms of two root types that have one copy each. */
public record PairDecision(int firstType, int secondType, boolean isTogether) {
    boolean admitsPattern(PatternPool pool, int pattern) {
        return admitsTypes(pool.containsType(pattern, firstType), pool.containsType(pattern, secondType));
    }

    boolean admitsPattern(Pattern pattern) {
        int[] types = pattern.toArray();
        return admitsTypes(Ints.contains(types, firstType), Ints.contains(types, secondType));
    }

    private boolean admitsTypes(boolean hasFirst, boolean hasSecond) {
        return isTogether ? hasFirst == hasSecond : !(hasFirst && hasSecond);
    }
}
