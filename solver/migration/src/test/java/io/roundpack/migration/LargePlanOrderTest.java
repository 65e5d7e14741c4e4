package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multimaps;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.order.MoveTimes;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.ScheduleRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders the moves of 12,000 VMs, 30 on each of 400 hosts, to 60 on each of 200 full hosts. Pairs of VMs must not share a host. */
class LargePlanOrderTest {
    private static final int HOST_COUNT = 400;
    private static final int VM_COUNT = 12_000;
    private static final int CAPACITY = 60;
    private static final int[] PLACEMENT = IntStream.range(0, VM_COUNT)
            .map(vm -> (7 * vm + vm / HOST_COUNT / 2) % (VM_COUNT / CAPACITY))
            .toArray();

    private static MigrationInstance createInstance(ScheduleRecord.Builder schedule) {
        SeededRandom random = new SeededRandom(1);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(CAPACITY);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(HOST_COUNT, HostState.ON))
                .addLoadLimits(CAPACITY)
                .setMaxParallelMoves(4)
                .setSchedule(schedule.setLinkSpeed(1_250_000_000));
        for (int vm = 0; vm < VM_COUNT; vm++) {
            problem.addCurrentHosts(vm % HOST_COUNT)
                    .addItemsBuilder()
                    .addDemands(1)
                    .addConflictGroups(vm / 2);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(vm % HOST_COUNT)
                    .addDemands(1)
                    .addGroups(vm / 2)
                    .setMemoryMebibytes(2048 << random.nextInt(7));
        }
        return new MigrationInstance(
                problem.setMigration(migration.build().toByteString()).build());
    }

    /** A VM is on both of its hosts during its step. */
    private static void replayMoves(PlanRecord plan) {
        int[] hostByVm = IntStream.range(0, VM_COUNT).map(vm -> vm % HOST_COUNT).toArray();
        int[] loads = new int[2 * HOST_COUNT];
        IntStream.of(hostByVm).forEach(host -> loads[host]++);
        for (Collection<MoveRecord> step : Multimaps.index(plan.getMovesList(), MoveRecord::getStep)
                .asMap()
                .values()) {
            Set<List<Integer>> arrivals = new HashSet<>();
            for (MoveRecord move : step) {
                assertThat(++loads[move.getTargetHost()]).isLessThanOrEqualTo(CAPACITY);
                assertThat(hostByVm[move.getVm() ^ 1]).isNotEqualTo(move.getTargetHost());
                assertThat(arrivals.add(List.of(move.getVm() / 2, move.getTargetHost())))
                        .isTrue();
            }
            for (MoveRecord move : step) {
                loads[hostByVm[move.getVm()]]--;
                hostByVm[move.getVm()] = move.getTargetHost();
            }
        }
        assertThat(IntStream.of(hostByVm).boxed().toList()).isEqualTo(plan.getHostsList());
    }

    @Test
    void aPlanAboveItsWindowIsOrderedWithLittleWorkForEachMove() {
        MigrationInstance migrationInstance =
                createInstance(ScheduleRecord.newBuilder().setWindowSeconds(60));
        WorkBudget budget = new WorkBudget(0);

        PlanRecord plan = MoveOrder.createPlan(migrationInstance, PLACEMENT, new SeededRandom(1), budget);

        replayMoves(plan);
        assertThat(budget.getUsed() / VM_COUNT).isLessThan(250_000);
    }

    @Test
    void aPartThatNearlyFillsTheWindowIsFoundWithFewOrders() {
        WorkBudget orderBudget = new WorkBudget(0);
        MigrationInstance tight = createInstance(ScheduleRecord.newBuilder().setWindowSeconds(60));
        long fullSeconds = new MoveTimes(tight.getMigration())
                .computeSeconds(MoveOrder.createPlan(tight, PLACEMENT, new SeededRandom(1), orderBudget));
        int windowSeconds = (int) (0.85 * (double) fullSeconds);
        MigrationInstance migrationInstance =
                createInstance(ScheduleRecord.newBuilder().setWindowSeconds(windowSeconds));
        WorkBudget budget = new WorkBudget(0);

        List<PlanRecord> plans = WindowPlans.createPlans(migrationInstance, PLACEMENT, new SeededRandom(1), budget);

        assertThat(plans).hasSize(2);
        replayMoves(plans.get(1));
        assertThat(new MoveTimes(migrationInstance.getMigration()).computeSeconds(plans.get(1)))
                .isBetween((long) (0.95 * windowSeconds), (long) windowSeconds);
        assertThat(budget.getUsed()).isLessThan(5 * orderBudget.getUsed());
    }
}
