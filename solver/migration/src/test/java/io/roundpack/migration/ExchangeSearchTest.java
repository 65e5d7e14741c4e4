package io.roundpack.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.roundpack.migration.MigrationProblemTest.Phase;
import io.roundpack.migration.exchange.ExchangeAnnealer;
import io.roundpack.migration.exchange.HostParts;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.HostMatcher;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Placement;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExchangeSearchTest {
    private static final int INSTANCE_COUNT = 300;

    private static final long CAPACITY = 4000;
    private static final int HOST_COUNT = 640;
    private static final int VMS_PER_HOST = 8;
    private static final int VM_COUNT = HOST_COUNT * VMS_PER_HOST;
    private static final int CURRENT_HOST_COUNT = VM_COUNT / (VMS_PER_HOST - 1) + 1;

    /** The incumbent fills each host exactly, and shares hardly any pair of VMs with the current placement. */
    private static Phase createFullPhase() {
        SeededRandom random = new SeededRandom(1);
        ProblemRecord.Builder problem = ProblemRecord.newBuilder().addCapacities(CAPACITY);
        MigrationRecord.Builder migration = MigrationRecord.newBuilder()
                .addAllHosts(Collections.nCopies(CURRENT_HOST_COUNT, HostState.ON))
                .addLoadLimits(CAPACITY)
                .setMaxParallelMoves(2);
        long demand = 0;
        for (int vm = 0; vm < VM_COUNT; vm++) {
            demand = vm % 2 == 0 ? 200 + random.nextInt(600) : 2 * CAPACITY / VMS_PER_HOST - demand;
            problem.addCurrentHosts(vm % CURRENT_HOST_COUNT).addItemsBuilder().addDemands(demand);
            migration
                    .addVmsBuilder()
                    .setItem(vm)
                    .setUnit(vm)
                    .setHost(vm % CURRENT_HOST_COUNT)
                    .addDemands(demand);
        }
        int[] pairs = IntStream.range(0, VM_COUNT / 2).toArray();
        random.shuffle(pairs, pairs.length);
        Placement incumbent = new Placement(IntStream.range(0, VM_COUNT)
                .map(vm -> pairs[vm / 2] % HOST_COUNT)
                .toArray());
        return new Phase(
                problem.setMigration(migration.build().toByteString()).build(),
                new Solution(HOST_COUNT, PackingRecords.toRecord(incumbent).toByteString()));
    }

    private static List<HeuristicTask> planExchanges(Phase phase, int slotCount) {
        return phase.planRound(slotCount).stream()
                .filter(task -> task.kind().equals("migration_exchange"))
                .toList();
    }

    private static void assertFewMoves(Phase phase, PlanRecord plan) {
        assertThat(plan.getHostCount()).isEqualTo(HOST_COUNT);
        assertThat(phase.migrationInstance.isFeasible(Ints.toArray(plan.getHostsList())))
                .isTrue();
        assertThat(plan.getMovesCount()).isLessThan(VM_COUNT * 2 / 5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exchangesKeepEveryRuleAndAddNoHost(boolean hasTypes) {
        SeededRandom random = new SeededRandom(1);
        int improvedCount = 0;
        for (int index = 0; index < INSTANCE_COUNT; index++) {
            SmallInstance small = new SmallInstance(random, hasTypes);
            MigrationInstance migrationInstance = new MigrationInstance(small.record);
            HostTable table = migrationInstance.getHosts();
            Placement incumbent = PackingRecords.toPlacement(new PackingProblem(small.record)
                    .createInitialState()
                    .state()
                    .incumbent()
                    .content());
            int[] start = HostMatcher.matchHosts(
                    migrationInstance, hasTypes ? HostMatcher.restorePins(migrationInstance, incumbent) : incumbent);
            int[] placement = start.clone();

            for (int[] part : HostParts.partitionHosts(migrationInstance, start, 1 + index % 2, random)) {
                int[] changed = start.clone();
                int savedCount = ExchangeAnnealer.lowerMoves(
                        migrationInstance, changed, part, 1, random, new WorkBudget(300_000));
                improvedCount += savedCount > 0 ? 1 : 0;
                Arrays.setAll(placement, item -> changed[item] == start[item] ? placement[item] : changed[item]);
            }

            assertThat(migrationInstance.isFeasible(placement))
                    .as("instance %d", index)
                    .isTrue();
            assertThat(table.countHosts(placement)).isLessThanOrEqualTo(table.countHosts(start));
            for (int item = 0; item < placement.length; item++) {
                assertThat(small.pinnedHosts[item]).isIn(-1, placement[item]);
                assertThat(table.acceptsVms(placement[item])).isTrue();
            }
        }
        assertThat(improvedCount).isGreaterThan(INSTANCE_COUNT / 5);
    }

    @Test
    void firstPassHasFewMovesOnFullHostsWithoutAnyAuction() throws Exception {
        Phase phase = createFullPhase();

        phase.runRound(MigrationProblemTest.shortenTasks(planExchanges(phase, 1)));

        assertFewMoves(phase, phase.parseState().getPlans(0));
        assertThat(MigrationProblem.hasSearchResult(phase.content)).isTrue();
    }

    @Test
    void runWithoutARoundForItsMovesHasFewOnFullHosts() throws Exception {
        Phase phase = createFullPhase();

        ByteString content =
                phase.problem.computeFallback(phase.incumbent, ByteString.EMPTY, Long.MAX_VALUE, () -> false);

        assertFewMoves(phase, MigrationState.parseFrom(content).getPlans(0));
    }

    @Test
    void laterRoundsJoinTheirPartsWhicheverAreLostAndEndOnceTheyGainNothing() throws Exception {
        Phase phase = createFullPhase();
        phase.runRound(
                planExchanges(phase, 1).stream().map(task -> task.withBudget(1)).toList());
        MigrationState.Builder state = phase.parseState().toBuilder();
        state.getShardSearchBuilder().setIsFinished(true).setIsComplete(true);
        state.addOutcomesBuilder().setHostCount(HOST_COUNT);
        phase.content = state.build().toByteString();

        // Index 0 is the whole instance, and the others are its two halves.
        for (List<Integer> indexes : List.of(List.of(2), List.of(1, 2), List.of(0, 1))) {
            int moveCount = phase.parseState().getPlans(0).getMovesCount();
            List<HeuristicTask> tasks = planExchanges(phase, 8);
            assertThat(tasks).hasSize(3);

            phase.runRound(indexes.stream()
                    .map(index -> tasks.get(index).withBudget(200_000_000))
                    .toList());

            assertThat(phase.parseState().getPlans(0).getMovesCount()).isLessThan(moveCount * 19 / 20);
        }
        assertFewMoves(phase, phase.parseState().getPlans(0));

        phase.runRound(
                planExchanges(phase, 8).stream().map(task -> task.withBudget(1)).toList());
        assertThat(phase.planRound(8)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3000, 400, 1", "100000, 1, 1", "100000, 8, 1 7", "100000, 32, 1 31", "100000, 200, 1 40 10 2"})
    void partitionsFillTheSlotsWhileTheirPartsAreLargeEnough(int itemCount, int slotCount, String expected) {
        assertThat(Ints.join(" ", Ints.toArray(ExchangeSearch.listPartCounts(itemCount, slotCount))))
                .isEqualTo(expected);
    }
}
