package io.roundpack.formats.output;

import java.util.Arrays;
import java.util.List;

/**
 * The moves that every plan on at most a fleet's total of hosts needs. Such a plan can save the gap of one cluster and
 * spend those hosts on fewer moves in another, so the clusters' bounds add up only if no cluster has a gap.
 */
final class SiteMoveBound {
    private SiteMoveBound() {}

    /** Returns the least sum of the clusters' bounds over all ways to spend the total gap. */
    static int computeBound(List<JsonFields> results) {
        int totalGap =
                results.stream().mapToInt(result -> getCount(result, "gap")).sum();
        if (results.stream().anyMatch(result -> result.hasField("cost"))) {
            // A gap of costs has too many ways to be spent. Only a cluster that no other leaves a gap keeps its bound.
            return results.stream()
                    .filter(result -> getCount(result, "gap") == totalGap)
                    .mapToInt(result -> getCount(result, "migrations_lower_bound"))
                    .sum();
        }
        // By the number of further hosts that the clusters so far may use.
        int[] minSums = new int[totalGap + 1];
        for (JsonFields result : results) {
            int[] previous = minSums.clone();
            int ownBound = getCount(result, "migrations_lower_bound");
            Arrays.setAll(minSums, hostCount -> previous[hostCount] + ownBound);
            // A row's bound holds for any fewer hosts too. One host above it, the next row's applies, or none.
            int extraCount = 1;
            for (JsonFields row : result.getObjects("trade_offs")) {
                int rowExtraCount = getCount(row, "hosts") - getCount(result, "hosts");
                if (rowExtraCount >= extraCount) {
                    lowerSums(
                            minSums,
                            previous,
                            extraCount,
                            getCount(row, "migrations_lower_bound"),
                            getCount(result, "gap"));
                    extraCount = rowExtraCount + 1;
                }
            }
            lowerSums(minSums, previous, extraCount, 0, getCount(result, "gap"));
        }
        return minSums[totalGap];
    }

    /** Considers a cluster that has {@code bound} with {@code extraCount} further hosts. Its own gap cannot supply them. */
    private static void lowerSums(int[] minSums, int[] previous, int extraCount, int bound, int ownGap) {
        if (extraCount + ownGap < minSums.length) {
            for (int hostCount = extraCount; hostCount < minSums.length; hostCount++) {
                minSums[hostCount] = Math.min(minSums[hostCount], previous[hostCount - extraCount] + bound);
            }
        }
    }

    private static int getCount(JsonFields fields, String name) {
        return fields.getNumber(name).intValueExact();
    }
}
