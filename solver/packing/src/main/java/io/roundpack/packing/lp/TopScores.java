package io.roundpack.packing.lp;

import java.util.BitSet;

/** Selects the highest of an array of scores. */
final class TopScores {
    private TopScores() {}

    /** Returns the indices of the {@code count} highest scores. Ties go to the lower index. */
    static BitSet selectIndexes(double[] scores, int count) {
        BitSet selected = new BitSet(scores.length);
        if (count >= scores.length) {
            selected.set(0, scores.length);
            return selected;
        }
        double cutoff = selectValue(scores.clone(), scores.length - count - 1);
        int tieCount = count;
        for (double score : scores) {
            tieCount -= score > cutoff ? 1 : 0;
        }
        for (int index = 0; index < scores.length; index++) {
            if (scores[index] > cutoff || (scores[index] == cutoff && tieCount-- > 0)) {
                selected.set(index);
            }
        }
        return selected;
    }

    /** Returns the element that sorting would move to {@code rank}, by quickselect. It permutes {@code values}. */
    private static double selectValue(double[] values, int rank) {
        int start = 0;
        int last = values.length - 1;
        while (start < last) {
            double pivot = values[rank];
            int left = start;
            int right = last;
            while (left <= right) {
                while (values[left] < pivot) {
                    left++;
                }
                while (values[right] > pivot) {
                    right--;
                }
                if (left <= right) {
                    double value = values[left];
                    values[left++] = values[right];
                    values[right--] = value;
                }
            }
            start = right < rank ? left : start;
            last = rank < left ? right : last;
        }
        return values[rank];
    }
}
