package io.roundpack.cli.run;

import io.roundpack.api.SolveOptions;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The limits of a run, which a resume may change. */
final class LimitOptions {
    @Option(
            names = "--deadline",
            paramLabel = "DURATION",
            description = "The time from the start of this command by which the result is on disk, such as 90s or"
                    + " 1h30m. Default: 30m, or the stored deadline of a resumed run.")
    private @Nullable Duration deadline;

    @Option(names = "--max-rounds", paramLabel = "N", description = "Stop after round N.")
    private @Nullable Integer maxRounds;

    @Option(
            names = "--max-worker-seconds",
            paramLabel = "N",
            description = "Stop once the run's tasks have used about N seconds of worker time in all.")
    private @Nullable Integer maxWorkerSeconds;

    @Mixin
    private MaxGapOption maxGap;

    /** Returns whether an option sets when the search stops. */
    boolean hasSearchLimit() {
        return deadline != null || maxRounds != null || maxWorkerSeconds != null;
    }

    /** Call it last: it records the time that the command has already used. */
    SolveOptions applyTo(SolveOptions options) {
        if (deadline != null) {
            options.setDeadline(deadline);
        }
        if (maxRounds != null) {
            options.setMaxRounds(maxRounds);
        }
        if (maxWorkerSeconds != null) {
            options.setMaxWorkerSeconds(maxWorkerSeconds);
        }
        return maxGap.applyTo(options)
                .setElapsedTime(
                        Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime()));
    }

    /** Returns the options that continue a run of an earlier start of this command, whose deadline stands. */
    SolveOptions createRestartOptions() {
        deadline = null;
        return applyTo(new SolveOptions());
    }
}
