package io.roundpack.packing.tree;

import io.roundpack.search.Step;

/** The two types that a node branches on, with {@code first <= second}. */
record TypePair(int first, int second) {
    static final int TOGETHER = 0;
    static final int APART = 1;

    static TypePair decodeBranching(long branching) {
        return new TypePair((int) (branching >>> 32), (int) branching);
    }

    long encodeBranching() {
        return ((long) first << 32) | second;
    }

    Step toStep(int childIndex) {
        return new Step(encodeBranching(), 2, childIndex);
    }
}
