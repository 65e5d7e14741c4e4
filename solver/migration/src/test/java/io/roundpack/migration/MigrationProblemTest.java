package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.order.MoveTimes;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MigrationTask;
import io.roundpack.migration.proto.MigrationTask.Method;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.ScheduleRecord;
import io.roundpack.migration.proto.ShardTask;
import io.roundpack.migration.shards.ShardFunction;
import io.roundpack.model.Placement;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the rounds of the migration phase on the host count of a greedy placement. */
class MigrationProblemTest {
    private static final int DIMENSION_COUNT = 3;
    private static final long CAPACITY = 1000;
    private static final long PROOF_BUDGET = 300_000_000;

    /** One run of the phase. */
    static final class Phase {
        final MigrationInstance migrationInstance;
        final MigrationProblem problem;
        final Solution incumbent;
        ByteString content = ByteString.EMPTY;
        int roundCount;

        Phase(ProblemRecord record) {
            this(record, new PackingProblem(record).createInitialState().state().incumbent());
        }

        Phase(ProblemRecord record, Solution incumbent) {
            migrationInstance = new MigrationInstance(record);
            problem = new MigrationProblem(record);
            this.incumbent = incumbent;
        }

        List<HeuristicTask> planRound(int slotCount) {
            return problem.planRound(createState(), new RoundLimits(roundCount + 1, slotCount, 1, 1))
                    .heuristics();
        }

        void runRound(List<HeuristicTask> tasks) {
            roundCount++;
            List<ByteString> results = new ArrayList<>();
            for (HeuristicTask task : tasks) {
                long seed = 100L * roundCount + results.size();
                WorkBudget budget = new WorkBudget(task.budget());
                results.add(
                        task.isStandalone()
                                ? new ShardFunction().runTask(task.input(), seed, budget)
                                : problem.runTask(createState(), task.input(), seed, budget));
            }
            content = problem.mergeResults(createState(), results).content();
        }

        void runAllRounds(int slotCount) {
            for (List<HeuristicTask> tasks = planRound(slotCount); !tasks.isEmpty(); tasks = planRound(slotCount)) {
                runRound(tasks);
            }
        }

        private SearchState createState() {
            return new SearchState(incumbent, 0, content);
        }

        MigrationState parseState() throws InvalidProtocolBufferException {
            return MigrationState.parseFrom(content);
        }

        int computeBound() throws InvalidProtocolBufferException {
            return new MoveBounds(
                            migrationInstance,
                            new MoveBound(migrationInstance),
                            parseState().getCertificatesList())
                    .computeBound(incumbent.objective());
        }
    }

