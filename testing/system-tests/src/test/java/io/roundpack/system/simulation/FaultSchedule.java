package io.roundpack.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.testing.InterceptedBackend;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunReader;
import io.roundpack.store.WriteRejectedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One run of the real driver and scheduler under faults that a seed determines. Everything runs on one thread: while a
 * driver is paused, its successor runs inside the call at which it paused.
 */
final class FaultSchedule {
    /** A schedule is finite, so every run can finish. */
    private static final int MAX_DRIVER_FAULT_COUNT = 12;

    private static final int MAX_ROUND = 5_000;

    private final SplittableRandom random;
    private final PlantedBug bug;
    private final SimulatedWorkload workload;
    private final SearchTaskFunction function;
    private final SimulatedStore store;
    private final double crashProbability;
    private final Duration deadline;
    private final List<RoundReport> announcedRounds = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();

    private SimulatedCluster cluster;
    /** The run's time at which the clock of the present cluster read zero. */
    private Duration clusterStartTime;

    /**
     * What a client saw.
     *
     * @param announcedRounds the rounds that any driver reported as committed
     * @param lateness how long after it was due the outcome was returned
     */
    record History(
            SimulatedWorkload workload,
            RunReader store,
            List<RoundReport> announcedRounds,
            RunOutcome outcome,
            Duration lateness,
            List<String> faults) {}

    /** Unwinds a driver as the death of its process would. */
    static final class CrashException extends RuntimeException {}

    FaultSchedule(long seed, PlantedBug bug) {
        this.random = new SplittableRandom(seed);
        this.bug = bug;
        workload = SimulatedWorkload.generateWorkload(random);
        function = workload.createTaskFunction();
        store = new SimulatedStore(new InMemoryRunStore(this::reachCrashPoint), bug);
        crashProbability = random.nextDouble(0.08);
        deadline = random.nextInt(4) == 0 ? Duration.ofSeconds(random.nextInt(1, 60)) : RunLimits.NONE.timeLimit();
        cluster = createCluster();
        clusterStartTime = Duration.ZERO;
    }

    /** Restarts the driver after every crash, as the cluster does, until one returns. */
    History runSchedule() throws IOException, InterruptedException {
        while (true) {
            try {
                Duration startTime = getTime();
                RunOutcome outcome = runDriver(MAX_ROUND);
                // After an outage across the deadline, the result is due as soon as a driver runs again.
                Duration lateness = getTime().minus(Collections.max(List.of(deadline, startTime)));
                return new History(workload, store, announcedRounds, outcome, lateness, faults);
            } catch (CrashException e) {
                Duration restartTime = getTime().plusSeconds(random.nextInt(10));
                cluster = createCluster();
                clusterStartTime = restartTime;
            } catch (WriteRejectedException e) {
                assertThat(e.getReason()).isEqualTo(WriteRejectedException.Reason.STALE_EPOCH);
                faults.add("fenced");
            }
        }
    }

    private Duration getTime() {
        return clusterStartTime.plusNanos(cluster.getTicker().read());
    }

    private RunOutcome runDriver(int maxRound) throws IOException, InterruptedException {
        return new RunDriver("run", store, new InterceptedBackend(cluster, this::runJob), function, cluster.getTicker())
                .startRun(workload.options(), new RunLimits(deadline.minus(getTime()), maxRound), announcedRounds::add);
    }

    private SimulatedCluster createCluster() {
        SchedulerOptions options = SchedulerOptions.DEFAULT
                .withFeature(Feature.DUPLICATE_ATTEMPTS, random.nextInt(4) == 0)
                .withLaunchDelay(Duration.ofSeconds(random.nextInt(8) == 0 ? 2 : 0));
        FaultModel faultModel = new FaultModel(
                random.nextDouble(0.05),
                random.nextDouble(0.05),
                random.nextInt(8) == 0 ? 0.5 : 0.03,
                random.nextDouble(0.3));
        HardwareModel hardware = HardwareModel.ofSize(random.nextInt(1, 7), random.nextInt(1, 3));
        return new SimulatedCluster(function, options, hardware, faultModel, random.nextLong());
    }

    private boolean drawFault(double probability) {
        return faults.size() < MAX_DRIVER_FAULT_COUNT && random.nextDouble() < probability;
    }

    private JobResult runJob(BatchBackend backend, Job job) throws IOException, InterruptedException {
        if (drawFault(3 * crashProbability)) {
            cluster.scheduleAction(Duration.ofMillis(random.nextInt(2000)), this::interruptJob);
        }
        return bug.alterResult(backend.runJob(job));
    }

    private void interruptJob() {
        switch (random.nextInt(3)) {
            case 0 -> {
                faults.add("crash in a job");
                throw new CrashException();
            }
            case 1 -> runSuccessor("pause in a job");
            default -> {
                faults.add("all workers paused");
                Duration duration = Duration.ofSeconds(random.nextInt(1, 200));
                cluster.getWorkers().forEach(worker -> worker.pauseProcess(duration));
            }
        }
    }

    private void reachCrashPoint(CrashPoints.Point point) {
        if (!drawFault(crashProbability)) {
            return;
        }
        switch (random.nextInt(3)) {
            case 0 -> runSuccessor("pause at " + point);
            case 1 -> {
                faults.add("crash at " + point);
                throw new CrashException();
            }
            default -> {
                faults.add("power loss at " + point);
                store.losePower();
                throw new CrashException();
            }
        }
    }

    /** Lets another driver commit up to two rounds before the paused one continues. */
    private void runSuccessor(String fault) {
        faults.add(fault);
        try {
            runDriver(store.countCommits() - 1 + random.nextInt(3));
        } catch (WriteRejectedException e) {
            assertThat(e.getReason()).isEqualTo(WriteRejectedException.Reason.STALE_EPOCH);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
