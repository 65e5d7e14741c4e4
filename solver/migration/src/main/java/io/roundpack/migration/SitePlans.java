package io.roundpack.migration;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.migration.PlanGoal.Score;
import io.roundpack.migration.instance.DecodedMigration;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects one stored plan for each cluster of a site, so that their sum is the best under the limits on the totals. */
public final class SitePlans {
    /**
     * For one total of hosts, the best combination is the first in one of these orders. Where the limit on moves excludes
     * it, and obstacles, excess hosts or the costs of moves differ, they only give a good one.
     */
    private static final List<Comparator<Score>> PARTIAL_ORDERS = List.of(
            PlanGoal.BY_OBSTACLES.thenComparingDouble(Score::cost),
            PlanGoal.BY_OBSTACLES.thenComparingInt(Score::moveCount),
            Comparator.comparingInt(Score::moveCount).thenComparing(PlanGoal.BY_OBSTACLES));

    /** Nearly every combination has a total of its own if the hosts have costs. */
    private static final int MAX_COMBINATION_COUNT = 4096;

    /** One cluster's problem, and the plans that its result stores. */
    public record Cluster(ProblemRecord problem, ByteString content) {
        private MigrationState parseState() {
            return PackingRecords.parseMessage(MigrationState.parser(), content);
        }

        private PlanSet parsePlans() {
            return new PlanSet(parseState(), DecodedMigration.parseMigration(problem.getMigration()));
        }
    }

    /** The plan on {@code hostCount} hosts in {@code content}, which has the same plans as the cluster's. */
    public record Selection(int hostCount, ByteString content) {}

    /** The plan at {@code planIndex} for one more cluster than {@code previous}, which is null for no cluster. */
    private record Combination(
            Score score, int planIndex, @Nullable Combination previous) {
        List<Integer> listPlanIndexes() {
            List<Integer> planIndexes = new ArrayList<>();
            for (Combination last = this; last.previous != null; last = last.previous) {
                planIndexes.add(last.planIndex);
            }
            return List.copyOf(Lists.reverse(planIndexes));
        }
    }

    private SitePlans() {}

    /**
     * Returns each cluster's plan. All clusters must have the same options.
     *
     * @param maxHostCount the limit on the total of the hosts, without spares
     */
    public static List<Selection> selectPlans(List<Cluster> clusters, int maxHostCount) {
        List<PlanSet> planSets = clusters.stream().map(Cluster::parsePlans).toList();
        List<List<PlanRecord>> candidates =
                planSets.stream().map(PlanSet::listAllPlans).toList();
        List<Integer> planIndexes = selectPlanIndexes(
                IntStream.range(0, clusters.size())
                        .mapToObj(cluster -> candidates.get(cluster).stream()
                                .map(planSets.get(cluster).goal()::computeScore)
                                .toList())
                        .toList(),
                planSets.get(0).goal().orderScores(maxHostCount));
        List<Selection> selections = new ArrayList<>();
        for (int index = 0; index < clusters.size(); index++) {
            PlanRecord plan = candidates.get(index).get(planIndexes.get(index));
            PlanSet plans = planSets.get(index);
            Cluster cluster = clusters.get(index);
            selections.add(new Selection(
                    plan.getHostCount(),
                    plans.plans().contains(plan)
                            ? cluster.content
                            : plans.promotePlan(plan)
                                    .writePlans(cluster.parseState().toBuilder())
                                    .build()
                                    .toByteString()));
        }
        return selections;
    }

    static List<Integer> selectPlanIndexes(List<List<Score>> scores, Comparator<Score> order) {
        List<Combination> combinations = new ArrayList<>();
        PARTIAL_ORDERS.forEach(partialOrder -> combinations.addAll(combinePlans(
                scores, Comparator.comparingLong(Score::excessSeconds).thenComparing(partialOrder))));
        return Collections.min(combinations, Comparator.comparing(Combination::score, order))
                .listPlanIndexes();
    }

    /** Returns the first combination in {@code order} for each total of hosts, by dynamic programming. */
    private static List<Combination> combinePlans(List<List<Score>> scores, Comparator<Score> order) {
        BinaryOperator<Combination> selectBetter =
                BinaryOperator.minBy(Comparator.comparing(Combination::score, order));
        List<Combination> combinations = List.of(new Combination(Score.ZERO, 0, null));
        for (List<Score> clusterScores : scores) {
            Map<Long, Combination> bestByHostCount = new TreeMap<>();
            for (Combination previous : combinations) {
                for (int index = 0; index < clusterScores.size(); index++) {
                    Combination next =
                            new Combination(previous.score.addScore(clusterScores.get(index)), index, previous);
                    bestByHostCount.merge(next.score.hostCount(), next, selectBetter);
                }
            }
            combinations = List.copyOf(bestByHostCount.values());
            if (combinations.size() > MAX_COMBINATION_COUNT) {
                combinations = removeDominated(combinations, order);
            }
        }
        return combinations;
    }

    /** Keeps each of the {@code combinations}, which are by ascending hosts, that precedes all earlier ones in {@code order}. */
    private static List<Combination> removeDominated(List<Combination> combinations, Comparator<Score> order) {
        List<Combination> front = new ArrayList<>();
        for (Combination combination : combinations) {
            if (front.isEmpty() || order.compare(combination.score, front.get(front.size() - 1).score) < 0) {
                front.add(combination);
            }
        }
        return front;
    }
}
