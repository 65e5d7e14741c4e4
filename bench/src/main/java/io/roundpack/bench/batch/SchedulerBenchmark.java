package io.roundpack.bench.batch;

import static io.roundpack.bench.batch.SyntheticWorkload.EIGHT_TASKS_PER_SLOT;
import static io.roundpack.bench.batch.SyntheticWorkload.ONE_TASK_PER_SLOT;

import com.google.common.math.Quantiles;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.batch.cluster.simulation.SimulatedCluster.MasterLoad;
import io.roundpack.batch.cluster.simulation.SimulatedWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Prints the comparison that its argument names. All times are virtual. */
public final class SchedulerBenchmark {
    private static final SchedulerOptions DEFAULT = SchedulerOptions.DEFAULT;
    private static final Duration NO_LIMIT = Duration.ofDays(1);
    private static final int WORKER_COUNT = 400;
    private static final int WARM_UP_ROUND_COUNT = 2;
    private static final int STRAGGLER_ROUND_COUNT = 100;
    /** 5% of the workers run at a tenth of their speed, and 5% are killed every 10 s. */
    private static final FaultModel STRAGGLERS = new FaultModel(0.005, 0, 0, 0.05);

    private SchedulerBenchmark() {}

    public static void main(String[] arguments) {
        switch (String.join(" ", arguments)) {
            case "long-rounds" -> compareStragglerPolicies(16, EIGHT_TASKS_PER_SLOT, 0);
            case "short-rounds" -> compareStragglerPolicies(2, EIGHT_TASKS_PER_SLOT, 4_000);
            case "one-task" -> compareStragglerPolicies(4, ONE_TASK_PER_SLOT, 20_000);
            case "two-tasks" -> compareStragglerPolicies(8, List.of(0.5, 0.5), 20_000);
            case "payloads" -> List.of(200, 1000, 5000).forEach(SchedulerBenchmark::comparePayloadPolicies);
            case "throughput" -> List.of(1000, 5000).forEach(SchedulerBenchmark::measureThroughput);
            case "sharing" -> List.of(true, false).forEach(SchedulerBenchmark::measureSharing);
            default ->
                throw new IllegalArgumentException(
                        "Expected one argument: long-rounds, short-rounds, one-task, two-tasks, payloads, throughput or sharing.");
        }
    }

    private static void compareStragglerPolicies(double slotSeconds, List<Double> taskShares, int summaryBytes) {
        SyntheticWorkload workload = new SyntheticWorkload(WORKER_COUNT, slotSeconds, taskShares, 0, summaryBytes);
        System.out.println(workload);
        double cleanSeconds = measureRounds("no faults", workload, DEFAULT, FaultModel.NONE, NO_LIMIT);
        measureRounds("default", workload, DEFAULT, STRAGGLERS, NO_LIMIT);
        for (Feature feature :
                List.of(Feature.SPECULATION, Feature.SPEED_AWARE_DISPATCH, Feature.SUMMARY_REPLICATION)) {
            measureRounds("without " + feature, workload, DEFAULT.withFeature(feature, false), STRAGGLERS, NO_LIMIT);
        }
        SchedulerOptions noSpeculation = DEFAULT.withFeature(Feature.SPECULATION, false);
        measureRounds(
                "retry only",
                workload,
                noSpeculation.withFeature(Feature.SPEED_AWARE_DISPATCH, false),
                STRAGGLERS,
                NO_LIMIT);
        measureRounds("return inputs at 1.15x", workload, noSpeculation, STRAGGLERS, Duration.ofMillis((long)
                (1150 * cleanSeconds)));
    }

    /** Prints one row, and returns the median round time in seconds. */
    private static double measureRounds(
            String label, SyntheticWorkload workload, SchedulerOptions options, FaultModel faults, Duration timeLimit) {
        SimulatedCluster cluster =
                new SimulatedCluster(workload, options, HardwareModel.ofSize(WORKER_COUNT, 1), faults, 1);
        List<JobResult> results = runRounds(cluster, workload, STRAGGLER_ROUND_COUNT, timeLimit);
        List<Double> seconds =
                results.stream().map(result -> toSeconds(result.elapsed())).toList();
        Map<Integer, Double> percentiles =
                Quantiles.percentiles().indexes(50, 99, 100).compute(seconds);
        System.out.printf(
                "  %-30s p50 %6.2f s  p99 %6.2f s  max %6.2f s  work/s %5.1f  discarded %4.1f%%  incomplete rounds %d%n",
                label,
                percentiles.get(50),
                percentiles.get(99),
                percentiles.get(100),
                sumWorkSeconds(results)
                        / seconds.stream().mapToDouble(Double::doubleValue).sum(),
                computeDiscardedPercent(results),
                results.stream()
                        .filter(result -> result.status() != JobResult.Status.COMPLETE)
                        .count());
        return percentiles.getOrDefault(50, Double.NaN);
    }

    /** Tasks of 10 ms on equal machines: the whole round is overhead, and all summaries arrive at once. */
    private static void comparePayloadPolicies(int machineCount) {
        SyntheticWorkload workload =
                new SyntheticWorkload(2 * machineCount, 0.01, ONE_TASK_PER_SLOT, 2_000_000, 50_000);
        System.out.println(workload);
        measureOverhead("default", workload, DEFAULT, machineCount);
        for (Feature feature : List.of(Feature.PEER_INPUTS, Feature.TREE_MERGE)) {
            measureOverhead("without " + feature, workload, DEFAULT.withFeature(feature, false), machineCount);
        }
        for (double slotSeconds : new double[] {1, 16}) {
            measureOverhead(
                    "8 tasks per slot, " + slotSeconds + " s",
                    new SyntheticWorkload(2 * machineCount, slotSeconds, EIGHT_TASKS_PER_SLOT, 2_000_000, 0),
                    DEFAULT,
                    machineCount);
        }
    }

