package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowStepsTest {
    private static final int[] GIBIBYTES = {64, 8, 8};

    /** Two moves in each step take 240 s and 34 s. With the large VM alone, the steps take 130 s and 48 s. */
    @ParameterizedTest
    @CsvSource({"274, 2", "178, 1"})
    void longMoveGetsItsLinkAloneOnlyIfTheWindowRequiresIt(int windowSeconds, int expectedFirstStepSize) {
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(10);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(List.of(HostState.ON, HostState.ON))
                .addLoadLimits(10)
                .setMaxParallelMoves(2)
                .setSchedule(ScheduleRecord.newBuilder()
                        .setWindowSeconds(windowSeconds)
                        .setLinkSpeed(1_250_000_000));
        for (int vm = 0; vm < GIBIBYTES.length; vm++) {
            problem.addCurrentHosts(0).addItemsBuilder().addDemands(1);
            migration.addVmsBuilder().setItem(vm).setUnit(vm).addDemands(1).setMemoryMebibytes(1024 * GIBIBYTES[vm]);
        }
        MigrationInstance migrationInstance = new MigrationInstance(
                problem.setMigration(migration.build().toByteString()).build());

        PlanRecord plan = MoveOrder.createPlan(
                migrationInstance, new int[] {1, 1, 1}, new SeededRandom(1), new WorkBudget(1_000_000));

        assertThat(new MoveTimes(migrationInstance.getMigration()).computeExcessSeconds(plan))
                .isZero();
        assertThat(plan.getMovesList())
                .extracting(MoveRecord::getStep)
                .filteredOn(step -> step == 1)
                .hasSize(expectedFirstStepSize);
    }
}
