package io.roundpack.packing.lp;

import java.util.Arrays;
import java.util.BitSet;

/** Selects the highest of an array of scores. */
public final class TopScores {
    private TopScores() {}

    /** Returns the indices of the {@code count} highest scores. Ties go to the lower index. */
    public static BitSet selectIndexes(double[] scores, int count) {
        BitSet selected = new BitSet(scores.length);
        if (count >= scores.length) {
            selected.set(0, scores.length);
            return selected;
        }
        double[] sortedScores = scores.clone();
        Arrays.sort(sortedScores);
        double cutoff = sortedScores[scores.length - count - 1];
        int tieCount = 0;
        while (tieCount < count && sortedScores[scores.length - count + tieCount] == cutoff) {
            tieCount++;
        }
        for (int index = 0; index < scores.length; index++) {
            if (scores[index] > cutoff || (scores[index] == cutoff && tieCount-- > 0)) {
                selected.set(index);
            }
        }
        return selected;
    }
}
