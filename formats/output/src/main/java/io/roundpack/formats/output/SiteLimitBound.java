package io.roundpack.formats.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

/** The hosts that every plan of several clusters needs within a limit on their total moves. docs/design/move-bound.md has the argument. */
public final class SiteLimitBound {
    static final String FIELD_NAME = "lower_bound_within_max_moves";

    /** Every placement of a cluster on at most {@code hostCount} hosts moves at least {@code moveBound} VMs. */
    public record Row(int hostCount, int moveBound) {}

    /**
     * What is proven about one cluster.
     *
     * @param hostCount that of its plan, which only limits the search
     * @param hostBound the hosts that it needs even if it has the whole limit
     */
    public record Cluster(int hostCount, int hostBound, List<Row> rows) {}

    private SiteLimitBound() {}

    /** Returns the fewest hosts in all for which the clusters' bounds on moves add up to at most {@code maxMoves}. */
    public static int computeBound(List<Cluster> clusters, int maxMoves) {
        int maxExtraCount = clusters.stream()
                .mapToInt(cluster -> Math.max(0, cluster.hostCount - cluster.hostBound))
                .sum();
        // By the number of hosts that the clusters so far may use above their hostBound.
        long[] minMoveCounts = new long[maxExtraCount];
        for (Cluster cluster : clusters) {
            long[] previous = minMoveCounts.clone();
            Arrays.fill(minMoveCounts, Long.MAX_VALUE);
            List<Row> rows = new ArrayList<>(cluster.rows);
            rows.add(new Row(Integer.MAX_VALUE - 1, 0));
            // The least extra count that no earlier row covers.
            int firstCount = 0;
            for (Row row : rows) {
                int lastCount = row.hostCount - cluster.hostBound;
                for (int count = firstCount; firstCount <= lastCount && count < maxExtraCount; count++) {
                    minMoveCounts[count] = Math.min(minMoveCounts[count], previous[count - firstCount] + row.moveBound);
                }
                firstCount = Math.max(firstCount, lastCount + 1);
            }
        }
        return clusters.stream().mapToInt(Cluster::hostBound).sum()
                + (int) Arrays.stream(minMoveCounts)
                        .takeWhile(moveCount -> moveCount > maxMoves)
                        .count();
    }

    /** Returns the bound for the clusters' {@code results}, if each states one for the same limit. */
    static OptionalInt findBound(List<JsonFields> results) {
        int maxMoves = results.get(0).findCount("max_moves");
        return results.stream()
                        .allMatch(result -> result.hasField(FIELD_NAME) && result.findCount("max_moves") == maxMoves)
                ? OptionalInt.of(computeBound(
                        results.stream().map(SiteLimitBound::parseCluster).toList(), maxMoves))
                : OptionalInt.empty();
    }

    private static Cluster parseCluster(JsonFields result) {
        return new Cluster(
                result.findCount("hosts"),
                result.findCount(FIELD_NAME),
                result.findObjects("trade_offs").stream()
                        // The bound of such a row is for its cost, and not for its hosts.
                        .filter(row -> !row.hasField("cost"))
                        .map(row -> new Row(row.findCount("hosts"), row.findCount("migrations_lower_bound")))
                        .toList());
    }
}
