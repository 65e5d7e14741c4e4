package io.roundpack.packing.pool;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds rank-1 cuts that a fractional partition violates. With the numerator sums taken modulo the denominator, a cut is
 * violated if the residues of the patterns, weighted by their values, add up to less than the residue of all VMs. A tabu
 * search from each type minimizes that sum, changing one numerator per move.
 */
final class RankOneSeparator {
    private static final double SIZE_PENALTY = 0.002;
    private static final int MOVE_COUNT = 30;
    private static final int TABU_TENURE = 5;
    private static final double MIN_VIOLATION = 0.03;

    private final PatternPool pool;
    private final int[] patterns;
    private final double[] values;
    /** The indexes in {@link #patterns} of each type, once per copy. */
    private final int[][] indexesByType;

    private final int denominator;
    private final int[] numerators;
    private final int[] residues;
    /** At {@code type * denominator + step}, the change of {@link #residueSum} if the numerator rises by step. */
    private final double[] changes;

    private final int[] tabuEnds;
    private final int[] touchedTypes = new int[MOVE_COUNT];
    private int touchedCount;
    private double residueSum;
    private int totalResidue;
    private int memberCount;
    private int moveNumber;
    private long work;

    private RankOneSeparator(PatternPool pool, int[] patterns, double[] values, int denominator) {
        this.pool = pool;
        this.patterns = patterns;
        this.values = values;
        this.denominator = denominator;
        numerators = new int[pool.counts.length];
        tabuEnds = new int[numerators.length];
        residues = new int[patterns.length];
        changes = new double[numerators.length * denominator];
        indexesByType = new int[numerators.length][0];
        for (int index = 0; index < patterns.length; index++) {
            for (int entry = pool.starts[patterns[index]]; entry < pool.starts[patterns[index] + 1]; entry++) {
                int[] indexes = indexesByType[pool.types[entry]];
                indexes = Arrays.copyOf(indexes, indexes.length + 1);
                indexes[indexes.length - 1] = index;
                indexesByType[pool.types[entry]] = indexes;
                for (int step = 1; step < denominator; step++) {
                    changes[pool.types[entry] * denominator + step] += step * values[index];
                }
            }
        }
    }

    /** Returns at most {@code maxCount} cuts that {@code solution} violates, the most violated first. */
    static List<RankOneCut> findCuts(
            PatternPool pool, PoolLp.Solution solution, int maxCount, int maxDenominator, WorkBudget budget) {
        Map<RankOneCut, Double> scores = new LinkedHashMap<>();
        for (int denominator = 2; denominator <= maxDenominator; denominator++) {
            RankOneSeparator separator =
                    new RankOneSeparator(pool, solution.patterns(), solution.values(), denominator);
            for (int type = 0; type < pool.counts.length; type++) {
                for (int step = 1; step < denominator && separator.indexesByType[type].length > 1; step++) {
                    separator.searchFrom(type, step, scores);
                }
            }
            budget.charge(separator.work);
        }
        return scores.entrySet().stream()
                .sorted(Map.Entry.<RankOneCut, Double>comparingByValue().reversed())
                .limit(maxCount)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void searchFrom(int firstType, int firstStep, Map<RankOneCut, Double> scores) {
        RankOneCut best = null;
        double bestScore = MIN_VIOLATION;
        int move = firstType * denominator + firstStep;
        for (int count = 0; count < MOVE_COUNT && move >= 0; count++) {
            int type = move / denominator;
            if (tabuEnds[type] == 0) {
                touchedTypes[touchedCount++] = type;
            }
            raiseNumerator(type, move % denominator);
            tabuEnds[type] = ++moveNumber + (count == 0 ? MOVE_COUNT : TABU_TENURE);
            double score = (totalResidue - residueSum) / (denominator - 1) - SIZE_PENALTY * memberCount;
            if (score > bestScore) {
                bestScore = score;
                List<Integer> members = Arrays.stream(touchedTypes, 0, touchedCount)
                        .filter(member -> numerators[member] > 0)
                        .sorted()
                        .boxed()
                        .toList();
                best = new RankOneCut(
                        members,
                        members.stream().map(member -> numerators[member]).toList(),
                        denominator);
            }
            move = selectMove();
        }
        if (best != null) {
            scores.putIfAbsent(best, bestScore);
        }
        while (touchedCount > 0) {
            int type = touchedTypes[--touchedCount];
            raiseNumerator(type, (denominator - numerators[type]) % denominator);
            tabuEnds[type] = 0;
        }
    }

    /** Returns the best index of {@link #changes} among the types that share a pattern of non-zero residue, or -1. */
    private int selectMove() {
        int best = -1;
        for (int member = 0; member < touchedCount; member++) {
            for (int index : indexesByType[touchedTypes[member]]) {
                int end = residues[index] == 0 ? 0 : pool.starts[patterns[index] + 1];
                for (int entry = pool.starts[patterns[index]]; entry < end; entry++) {
                    int type = pool.types[entry];
                    for (int step = 1; step < denominator && tabuEnds[type] <= moveNumber; step++) {
                        int move = type * denominator + step;
                        best = best < 0 || changes[move] < changes[best] ? move : best;
                    }
                    work += 2L * denominator;
                }
                work += 4;
            }
        }
        return best;
    }

    private void raiseNumerator(int type, int increase) {
        memberCount -= Integer.signum(numerators[type]);
        numerators[type] = (numerators[type] + increase) % denominator;
        memberCount += Integer.signum(numerators[type]);
        totalResidue = (totalResidue + increase * pool.counts[type]) % denominator;
        for (int index : indexesByType[type]) {
            int before = residues[index];
            int after = (before + increase) % denominator;
            residues[index] = after;
            residueSum += values[index] * (after - before);
            for (int step = 1; step < denominator; step++) {
                int wraps = (before + step >= denominator ? 1 : 0) - (after + step >= denominator ? 1 : 0);
                for (int entry = pool.starts[patterns[index]]; entry < pool.starts[patterns[index] + 1]; entry++) {
                    changes[pool.types[entry] * denominator + step] += wraps * denominator * values[index];
                }
            }
            work += 20L * denominator;
        }
    }
}
