package io.roundpack.service.master;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.service.master.SimulatedLeader.StoredRun;
import io.roundpack.service.proto.RunDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Submits recorded nights of bench/generate-midnight within 10 s to the real drivers, admission and scheduler, on a virtual clock. */
record MidnightSimulation(int nightCount, int workerCount, Duration deadline, long heapBytes, long seed) {
    private static final int SUBMISSION_MILLIS = 10_000;
    /** A client ends the search early by the time that it reserves for its output, which grows with the night. */
    private static final long MIN_RESERVE_MILLIS = 10_000;

    private static final double RESERVE_MILLIS_PER_VM = 1.5;

    /** With this, a first plan of 200 VMs takes the 0.9 worker-seconds that it took on the machines of docs/scaling.md. */
    private static final double MIN_SLOWDOWN = 1.25;

    /** The nights of each size among 200, as in bench/generate-midnight. */
    private static final List<Map.Entry<Integer, Integer>> NIGHT_COUNTS_BY_VM_COUNT =
            List.of(Map.entry(10_000, 1), Map.entry(3000, 5), Map.entry(1000, 54), Map.entry(200, 140));

    /** @param hasPlan whether the search and the search for moves both have a result, or need none */
    record NightOutcome(
            RecordedNight night, boolean hasSearch, boolean hasPlan, double elapsedSeconds, double workerSeconds) {}

    /** The arguments are the components, with the deadline in seconds and the leader's heap in GiB. */
    public static void main(String[] arguments) throws IOException {
        List<Integer> numbers = Lists.transform(List.of(arguments), Integer::valueOf);
        List<NightOutcome> outcomes = new MidnightSimulation(
                        numbers.get(0),
                        numbers.get(1),
                        Duration.ofSeconds(numbers.get(2)),
                        (long) numbers.get(3) << 30,
                        numbers.get(4))
                .runNights();
        List<NightOutcome> failures =
                outcomes.stream().filter(outcome -> !outcome.hasPlan()).toList();
        Map<Integer, Double> percentiles = Quantiles.percentiles()
                .indexes(50, 90, 99)
                .compute(Lists.transform(outcomes, NightOutcome::elapsedSeconds));
        System.out.printf(
                Locale.ROOT,
                "Without a plan: %d, of which %d need under 2 s and %d have no search at all. p50, p90, p99, mean: %.1f, %.1f, %.1f, %.1f s. Worker-seconds: %.0f%n",
                failures.size(),
                failures.stream()
                        .filter(outcome -> outcome.night().getFirstPlanSeconds() < 2)
                        .count(),
                failures.stream().filter(outcome -> !outcome.hasSearch()).count(),
                percentiles.get(50),
                percentiles.get(90),
                percentiles.get(99),
                outcomes.stream()
                        .mapToDouble(NightOutcome::elapsedSeconds)
                        .average()
                        .orElseThrow(),
                outcomes.stream().mapToDouble(NightOutcome::workerSeconds).sum());
    }

    List<NightOutcome> runNights() throws IOException {
        List<RecordedNight> recordings = RecordedNight.readNights("midnight.txt");
        List<RunSpec> specs = IntStream.range(0, recordings.size())
                .mapToObj(index -> recordings.get(index).createSpec(index, workerCount))
                .toList();
        SearchTaskFunction function = RecordedNight.createTaskFunction(recordings);
        SimulatedCluster cluster = new SimulatedCluster(
                function, SchedulerOptions.DEFAULT, HardwareModel.ofSize(workerCount, 1), FaultModel.NONE, seed);
        Random random = new Random(seed);
        cluster.getWorkers().forEach(worker -> worker.setSlowdown(random.nextDouble(MIN_SLOWDOWN, 2 * MIN_SLOWDOWN)));
        List<RecordedNight> nights = new ArrayList<>();
        long driverHeapBytes = new RunPolicy(RunPolicy.DEFAULT.retention(), heapBytes, List.of()).getDriverHeapBytes();
        try (SimulatedLeader leader = new SimulatedLeader(cluster, function, driverHeapBytes, seed)) {
            for (Map.Entry<Integer, Integer> size : NIGHT_COUNTS_BY_VM_COUNT) {
                int[] indexes = IntStream.range(0, recordings.size())
                        .filter(index -> recordings.get(index).name().contains("-n" + size.getKey() + "-"))
                        .toArray();
                Duration timeLimit =
                        deadline.minusMillis(MIN_RESERVE_MILLIS + (long) (RESERVE_MILLIS_PER_VM * size.getKey()));
                for (int count = 0; count < size.getValue() * nightCount / 200; count++) {
                    int index = indexes[count % indexes.length];
                    RunDefinition definition = RunDefinition.newBuilder()
                            .setRunId(String.valueOf(nights.size()))
                            .setSpec(specs.get(index))
                            .build();
                    nights.add(recordings.get(index));
                    cluster.scheduleAction(
                            Duration.ofMillis(random.nextInt(SUBMISSION_MILLIS)),
                            () -> leader.submitRun(definition, Integer.MAX_VALUE, timeLimit));
                }
            }
            cluster.advanceTime(deadline.plusMillis(SUBMISSION_MILLIS));
            List<NightOutcome> outcomes = new ArrayList<>();
            for (RecordedNight night : nights) {
                outcomes.add(readOutcome(night, leader.runs.get(String.valueOf(outcomes.size()))));
            }
            return outcomes;
        }
    }

    private static NightOutcome readOutcome(RecordedNight night, StoredRun run) throws IOException {
        if (run.closeReason == null || run.store.countCommits() == 0) {
            return new NightOutcome(night, false, false, (run.deadlineNanos - run.submitNanos) / 1e9, 0);
        }
        Manifest last = new CommittedRun(run.store).readManifest(run.store.countCommits() - 1);
        boolean hasSearch = night.rounds().isEmpty() || last.getCompleteTaskCount() > 0;
        return new NightOutcome(
                night,
                hasSearch,
                hasSearch
                        && (!night.hasMoveRounds()
                                || last.getRefinement().getContent().getSize() > 0),
                (run.closeNanos - run.submitNanos) / 1e9,
                last.getTimings().getTotalWorkerNanos() / 1e9);
    }
}
