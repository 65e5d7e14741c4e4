package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The steps without which a task has no result. They obey the interrupt, and dense groups make them longest. */
class UnboundedStepTest {
    private static final long TASK_BUDGET = WorkBudget.UNITS_PER_SECOND / 50;

    @Test
    void countTreeReachesADeepSubtreeNearItsBudget() {
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[1000][];
        int[][] groups = new int[demands.length][];
        Arrays.setAll(demands, item -> new long[] {1});
        Arrays.setAll(
                groups,
                item -> IntStream.generate(() -> random.nextInt(500))
                        .limit(90)
                        .distinct()
                        .sorted()
                        .toArray());
        PackingNode root = ItemNode.createNode(new Instance(new long[] {demands.length}, demands, groups));
        double[] shares = new double[demands.length];
        Arrays.fill(shares, 0.4);
        BoundCertificate certificate = CountRepair.createCertificate(
                PriceVector.roundPrices(root, shares), 400, new WorkBudget(Long.MAX_VALUE));
        BoundTreeResult.Searched top = (BoundTreeResult.Searched) new CountTree(root, certificate)
                .search(CountTree.ROOT_CHILDREN, new WorkBudget(2 * WorkBudget.UNITS_PER_SECOND), pattern -> {});
        WorkBudget budget = new WorkBudget(TASK_BUDGET);

        new CountTree(root, certificate).search(top.open().get(0), budget, pattern -> {});

        assertThat(budget.isOverrun())
                .withFailMessage("the path to the first node overran the budget: %d units", budget.getUsed())
                .isFalse();
    }

    @Test
    void movesOfAnInstanceWithDenseGroupsAreOrderedNearTheBudget() {
        int hostCount = 700;
        SeededRandom random = new SeededRandom(1);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(64);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(hostCount, HostState.ON))
                .addLoadLimits(64)
                .setMaxParallelMoves(2);
        for (int vm = 0; vm < 7 * hostCount; vm++) {
            List<Integer> groups = IntStream.generate(() -> random.nextInt(4000))
                    .limit(50)
                    .distinct()
                    .sorted()
                    .boxed()
                    .toList();
            problem.addCurrentHosts(vm % hostCount)
                    .addItemsBuilder()
                    .addDemands(6)
                    .addAllConflictGroups(groups);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(vm % hostCount)
                    .addDemands(6)
                    .addAllGroups(groups);
        }
        ProblemRecord record =
                problem.setMigration(migration.build().toByteString()).build();
        int[] hostByItem = PackingRecords.toHosts(new PackingProblem(record)
                .createInitialState()
                .state()
                .incumbent()
                .content());
        WorkBudget budget = new WorkBudget(TASK_BUDGET);

        MoveOrder.createPlan(new MigrationInstance(record), hostByItem, random, budget);

        assertThat(budget.isOverrun())
                .withFailMessage("the order of the moves overran the budget: %d units", budget.getUsed())
                .isFalse();
    }
}
