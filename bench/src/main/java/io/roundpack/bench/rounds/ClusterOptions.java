package io.roundpack.bench.rounds;

import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.batch.cluster.simulation.SimulatedWorker;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The simulated machines. Their mean speed is about that of the reference core. */
final class ClusterOptions {
    /** The simulation lengthens each attempt by 0 to 10%. */
    private static final double MEAN_RUN_TIME_NOISE = 1.05;

    @Option(names = "--machines", defaultValue = "400")
    private int machineCount;

    @Option(names = "--slots-per-machine", defaultValue = "1")
    private int slotsPerMachine;

    @Option(names = "--speed-ratio", defaultValue = "2", description = "Fastest to slowest healthy machine.")
    private double speedRatio;

    @Option(names = "--faults", description = "5%% of the machines at a tenth of their speed, 5%% killed every 10 s.")
    private boolean hasFaults;

    @Option(names = "--launch-seconds", defaultValue = "0")
    private int launchSeconds;

    @Option(names = "--disable-feature", split = ",", description = "${COMPLETION-CANDIDATES}")
    private final Set<Feature> disabledFeatures = EnumSet.noneOf(Feature.class);

    @Option(names = "--wall-clock-budgets", description = "A task's work depends on its machine's speed.")
    private boolean usesWallClockBudgets;

    @Option(names = "--summary-bytes", defaultValue = "0", description = "Per task.")
    private int summaryByteCount;

    int getSlotCount() {
        return machineCount * slotsPerMachine;
    }

    Duration getLaunchDelay() {
        return Duration.ofSeconds(launchSeconds);
    }

    /** Returns the work units per nanosecond of all workers, if each ran alone. */
    double computeTotalSpeed() {
        return IntStream.range(0, machineCount).mapToDouble(this::computeSpeed).sum()
                * slotsPerMachine
                / MEAN_RUN_TIME_NOISE;
    }

    private double computeSpeed(int machineIndex) {
        double speed = Math.pow(speedRatio, (machineIndex + 0.5) / machineCount - 0.5);
        return hasFaults && machineIndex % 20 == 10 ? speed / 10 : speed;
    }

    SimulatedCluster createCluster(TaskFunction function, long seed) {
        SchedulerOptions options = SchedulerOptions.DEFAULT.withLaunchDelay(getLaunchDelay());
        for (Feature feature : disabledFeatures) {
            options = options.withFeature(feature, false);
        }
        SimulatedCluster cluster = new SimulatedCluster(
                function,
                options,
                HardwareModel.ofSize(machineCount, slotsPerMachine),
                hasFaults ? new FaultModel(0.005, 0, 0, 0) : FaultModel.NONE,
                seed);
        List<SimulatedWorker> workers = cluster.getWorkers();
        for (int index = 0; index < machineCount; index++) {
            double speed = computeSpeed(index);
            workers.get(index).setSlowdown(1 / speed);
            if (usesWallClockBudgets || summaryByteCount > 0) {
                workers.get(index)
                        .startProcess(new TaskVariant(function, usesWallClockBudgets ? speed : 1, summaryByteCount));
            }
        }
        cluster.advanceTime(Duration.ofSeconds(1));
        return cluster;
    }
}
