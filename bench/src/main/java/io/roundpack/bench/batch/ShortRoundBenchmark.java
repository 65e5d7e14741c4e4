package io.roundpack.bench.batch;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Simulates chains of rounds of equal heuristic tasks on 100 workers of 4 slots, with and without worker kills. */
public final class ShortRoundBenchmark {
    private static final int WORKER_COUNT = 100;
    private static final int SLOTS_PER_WORKER = 4;
    private static final int ROUND_COUNT = 200;
    private static final Duration DRIVER_TIME = Duration.ofMillis(60);

    /** 5% of the workers every 10 s. */
    private static final FaultModel KILLS = new FaultModel(0.005, 0, 0, 0);

    private ShortRoundBenchmark() {}

    public static void main(String[] arguments) {
        for (double slotSeconds : new double[] {0.5, 2, 6}) {
            for (int taskCount : new int[] {1, 2, 4, 8}) {
                compareRounds(taskCount + " equal", slotSeconds, Collections.nCopies(taskCount, 1.0 / taskCount));
            }
            compareRounds("4 decreasing", slotSeconds, List.of(0.4, 0.3, 0.2, 0.1));
            compareRounds("8 decreasing", slotSeconds, SyntheticWorkload.EIGHT_TASKS_PER_SLOT);
        }
    }

    private static void compareRounds(String label, double slotSeconds, List<Double> taskShares) {
        SyntheticWorkload workload =
                new SyntheticWorkload(WORKER_COUNT * SLOTS_PER_WORKER, slotSeconds, taskShares, 200_000, 2_000);
        List<JobResult> clean = runRounds(workload, FaultModel.NONE);
        List<JobResult> faulty = runRounds(workload, KILLS);
        System.out.printf(
                Locale.ROOT,
                "%.1f s per slot, %-12s  utilization %4.1f%%, with kills %4.1f%%  p50 round %5.2f s, p99 with kills %.2fx%n",
                slotSeconds,
                label,
                computeUtilization(clean),
                computeUtilization(faulty),
                computeRoundSeconds(clean, 50),
                computeRoundSeconds(faulty, 99) / computeRoundSeconds(clean, 50));
    }

    private static List<JobResult> runRounds(SyntheticWorkload workload, FaultModel faults) {
        SimulatedCluster cluster = new SimulatedCluster(
                workload, SchedulerOptions.DEFAULT, HardwareModel.ofSize(WORKER_COUNT, SLOTS_PER_WORKER), faults, 1);
        return SchedulerBenchmark.runRounds(cluster, workload, ROUND_COUNT, Duration.ofDays(1));
    }

    private static double computeRoundSeconds(List<JobResult> results, int percentile) {
        return Quantiles.percentiles()
                .index(percentile)
                .compute(Lists.transform(results, ShortRoundBenchmark::getRoundSeconds));
    }

    private static double computeUtilization(List<JobResult> results) {
        return 100
                * SchedulerBenchmark.sumRunSeconds(results, attempt -> attempt.outcome() == Attempt.Outcome.SUCCEEDED)
                / results.stream()
                        .mapToDouble(ShortRoundBenchmark::getRoundSeconds)
                        .sum()
                / (WORKER_COUNT * SLOTS_PER_WORKER);
    }

    private static double getRoundSeconds(JobResult result) {
        return SchedulerBenchmark.toSeconds(result.elapsed().plus(DRIVER_TIME));
    }
}
