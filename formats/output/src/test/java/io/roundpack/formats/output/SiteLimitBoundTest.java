package io.roundpack.formats.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.roundpack.formats.output.SiteLimitBound.Cluster;
import io.roundpack.formats.output.SiteLimitBound.Row;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SiteLimitBoundTest {
    private static final int MAX_HOST_COUNT = 8;

    @Test
    void equalsTheFewestHostsOfAllCombinationsThatTheRowsAllow() {
        Random random = new Random(1);
        int raisedCount = 0;
        for (int index = 0; index < 500; index++) {
            List<Cluster> clusters =
                    Stream.generate(() -> generateCluster(random)).limit(3).toList();
            int maxMoves = random.nextInt(30);
            int expectedBound = Lists.cartesianProduct(clusters.stream()
                            .map(cluster -> IntStream.rangeClosed(cluster.hostBound(), MAX_HOST_COUNT)
                                    .mapToObj(hostCount -> findStrongestRow(cluster, hostCount))
                                    .toList())
                            .toList())
                    .stream()
                    .filter(rows -> rows.stream().mapToInt(Row::moveBound).sum() <= maxMoves)
                    .mapToInt(rows -> rows.stream().mapToInt(Row::hostCount).sum())
                    .min()
                    .orElseThrow();

            assertThat(SiteLimitBound.computeBound(clusters, maxMoves))
                    .as("%s within %d", clusters, maxMoves)
                    .isEqualTo(expectedBound);
            raisedCount += expectedBound
                            > clusters.stream().mapToInt(Cluster::hostBound).sum()
                    ? 1
                    : 0;
        }
        assertThat(raisedCount).isGreaterThan(100);
    }

    private static Cluster generateCluster(Random random) {
        return new Cluster(
                MAX_HOST_COUNT,
                random.nextInt(1, 5),
                IntStream.range(1, MAX_HOST_COUNT)
                        .filter(hostCount -> random.nextBoolean())
                        .mapToObj(hostCount -> new Row(hostCount, 3 * (MAX_HOST_COUNT - hostCount) - random.nextInt(4)))
                        .toList());
    }

    private static Row findStrongestRow(Cluster cluster, int hostCount) {
        return new Row(
                hostCount,
                cluster.rows().stream()
                        .filter(row -> row.hostCount() >= hostCount)
                        .mapToInt(Row::moveBound)
                        .reduce(0, Math::max));
    }

    @Test
    void ignoresRowsWithACostAndNeedsTheBoundOfEveryCluster() {
        JsonFields hostResult = createResult(Map.of("hosts", 2, "migrations_lower_bound", 4));
        JsonFields costResult = createResult(Map.of("hosts", 2, "cost", 70, "migrations_lower_bound", 4));

        assertThat(SiteLimitBound.findBound(Collections.nCopies(2, hostResult))).hasValue(5);
        assertThat(SiteLimitBound.findBound(List.of(hostResult, costResult))).hasValue(4);
        assertThat(SiteLimitBound.findBound(List.of(hostResult, new JsonFields(Map.of("max_moves", 5)))))
                .isEmpty();
    }

    private static JsonFields createResult(Map<String, Integer> row) {
        return new JsonFields(
                Map.of("hosts", 3, "max_moves", 5, SiteLimitBound.FIELD_NAME, 2, "trade_offs", List.of(row)));
    }
}
