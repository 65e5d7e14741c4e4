package io.roundpack.runtime;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.DriverEnvironment;
import io.roundpack.engine.DriverStep;
import io.roundpack.engine.RoundLoop;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.Workload;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;

/**
 * Solves sample nights until the JIT compiler has little left to do. A worker that meets a burst of runs with cold code spends a
 * third of its cores on compiling, and runs slow code meanwhile. See journal/cold-workers.md.
 */
final class NightWarmUp {
    private static final int MAX_BATCH_COUNT = 16;
    /** Only the last night of a batch has more than one round, because most tasks of a burst are of round 1. */
    private static final int NIGHTS_PER_BATCH = 3;

    private static final int MAX_ROUND_COUNT = 3;
    /** A batch ends the warm-up if the compiler was busy for less than this share of its time. */
    private static final double MIN_COMPILATION_SHARE = 0.1;

    private static final List<Integer> VM_COUNTS = List.of(200, 200, 200, 600);
    private static final long TASK_BUDGET = 100_000_000;

    /** Such nights are rare, so nearly every one of their tasks is the first of its kind on its worker. They are among the slowest of a burst. */
    private static final Set<Integer> MEASURED_BATCHES = Set.of(1, 2);

    private static final int MEASURED_VM_COUNT = 400;
    private static final long MEASURED_TASK_BUDGET = 300_000_000;
    private static final int MEASURED_ROUND_COUNT = 6;
    private static final List<String> MEASURED_DISABLED_KINDS = List.of(
            "count_prover",
            "root_lp",
            "local_search",
            "backtracking_dive",
            "recombination",
            "pool_tree",
            "packing_tree");

    private NightWarmUp() {}

    static void solveNights() throws IOException, InterruptedException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int batch = 0; batch < MAX_BATCH_COUNT; batch++) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            long startMillis = compiler.getTotalCompilationTime();
            for (int index = 0; index < NIGHTS_PER_BATCH; index++) {
                int roundCount = index == NIGHTS_PER_BATCH - 1 ? MAX_ROUND_COUNT : 1;
                solveNight(batch * NIGHTS_PER_BATCH + index, TASK_BUDGET, roundCount);
            }
            if (MEASURED_BATCHES.contains(batch)) {
                proveMeasuredNight(batch);
            }
            long compilationMillis = compiler.getTotalCompilationTime() - startMillis;
            if ((double) compilationMillis
                    < MIN_COMPILATION_SHARE * (double) stopwatch.elapsed().toMillis()) {
                return;
            }
        }
    }

    /** Runs up to {@code roundCount} rounds after round 0. */
    @CanIgnoreReturnValue
    static CommittedRun solveNight(int seed, long budget, int roundCount) throws IOException, InterruptedException {
        Workload night = SampleWorkload.createNight(VM_COUNTS.get(seed % VM_COUNTS.size()), seed);
        return runRounds(MigrationRecords.createProblemRecord(night, MoveLimits.DEFAULT), budget, roundCount);
    }

    /** Runs the provers, repairs and trees of a night without size classes. */
    @CanIgnoreReturnValue
    static CommittedRun proveMeasuredNight(int seed) throws IOException, InterruptedException {
        ProblemRecord.Builder problem =
                PackingRecords.toRecord(SampleWorkload.createMeasuredWorkload(MEASURED_VM_COUNT, seed)
                                .getInstance())
                        .toBuilder();
        problem.getParametersBuilder().addAllDisabledKinds(MEASURED_DISABLED_KINDS);
        return runRounds(problem.build(), MEASURED_TASK_BUDGET, MEASURED_ROUND_COUNT);
    }

    private static CommittedRun runRounds(ProblemRecord problem, long budget, int roundCount)
            throws IOException, InterruptedException {
        RunOptions options =
                new RunOptions(problem.toByteString(), 0, 2, PlanningOptions.DEFAULT.withBudgetRange(budget, budget));
        SearchTaskFunction function = TaskCode.createTaskFunction();
        InMemoryRunStore store = new InMemoryRunStore();
        DriverEnvironment environment = new DriverEnvironment(
                "warm-up", store, options::slotCount, function, Ticker.systemTicker(), Runnable::run);
        // RunLimits.maxRound does not limit the rounds for moves.
        try (RoundLoop loop = new RoundLoop(environment, options, RunLimits.NONE, round -> {})) {
            for (int round = 0; round < roundCount && loop.planStep() instanceof DriverStep.RunJob step; round++) {
                loop.finishRound(new SerialBackend(function).runJob(step.job()));
            }
        }
        return new CommittedRun(store);
    }
}
