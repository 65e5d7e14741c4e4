package io.roundpack.packing.count;

import io.roundpack.records.moves.RecordedTree;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Encodes the steps of one count tree. See "Recorded trees" in docs/design/move-bound.md. */
final class StepRecorder {
    /** A multiplier with this many significant bits takes three bytes. */
    static final int MULTIPLIER_BIT_COUNT = 15;

    private static final int SHIFT_BIT_COUNT = 6;

    private final RecordedTree.Builder tree;
    private final BitSet usedBranchings;

    /** @param usedBranchings receives the index of each branching */
    StepRecorder(RecordedTree.Builder tree, BitSet usedBranchings) {
        this.tree = tree;
        this.usedBranchings = usedBranchings;
    }

    /** {@code multipliers} has an entry for each of the first {@code rowCount} of {@code rowIds}. */
    void addMultipliers(long priceMultiplier, int[] rowIds, long[] multipliers, int rowCount) {
        int nonZeroCount = 0;
        for (int row = 0; row < rowCount; row++) {
            nonZeroCount += multipliers[row] != 0 ? 1 : 0;
        }
        tree.addCodes(2L * nonZeroCount + (priceMultiplier == 0 ? 1 : 2));
        if (priceMultiplier != 0) {
            tree.addCodes(encodeMultiplier(priceMultiplier));
        }
        for (int row = 0; row < rowCount; row++) {
            if (multipliers[row] != 0) {
                tree.addCodes(rowIds[row]).addCodes(encodeMultiplier(multipliers[row]));
            }
        }
    }

    private static long encodeMultiplier(long multiplier) {
        int shift = Long.numberOfTrailingZeros(multiplier);
        return (multiplier >> (shift + 1)) << SHIFT_BIT_COUNT | shift;
    }

    /** A node without a {@code branching} is closed. */
    void endStep(@Nullable Branching branching) {
        if (branching == null) {
            tree.addCodes(0);
        } else {
            usedBranchings.set(branching.index());
            tree.addCodes(~branching.index()).addCodes(branching.limit());
        }
    }
}
