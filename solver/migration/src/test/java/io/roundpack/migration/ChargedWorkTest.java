package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.MigrationTask.Method;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.ProofGoal;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.tasks.Escalation;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.WorkBudget;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the tasks of both phases, and compares their charged work with their budget and with the conflict tests that they make. */
class ChargedWorkTest {
    /** Orders the moves that give each item a host of its own, some of which form a cycle. */
    private static final String ORDER_KIND = "order";

    private static final long TASK_BUDGET = WorkBudget.UNITS_PER_SECOND / 10;

    /** The budget, the overrun of a quarter of a second, and the step in which a task notices that. */
    private static final long MAX_CHARGED_WORK = 5 * TASK_BUDGET;

    private static final long INTERRUPTING_TEST_COUNT = 200_000;
    private static final long MAX_TEST_COUNT_AFTER_INTERRUPT = 2_000_000;

    /** Counts the calls of {@link PackingNode#hasConflict}, and can interrupt the thread at one of them. */
    private static final class ConflictCounter {
        long testCount;
        long interruptingTestCount = Long.MAX_VALUE;

        @SuppressWarnings("serial")
        void instrumentNode(PackingNode node) throws ReflectiveOperationException {
            BitSet[] rows = (BitSet[]) readField(readField(node, "conflicts"), "rows");
            Arrays.setAll(rows, type -> {
                BitSet row = new BitSet() {
                    @Override
                    public boolean get(int index) {
                        if (++testCount == interruptingTestCount) {
                            Thread.currentThread().interrupt();
                        }
                        return super.get(index);
                    }
                };
                row.or(rows[type]);
                return row;
            });
        }

        private static Object readField(Object owner, String name) throws ReflectiveOperationException {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        }
    }

    static Stream<Arguments> listTasks() {
        List<Object> kinds = List.of(
                "opening",
                "root_lp",
                "count_prover",
                "pricing_prover",
                "pool_tree",
                "local_search",
                "backtracking_dive",
                "staged_dive",
                "recombination",
                Method.OPENING,
                Method.REPAIR,
                Method.IMPROVEMENT,
                Method.EXCHANGE,
                Method.AUCTION,
                Method.PLAN_AUCTION,
                Method.TRADE_OFF,
                Method.PROOF,
                Method.PRICING,
                Method.BRANCHING);
        return Lists.<Object>cartesianProduct(List.of(GroupedInstance.values()), kinds).stream()
                .map(pair -> Arguments.of(pair.toArray()));
    }

    @ParameterizedTest
    @MethodSource("listTasks")
    void taskChargesItsConflictTestsAndStopsNearItsBudget(GroupedInstance migrationInstance, Object kind)
            throws Exception {
        ConflictCounter counter = new ConflictCounter();
        WorkBudget budget = new WorkBudget(TASK_BUDGET);

        createTask(migrationInstance, kind, counter).accept(budget);

        assertThat(budget.getUsed())
                .as("%s, %s", migrationInstance, kind)
                .isBetween(counter.testCount, MAX_CHARGED_WORK);
    }

    static Stream<Arguments> listPricingTasks() {
        return Stream.of(
                Arguments.of(GroupedInstance.DENSE, Method.AUCTION),
                Arguments.of(GroupedInstance.SMALL_VMS, Method.AUCTION),
                Arguments.of(GroupedInstance.SMALL_VMS, "root_lp"),
                Arguments.of(GroupedInstance.MANY_PAIRS, "local_search"));
    }

    @ParameterizedTest
    @MethodSource("listPricingTasks")
    void taskStopsSoonAfterItsInterrupt(GroupedInstance migrationInstance, Object kind) throws Exception {
        ConflictCounter counter = new ConflictCounter();
        Consumer<WorkBudget> task = createTask(migrationInstance, kind, counter);
        counter.interruptingTestCount = INTERRUPTING_TEST_COUNT;

        try {
            assertThatThrownBy(() -> task.accept(new WorkBudget(10 * TASK_BUDGET)))
                    .isInstanceOf(CancellationException.class);
        } finally {
            Thread.interrupted();
        }

        assertThat(counter.testCount - INTERRUPTING_TEST_COUNT)
                .as("%s, %s", migrationInstance, kind)
                .isLessThan(MAX_TEST_COUNT_AFTER_INTERRUPT);
    }

    static Stream<Arguments> listUnbudgetedLoops() {
        return Stream.of(
                Arguments.of("root_lp", "generateColumns"),
                Arguments.of("root_lp", "solveLp"),
                Arguments.of("count_prover", "evaluateNode"),
                Arguments.of("count_prover", "boundNode"),
                Arguments.of("pricing_prover", "findPrunedNodes"),
                Arguments.of("local_search", "findFeasible"),
                Arguments.of(Method.REPAIR, "assignEntries"),
                Arguments.of(Method.IMPROVEMENT, "addMoves"),
                Arguments.of(Method.IMPROVEMENT, "advanceTransfer"),
                Arguments.of(Method.IMPROVEMENT, "completeUnits"),
                Arguments.of(ORDER_KIND, "tryStaging"));
    }

