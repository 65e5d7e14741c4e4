package io.roundpack.packing.pool;

import com.google.common.primitives.Ints;
import io.roundpack.records.packing.RankOneCutRecord;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds rank-1 cuts that a fractional partition violates. With the numerator sums taken modulo the denominator, a cut is
 * violated if the residues of the patterns, weighted by their values, add up to less than the residue of all VMs. A tabu
 * search from every other type minimizes that sum, changing one numerator per move.
 */
final class RankOneSeparator {
    private static final double SIZE_PENALTY = 0.002;
    private static final int MOVE_COUNT = 30;
    /** Searches from neighboring types mostly find the same cuts. */
    private static final int START_STRIDE = 2;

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

    /** For each type, its copies in patterns of non-zero residue. Only a move on such a type can lower the sum. */
    private final int[] residualCounts;
    /** The types whose residual count has been positive in this search, and whether each type is among them. */
    private final int[] neighbors;

    private final boolean[] isNeighbor;
    private int neighborCount;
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
        residualCounts = new int[numerators.length];
        neighbors = new int[numerators.length];
        isNeighbor = new boolean[numerators.length];
        residues = new int[patterns.length];
        changes = new double[numerators.length * denominator];
        indexesByType = new int[numerators.length][0];
        for (int index = 0; index < patterns.length; index++) {
            for (int entry = pool.starts[patterns[index]]; entry < pool.starts[patterns[index] + 1]; entry++) {
                indexesByType[pool.types[entry]] = Ints.concat(indexesByType[pool.types[entry]], new int[] {index});
                for (int step = 1; step < denominator; step++) {
                    changes[pool.types[entry] * denominator + step] += step * values[index];
                }
            }
        }
    }

    /** Returns at most {@code maxCount} cuts that {@code solution} violates, the most violated first. */
    static List<RankOneCutRecord> findCuts(
            PatternPool pool, PoolLp.Solution solution, int maxCount, int maxDenominator, WorkBudget budget) {
        Map<RankOneCutRecord, Double> scores = new LinkedHashMap<>();
        for (int denominator = 2; denominator <= maxDenominator; denominator++) {
            RankOneSeparator separator =
                    new RankOneSeparator(pool, solution.patterns(), solution.values(), denominator);
            // The offset gives the next separation other starts.
            for (int type = solution.patterns().length % START_STRIDE;
                    type < pool.counts.length;
                    type += START_STRIDE) {
                if (separator.indexesByType[type].length > 1) {
                    separator.searchFrom(type, 1 + type / START_STRIDE % (denominator - 1), scores);
                }
            }
            budget.charge(separator.work);
        }
        return scores.entrySet().stream()
                .sorted(Map.Entry.<RankOneCutRecord, Double>comparingByValue().reversed())
                .limit(maxCount)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void searchFrom(int firstType, int firstStep, Map<RankOneCutRecord, Double> scores) {
        RankOneCutRecord best = null;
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
                best = PoolPrices.createCut(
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
        while (neighborCount > 0) {
            isNeighbor[neighbors[--neighborCount]] = false;
        }
    }

    /** Returns the best index of {@link #changes} among the types that share a pattern of non-zero residue, or -1. */
    private int selectMove() {
        int best = -1;
        double bestChange = Double.MAX_VALUE;
        for (int index = 0; index < neighborCount; index++) {
            int type = neighbors[index];
            for (int move = type * denominator + 1; move < (type + 1) * denominator; move++) {
                if (changes[move] < bestChange && residualCounts[type] > 0 && tabuEnds[type] <= moveNumber) {
                    best = move;
                    bestChange = changes[move];
                }
            }
        }
        work += (long) neighborCount * (denominator + 1);
        return best;
    }

    private void raiseNumerator(int type, int increase) {
        memberCount -= Integer.signum(numerators[type]);
        numerators[type] = reduceSum(numerators[type] + increase);
        memberCount += Integer.signum(numerators[type]);
        totalResidue = (totalResidue + increase * pool.counts[type]) % denominator;
        for (int index : indexesByType[type]) {
            int before = residues[index];
            int after = reduceSum(before + increase);
            residues[index] = after;
            residueSum += values[index] * (after - before);
            // These steps wrap for the greater of the two residues alone.
            int firstStep = denominator - Math.max(before, after);
            int endStep = denominator - Math.min(before, after);
            double change = Integer.signum(before - after) * denominator * values[index];
            for (int entry = pool.starts[patterns[index]]; entry < pool.starts[patterns[index] + 1]; entry++) {
                int member = pool.types[entry];
                for (int step = firstStep; step < endStep; step++) {
                    changes[member * denominator + step] += change;
                }
                residualCounts[member] += Integer.signum(after) - Integer.signum(before);
                if (!isNeighbor[member]) {
                    isNeighbor[member] = true;
                    neighbors[neighborCount++] = member;
                }
            }
            work += 45;
        }
    }

    /** Returns {@code sum} modulo the denominator, for a sum of two residues. */
    private int reduceSum(int sum) {
        return sum < denominator ? sum : sum - denominator;
    }
}
