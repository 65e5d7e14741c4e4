package io.roundpack.packing.pool;

import io.roundpack.records.packing.RankOneCutRecord;
import java.util.List;

/**
 * The coefficient of a multiset is floor(sum of its copies' numerators / denominator). The coefficients of a placement's
 * hosts add up to at most that of all VMs.
 *
 * @param types ascending
 */
record RankOneCut(List<Integer> types, List<Integer> numerators, int denominator) {
    static RankOneCut fromRecord(RankOneCutRecord record) {
        return new RankOneCut(
                List.copyOf(record.getTypesList()), List.copyOf(record.getNumeratorsList()), record.getDenominator());
    }

    RankOneCutRecord toRecord() {
        return RankOneCutRecord.newBuilder()
                .addAllTypes(types)
                .addAllNumerators(numerators)
                .setDenominator(denominator)
                .build();
    }

    int computeLimit(int[] counts) {
        int sum = 0;
        for (int index = 0; index < types.size(); index++) {
            sum += numerators.get(index) * counts[types.get(index)];
        }
        return sum / denominator;
    }
}
