package io.roundpack.service.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.service.master.SimulatedLeader.StoredRun;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overloads a leader on a virtual clock. Every run searches a tree that is too large to finish. */
class OverloadSimulationTest {
    private static final int WORKER_COUNT = 16;
    private static final int SHORT_MAX_ROUND = 2;
    private static final Duration SHORT_BUDGET = Duration.ofMillis(100);
    private static final Duration LONG_BUDGET = Duration.ofSeconds(10);
    private static final Duration DEADLINE = Duration.ofMinutes(5);
    private static final long AMPLE_HEAP_BYTES = 1L << 30;
    private static final SearchTaskFunction FUNCTION = new SyntheticProblem(
                    new SyntheticTree.KnownSize(1, 1L << 50, 8, 100), 20_000_000, SyntheticProblem.Strategy.MAIN_TREE)
            .createTaskFunction();

    private SimulatedCluster cluster;
    private SimulatedLeader leader;

    @AfterEach
    void closeLeader() {
        leader.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "2, 2", "3, 2"})
    void aBurstWithFailoversAndStorageFailuresGivesEveryRunItsCleanRounds(long seed, int maxRound) throws IOException {
        startCluster(AMPLE_HEAP_BYTES, seed);
        leader.submitRun(createDefinition("clean", SHORT_BUDGET), maxRound, DEADLINE);
        cluster.advanceTime(Duration.ofSeconds(5));
        List<String> expectedDigests = readDigests(leader.runs.remove("clean"));
        int runCount = 1500;
        Random random = new Random(seed);
        for (int index = 0; index < runCount; index++) {
            String runId = "run-" + index;
            cluster.scheduleAction(
                    Duration.ofMillis(random.nextInt(5000)),
                    () -> leader.submitRun(createDefinition(runId, SHORT_BUDGET), maxRound, DEADLINE));
        }
        leader.storageFailureRate = 0.002;
        for (int failover = 0; failover < 2; failover++) {
            cluster.advanceTime(Duration.ofMillis(1000 + random.nextInt(4000)));
            leader.failOver(Duration.ofMillis(900));
        }

        // The workers need 1,500 x 2 x 0.1 s / 16, about 19 s, at the speed of the fastest.
        cluster.advanceTime(Duration.ofSeconds(40));

        assertThat(leader.runs).hasSize(runCount);
        for (StoredRun run : leader.runs.values()) {
            assertThat(run.closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
            assertThat(readDigests(run)).hasSize(maxRound + 1).isEqualTo(expectedDigests);
        }
        assertThat(leader.peakJobCount).as("jobs at once").isLessThan(100);
        // A run is queued once for its first plan, and once for its improvements.
        assertThat(leader.driverStartCount).as("driver starts").isLessThan(maxRound * runCount + 300);
    }

    @Test
    void everyRunEndsByItsDeadlineWhenMostCannotBeSearched() throws IOException {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < 2000; index++) {
            submitShortRun("run-" + index, Duration.ofSeconds(10));
        }

        cluster.advanceTime(Duration.ofSeconds(10));

        assertThat(leader.runs.values())
                .allMatch(run -> run.closeReason != null && run.store.countCommits() > 0, "has a result")
                .anyMatch(run -> run.closeReason.reason() == StopReason.DEADLINE_WITHOUT_SEARCH);
        long searchRoundCount = 0;
        for (StoredRun run : leader.runs.values()) {
            searchRoundCount += new CommittedRun(run.store)
                    .readReports(1).stream().filter(round -> !round.cutShort()).count();
        }
        assertThat(searchRoundCount).isGreaterThan(300 * SHORT_MAX_ROUND);
    }

    @Test
    void aShortRunDoesNotWaitForWholeRunsWithSlightlyEarlierDeadlines() {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < 3 * WORKER_COUNT; index++) {
            leader.submitRun(createDefinition("long-" + index, SHORT_BUDGET), 20, DEADLINE);
        }
        cluster.advanceTime(Duration.ofMillis(10));
        submitShortRun("short", DEADLINE);

        // Each of its two rounds waits for one round of the other runs, 3 x 0.1 s.
        cluster.advanceTime(Duration.ofMillis(1500));

        assertThat(leader.runs.get("short").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
    }

    @Test
    void aShortRunPassesABacklogOfLargerRunsWithEarlierDeadlines() {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < 200; index++) {
            leader.submitRun(createDefinition("large-" + index, Duration.ofSeconds(3)), SHORT_MAX_ROUND, DEADLINE);
        }
        cluster.advanceTime(Duration.ofSeconds(1));
        submitFirstRound("short", DEADLINE);

        // Its round waits for the end of one task.
        cluster.advanceTime(Duration.ofMillis(3500));

        assertThat(leader.runs.get("short").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
    }

    /** The new run is either smaller than the backlog's runs, or more urgent. */
    @ParameterizedTest
    @CsvSource({"200, PT3S, PT10M, PT7S", "1000, PT0.1S, PT1M, PT4S"})
    void everyRoundOfANewRunPassesABacklogOfImprovements(
            int runCount, Duration budget, Duration deadline, Duration maxLatency) {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < runCount; index++) {
            leader.submitRun(createDefinition("run-" + index, budget), 1000, Duration.ofMinutes(10));
        }
        cluster.advanceTime(budget.multipliedBy(3L * runCount / WORKER_COUNT));
        assertThat(leader.runs.values()).allMatch(run -> run.store.countCommits() > 1, "has a first plan");
        submitShortRun("new", deadline);

        cluster.advanceTime(maxLatency);

        assertThat(leader.runs.get("new").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
    }

    @Test
    void aRunWithAnEarlierDeadlinePassesTheQueue() {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < 1000; index++) {
            submitShortRun("run-" + index, DEADLINE);
        }
        submitFirstRound("urgent", Duration.ofMinutes(1));

        cluster.advanceTime(Duration.ofSeconds(2));

        assertThat(leader.runs.get("urgent").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
        assertThat(leader.runs.get("run-999").store.countCommits()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {AMPLE_HEAP_BYTES, 1})
    void aRunWithAnEarlyDeadlineGetsSlotsBehindABacklogOfLongTasks(long driverHeapBytes) {
        startCluster(driverHeapBytes, 1);
        for (int index = 0; index < 400; index++) {
            leader.submitRun(createDefinition("run-" + index, LONG_BUDGET), SHORT_MAX_ROUND, Duration.ofMinutes(30));
        }
        cluster.advanceTime(Duration.ofSeconds(2));
        submitFirstRound("urgent", Duration.ofSeconds(30));

        // Without memory, it waits for the end of one round.
        cluster.advanceTime(driverHeapBytes == 1 ? LONG_BUDGET.multipliedBy(3).dividedBy(2) : Duration.ofSeconds(2));

        assertThat(leader.runs.get("urgent").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
    }

    @ParameterizedTest
    @ValueSource(longs = {AMPLE_HEAP_BYTES, 1})
    void aRunPassesAnotherTeamsBacklogWithEarlierDeadlines(long driverHeapBytes) {
        startCluster(driverHeapBytes, 1);
        for (int index = 0; index < 5000; index++) {
            leader.submitRun(createDefinition("run-" + index, LONG_BUDGET), "large", SHORT_MAX_ROUND, DEADLINE);
        }
        cluster.advanceTime(Duration.ofSeconds(2));
        leader.submitRun(createDefinition("small", SHORT_BUDGET), "small", SHORT_MAX_ROUND, Duration.ofMinutes(30));

        // Without memory, the teams take turns of one round.
        cluster.advanceTime(driverHeapBytes == 1 ? LONG_BUDGET.multipliedBy(5) : Duration.ofSeconds(2));

        assertThat(leader.runs.get("small").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
    }

    @Test
    void teamsGetEqualSlotsWhateverTheirRunCounts() {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < 1000; index++) {
            String team = index % 20 == 0 ? "small" : "large";
            leader.submitRun(createDefinition(team + index, Duration.ofSeconds(1)), team, 1000, DEADLINE);
        }

        cluster.advanceTime(Duration.ofSeconds(60));

        Map<Boolean, Long> searchRoundCounts = leader.runs.entrySet().stream()
                .collect(Collectors.partitioningBy(
                        entry -> entry.getKey().startsWith("small"),
                        Collectors.summingLong(
                                entry -> Math.max(0, entry.getValue().store.countCommits() - 1))));
        assertThat(searchRoundCounts.get(true))
                .isGreaterThan(100)
                .isCloseTo(searchRoundCounts.get(false), withinPercentage(25));
    }

    @Test
    void longRunsThatExceedTheMemoryTakeTurnsAndLetANewRunPass() {
        // Any one driver fills it.
        startCluster(1, 1);
        for (int index = 0; index < 50; index++) {
            leader.submitRun(createDefinition("long-" + index, SHORT_BUDGET), Integer.MAX_VALUE, DEADLINE);
        }
        cluster.advanceTime(Duration.ofSeconds(90));
        submitShortRun("new", DEADLINE);

        cluster.advanceTime(Duration.ofSeconds(2));

        assertThat(leader.runs.remove("new").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
        assertThat(leader.runs.values()).allMatch(run -> run.store.countCommits() > 8);
    }

    @Test
    void aBacklogLoadsOnlyTheRunsThatFitTheMemory() {
        int admittedCount = 3;
        int specBytes = createDefinition("", SHORT_BUDGET).getSpec().getSerializedSize();
        startCluster((long) admittedCount * HostedDriver.RETAINED_BYTES_PER_SPEC_BYTE * specBytes, 1);
        for (int index = 0; index < 100; index++) {
            submitFirstRound("run-" + index, DEADLINE);
        }

        cluster.advanceTime(Duration.ofSeconds(30));

        assertThat(leader.runs.values())
                .extracting(run -> run.closeReason)
                .containsOnly(new CloseReason(StopReason.MAX_ROUNDS, ""));
        assertThat(leader.peakJobCount).as("other jobs at a submission").isEqualTo(admittedCount - 1);
        assertThat(leader.driverStartCount).isEqualTo(leader.runs.size());
    }

    @Test
    void aNewRunDoesNotWaitForTheTasksOfALongOne() {
        startCluster(AMPLE_HEAP_BYTES, 1);
        RunDefinition.Builder open = createDefinition("long", LONG_BUDGET).toBuilder();
        open.getSpecBuilder().setSlotCount(WORKER_COUNT);
        leader.submitRun(open.build(), Integer.MAX_VALUE, Duration.ofHours(1));
        cluster.advanceTime(Duration.ofSeconds(60));
        for (int index = 0; index < 40; index++) {
            submitShortRun("run-" + index, DEADLINE);
            cluster.advanceTime(Duration.ofMillis(500));
        }
        cluster.advanceTime(Duration.ofSeconds(2));

        leader.runs.remove("long");
        assertThat(leader.runs.values())
                .allMatch(run -> run.closeReason != null && run.closeNanos - run.submitNanos < 2e9);
    }

    @Test
    void noRunImprovesItsPlanWhileAFirstPlanIsQueued() {
        startCluster(AMPLE_HEAP_BYTES, 1);
        for (int index = 0; index < 360; index++) {
            leader.submitRun(createDefinition("run-" + index, Duration.ofSeconds(1)), 1000, Duration.ofMinutes(1));
        }

        // The first rounds need 360 x 1.6 s / 16, about 36 s.
        cluster.advanceTime(Duration.ofSeconds(30));
        assertThat(leader.runs.values()).allMatch(run -> run.store.countCommits() <= 2, "has no improvement");
        cluster.advanceTime(Duration.ofSeconds(31));

        assertThat(leader.runs.values())
                .extracting(run -> run.closeReason)
                .containsOnly(new CloseReason(StopReason.DEADLINE, ""));
    }

    @Test
    void aCheaperRunTakesTheMemoryOfOneWhoseJobHasNotStarted() {
        int specBytes = createDefinition("", LONG_BUDGET).getSpec().getSerializedSize();
        int admittedCount = WORKER_COUNT + 4;
        startCluster((long) admittedCount * HostedDriver.RETAINED_BYTES_PER_SPEC_BYTE * specBytes, 1);
        for (int index = 0; index < admittedCount; index++) {
            leader.submitRun(createDefinition("long-" + index, LONG_BUDGET), 1, DEADLINE);
        }
        cluster.advanceTime(Duration.ofSeconds(1));
        submitFirstRound("short", Duration.ofSeconds(5));

        cluster.advanceTime(Duration.ofSeconds(2));
        assertThat(leader.runs.get("short").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
        cluster.advanceTime(DEADLINE);

        assertThat(leader.runs.values())
                .extracting(run -> run.closeReason)
                .containsOnly(new CloseReason(StopReason.MAX_ROUNDS, ""));
    }

    @Test
    void aRunThatIsUnloadedToMeasureItsMemoryRepeatsItsRound() throws IOException {
        startCluster(AMPLE_HEAP_BYTES, 1);
        submitShortRun("clean", DEADLINE);
        submitShortRun("unloaded", DEADLINE);
        cluster.advanceTime(SHORT_BUDGET.dividedBy(2));

        leader.getDriver("unloaded").requestUnload();
        cluster.advanceTime(SimulatedLeader.STEP_TIME.multipliedBy(2));
        assertThat(leader.getDriver("unloaded").isUnloaded()).isTrue();
        cluster.advanceTime(Duration.ofSeconds(10));

        assertThat(leader.driverStartCount).isEqualTo(3);
        assertThat(leader.runs.get("unloaded").closeReason).isEqualTo(new CloseReason(StopReason.MAX_ROUNDS, ""));
        assertThat(readDigests(leader.runs.get("unloaded"))).isEqualTo(readDigests(leader.runs.get("clean")));
    }

    private void startCluster(long driverHeapBytes, long seed) {
        cluster = new SimulatedCluster(
                FUNCTION, SchedulerOptions.DEFAULT, HardwareModel.ofSize(WORKER_COUNT, 1), FaultModel.NONE, seed);
        leader = new SimulatedLeader(cluster, FUNCTION, driverHeapBytes, seed);
    }

    private void submitShortRun(String runId, Duration deadline) {
        leader.submitRun(createDefinition(runId, SHORT_BUDGET), SHORT_MAX_ROUND, deadline);
    }

    private void submitFirstRound(String runId, Duration deadline) {
        leader.submitRun(createDefinition(runId, SHORT_BUDGET), 1, deadline);
    }

    private static RunDefinition createDefinition(String runId, Duration budget) {
        RunOptions options = new RunOptions(
                ByteString.EMPTY, 1, 1, PlanningOptions.DEFAULT.withBudgetRange(budget.toNanos(), budget.toNanos()));
        return RunDefinition.newBuilder()
                .setRunId(runId)
                .setSpec(options.toSpec(FUNCTION.getCodeVersion()))
                .build();
    }

    private static List<String> readDigests(StoredRun run) throws IOException {
        return Lists.transform(new CommittedRun(run.store).readReports(0), RoundReport::stateDigest);
    }
}
