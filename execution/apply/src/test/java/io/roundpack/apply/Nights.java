package io.roundpack.apply;

import io.roundpack.api.FleetRun;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.drivers.PlatformDriver;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.Workload;
import io.roundpack.model.input.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Solves the inventory of a simulated platform with the real solver. */
final class Nights {
    static final InputOptions INPUT = InputOptions.NONE.withOvercommit(Map.of("cpu", "2"));

    private Nights() {}

    /** Writes the run to {@link #getRunDirectory}. */
    static Outcome solveNight(SimulatedPlatform platform, Path directory, InputOptions input, SolveOptions options)
            throws IOException, InterruptedException {
        platform.writeTables(directory, /* showsPins= */ true);
        List<Workload> workloads = WorkloadReader.readFleet(
                directory.resolve(PlatformDriver.VMS_FILE_NAME),
                input.withReading(input.reading().toBuilder()
                        .setHostsFile(directory
                                .resolve(PlatformDriver.HOSTS_FILE_NAME)
                                .toString())
                        .build()));
        limitSearch(options);
        if (workloads.get(0).getSource().clusterCount() > 1) {
            try (FleetRun run = FleetRun.create(workloads, getRunDirectory(directory), options)) {
                return run.solve(name -> round -> {}).getOutcome();
            }
        }
        try (Run run = Run.create(workloads.get(0), getRunDirectory(directory), options)) {
            return run.solve(round -> {}).getOutcome();
        }
    }

    private static void limitSearch(SolveOptions options) {
        options.setWorkerCount(2).setMaxRounds(1);
    }

    static Path getRunDirectory(Path directory) {
        return directory.resolve("run");
    }

    static ApplyOptions createOptions(Path directory) {
        ApplyOptions options = new ApplyOptions();
        options.machineLockFile = directory.resolve("machine.lock");
        return options.setLockDirectory(directory.resolve("locks"))
                .setPollInterval(Duration.ofMillis(1))
                .setReplanOverride(Nights::limitSearch);
    }
}
