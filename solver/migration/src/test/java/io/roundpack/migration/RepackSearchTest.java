package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each search must reach the host count of first fit, whose own placement moves nearly every VM. */
class RepackSearchTest {
    private static final int VM_COUNT = 480;
    private static final long WORK = 400_000_000;

    private final ProblemRecord record = MigrationProblemTest.createInstance(VM_COUNT, 110, 330);
    private final MigrationInstance migrationInstance = new MigrationInstance(record);
    private final Placement incumbent = PackingRecords.toPlacement(
            new PackingProblem(record).createInitialState().state().incumbent().content());
    private final int hostCount = incumbent.getHostCount();
    private final Findings findings = new Findings(
            new PlanSet(MigrationState.getDefaultInstance(), migrationInstance.getMigration()),
            new MoveBounds(migrationInstance, new MoveBound(migrationInstance), List.of()),
            incumbent,
            new SeededRandom(1));

    private void assertFewMoves(double maxShare) {
        PlanRecord plan = findings.getPlans().plans().get(0);
        assertThat(plan.getHostCount()).isLessThanOrEqualTo(hostCount);
        assertThat(migrationInstance.isFeasible(Ints.toArray(plan.getHostsList())))
                .isTrue();
        assertThat(plan.getHosts(0)).as("the host of the pinned VM").isZero();
        assertThat(plan.getMovesCount()).isLessThan((int) (maxShare * VM_COUNT));
    }

    @Test
    void repackGivesBackTheHostsThatItSavesBeyondItsCount() {
        boolean isTight = new RepackSearch(findings)
                .searchPlan(new HostModel(migrationInstance), hostCount, 400, new WorkBudget(WORK));

        assertThat(isTight).isFalse();
        assertThat(findings.getPlans().plans().get(0).getHostCount()).isEqualTo(hostCount);
        assertFewMoves(0.35);
    }

    @Test
    void overloadSearchStartsFromTheCurrentPlacement() {
        assertThat(new RepackSearch(findings).repairOverloads(hostCount, new WorkBudget(WORK)))
                .isTrue();

        assertFewMoves(0.5);
    }

    @Test
    void reductionNeedsAPlanAboveItsCountAndLowersThat() {
        RepackSearch search = new RepackSearch(findings);
        assertThat(search.reducePlan(hostCount, 20, new WorkBudget(WORK))).isFalse();
        new AnnealingSearch(findings).repairPlacements(List.of(hostCount + 3), new WorkBudget(WORK / 10));

        assertThat(search.reducePlan(hostCount, 20, new WorkBudget(WORK))).isTrue();

        assertFewMoves(0.5);
    }
}
