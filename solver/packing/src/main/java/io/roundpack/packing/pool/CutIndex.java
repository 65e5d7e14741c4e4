package io.roundpack.packing.pool;

import com.google.common.primitives.Ints;
import io.roundpack.records.packing.RankOneCutRecord;
import java.util.List;
import java.util.function.IntPredicate;

/** Computes the non-zero coefficients of a pattern in a list of cuts. Not thread-safe. */
final class CutIndex {
    private final int[] denominators;
    /** For each type, pairs of a cut and the type's numerator in it. */
    private final int[][] entriesByType;

    private final int[] sums;
    /** The results of {@link #computeCoefficients}. */
    final int[] cuts;

    final int[] coefficients;
    long work;

    /** Indexes the cuts of {@code allCuts} whose index {@code filter} accepts. */
    CutIndex(int typeCount, List<RankOneCutRecord> allCuts, IntPredicate filter) {

        denominators =
                allCuts.stream().mapToInt(RankOneCutRecord::getDenominator).toArray();
        sums = new int[allCuts.size()];
        cuts = new int[allCuts.size() + 1];
        coefficients = new int[allCuts.size()];
        entriesByType = new int[typeCount][0];
        for (int cut = allCuts.size() - 1; cut >= 0; cut--) {
            RankOneCutRecord record = allCuts.get(cut);
            for (int index = 0; index < record.getTypesCount() && filter.test(cut); index++) {
                int type = record.getTypes(index);
                entriesByType[type] = Ints.concat(entriesByType[type], new int[] {cut, record.getNumerators(index)});
            }
        }
    }

    /** Returns the sum of {@code penalties} times the coefficients of the pattern from {@code types[start]} on. */
    long computePenalty(int[] types, int start, int end, long[] penalties) {
        long penalty = 0;
        for (int entry = penalties.length == 0 ? -1 : computeCoefficients(types, start, end) - 1; entry >= 0; entry--) {
            penalty = Math.addExact(penalty, Math.multiplyExact(penalties[cuts[entry]], coefficients[entry]));
        }
        return penalty;
    }

    /** Fills {@link #cuts} and {@link #coefficients} for the pattern from {@code types[start]} on, and returns their length. */
    int computeCoefficients(int[] types, int start, int end) {
        int touchedCount = 0;
        for (int entry = start; entry < end; entry++) {
            int[] entries = entriesByType[types[entry]];
            for (int index = 0; index < entries.length; index += 2) {
                int cut = entries[index];
                int sum = sums[cut];
                sums[cut] = sum + entries[index + 1];
                if (sum < denominators[cut] && sums[cut] >= denominators[cut]) {
                    cuts[touchedCount++] = cut;
                }
            }
            work += 10 + 2L * entries.length;
        }
        for (int index = 0; index < touchedCount; index++) {
            coefficients[index] = sums[cuts[index]] / denominators[cuts[index]];
        }
        for (int entry = start; entry < end; entry++) {
            int[] entries = entriesByType[types[entry]];
            for (int index = 0; index < entries.length; index += 2) {
                sums[entries[index]] = 0;
            }
        }
        return touchedCount;
    }
}
