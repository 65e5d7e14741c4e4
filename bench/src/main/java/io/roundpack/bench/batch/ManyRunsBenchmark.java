package io.roundpack.bench.batch;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/**
 * Simulates 81 ordinary nights and 10 large ones that share 400 slots, beside three that stay open. Each
 * night is a chain of rounds whose shape is drawn at random.
 */
public final class ManyRunsBenchmark {
    private static final int SEED_COUNT = 5;
    private static final int ROUNDS_PER_PROGRESS = 3;

    private static final Duration DRIVER_TIME = Duration.ofMillis(60);
    private static final List<Double> TASK_SHARES = List.of(0.4, 0.3, 0.2, 0.1);

    private final SimulatedCluster cluster;
    private final Duration arrivalTime;
    private final List<Double> ordinarySeconds;
    private final List<Double> largeSeconds;
    private final List<JobResult> results;

    private ManyRunsBenchmark(
            SchedulerOptions options,
            int seed,
            Duration arrivalTime,
            List<Double> ordinarySeconds,
            List<Double> largeSeconds,
            List<JobResult> results) {
        this.cluster =
                new SimulatedCluster(createWorkload(1, 1), options, HardwareModel.ofSize(50, 8), FaultModel.NONE, seed);
        this.ordinarySeconds = ordinarySeconds;
        this.largeSeconds = largeSeconds;
        this.results = results;
        this.arrivalTime = arrivalTime;
    }

    public static void main(String[] arguments) {
        for (Duration arrivalTime : List.of(Duration.ofSeconds(10), Duration.ofSeconds(300))) {
            System.out.println("Arrivals within " + arrivalTime.toSeconds() + " s");
            measureNights("default", SchedulerOptions.DEFAULT, arrivalTime);

            for (Feature feature : List.of(Feature.PROGRESS_PRIORITY, Feature.PREEMPTION)) {
                measureNights("without " + feature, SchedulerOptions.DEFAULT.withFeature(feature, false), arrivalTime);
            }
        }
    }

    private static void measureNights(String label, SchedulerOptions options, Duration arrivalTime) {
        List<Double> ordinarySeconds = new ArrayList<>();
        List<Double> largeSeconds = new ArrayList<>();
        List<JobResult> results = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            new ManyRunsBenchmark(options, seed, arrivalTime, ordinarySeconds, largeSeconds, results)
                    .runNights(new Random(seed));
        }
        System.out.printf(
                Locale.ROOT,
                "  %-22s ordinary p50 %5.1f s  mean %5.1f s  p99 %5.1f s   large p50 %5.1f s   discarded %.1f%%%n",
                label,
                Quantiles.median().compute(ordinarySeconds),
                Stats.meanOf(ordinarySeconds),
                Quantiles.percentiles().index(99).compute(ordinarySeconds),
                Quantiles.median().compute(largeSeconds),
                SchedulerBenchmark.computeDiscardedPercent(results));
    }

    private void runNights(Random random) {
        for (int index = 0; index < 3; index++) {
            runRounds(
                    "open-" + index, createWorkload(400, 4), Integer.MAX_VALUE, OwnerProgress.WITHOUT_RESULT, () -> {});
        }

        int expectedCount = ordinarySeconds.size() + largeSeconds.size() + 91;
        for (int index = 0; index < 81; index++) {
            boolean isEasy = index % 3 == 0;
            scheduleNight(
                    "night-" + index,
                    isEasy ? createWorkload(2, 0.3) : createWorkload(8 << random.nextInt(3), random.nextDouble(0.2, 1)),
                    isEasy ? 1 : random.nextInt(5, 16),
                    random,
                    ordinarySeconds);
        }
        for (int index = 0; index < 10; index++) {
            scheduleNight(
                    "large-" + index,
                    createWorkload(64, random.nextDouble(1, 4)),
                    random.nextInt(5, 16),
                    random,
                    largeSeconds);
        }
        while (ordinarySeconds.size() + largeSeconds.size() < expectedCount) {
            cluster.advanceTime(Duration.ofSeconds(1));
        }
    }

    private void scheduleNight(
            String owner, SyntheticWorkload workload, int roundCount, Random random, List<Double> seconds) {
        cluster.scheduleAction(Duration.ofMillis(random.nextLong(arrivalTime.toMillis())), () -> {
            Stopwatch latency = Stopwatch.createStarted(cluster.getTicker());
            runRounds(
                    owner,
                    workload,
                    roundCount,
                    OwnerProgress.WITHOUT_RESULT,
                    () -> seconds.add(SchedulerBenchmark.toSeconds(latency.elapsed())));
        });
    }

    private void runRounds(
            String owner, SyntheticWorkload workload, int roundCount, OwnerProgress progress, Runnable completion) {
        if (roundCount == 0) {
            completion.run();
            return;
        }
        cluster.submitJob(
                workload.createJob(owner, roundCount, Duration.ofDays(1)).withProgress(progress), result -> {
                    results.add(result);
                    boolean progresses = !owner.startsWith("open") && roundCount % ROUNDS_PER_PROGRESS == 0;
                    Duration work =
                            result.attempts().stream().map(Attempt::runTime).reduce(Duration.ZERO, Duration::plus);
                    OwnerProgress next = new OwnerProgress(
                            progress.totalWork().plus(work),
                            progresses ? Duration.ZERO : progress.stalledWork().plus(work),
                            /* lacksResult= */ false);
                    cluster.scheduleAction(
                            DRIVER_TIME, () -> runRounds(owner, workload, roundCount - 1, next, completion));
                });
    }

    private static SyntheticWorkload createWorkload(int slotCount, double slotSeconds) {
        return new SyntheticWorkload(
                slotCount, slotSeconds, slotCount > 32 ? TASK_SHARES : SyntheticWorkload.ONE_TASK_PER_SLOT, 0, 0);
    }
}
