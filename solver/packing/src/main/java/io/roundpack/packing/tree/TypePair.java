package io.roundpack.packing.tree;

import com.google.common.collect.ImmutableList;
import io.roundpack.search.Step;
import java.util.List;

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

    List<Step> extendPath(List<Step> parentPath, int childIndex) {
        return ImmutableList.<Step>builder()
                .addAll(parentPath)
                .add(toStep(childIndex))
                .build();
    }

    Step toStep(int childIndex) {
        return new Step(encodeBranching(), 2, childIndex);
    }
}
