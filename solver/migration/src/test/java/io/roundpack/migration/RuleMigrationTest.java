package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.migration.bound.MoveBounds;
import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.MoveBound;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.shards.ShardFunction;
import io.roundpack.model.HostAssignment;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.rules.GreedyCompletion;
import io.roundpack.packing.rules.RuleModel;
import io.roundpack.records.packing.FailureRulesRecord;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the migration phase with spread groups and restarts on the assignment of round 0. */
class RuleMigrationTest {
    private static final int DIMENSION_COUNT = 2;
    private static final int DOMAIN_COUNT = 5;
    private static final int VMS_PER_HOST = 8;
    private static final long CAPACITY = 1000;
    private static final long MAX_TASK_BUDGET = WorkBudget.UNITS_PER_SECOND / 20;
    private static final int MAX_ROUND = 40;

    /** Hosts are about 70% full. The first third of the VMs are in spread groups of three, which the current placement meets. */
    private static ProblemRecord createInstance(int hostCount, long restartCapacity) {
        SeededRandom random = new SeededRandom(hostCount);
        List<Long> capacities = Collections.nCopies(DIMENSION_COUNT, CAPACITY);
        List<Long> restartCapacities = Collections.nCopies(restartCapacity == 0 ? 0 : DIMENSION_COUNT, restartCapacity);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addAllCapacities(capacities);
        FailureRulesRecord.Builder rules =
                problem.getFailureRulesBuilder().addAllAddedRestartCapacities(restartCapacities);
        IntStream.range(0, hostCount)
                .forEach(host -> rules.addHostsBuilder()
                        .setDomain(host % DOMAIN_COUNT)
                        .addAllRestartCapacities(restartCapacities));
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(hostCount, HostState.ON))
                .addAllLoadLimits(capacities)
                .setMaxParallelMoves(2);
        int vmCount = VMS_PER_HOST * hostCount;
        IntStream.range(0, vmCount / 9).forEach(rules::addSpreadGroups);
        for (int vm = 0; vm < vmCount; vm++) {
            List<Long> demands = IntStream.range(0, DIMENSION_COUNT)
                    .mapToObj(dimension -> 50L + random.nextInt(76))
                    .toList();
            problem.addCurrentHosts(vm % hostCount)
                    .addItemsBuilder()
                    .addAllDemands(demands)
                    .addAllConflictGroups(vm / 3 < vmCount / 9 ? List.of(vm / 3) : List.of());
            rules.addPinnedHosts(Workload.NO_HOST);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(vm % hostCount)
                    .addAllDemands(demands);
        }
        return problem.setMigration(migration.build().toByteString()).build();
    }

    private static Solution createIncumbent(ProblemRecord record) {
        return PackingProblem.parse(record.toByteString())
                .createInitialState()
                .state()
                .incumbent();
    }

    private static ByteString runAllRounds(ProblemRecord record, Solution incumbent) {
        MigrationPhase phase = MigrationPhase.fromRecord(record);
        ByteString content = ByteString.EMPTY;
        for (int round = 1; ; round++) {
            assertThat(round).isLessThan(MAX_ROUND);
            SearchState state = new SearchState(incumbent, 0, content);
            List<ByteString> results = new ArrayList<>();
            for (HeuristicTask task :
                    phase.planRound(state, new RoundLimits(round, 2, 1, 1)).heuristics()) {
                long seed = 100L * round + results.size();
                WorkBudget budget = new WorkBudget(Math.min(MAX_TASK_BUDGET, task.budget()));
                results.add(
                        task.isStandalone()
                                ? new ShardFunction().runTask(task.input(), seed, budget)
                                : phase.runTask(state, task.input(), seed, budget));
            }
            if (results.isEmpty()) {
                return content;
            }
            content = phase.mergeResults(state, results).content();
        }
    }

    /** Checks every plan, and returns the one on the fewest hosts. */
    private static PlanRecord checkPlans(ProblemRecord record, Solution incumbent, ByteString content)
            throws InvalidProtocolBufferException {
        Instance instance = PackingRecords.toInstance(record);
        MigrationInstance migrationInstance = new MigrationInstance(record);
        MigrationState state = MigrationState.parseFrom(content);
        MoveBounds bounds =
                new MoveBounds(migrationInstance, new MoveBound(migrationInstance), state.getCertificatesList());
        for (PlanRecord plan : state.getPlansList()) {
            HostAssignment assignment =
                    new HostAssignment(Ints.toArray(plan.getHostsList()), Ints.toArray(plan.getRestartHostsList()));
            int[] hostByVm = Ints.toArray(record.getCurrentHostsList());
            plan.getMovesList().forEach(move -> hostByVm[move.getVm()] = move.getTargetHost());

            assertThat(assignment.findViolation(instance)).isEmpty();
            assertThat(plan.getHostCount()).isEqualTo(assignment.computeObjective(instance));
            assertThat(hostByVm).isEqualTo(assignment.copyHosts());
            assertThat(plan.getMovesCount()).isGreaterThanOrEqualTo(bounds.computeBound(plan.getHostCount()));
        }
        assertThat(state.getPlans(0).getHostCount()).isLessThanOrEqualTo(incumbent.objective());
        return state.getPlans(0);
    }

    /** A restart capacity of 0 tolerates no failure. The largest instance is divided into shards. */
    @ParameterizedTest
    @CsvSource({"25, 0", "25, 1000", "25, 1060", "510, 1000"})
    void everyPlanMeetsTheRulesAndMovesFewVms(int hostCount, long restartCapacity) throws Exception {
        ProblemRecord record = createInstance(hostCount, restartCapacity);
        Solution incumbent = createIncumbent(record);

        PlanRecord plan = checkPlans(record, incumbent, runAllRounds(record, incumbent));

        int emptiedHostCount = hostCount - plan.getHostCount();
        assertThat(emptiedHostCount).isGreaterThan(hostCount / 6);
        assertThat(plan.getMovesCount()).isLessThanOrEqualTo(2 * VMS_PER_HOST * (emptiedHostCount + 1));
    }

    @Test
    void fallbackWithoutTimeHasAValidPlan() throws Exception {
        ProblemRecord record = createInstance(25, CAPACITY);
        Solution incumbent = createIncumbent(record);

        ByteString content =
                MigrationPhase.fromRecord(record).computeFallback(incumbent, ByteString.EMPTY, 0, () -> true);

        assertThat(checkPlans(record, incumbent, content).getMovesCount()).isPositive();
    }

    @Test
    void largeFallbackWithoutTimeOrdersNoPlanThatViolatesASpreadGroup() throws Exception {
        ProblemRecord record = createInstance(510, CAPACITY);
        Solution incumbent = createIncumbent(record);

        ByteString content =
                MigrationPhase.fromRecord(record).computeFallback(incumbent, ByteString.EMPTY, 0, () -> true);

        assertThat(checkPlans(record, incumbent, content).getMovesCount()).isPositive();
        assertThat(MigrationState.parseFrom(content).getRelaxedState().getPlansCount())
                .isZero();
    }

    /** All results may be follow-ups of another incumbent. */
    @Test
    void firstMergeWithoutAUsableResultHasAPlan() throws Exception {
        ProblemRecord record = createInstance(10, CAPACITY);
        Solution incumbent = createIncumbent(record);

        Solution merged = MigrationPhase.fromRecord(record)
                .mergeResults(new SearchState(incumbent, 0, ByteString.EMPTY), List.of());

        assertThat(checkPlans(record, incumbent, merged.content()).getHostCount())
                .isPositive();
    }

    private static PlanRecord selectFallbackPlan(ProblemRecord record, Solution incumbent)
            throws InvalidProtocolBufferException {
        ByteString content =
                MigrationPhase.fromRecord(record).computeFallback(incumbent, ByteString.EMPTY, 0, () -> true);
        return new PlanSet(MigrationState.parseFrom(content), DecodedMigration.parseMigration(record.getMigration()))
                .selectPlan();
    }

    /** A restart capacity of -1 removes the failure rules. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0, CAPACITY})
    void currentPlacementIsCompletedWithNewVms(long restartCapacity) throws Exception {
        ProblemRecord plain = createInstance(25, Math.max(0, restartCapacity));
        MigrationRecord.Builder migration =
                MigrationRecord.parseFrom(plain.getMigration()).toBuilder().setMaxMoves(0);
        ProblemRecord.Builder builder = plain.toBuilder();
        for (int vm = plain.getItemsCount() - 1; vm >= plain.getItemsCount() - 10; vm--) {
            migration.removeVms(vm);
            builder.setCurrentHosts(vm, Workload.NO_HOST);
        }
        if (restartCapacity < 0) {
            builder.clearFailureRules();
        }
        ProblemRecord record =
                builder.setMigration(migration.build().toByteString()).build();

        PlanRecord plan = selectFallbackPlan(record, createIncumbent(record));

        assertThat(plan.getMovesCount()).isZero();
        assertThat(plan.getHostCount()).isEqualTo(25);
    }

    /** A double has no room for the excess of 1, so it would take the two items of host 0 to fit. */
    @Test
    void overloadBelowTheResolutionOfADoubleIsRepairedOnTheExistingHosts() {
        long capacity = 1L << 60;
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(capacity);
        for (long demand : new long[] {capacity / 2, capacity / 2 + 1, capacity / 4}) {
            problem.addItemsBuilder().addDemands(demand);
            problem.getFailureRulesBuilder().addPinnedHosts(Workload.NO_HOST);
        }
        problem.getFailureRulesBuilder().addHostsBuilder().setDomain(0);
        problem.getFailureRulesBuilder().addHostsBuilder().setDomain(1);
        int[] origins = {0, 0, 1};
        RuleModel model = new RuleModel(PackingRecords.toInstance(problem.build()), origins, new int[] {1, 1, 1});

        HostAssignment assignment =
                GreedyCompletion.completeAssignment(model, origins, new SeededRandom(0), new WorkBudget(0));

        assertThat(assignment.copyHosts()).containsExactlyInAnyOrder(0, 1, 1);
    }
}