    /** Tasks of 5 ms, which the workers could complete faster than the master dispatches them. */
    private static void measureThroughput(int machineCount) {
        SyntheticWorkload workload = new SyntheticWorkload(100_000, 0.005, ONE_TASK_PER_SLOT, 0, 0);
        SimulatedCluster cluster =
                new SimulatedCluster(workload, DEFAULT, HardwareModel.ofSize(machineCount, 2), FaultModel.NONE, 1);
        JobResult result = runRounds(cluster, workload, 1, NO_LIMIT).get(0);
        System.out.printf(
                "%d machines: %.0f tasks/s, %d attempts%n",
                machineCount,
                result.results().size() / toSeconds(result.elapsed()),
                result.attempts().size());
    }

    private static void measureOverhead(
            String label, SyntheticWorkload workload, SchedulerOptions options, int machineCount) {
        SimulatedCluster cluster =
                new SimulatedCluster(workload, options, HardwareModel.ofSize(machineCount, 2), FaultModel.NONE, 1);
        JobResult result = runRounds(cluster, workload, 1, NO_LIMIT).get(0);
        MasterLoad load = cluster.getMasterLoad();
        double percentPerSecond = 100 / (cluster.getTicker().read() / 1e9);
        System.out.printf(
                "  %-30s job %6d ms  scheduler thread %3.0f%%  inbound link %3.0f%%  outbound link %3.0f%%%n",
                label,
                result.elapsed().toMillis(),
                percentPerSecond * toSeconds(load.schedulerThread()),
                percentPerSecond * toSeconds(load.inboundLink()),
                percentPerSecond * toSeconds(load.outboundLink()));
    }

    /** Three runs with different round lengths, on all workers and then on a quarter of them. */
    private static void measureSharing(boolean preemption) {
        Map<String, List<JobResult>> resultsByOwner = new TreeMap<>();
        List<SyntheticWorkload> workloads = List.of(1, 4, 16).stream()
                .map(seconds -> new SyntheticWorkload(WORKER_COUNT, seconds, EIGHT_TASKS_PER_SLOT, 0, 0))
                .toList();
        SimulatedCluster cluster = new SimulatedCluster(
                workloads.get(0),
                DEFAULT.withFeature(Feature.PREEMPTION, preemption),
                HardwareModel.ofSize(WORKER_COUNT, 1),
                FaultModel.NONE,
                1);
        for (SyntheticWorkload workload : workloads) {
            String owner = "%02.0f s rounds".formatted(workload.slotSeconds());
            submitRounds(cluster, workload, owner, resultsByOwner.computeIfAbsent(owner, unused -> new ArrayList<>()));
        }
        for (int workerCount : new int[] {WORKER_COUNT, WORKER_COUNT / 4}) {
            cluster.getWorkers().subList(workerCount, WORKER_COUNT).forEach(SimulatedWorker::stopProcess);
            resultsByOwner.values().forEach(List::clear);
            cluster.advanceTime(Duration.ofMinutes(30).multipliedBy(WORKER_COUNT / workerCount));
            List<JobResult> allResults =
                    resultsByOwner.values().stream().flatMap(List::stream).toList();
            System.out.printf(
                    "preemption %b, %d workers, discarded %.1f%%%n",
                    preemption, workerCount, computeDiscardedPercent(allResults));
            resultsByOwner.forEach((owner, results) -> System.out.printf(
                    "  %s: %.1f%% of the work%n", owner, 100 * sumWorkSeconds(results) / sumWorkSeconds(allResults)));
        }
    }

    private static void submitRounds(
            SimulatedCluster cluster, SyntheticWorkload workload, String owner, List<JobResult> results) {
        cluster.submitJob(workload.createJob(owner, results.size(), NO_LIMIT), result -> {
            results.add(result);
            cluster.scheduleAction(Duration.ofMillis(200), () -> submitRounds(cluster, workload, owner, results));
        });
    }

    static List<JobResult> runRounds(
            SimulatedCluster cluster, SyntheticWorkload workload, int roundCount, Duration timeLimit) {
        List<JobResult> results = new ArrayList<>();
        for (int round = 0; round < WARM_UP_ROUND_COUNT + roundCount; round++) {
            results.add(cluster.runJob(workload.createJob("benchmark", round, timeLimit)));
        }
        return results.subList(WARM_UP_ROUND_COUNT, results.size());
    }

    private static double sumWorkSeconds(List<JobResult> results) {
        return results.stream().mapToDouble(SyntheticWorkload::sumWorkSeconds).sum();
    }

    static double computeDiscardedPercent(List<JobResult> results) {
        return 100
                * sumRunSeconds(results, attempt -> attempt.outcome() != Attempt.Outcome.SUCCEEDED)
                / sumRunSeconds(results, attempt -> true);
    }

    static double sumRunSeconds(List<JobResult> results, Predicate<Attempt> isSelected) {
        return results.stream()
                .flatMap(result -> result.attempts().stream())
                .filter(isSelected)
                .mapToDouble(attempt -> toSeconds(attempt.runTime()))
                .sum();
    }

    static double toSeconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
