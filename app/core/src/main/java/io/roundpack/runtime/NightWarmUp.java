package io.roundpack.runtime;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.engine.DriverEnvironment;
import io.roundpack.engine.DriverStep;
import io.roundpack.engine.RoundLoop;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.migration.MigrationRecords;
import io.roundpack.migration.MoveLimits;
import io.roundpack.store.InMemoryRunStore;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Solves sample nights until the JIT compiler has little left to do. A node that meets a burst of runs with cold code spends a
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
    /** A driver needs only the results. */
    private static final long DRIVER_TASK_BUDGET = 20_000_000;

    private static final int DRIVER_REPEAT_COUNT = 20;

    private NightWarmUp() {}

    /** Compiles the tasks. */
    static void warmUpWorker() throws IOException, InterruptedException {
        solveNights(TASK_BUDGET, 1);
    }

    /** Compiles round 0, the planner and the merge, by repeating each night with the results of its first pass. */
    static void warmUpDriver() throws IOException, InterruptedException {
        solveNights(DRIVER_TASK_BUDGET, DRIVER_REPEAT_COUNT);
    }

    private static void solveNights(long budget, int repeatCount) throws IOException, InterruptedException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int batch = 0; batch < MAX_BATCH_COUNT; batch++) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            long startMillis = compiler.getTotalCompilationTime();
            for (int index = 0; index < NIGHTS_PER_BATCH; index++) {
                int roundCount = index == NIGHTS_PER_BATCH - 1 ? MAX_ROUND_COUNT : 1;
                solveNight(batch * NIGHTS_PER_BATCH + index, budget, roundCount, repeatCount);
            }
            long compilationMillis = compiler.getTotalCompilationTime() - startMillis;
            if ((double) compilationMillis < MIN_COMPILATION_SHARE * (double) stopwatch.elapsed().toMillis()) {
                return;
            }
        }
    }

    /** Returns the number of jobs that ran, which does not grow with {@code repeatCount}. */
    @CanIgnoreReturnValue
    static int solveNight(int seed, long budget, int roundCount, int repeatCount)
            throws IOException, InterruptedException {
        ByteString problem = MigrationRecords.createProblemRecord(
                        SampleFleet.createNight(VM_COUNTS.get(seed % VM_COUNTS.size()), seed), MoveLimits.DEFAULT)
                .toByteString();
        RunOptions options = new RunOptions(problem, 0, 2, PlanningOptions.DEFAULT.withBudgetRange(budget, budget));
        Map<List<Task>, JobResult> resultsByTasks = new HashMap<>();
        for (int pass = 0; pass < repeatCount; pass++) {
            SearchTaskFunction function = TaskCode.createTaskFunction();
            DriverEnvironment environment = new DriverEnvironment(
                    "warm-up", new InMemoryRunStore(), options::slotCount, function, Ticker.systemTicker(), Runnable::run);
            try (RoundLoop loop = new RoundLoop(environment, options, RunLimits.NONE, round -> {})) {
                for (int round = 0; round < roundCount && loop.planStep() instanceof DriverStep.RunJob step; round++) {
                    Job job = step.job();
                    JobResult result = resultsByTasks.get(job.tasks());
                    if (result == null) {
                        result = new SerialBackend(function).runJob(job);
                        resultsByTasks.put(job.tasks(), result);
                    }
                    loop.finishRound(result);
                }
            }
        }
        return resultsByTasks.size();
    }
}
