package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.classes.ClassBoundTasks;
import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.count.CountTree;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.runtime.TaskCode;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The steps without which a task has no result. They obey the interrupt, and dense groups make them longest. */
class UnboundedStepTest {
    private static final long TASK_BUDGET = WorkBudget.UNITS_PER_SECOND / 50;
    private static final long REGION_BUDGET = WorkBudget.UNITS_PER_SECOND / 5;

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

    /**
     * Large VMs keep the mean number per host below that at which the class bound is skipped. The allocated bytes stand for the
     * work that the task does not count.
     */
    @ParameterizedTest
    @CsvSource({"64, 0", "500, 100", "1000, 100"})
    void classBoundEndsNearItsBudgetWithManyVmsPerHost(int smallVmsPerHost, int largeVmCount) throws Exception {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Long> allocatedBytes = new ArrayList<>();

        RoundReport round = runFirstRound(
                generateRegion(smallVmsPerHost, largeVmCount),
                List.of("shards", "waste_bound"),
                report -> allocatedBytes.add(threads.getCurrentThreadAllocatedBytes()));

        assertThat(round.taskKinds()).extracting(TaskKindRecord::getKind).containsExactly(ClassBoundTasks.NAME);
        assertThat(round.workUnits()).isLessThan(2 * round.taskCount() * REGION_BUDGET);
        assertThat(allocatedBytes.get(1) - allocatedBytes.get(0)).isLessThan(3 * round.taskCount() * REGION_BUDGET / 2);
    }

    @Test
    void classBoundIsSkippedIfEveryHostHasHundredsOfVms() throws Exception {
        RoundReport round = runFirstRound(generateRegion(500, 0), List.of("waste_bound"), report -> {});

        assertThat(round.taskKinds()).extracting(TaskKindRecord::getKind).containsExactly("shards");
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

    /** Has 48 samples, and each large VM fills a host. */
    private static Instance generateRegion(int smallVmsPerHost, int largeVmCount) {
        long capacity = 10_000_000;
        long[] capacities = new long[48];
        Arrays.fill(capacities, capacity);
        Random random = new Random(1);
        long[][] demands = new long[6000][capacities.length];
        for (int vm = 0; vm < demands.length; vm++) {
            boolean isLarge = vm < largeVmCount;
            Arrays.setAll(demands[vm], dimension -> (long) (capacity
                    * (isLarge
                            ? random.nextDouble(0.997, 0.999)
                            : StrictMath.exp(0.7 * random.nextGaussian() - 0.245) / smallVmsPerHost)));
        }
        return new Instance(capacities, demands);
    }

    /** Runs its tasks on the calling thread. */
    private static RoundReport runFirstRound(
            Instance instance, List<String> disabledKinds, Consumer<RoundReport> listener) throws Exception {
        ProblemRecord problem = PackingRecords.toRecord(instance).toBuilder()
                .setParameters(
                        SolverParameters.newBuilder().setMinRegionItemCount(1).addAllDisabledKinds(disabledKinds))
                .build();
        int slotCount = 2;
        return new InProcessBackend(TaskCode.createTaskFunction(), slotCount, InProcessBackend.Faults.NONE)
                .createDriver(new InMemoryRunStore())
                .startRun(
                        new RunOptions(
                                problem.toByteString(),
                                1,
                                slotCount,
                                PlanningOptions.DEFAULT.withBudgetRange(REGION_BUDGET, REGION_BUDGET)),
                        RunLimits.NONE.withMaxRound(1),
                        listener::accept)
                .lastRound();
    }
}
