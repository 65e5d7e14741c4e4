package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.MoveRecord;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances whose hosts end nearly or exactly full. */
class TightInstanceTest {
    private static final long CAPACITY = 100_000;
    private static final long ORDER_BUDGET = 10_000_000;

    private static ProblemRecord createRecord(long[][] demands, int[] currentHosts) {
        List<Long> capacities = Collections.nCopies(demands[0].length, CAPACITY);
        ProblemRecord.Builder problem =
                ProblemRecord.newBuilder().addAllCapacities(capacities).addAllCurrentHosts(Ints.asList(currentHosts));
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(Ints.max(currentHosts) + 1, HostState.ON))
                .addAllLoadLimits(capacities)
                .setMaxParallelMoves(2);
        for (int vm = 0; vm < demands.length; vm++) {
            List<Long> vmDemands = Arrays.stream(demands[vm]).boxed().toList();
            problem.addItemsBuilder().addAllDemands(vmDemands);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(currentHosts[vm])
                    .addAllDemands(vmDemands);
        }
        return problem.setMigration(migration.build().toByteString()).build();
    }

    private static long[][] convertPercentages(int... percentages) {
        return Arrays.stream(percentages)
                .mapToObj(percentage -> new long[] {percentage * CAPACITY / 100})
                .toArray(long[][]::new);
    }

    /**
     * The first 100 VMs fill 20 hosts exactly, and no search finds how. The other 200 are nearly equal and need not move, but the
     * incumbent has them on other hosts. The shorter budget leaves no work for prices.
     */
    @ParameterizedTest
    @ValueSource(longs = {50_000_000, 200_000_000})
    void openingWhoseAuctionFailsStillKeepsMostVms(long budget) throws Exception {
        SeededRandom random = new SeededRandom(1);
        long[][] demands = new long[300][3];
        for (int vm = 0; vm < demands.length; vm++) {
            for (int dimension = 0; dimension < 3; dimension++) {
                long load = 0;
                for (int other = vm - vm % 5; other < vm; other++) {
                    load += demands[other][dimension];
                }
                long share = vm % 5 == 4 ? CAPACITY - load : CAPACITY / 10 + random.nextInt((int) CAPACITY / 7);
                demands[vm][dimension] = vm < 100 ? share : CAPACITY / 5 - random.nextInt(20);
            }
        }
        int[] currentHosts = IntStream.range(0, 300)
                .map(vm -> vm < 100 ? vm % 20 : 20 + vm % 40)
                .toArray();
        PlacementRecord incumbent = PlacementRecord.newBuilder()
                .addAllHosts(IntStream.range(0, 300).map(vm -> vm / 5).boxed().toList())
                .build();
        MigrationProblem problem = new MigrationProblem(createRecord(demands, currentHosts));
        SearchState state = new SearchState(new Solution(60, incumbent.toByteString()), 60, ByteString.EMPTY);

        List<ByteString> results = problem.planRound(state, new RoundLimits(1, 2, 1, 1)).heuristics().stream()
                .map(HeuristicTask::input)
                .map(input -> problem.runTask(state, input, 1, new WorkBudget(budget)))
                .toList();

        MigrationState merged =
                MigrationState.parseFrom(problem.mergeResults(state, results).content());
        PlanRecord plan = merged.getPlans(0);
        assertThat(merged.hasAuctionHostCount() && merged.getAuctionHostCount() == 60)
                .as("whether an auction has placed every VM")
                .isFalse();
        assertThat(plan.getHostCount()).isEqualTo(60);
        assertThat(plan.getMovesList().stream().map(MoveRecord::getVm).distinct())
                .hasSizeLessThan(150);
    }

    /** Hosts 0 and 1 exchange half of their load. Only host 2 has that much room, between its departure and its arrival. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void vmWaitsOnAHostWhoseArrivalIsDelayed(int seed) {
        long[][] demands = convertPercentages(50, 45, 50, 45, 60, 40, 40, 55, 90);
        int[] currentHosts = {0, 0, 1, 1, 2, 2, 3, 4, 4};
        int[] finalHosts = {1, 0, 0, 1, 3, 2, 3, 2, 4};

        PlanRecord plan = orderMoves(demands, currentHosts, finalHosts, seed, ORDER_BUDGET);

        assertThat(plan.getTemporaryHostCount()).isZero();
        assertThat(plan.getMovesCount()).isEqualTo(5);
    }

    @Test
    void furtherAttemptsSaveTemporaryHostsAndKeepEveryStepValid() {
        int savedCount = 0;
        for (int seed = 0; seed < 300; seed++) {
            SeededRandom random = new SeededRandom(seed);
            int[] finalHosts = IntStream.range(0, 36).map(vm -> vm / 3).toArray();
            int[] percentages = new int[finalHosts.length];
            Arrays.setAll(
                    percentages,
                    vm -> vm % 3 < 2 ? 15 + random.nextInt(25) : 95 - percentages[vm - 1] - percentages[vm - 2]);
            int[] currentHosts = finalHosts.clone();
            for (int count = 0; count < 3; count++) {
                int first = random.nextInt(currentHosts.length);
                int second = random.nextInt(currentHosts.length);
                int host = currentHosts[first];
                currentHosts[first] = currentHosts[second];
                currentHosts[second] = host;
            }
            for (int count = 0; count < 4; count++) {
                currentHosts[random.nextInt(currentHosts.length)] = random.nextInt(12);
            }
            long[][] demands = convertPercentages(percentages);

            int firstCount =
                    orderMoves(demands, currentHosts, finalHosts, seed, 0).getTemporaryHostCount();
            int count = orderMoves(demands, currentHosts, finalHosts, seed, ORDER_BUDGET)
                    .getTemporaryHostCount();
            savedCount += firstCount > 0 && count == 0 ? 1 : 0;
        }
        assertThat(savedCount).isGreaterThan(100);
    }

    /** Without a budget, a deadlock samples 8 of the 24 VMs that wait, and then searches the others for one that a host has room for. */
    @Test
    void deadlockOnListedHostsFallsBackToAMissingHost() throws Exception {
        long[][] demands = convertPercentages(
                IntStream.range(0, 48).map(vm -> vm < 24 ? 90 : 1).toArray());
        ProblemRecord record =
                createRecord(demands, IntStream.range(0, 48).map(vm -> vm % 24).toArray());
        MigrationRecord.Builder migration = MigrationRecord.parseFrom(record.getMigration()).toBuilder();
        migration.getGoalBuilder().setExistingHostLimit(24);

        PlanRecord plan = MoveOrder.createPlan(
                new MigrationInstance(record.toBuilder()
                        .setMigration(migration.build().toByteString())
                        .build()),
                IntStream.range(0, 48).map(vm -> (vm + 1) % 24).toArray(),
                new SeededRandom(1),
                new WorkBudget(0));

        assertThat(plan.getObstacle()).isEqualTo(Obstacle.MISSING_HOST);
        assertThat(plan.getMovesCount()).isEqualTo(49);
    }

    /** Returns the plan after replaying it. A VM occupies both of its hosts until its step ends. */
    private static PlanRecord orderMoves(
            long[][] demands, int[] currentHosts, int[] finalHosts, int seed, long budget) {
        PlanRecord plan = MoveOrder.createPlan(
                new MigrationInstance(createRecord(demands, currentHosts)),
                finalHosts,
                new SeededRandom(seed),
                new WorkBudget(budget));
        int[] hosts = currentHosts.clone();
        int[] sources = currentHosts.clone();
        int[] moveCounts = new int[hosts.length];
        int step = 0;
        for (MoveRecord move : plan.getMovesList()) {
            if (move.getStep() > step) {
                step = move.getStep();
                System.arraycopy(hosts, 0, sources, 0, hosts.length);
            }
            int target = move.getTargetHost();
            hosts[move.getVm()] = target;
            moveCounts[move.getVm()]++;
            assertThat(IntStream.range(0, hosts.length)
                            .filter(vm -> hosts[vm] == target || sources[vm] == target)
                            .mapToLong(vm -> demands[vm][0])
                            .sum())
                    .as("the load of host %d in step %d of seed %d", target, step, seed)
                    .isLessThanOrEqualTo(CAPACITY);
        }
        assertThat(hosts).isEqualTo(finalHosts);
        assertThat(Ints.max(moveCounts)).isLessThanOrEqualTo(2);
        return plan;
    }
}