    /** Only the checks in {@code methodName} see the interrupt, so no later check can end the task instead. */
    @ParameterizedTest
    @MethodSource("listUnbudgetedLoops")
    void interruptDuringAnUnbudgetedLoopEndsTheTask(Object kind, String methodName) throws Exception {
        Consumer<WorkBudget> task = createTask(GroupedInstance.DENSE, kind, new ConflictCounter());
        FutureTask<Boolean> result = new FutureTask<>(() -> task.accept(new WorkBudget(3 * TASK_BUDGET)), true);

        new Thread(result) {
            @Override
            public boolean isInterrupted() {
                // The first two frames are this method and WorkBudget.checkInterrupt.
                return StackWalker.getInstance()
                        .walk(frames -> frames.skip(2)
                                .limit(1)
                                .anyMatch(frame -> frame.getMethodName().equals(methodName)));
            }
        }.start();

        assertThatThrownBy(result::get, methodName).hasCauseInstanceOf(CancellationException.class);
    }

    /** {@code kind} is {@link #ORDER_KIND}, a method of the migration phase, or the name of a kind of the search. */
    private static Consumer<WorkBudget> createTask(
            GroupedInstance migrationInstance, Object kind, ConflictCounter counter)
            throws ReflectiveOperationException {
        ProblemRecord record = migrationInstance.createRecord();
        if (kind.equals(ORDER_KIND)) {
            int[] hostByItem = IntStream.range(0, record.getItemsCount()).toArray();
            return budget ->
                    MoveOrder.createPlan(new MigrationInstance(record), hostByItem, new SeededRandom(1), budget);
        }
        RootTypes types = new RootTypes(PackingRecords.toInstance(record));
        PackingNode root = types.getNode();
        Incumbent incumbent = new Incumbent(
                FirstFitDecreasing.packItems(root),
                VolumeBound.createCertificate(root).getBound());
        int hostCount = incumbent.getHostCount();
        SeededRandom random = new SeededRandom(1);
        if (kind instanceof Method method) {
            HostModel model = new HostModel(new MigrationInstance(record));
            counter.instrumentNode(model.node);
            MigrationState state = MigrationState.getDefaultInstance();
            Findings findings = new Findings(
                    new PlanSet(state, model.migrationInstance.getMigration()),
                    new MoveBounds(model.migrationInstance, new MoveBound(model.migrationInstance), List.of()),
                    new Placement(types.assignItems(incumbent.getHosts())),
                    random);
            MigrationTask task = MigrationTask.newBuilder()
                    .setMethod(method)
                    .addHostCounts(method == Method.OPENING ? 0 : hostCount)
                    .setPartCount(1)
                    .setRound(1)
                    .build();
            return budget -> new TaskRunner(state, findings, () -> model, hostCount).runTask(task, budget);
        }
        counter.instrumentNode(root);
        TaskInput input = createInputs(incumbent)
                .filter(candidate ->
                        Ascii.toLowerCase(candidate.getKindCase().name()).equals(kind))
                .findFirst()
                .orElseThrow();
        TaskContext context =
                new TaskContext(root, record.getParameters(), SearchHints::getDefaultInstance, incumbent, random);
        return budget -> new Strategy(root, record.getParameters(), Escalation.RULES).runTask(input, context, budget);
    }

    private static Stream<TaskInput> createInputs(Incumbent incumbent) {
        NoInput none = NoInput.getDefaultInstance();
        ProofGoal goal = ProofGoal.newBuilder()
                .setMinBound(incumbent.getLowerBound() + 1)
                .setMaxBound(incumbent.getHostCount())
                .setMaxWork(100.0 * TASK_BUDGET)
                .build();
        return Stream.of(
                        TaskInput.newBuilder().setOpening(none),
                        TaskInput.newBuilder().setRootLp(none),
                        TaskInput.newBuilder().setCountProver(goal),
                        TaskInput.newBuilder().setPricingProver(goal),
                        TaskInput.newBuilder()
                                .setPoolTree(PoolRootPart.newBuilder()
                                        .setTarget(incumbent.getHostCount() - 1)
                                        .setPartCount(1)),
                        TaskInput.newBuilder().setLocalSearch(none),
                        TaskInput.newBuilder().setBacktrackingDive(none),
                        TaskInput.newBuilder().setStagedDive(none),
                        TaskInput.newBuilder().setRecombination(0))
                .map(TaskInput.Builder::build);
    }
}
