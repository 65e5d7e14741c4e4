package io.roundpack.migration.order;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MovePriorities.Goal;
import io.roundpack.migration.proto.GoalRecord;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.PlanRecordOrBuilder;
import io.roundpack.model.HostSupply;
import io.roundpack.model.MoveDurations;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Orders the moves to a placement, and groups them into steps whose moves may all run at once. */
public final class MoveOrder {
    /** The values of {@link StepBuilder#addMoves} that a plan above its window tries. Which is best depends on the sizes of its VMs. */
    private static final List<OptionalLong> SHARING_LIMITS = List.of(
            OptionalLong.empty(),
            OptionalLong.of(2L * MoveDurations.SETUP_SECONDS),
            OptionalLong.of(4L * MoveDurations.SETUP_SECONDS));

    /** A large plan takes the second of those first. The others gain little over it, so they follow only up to this share above the window. */
    private static final List<OptionalLong> LARGE_SHARING_LIMITS =
            List.of(SHARING_LIMITS.get(1), SHARING_LIMITS.get(2), SHARING_LIMITS.get(0));

    private static final double MAX_RETRIED_EXCESS_SHARE = 0.1;
    private static final int MIN_LARGE_MOVE_COUNT = 5000;

    private MoveOrder() {}

    /** Returns whether ordering the moves of {@code plan} again takes a noticeable part of a deadline. */
    public static boolean isLarge(PlanRecordOrBuilder plan) {
        return plan.getMovesCount() >= MIN_LARGE_MOVE_COUNT;
    }

    /** Returns the plan that leads to the feasible placement {@code hostByItem}, whatever the {@code budget}. */
    public static PlanRecord createPlan(
            MigrationInstance migrationInstance, int[] hostByItem, SeededRandom random, WorkBudget budget) {
        return createPlan(
                migrationInstance,
                hostByItem,
                SequenceSearch.findSequence(migrationInstance, hostByItem, random, budget),
                budget);
    }

    /** Returns the plan of {@code transfers}, which are valid one after the other and lead to {@code hostByItem}. */
    static PlanRecord createPlan(
            MigrationInstance migrationInstance, int[] hostByItem, List<Transfer> transfers, WorkBudget budget) {
        List<Transfer> sequence = new MovePriorities(
                        migrationInstance, hostByItem, transfers, Goal.EARLY_EMPTY_HOSTS, budget)
                .getSequence();
        PlanRecord.Builder plan = createSteps(migrationInstance, sequence, OptionalLong.empty(), budget);
        MoveTimes times = new MoveTimes(migrationInstance.getMigration());
        long excessSeconds = times.computeExcessSeconds(plan);
        if (excessSeconds > 0) {
            sequence =
                    new MovePriorities(migrationInstance, hostByItem, transfers, Goal.EARLY_END, budget).getSequence();
        }
        List<OptionalLong> limits = isLarge(plan) ? LARGE_SHARING_LIMITS : SHARING_LIMITS;
        double maxRetriedExcess = isLarge(plan)
                ? MAX_RETRIED_EXCESS_SHARE
                        * (double) migrationInstance.getRecord().getSchedule().getWindowSeconds()
                : Double.POSITIVE_INFINITY;
        for (int index = 0;
                index < limits.size()
                        && excessSeconds > 0
                        && (index == 0 || (double) excessSeconds <= maxRetriedExcess);
                index++) {
            PlanRecord.Builder compact = createSteps(migrationInstance, sequence, limits.get(index), budget);
            long compactExcessSeconds = times.computeExcessSeconds(compact);
            if (compactExcessSeconds < excessSeconds) {
                plan = compact;
                excessSeconds = compactExcessSeconds;
            }
        }
        plan.setHostCount(migrationInstance.getHosts().countHosts(hostByItem));
        Arrays.stream(hostByItem).forEach(plan::addHosts);
        return plan.setObstacle(
                        needsMissingHost(migrationInstance, plan) ? Obstacle.MISSING_HOST : Obstacle.NO_OBSTACLE)
                .setTemporaryHostCount(countTemporaryHosts(migrationInstance.getHosts(), plan))
                .build();
    }

    private static PlanRecord.Builder createSteps(
            MigrationInstance migrationInstance,
            List<Transfer> sequence,
            OptionalLong maxSharingSeconds,
            WorkBudget budget) {
        PlanRecord.Builder plan = PlanRecord.newBuilder();
        StepBuilder.addMoves(migrationInstance, sequence, maxSharingSeconds, plan, budget);
        budget.charge(1000L * migrationInstance.getVms().size());
        return plan;
    }

    /** Returns the number of targets of the moves that are neither on before them nor counted after them. */
    public static int countTemporaryHosts(HostTable hosts, PlanRecord.Builder plan) {
        Set<Integer> finalHosts = new HashSet<>(Ints.asList(hosts.listActiveHosts(Ints.toArray(plan.getHostsList()))));
        finalHosts.addAll(plan.getRestartHostsList());
        return (int) plan.getMovesList().stream()
                .map(MoveRecord::getTargetHost)
                .filter(host -> !hosts.isPoweredOn(host) && !finalHosts.contains(host))
                .distinct()
                .count();
    }

    /** A cost does not show how many hosts a plan leaves. */
    private static boolean lacksSpares(MigrationInstance migrationInstance, PlanRecord.Builder plan) {
        int spareCount = migrationInstance.getRecord().getGoal().getSpareHostCount();
        if (spareCount == 0) {
            return false;
        }
        HostSupply supply = migrationInstance.getInstance().getHostSupply();
        int[] counts = migrationInstance
                .getHosts()
                .countTypes(Ints.toArray(
                        Lists.newArrayList(Iterables.concat(plan.getHostsList(), plan.getRestartHostsList()))));
        return Arrays.stream(supply.completeCounts(counts)).sum() > supply.getExistingHostCount() - spareCount;
    }

    public static boolean needsMissingHost(MigrationInstance migrationInstance, PlanRecord.Builder plan) {
        GoalRecord goal = migrationInstance.getRecord().getGoal();
        int listedCount = migrationInstance.getHosts().getListedCount();
        return goal.hasExistingHostLimit()
                && (plan.getHostCount() > goal.getExistingHostLimit()
                        || lacksSpares(migrationInstance, plan)
                        || Collections.max(plan.getHostsList()) >= listedCount
                        || plan.getRestartHostsList().stream().anyMatch(host -> host >= listedCount)
                        || plan.getMovesList().stream().anyMatch(move -> move.getTargetHost() >= listedCount));
    }
}
