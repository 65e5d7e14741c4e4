package io.roundpack.system.exactness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.roundpack.batch.JobResult;
import io.roundpack.check.PlanCheck;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.DriverEnvironment;
import io.roundpack.engine.DriverStep;
import io.roundpack.engine.RoundLoop;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.migration.DeliveredPlan;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.migration.MoveSummary;
import io.roundpack.model.Host;
import io.roundpack.model.HostAction;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.planning.MigrationPhase;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.runtime.TaskCode;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.verifier.VerificationException;
import io.roundpack.verifier.ledger.LedgerAudit;
import io.roundpack.verifier.output.MigrationReplay;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs both phases in process, and checks their plans with the verifier's replay. */
class MigrationPhaseTest {
    private static final String HEADER = "name,cpu,memory,current_host,affinity_group,anti_affinity_group,pinned\n";
    private static final InputOptions OPTIONS = InputOptions.forHost(Map.of("cpu", "100", "memory", "100"));
    private static final InputOptions WITH_HEADROOM = OPTIONS.withHeadroom(Map.of("cpu", "20%"));

    @TempDir
    private Path directory;

    private Workload readWorkload(CharSequence rows, InputOptions options) throws IOException {
        return WorkloadReader.readWorkload(Files.writeString(directory.resolve("vms.csv"), HEADER + rows), options);
    }

    /** Returns the committed plan, after replaying it and the client's fallback with the least and the most work, and a timeout. */
    private static DeliveredPlan solveWorkload(Workload workload, MoveLimits limits, long budget) throws Exception {
        ProblemRecord problem = MigrationRecords.createProblemRecord(workload, limits);
        InMemoryRunStore store = new InMemoryRunStore();
        RunOptions options =
                new RunOptions(problem.toByteString(), 1, 4, PlanningOptions.DEFAULT.withBudgetRange(budget, budget));
        RunOutcome outcome = new InProcessBackend(TaskCode.createTaskFunction(), 4, InProcessBackend.Faults.NONE)
                .createDriver(store)
                .startRun(options, RunLimits.NONE.withMaxRound(2), round -> {});
        assertThat(outcome.lastTaskError()).isEmpty();
        assertThat(LedgerAudit.auditRun(store).manifests()).hasSizeGreaterThan(1);
        for (long maxBudget : new long[] {0, Long.MAX_VALUE}) {
            var unused = replayContent(
                    workload,
                    problem,
                    DeliveredPlan.computeContent(
                            workload, problem, outcome.incumbent(), ByteString.EMPTY, maxBudget, () -> false));
        }
        for (int timeoutPollCount : new int[] {0, 20}) {
            AtomicInteger pollCount = new AtomicInteger();
            var unused = replayContent(
                    workload,
                    problem,
                    DeliveredPlan.computeContent(
                            workload,
                            problem,
                            outcome.incumbent(),
                            ByteString.EMPTY,
                            Long.MAX_VALUE,
                            () -> pollCount.getAndIncrement() >= timeoutPollCount));
        }
        return replayContent(
                workload,
                problem,
                new CommittedRun(store).readRefinement(outcome.lastRound().round()));
    }

    private static DeliveredPlan replayContent(Workload workload, ProblemRecord problem, ByteString content) {
        DeliveredPlan delivered =
                PlanCheck.restateBounds(DeliveredPlan.fromContent(workload, problem, content), content);
        MoveSummary moves = delivered.moves().orElseThrow();
        assertThat(MigrationReplay.replayMigrations(
                        delivered.plan(), moves.limits().maxParallelMoves()))
                .isEqualTo(moves.headroomMoveCount());
        assertThat(moves.lowerBound()).isLessThanOrEqualTo(delivered.plan().countMovedVms());
        return delivered;
    }

    @Test
    void resumeCompletesAPhaseInWhichAnEarlierReleaseCountedPartialRounds() throws Exception {
        Workload workload = readWorkload(generateRows(new Random(1), 40, 12), OPTIONS);
        RunOptions options = new RunOptions(
                MigrationRecords.createProblemRecord(workload, MoveLimits.DEFAULT)
                        .toByteString(),
                1,
                4,
                PlanningOptions.DEFAULT.withBudgetRange(1_000_000, 1_000_000));
        InMemoryRunStore store = new InMemoryRunStore();
        SearchTaskFunction function = TaskCode.createTaskFunction();
        InProcessBackend backend = new InProcessBackend(function, 4, InProcessBackend.Faults.NONE);
        RunLimits limits = RunLimits.NONE.withMaxRound(0);
        List<RoundReport> rounds = new ArrayList<>();
        DriverEnvironment environment =
                new DriverEnvironment("test", store, () -> 4, function, backend.getTicker(), Runnable::run);
        try (RoundLoop loop = new RoundLoop(environment, options, limits, rounds::add)) {
            while (loop.planStep() instanceof DriverStep.RunJob step) {
                JobResult result = backend.runJob(step.job());
                List<Optional<ByteString>> results = new ArrayList<>(result.results());
                results.set(results.size() - 1, results.size() > 1 ? Optional.empty() : results.get(0));
                // With this status, the driver counts the round as those releases did.
                loop.finishRound(new JobResult(
                        JobResult.Status.COMPLETE, results, Map.of(), result.attempts(), result.elapsed()));
            }
        }
        assertThat(MigrationPhase.fromRounds(rounds)).isEqualTo(MigrationPhase.INCOMPLETE);

        backend.createDriver(store).startRun(options, limits, rounds::add);

        assertThat(MigrationPhase.fromRounds(rounds))
                .as("the phase after the resume")
                .isEqualTo(MigrationPhase.COMPLETE);
    }

