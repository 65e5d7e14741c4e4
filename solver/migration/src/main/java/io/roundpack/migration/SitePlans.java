package io.roundpack.migration;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.migration.PlanGoal.Score;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.PackingRecords;
import io.roundpack.records.packing.ProblemRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Selects one stored plan for each cluster of a site, so that their sum is the best under the limits on the totals. */
public final class SitePlans {
    /**
     * For one total of hosts, the best combination is the first in one of these orders. Where the limit on moves excludes
     * it, and excess hosts or the costs of moves differ, they only give a good one.
     */
    private static final List<Comparator<Score>> PARTIAL_ORDERS = List.of(
            Comparator.comparingInt(Score::excessHostCount).thenComparingDouble(Score::cost),
            Comparator.comparingInt(Score::excessHostCount).thenComparingInt(Score::moveCount),
            Comparator.comparingInt(Score::moveCount).thenComparingInt(Score::excessHostCount));

    /** One cluster's problem, and the plans that its result stores. */
    public record Cluster(ProblemRecord problem, ByteString content) {
        private PlanGoal parseGoal() {
            return new PlanGoal(PackingRecords.parseMessage(MigrationRecord.parser(), problem.getMigration()));
        }
    }

    /** A plan on {@code hostCount} hosts for one more cluster than {@code previous}, which is null for no cluster. */
    private record Combination(
            Score score, int hostCount, @Nullable Combination previous) {
        List<Integer> listHostCounts() {
            List<Integer> hostCounts = new ArrayList<>();
            for (Combination last = this; last.previous != null; last = last.previous) {
                hostCounts.add(last.hostCount);
            }
            return List.copyOf(Lists.reverse(hostCounts));
        }
    }

    private SitePlans() {}

    /**
     * Returns the host count of each cluster's plan. All clusters must have the same options.
     *
     * @param maxHostCount the limit on the total of the hosts that run VMs
     */
    public static List<Integer> selectHostCounts(List<Cluster> clusters, int maxHostCount) {
        List<List<Score>> scores = new ArrayList<>();
        for (Cluster cluster : clusters) {
            List<PlanRecord> plans = PackingRecords.parseMessage(MigrationState.parser(), cluster.content)
                    .getPlansList();
            scores.add(plans.stream().map(cluster.parseGoal()::computeScore).toList());
        }
        return selectHostCounts(scores, clusters.get(0).parseGoal().orderScores(maxHostCount));
    }

    static List<Integer> selectHostCounts(List<List<Score>> scores, Comparator<Score> order) {
        List<Combination> combinations = new ArrayList<>();
        PARTIAL_ORDERS.forEach(partialOrder -> combinations.addAll(combinePlans(scores, partialOrder)));
        return Collections.min(combinations, Comparator.comparing(Combination::score, order))
                .listHostCounts();
    }

    /** Returns the first combination in {@code order} for each total of hosts, by dynamic programming. */
    private static List<Combination> combinePlans(List<List<Score>> scores, Comparator<Score> order) {
        BinaryOperator<Combination> selectBetter =
                BinaryOperator.minBy(Comparator.comparing(Combination::score, order));
        List<Combination> combinations = List.of(new Combination(new Score(0, 0, 0, 0), 0, null));
        for (List<Score> clusterScores : scores) {
            Map<Integer, Combination> bestByHostCount = new TreeMap<>();
            for (Combination previous : combinations) {
                for (Score score : clusterScores) {
                    Combination next = new Combination(previous.score.addScore(score), score.hostCount(), previous);
                    bestByHostCount.merge(next.score.hostCount(), next, selectBetter);
                }
            }
            combinations = List.copyOf(bestByHostCount.values());
        }
        return combinations;
    }
}
