package io.roundpack.packing.pool;

import io.roundpack.packing.hints.PseudoCostRecord;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Predicts how good a pair of types is to branch on, from the strong branching scores of that pair and of other pairs of
 * its types. A score is the logarithm of a gain, corrected for the pair's balance.
 */
public final class PseudoCosts {
    private static final int MAX_PAIR_COUNT = 10_000;
    /** Older scores fade once a pair has this many. */
    private static final double MAX_PAIR_WEIGHT = 4;

    private static final double TYPE_PRIOR_WEIGHT = 3;
    private static final double PAIR_PRIOR_WEIGHT = 0.5;

    private static final class Mean {
        double sum;
        double weight;

        void addScores(double scoreSum, double scoreWeight) {
            sum += scoreSum;
            weight += scoreWeight;
        }

        double computeEstimate(double prior, double priorWeight) {
            return (sum + prior * priorWeight) / (weight + priorWeight);
        }
    }

    private static final Mean NO_SCORES = new Mean();

    private final Map<List<Integer>, Mean> meansByPair = new LinkedHashMap<>();
    private final Map<Integer, Mean> meansByType = new LinkedHashMap<>();
    private final Mean overallMean = new Mean();

    /** Returns the sum of {@code records}, limited to the best pairs. */
    public static PseudoCostRecord combineRecords(List<PseudoCostRecord> records) {
        PseudoCosts combined = new PseudoCosts();
        records.forEach(combined::addRecord);
        return combined.toRecord();
    }

    void addRecord(PseudoCostRecord record) {
        for (int index = 0; index < record.getWeightsCount(); index++) {
            addScores(
                    record.getFirstTypes(index),
                    record.getSecondTypes(index),
                    record.getScoreSums(index),
                    record.getWeights(index));
        }
    }

    void addScores(int firstType, int secondType, double scoreSum, double weight) {
        Mean pair = meansByPair.computeIfAbsent(List.of(firstType, secondType), unused -> new Mean());
        pair.addScores(scoreSum, weight);
        pair.sum *= Math.min(1, MAX_PAIR_WEIGHT / pair.weight);
        pair.weight = Math.min(MAX_PAIR_WEIGHT, pair.weight);
        meansByType.computeIfAbsent(firstType, unused -> new Mean()).addScores(scoreSum, weight);
        meansByType.computeIfAbsent(secondType, unused -> new Mean()).addScores(scoreSum, weight);
        overallMean.addScores(scoreSum, weight);
    }

    double predictScore(int firstType, int secondType) {
        double overall = overallMean.computeEstimate(0, 1e-9);
        double prior = (meansByType.getOrDefault(firstType, NO_SCORES).computeEstimate(overall, TYPE_PRIOR_WEIGHT)
                        + meansByType.getOrDefault(secondType, NO_SCORES).computeEstimate(overall, TYPE_PRIOR_WEIGHT))
                / 2;
        Mean pair = meansByPair.getOrDefault(List.of(firstType, secondType), NO_SCORES);
        return pair.computeEstimate(prior, PAIR_PRIOR_WEIGHT);
    }

    PseudoCostRecord toRecord() {
        PseudoCostRecord.Builder record = PseudoCostRecord.newBuilder();
        meansByPair.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().computeEstimate(0, 0)))
                .limit(MAX_PAIR_COUNT)
                .forEachOrdered(entry -> {
                    Mean mean = entry.getValue();
                    record.addFirstTypes(entry.getKey().get(0))
                            .addSecondTypes(entry.getKey().get(1))
                            .addScoreSums((float) mean.sum)
                            .addWeights((float) mean.weight);
                });
        return record.build();
    }
}
