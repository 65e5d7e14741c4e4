package io.roundpack.packing.pool;

import io.roundpack.records.packing.RankOneCutRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A basis of a pool's LP, whose rows are the types and then the cuts of {@code prices}.
 *
 * @param prices about the duals of the basis
 * @param variables by position: a pattern, or -1 - row for the unit column of a row
 * @param weights by position: the steepest-edge weights
 */
@SuppressWarnings("ArrayRecordComponent")
record Basis(PoolPrices prices, int[] variables, double[] weights) {
    /** Returns the basis of all unit columns whose duals are {@code typePrices}. */
    static Basis createInitial(long[] typePrices) {
        return new Basis(
                new PoolPrices(typePrices, List.of(), new long[0]),
                IntStream.range(0, typePrices.length).map(row -> -1 - row).toArray(),
                IntStream.range(0, typePrices.length).mapToDouble(row -> 1).toArray());
    }

    /** Returns the basis without the cuts whose slack is basic, and with the slacks of {@code newCuts}. */
    Basis replaceSlackCuts(List<RankOneCutRecord> newCuts) {
        int typeCount = prices.prices().length;
        BitSet slackCuts = new BitSet();
        Arrays.stream(variables)
                .filter(variable -> variable < -typeCount)
                .forEach(variable -> slackCuts.set(-1 - typeCount - variable));
        List<RankOneCutRecord> cuts = new ArrayList<>();
        long[] penalties = new long[prices.cuts().size() - slackCuts.cardinality() + newCuts.size()];
        for (int cut = slackCuts.nextClearBit(0); cut < prices.cuts().size(); cut = slackCuts.nextClearBit(cut + 1)) {
            penalties[cuts.size()] = prices.penalties()[cut];
            cuts.add(prices.cuts().get(cut));
        }
        cuts.addAll(newCuts);
        int[] keptVariables = new int[typeCount + cuts.size()];
        double[] keptWeights = new double[keptVariables.length];
        int count = 0;
        double weightSum = 0;
        for (int position = 0; position < variables.length; position++) {
            if (variables[position] >= -typeCount) {
                keptVariables[count] = variables[position];
                keptWeights[count++] = weights[position];
                weightSum += weights[position];
            }
        }
        for (int row = count; row < keptVariables.length; row++) {
            keptVariables[row] = -1 - row;
            keptWeights[row] = weightSum / count;
        }
        return new Basis(new PoolPrices(prices.prices(), cuts, penalties), keptVariables, keptWeights);
    }
}