    /** Every sixth VM avoids two others, and the first is pinned. */
    static ProblemRecord createInstance(int vmCount, int hostCount, int maxDemand) {
        SeededRandom random = new SeededRandom(1);
        List<Long> capacities = Collections.nCopies(DIMENSION_COUNT, CAPACITY);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addAllCapacities(capacities);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(hostCount, HostState.ON))
                .addAllLoadLimits(capacities)
                .addPinnedItems(0)
                .setMaxParallelMoves(2);
        for (int vm = 0; vm < vmCount; vm++) {
            List<Long> demands = IntStream.range(0, DIMENSION_COUNT)
                    .mapToObj(dimension -> 1L + random.nextInt(maxDemand))
                    .toList();
            List<Integer> groups = vm % 6 == 5 ? List.of(vm / 18) : List.of();
            problem.addCurrentHosts(vm % hostCount)
                    .addItemsBuilder()
                    .addAllDemands(demands)
                    .addAllConflictGroups(groups);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(vm % hostCount)
                    .addAllDemands(demands)
                    .addAllGroups(groups);
        }
        return problem.setMigration(migration.build().toByteString()).build();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 400})
    void instanceThatMeetsTheCountingBoundEndsAfterAShortOpening(int slotCount) throws Exception {
        Phase phase = new Phase(createInstance(200, 10, 50));

        phase.runAllRounds(slotCount);

        assertThat(phase.roundCount).isEqualTo(1);
        assertThat(phase.parseState().getPlans(0).getMovesCount()).isPositive().isEqualTo(phase.computeBound());
        assertThat(phase.parseState().getCertificatesList()).isEmpty();
        assertThat(phase.parseState().getWorkUnits()).isLessThan(WorkBudget.UNITS_PER_SECOND / 20);
    }

    /** The shards would empty the hosts with two VMs, which exceed the window. Their tasks are left out to save time. */
    @Test
    void firstPassOfTheShardsEmptiesTheHostsThatFitTheWindow() throws Exception {
        int pairCount = 450;
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(6);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(2 * pairCount, HostState.ON))
                .addLoadLimits(6)
                .setMaxParallelMoves(2)
                .setSchedule(ScheduleRecord.newBuilder().setWindowSeconds(120).setLinkSpeed(1_250_000_000));
        for (int vm = 0; vm < 6 * pairCount; vm++) {
            boolean isLarge = vm % 6 < 2;
            int host = vm / 6 + (isLarge ? 0 : pairCount);
            problem.addCurrentHosts(host).addItemsBuilder().addDemands(1);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(host)
                    .addDemands(1)
                    .setMemoryMebibytes(isLarge ? 100 * 1024 : 2 * 1024);
        }
        Phase phase =
                new Phase(problem.setMigration(migration.build().toByteString()).build());
        List<HeuristicTask> tasks = phase.planRound(2);

        phase.runRound(tasks.stream().filter(task -> !task.isStandalone()).toList());

        MoveTimes times = new MoveTimes(phase.migrationInstance.getMigration());
        assertThat(tasks).anyMatch(HeuristicTask::isStandalone);
        assertThat(phase.parseState().getPlansList())
                .filteredOn(plan -> times.computeExcessSeconds(plan) == 0)
                .extracting(PlanRecord::getHostCount)
                .contains(pairCount);
    }

    /** The opening has next to no work here, so the later rounds must close the gap. */
    @Test
    void roundsCloseALargeGapFromBothSidesAndThenEnd() throws Exception {
        Phase phase = new Phase(createInstance(150, 50, 450));
        phase.runRound(phase.planRound(4).stream()
                .map(task -> new HeuristicTask(task.kind(), task.input(), 1))
                .toList());
        int initialBound = phase.computeBound();
        int initialMoveCount = phase.parseState().getPlans(0).getMovesCount();

        phase.runAllRounds(4);

        PlanRecord plan = phase.parseState().getPlans(0);
        assertThat(phase.roundCount).isBetween(2, 5);
        assertThat(phase.computeBound()).isGreaterThan(initialBound);
        assertThat(plan.getMovesCount())
                .isLessThan(initialMoveCount)
                .isBetween(phase.computeBound(), phase.computeBound() + 5);
        assertThat(phase.parseState().getPlansList()).hasSizeGreaterThan(2).allSatisfy(row -> {
            assertThat(new Placement(Ints.toArray(row.getHostsList()))
                            .findViolation(phase.migrationInstance.getInstance()))
                    .isEmpty();
            assertThat(row.getHosts(0)).as("the host of the pinned VM").isZero();
        });
    }

    /** The engine does not count a shortened round, so it plans round 1 again. */
    @Test
    void smallGapEndsThePhaseOnlyAfterARoundWithItsWholeBudget() throws Exception {
        Phase phase = new Phase(createInstance(30, 10, 450));
        phase.runRound(phase.planRound(4).stream()
                .map(task -> new HeuristicTask(task.kind(), task.input(), 200_000))
                .toList());
        int shortenedGap = phase.parseState().getPlans(0).getMovesCount() - phase.computeBound();
        assertThat(shortenedGap).isPositive();
        assertThat(phase.planRound(4)).as("the tasks after a whole round").isEmpty();

        phase.roundCount = 0;
        phase.runAllRounds(4);

        assertThat(phase.roundCount).isEqualTo(1);
        assertThat(phase.parseState().getPlans(0).getMovesCount() - phase.computeBound())
                .isLessThan(shortenedGap);
    }

    @Test
    void largeInstanceHasAPlanOnTheIncumbentsHostsAfterALostShardAndFewMovesAfterTheNextPass() throws Exception {
        Phase phase = new Phase(createInstance(5000, 700, 200));
        List<HeuristicTask> shards = shortenTasks(phase.planRound(2)).stream()
                .filter(HeuristicTask::isStandalone)
                .toList();
        assertThat(shards).hasSize(2);

        phase.runRound(shards.subList(0, 1));
        assertThat(phase.parseState().getPlans(0).getHostCount()).isEqualTo(phase.incumbent.objective());
        assertThat(phase.parseState().getShardSearch().getIsComplete()).isFalse();

        for (List<HeuristicTask> tasks = phase.planRound(2); !tasks.isEmpty(); tasks = phase.planRound(2)) {
            phase.runRound(shortenTasks(tasks));
        }
        PlanRecord plan = phase.parseState().getPlans(0);
        assertThat(phase.roundCount).isLessThan(6);
        assertThat(plan.getHostCount()).isLessThanOrEqualTo(phase.incumbent.objective());
        assertThat(phase.migrationInstance.isFeasible(Ints.toArray(plan.getHostsList())))
                .isTrue();
        assertThat(plan.getMovesCount()).isBetween(phase.computeBound(), phase.computeBound() * 3 / 2);

        // The passes may have reached the bound. One more move leaves a gap in any case.
        plan = plan.toBuilder().addMoves(plan.getMoves(0)).build();
        phase.content = phase.parseState().toBuilder().setPlans(0, plan).build().toByteString();
        phase.roundCount = 0;
        List<HeuristicTask> repeated = phase.planRound(1);
        assertThat(repeated)
                .as("the tasks if the engine has shortened every round")
                .isNotEmpty();
        phase.runRound(repeated.stream().map(task -> task.withBudget(1)).toList());
        assertThat(phase.parseState().getPlans(0).getMovesCount()).isLessThanOrEqualTo(plan.getMovesCount());
        assertThat(phase.planRound(1)).as("the tasks after a whole round").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 3000, 13_000})
    void limitOnMovesIsMetAtOnceWithinAFewHostsOfItsBound(int vmCount) throws Exception {
        int maxMoves = vmCount / 20;
        ProblemRecord record = createInstance(vmCount, vmCount / 6, 170);
        Phase phase = new Phase(record.toBuilder()
                .setMigration(MigrationRecord.parseFrom(record.getMigration()).toBuilder()
                        .setMaxMoves(maxMoves)
                        .build()
                        .toByteString())
                .build());
        assertThat(phase.problem.excludesObjective(phase.incumbent.objective())).isTrue();

        phase.runRound(shortenTasks(phase.planRound(1)));

        MigrationState state = phase.parseState();
        PlanRecord plan = new PlanSet(state, phase.migrationInstance.getMigration()).selectPlan();
        int hostBound = new MoveBounds(
                        phase.migrationInstance, new MoveBound(phase.migrationInstance), state.getCertificatesList())
                .computeHostBound(plan.getHostCount());
        assertThat(plan.getMovesCount()).isLessThanOrEqualTo(maxMoves);
        assertThat(phase.migrationInstance.isFeasible(Ints.toArray(plan.getHostsList())))
                .isTrue();
        assertThat(plan.getHostCount()).isBetween(hostBound, hostBound + 1 + hostBound / 300);
    }

    /** Each task claims its whole budget and has none, so no pass places an item. */
    @Test
    void stalledShardsGoOnFromTheIncumbent() throws Exception {
        Phase phase = new Phase(createInstance(3000, 420, 200));
        for (int pass = 0; pass < 10 && !phase.parseState().getShardSearch().getIsFinished(); pass++) {
            HeuristicTask task = Iterables.getLast(phase.planRound(1));
            ShardTask input = ShardTask.parseFrom(task.input()).toBuilder()
                    .setPlannedWork(1)
                    .build();
            phase.runRound(List.of(HeuristicTask.createStandalone(task.kind(), input.toByteString(), 1)));
        }

        MigrationState state = phase.parseState();
        assertThat(state.getShardSearch().getIsRestarted()).isTrue();
        assertThat(state.getPlans(0).getHostCount()).isEqualTo(phase.incumbent.objective());
        assertThat(phase.migrationInstance.isFeasible(
                        Ints.toArray(state.getPlans(0).getHostsList())))
                .isTrue();
        assertThat(phase.planRound(4)).as("the tasks that anneal its plan").isNotEmpty();
    }

    static List<HeuristicTask> shortenTasks(List<HeuristicTask> tasks) {
        return tasks.stream().map(task -> task.withBudget(task.budget() / 10)).toList();
    }

    @Test
    void proofThatLosesAPartRaisesNoBound() throws Exception {
        Phase phase = new Phase(createInstance(150, 50, 450));
        phase.runRound(
                List.of(new HeuristicTask("opening", phase.planRound(4).get(0).input(), 1)));
        int initialBound = phase.computeBound();
        List<HeuristicTask> parts = IntStream.range(0, 2)
                .mapToObj(index -> createTask(phase, Method.PROOF, index, 2))
                .toList();

        phase.runRound(parts.subList(1, 2));
        assertThat(phase.computeBound()).isEqualTo(initialBound);

        phase.runRound(parts);
        assertThat(phase.computeBound()).isGreaterThan(initialBound);
    }

    private static HeuristicTask createTask(Phase phase, Method method, int partIndex, int partCount) {
        MigrationTask task = MigrationTask.newBuilder()
                .setMethod(method)
                .addHostCounts(phase.incumbent.objective())
                .setPartIndex(partIndex)
                .setPartCount(partCount)
                .setRound(2)
                .build();
        return new HeuristicTask("migration_proof", task.toByteString(), PROOF_BUDGET);
    }

    @Test
    void passThatAdjustsItsPricesProvesAlmostTheirEstimate() throws Exception {
        Phase phase = new Phase(createInstance(150, 50, 450));

        phase.runRound(List.of(createTask(phase, Method.PRICING, 0, 1).withBudget(4 * PROOF_BUDGET)));

        float estimate = phase.parseState().getRelaxation().getEstimate();
        assertThat(phase.parseState().getCertificatesList()).isNotEmpty();
        assertThat((float) phase.computeBound()).isBetween(estimate - 1, estimate + 1);
    }
}