    /** Returns rows with overloads, split affinity groups, violated anti-affinity groups, new VMs and one pin. */
    private static String generateRows(Random random, int vmCount, int hostCount) {
        StringBuilder rows = new StringBuilder("pin,10,10,h0,g0,,true\n");
        for (int vm = 0; vm < vmCount; vm++) {
            boolean grouped = vm < vmCount / 4;
            rows.append("vm%d,%d,%d,%s,%s,%s,\n"
                    .formatted(
                            vm,
                            1 + random.nextInt(grouped ? 20 : 50),
                            1 + random.nextInt(grouped ? 20 : 50),
                            random.nextInt(10) == 0 ? "" : "h" + random.nextInt(hostCount),
                            grouped ? "g" + vm / 3 : "",
                            !grouped && random.nextBoolean() ? "a" + vm / 4 : ""));
        }
        return rows.toString();
    }

    @Test
    void everyPlanOfRandomFleetsIsExecutable() throws Exception {
        List<DeliveredPlan> plans = new ArrayList<>();
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            int hostCount = 2 + random.nextInt(12);
            Workload read = readWorkload(
                    generateRows(random, 4 * hostCount, hostCount), seed % 2 == 0 ? OPTIONS : WITH_HEADROOM);
            List<Host> inventory = new ArrayList<>(List.of(new Host("off", Host.State.OFF)));
            for (int host = 0; host < hostCount; host++) {
                boolean inMaintenance = host == 1 && seed % 3 == 0;
                inventory.add(new Host(
                        "h" + host,
                        inMaintenance ? Host.State.MAINTENANCE : Host.State.ON,
                        seed % 5 == 0
                                ? List.of(BigDecimal.valueOf(100 + 10 * host), BigDecimal.valueOf(130))
                                : List.of()));
            }
            Workload workload = new Workload(read.getSource(), read.getResources(), read.getVms(), inventory);
            plans.add(solveWorkload(workload, new MoveLimits(OptionalInt.empty(), 1 + seed % 4), 2_000_000));
        }

