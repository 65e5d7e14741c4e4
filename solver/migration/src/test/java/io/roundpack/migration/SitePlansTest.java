package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import io.roundpack.migration.PlanGoal.Score;
import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.proto.MigrationRecord;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SitePlansTest {
    private static List<Score> createFront(Random random) {
        List<Score> front = new ArrayList<>();
        int hostLimit = 1 + random.nextInt(6);
        for (int hostCount = 1 + random.nextInt(2), moveCount = random.nextInt(30);
                moveCount >= 0;
                hostCount += 1 + random.nextInt(2), moveCount -= 1 + random.nextInt(12)) {
            front.add(new Score(
                    hostCount,
                    Math.max(0, hostCount - hostLimit),
                    random.nextInt(8) / 7,
                    random.nextInt(8) / 7,
                    moveCount,
                    moveCount,
                    0));
        }
        return front;
    }

    @Test
    void aCombinationCopiesNoHostCountsOfEarlierClusters() {
        int clusterCount = 1000;
        List<List<Score>> fronts = Collections.nCopies(
                clusterCount, List.of(new Score(1, 0, 0, 0, 1, 1, 0), new Score(2, 0, 0, 0, 0, 0, 0)));
        long combinationCount = 3L * clusterCount * clusterCount;
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        List<Integer> planIndexes = SitePlans.selectPlanIndexes(fronts, Comparator.comparingInt(Score::moveCount));

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(500 * combinationCount);
        assertThat(planIndexes).hasSize(clusterCount).containsOnly(1);
    }

    @Test
    void noCombinationIsBetterThanTheSelectedOne() {
        Random random = new Random(1);
        for (int trial = 0; trial < 1000; trial++) {
            List<List<Score>> fronts =
                    Stream.generate(() -> createFront(random)).limit(3).toList();
            // With a limit on moves, obstacles and the hosts above the clusters' limits make the selection a heuristic.
            MigrationRecord.Builder record = MigrationRecord.newBuilder();
            boolean hasMoveLimit = random.nextBoolean();
            if (hasMoveLimit) {
                record.setMaxMoves(random.nextInt(50));
                fronts.forEach(front -> front.replaceAll(
                        score -> new Score(score.hostCount(), 0, 0, 0, score.moveCount(), score.cost(), 0)));
            }
            if (random.nextBoolean()) {
                record.getGoalBuilder().setHostPrice(random.nextInt(10));
            }
            Comparator<Score> order =
                    new PlanGoal(new DecodedMigration(record.build(), List.of())).orderScores(3 + random.nextInt(15));

            List<Integer> planIndexes = SitePlans.selectPlanIndexes(fronts, order);

            Score best = null;

            for (List<Score> combination : Lists.cartesianProduct(fronts)) {
                Score sum = combination.stream().reduce(Score::addScore).orElseThrow();
                best = best == null || order.compare(sum, best) < 0 ? sum : best;
            }
            Score selected = IntStream.range(0, fronts.size())
                    .mapToObj(cluster -> fronts.get(cluster).get(planIndexes.get(cluster)))
                    .reduce(Score.ZERO, Score::addScore);
            assertThat(selected).as("%s for %s", fronts, record).isEqualTo(best);
        }
    }
}
