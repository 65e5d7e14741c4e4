package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuctionTest {
    private static final long CAPACITY = 100;
    private static final long BUDGET = 20_000_000;

    /** The first host is overloaded. An exchange with the second repairs it, but no host has room for one of those two VMs. */
    private static final long[][] DEMANDS_BY_HOST = {{60, 45}, {55, 40}, {60, 20}, {80}};

    private static MigrationInstance createInstance() {
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(CAPACITY);
        MigrationRecord.Builder migration =
                MigrationRecord.newBuilder().addLoadLimits(CAPACITY).setMaxParallelMoves(2);
        for (int host = 0; host < DEMANDS_BY_HOST.length; host++) {
            migration.addHosts(HostState.ON);
            for (long demand : DEMANDS_BY_HOST[host]) {
                int item = problem.getItemsCount();
                problem.addCurrentHosts(host).addItemsBuilder().addDemands(demand);
                migration
                        .addVmsBuilder()
                        .setItem(item)
                        .setUnit(item)
                        .setHost(host)
                        .addDemands(demand);
            }
        }
        return new MigrationInstance(
                problem.setMigration(migration.build().toByteString()).build());
    }

    private static PlanRecord findPlan(int seed, boolean countsOrder) {
        MigrationInstance migrationInstance = createInstance();
        SeededRandom random = new SeededRandom(seed);
        Draft start = Drafts.keepItems(
                migrationInstance, IntStream.range(0, DEMANDS_BY_HOST.length).toArray());
        Draft draft = new Auction(new HostModel(migrationInstance), start, random, new WorkBudget(BUDGET))
                .findDraft(
                        Auction.Pressure.forAttempt(0),
                        0,
                        countsOrder
                                ? (candidate, budget) -> PlanGoal.computeMoveCost(
                                        MoveOrder.createPlan(migrationInstance, candidate.hostByItem, random, budget))
                                : Auction.CostFunction.MOVED_VMS);
        return MoveOrder.createPlan(migrationInstance, draft.hostByItem, random, new WorkBudget(BUDGET));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void chainOfMovesReplacesAnExchangeThatNeedsATemporaryHost(int seed) {
        PlanRecord exchange = findPlan(seed, false);
        PlanRecord chain = findPlan(seed, true);

        assertThat(exchange.getTemporaryHostCount()).isEqualTo(1);
        assertThat(chain.getTemporaryHostCount()).isZero();
        assertThat(chain.getMovesCount()).isEqualTo(3);
    }
}