        assertThat(plans)
                .anyMatch(plan -> plan.moves().orElseThrow().headroomMoveCount() > 0)
                .extracting(DeliveredPlan::plan)
                .anyMatch(plan -> plan.listMigrations().size() > plan.countMovedVms())
                .noneMatch(plan -> !plan.listNewHosts().isEmpty()
                        && !plan.listHosts(HostAction.Kind.OFF).isEmpty());
    }

    @Test
    void oneTemporaryHostBreaksEveryCycleAmongFullHosts() throws Exception {
        // Only VMs of sizes 51 + i and 49 - i fill a host, and each cycle of four hosts pairs them wrongly.
        StringBuilder rows = new StringBuilder();
        for (int index = 0; index < 12; index++) {
            rows.append("large%d,%d,1,h%d,,,\n".formatted(index, 51 + index, index));
            rows.append("small%d,%d,1,h%d,,,\n".formatted(index, 49 - index, index / 4 * 4 + (index + 1) % 4));
        }

        Plan plan = solveWorkload(readWorkload(rows, OPTIONS), MoveLimits.DEFAULT, 20_000_000)
                .plan();

        assertThat(plan.getHostCount()).isEqualTo(12);
        assertThat(plan.listHosts(HostAction.Kind.TEMPORARY)).containsExactly("new-1");
        assertThat(plan.listMigrations()).hasSize(15);
    }

    @Test
    void tasksDivideALargeFleetAndGiveEqualPlansEachTime() throws Exception {
        Workload workload = readWorkload(generateRows(new Random(1), 3200, 800), OPTIONS);

        Plan plan = solveWorkload(workload, MoveLimits.DEFAULT, 20_000_000).plan();

        assertThat(solveWorkload(workload, MoveLimits.DEFAULT, 20_000_000)
                        .plan()
                        .listMigrations())
                .isEqualTo(plan.listMigrations());
    }

    @Test
    void slightOverloadsCostFewMovesAndALimitTradesHostsForThem() throws Exception {
        // Each of 30 hosts is half full, except for one that is overloaded.
        StringBuilder rows = new StringBuilder("extra,55,5,h0,,,\n");
        for (int vm = 0; vm < 150; vm++) {
            rows.append("vm%d,10,%d,h%d,,,\n".formatted(vm, 1 + vm % 7, vm / 5));
        }
        Workload workload = readWorkload(rows, OPTIONS);

        DeliveredPlan unlimited = solveWorkload(workload, MoveLimits.DEFAULT, 20_000_000);
        Plan limited = solveWorkload(workload, new MoveLimits(OptionalInt.of(22), 2), 20_000_000)
                .plan();

        assertThat(unlimited.plan().getHostCount()).isEqualTo(16);
        assertThat(unlimited.plan().listMigrations()).hasSize(71);
        assertThat(unlimited.moves().orElseThrow().lowerBound()).isEqualTo(71);
        assertThat(unlimited.moves().orElseThrow().tradeOffs())
                .contains(new MoveSummary.TradeOff(17, 66, 66, 0, false));
        assertThat(limited.getHostCount()).isEqualTo(26);
        assertThat(limited.listMigrations()).hasSize(21);
    }

    @Test
    void headroomReplacesATemporaryHost() throws Exception {
        Workload workload = readWorkload("a,65,1,h1,,,\nb,20,1,h1,,,\nc,60,1,h2,,,\nd,15,1,h2,,,\n", WITH_HEADROOM);

        DeliveredPlan delivered = solveWorkload(workload, MoveLimits.DEFAULT, 20_000_000);

        assertThat(delivered.plan().listMigrations()).hasSize(2);
        assertThat(delivered.moves().orElseThrow().headroomMoveCount()).isPositive();
    }

    @Test
    void aLargerHostSavesAnExchange() throws Exception {
        Workload equal = readWorkload("a,70,1,h1,,,\nb,40,1,h1,,,\nc,60,1,h2,,,\nd,30,1,h2,,,\n", OPTIONS);
        List<BigDecimal> capacities = List.of(BigDecimal.valueOf(130), BigDecimal.valueOf(130));
        Workload unequal = new Workload(
                equal.getSource(),
                equal.getResources(),
                equal.getVms(),
                List.of(new Host("h1", Host.State.ON), new Host("h2", Host.State.ON, capacities)));

        DeliveredPlan delivered = solveWorkload(unequal, MoveLimits.DEFAULT, 20_000_000);

        assertThat(delivered.plan().listMigrations())
                .extracting(Plan.Migration::vmName)
                .containsExactly("b");
        assertThat(delivered.moves().orElseThrow().headroomMoveCount()).isZero();
    }

    @Test
    void quantitiesNearTheLongRangeGiveAnExecutablePlan() throws Exception {
        long half = Long.MAX_VALUE / 2;
        Workload workload = readWorkload(
                "a,%d,0,h1,,,\nb,%d,0,h1,,,\nc,%d,0,h1,,,\nd,%d,0,h2,,,\n"
                        .formatted(half + 1, half + 2, half, half - 1),
                InputOptions.forHost(Map.of("cpu", Long.toString(Long.MAX_VALUE), "memory", "1")));

        assertThat(solveWorkload(workload, MoveLimits.DEFAULT, 2_000_000).plan().getHostCount())
                .isEqualTo(2);
    }

    @Test
    void aLongDecimalInOneResourceLeavesTheOthersExact() throws Exception {
        Workload workload = readWorkload(
                "a,1,15.999999999999998,h1,,,\nb,1,8,h1,,,\nc,1,8,h1,,,\nd,1,8,h2,,,\n",
                InputOptions.forHost(Map.of("cpu", "4", "memory", "512")));

        Plan plan = solveWorkload(workload, MoveLimits.DEFAULT, 2_000_000).plan();

        assertThat(plan.listMigrations()).containsExactly(new Plan.Migration("d", "h2", "h1", 1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b,h1,h2,1;a,h1,h3,2;x,h3,h1,3;y,h3,h1,3 | above capacity x overcommit
            c,h2,h1,1                               | same anti_affinity_group
            c,h2,h3,1;a,h1,h2,1                     | same anti_affinity_group
            x,h3,h4,1;y,h3,h4,2                     | does not move as one
            x,h3,h4,1;y,h3,h5,1                     | does not move as one
            a,h1,h4,1;b,h1,h5,1                     | 2 moves at once
            a,h2,h4,1                               | because it is on "h1"
            a,h1,h4,1;a,h4,h5,2;a,h5,h1,3           | a third time
            p,h2,h4,1;p,h4,h2,2                     | is pinned
            a,h1,h4,1;a,h4,h1,3                     | step is 3, expected 2
            x,h3,h4,1;y,h3,h4,1                     | to its host in placement.csv
            """)
    void replayRejectsAnInvalidOrder(String moves, String expectedMessage) throws IOException {
        Workload workload = readWorkload(
                "a,10,1,h1,,db,\nb,50,1,h1,,,\nc,10,1,h2,,db,\np,45,1,h2,,,true\nx,5,1,h3,web,,\ny,5,1,h3,web,,\n",
                OPTIONS);
        byte[] content = ("name,from_host,to_host,step\n" + moves.replace(';', '\n')).getBytes(StandardCharsets.UTF_8);
        Plan plan = new Plan(workload, List.of("h1", "h1", "h2", "h2", "h3", "h3"))
                .withMigrations(PlanCsv.parseMigrations(content));

        assertThatThrownBy(() -> MigrationReplay.replayMigrations(plan, 1))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }
}
