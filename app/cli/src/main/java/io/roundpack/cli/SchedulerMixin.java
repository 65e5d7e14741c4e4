package io.roundpack.cli;

import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.model.BadInputException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The switches of {@link SchedulerOptions}, which documents why each is off by default. */
public final class SchedulerMixin {
    public static final String HEADING = "%nScheduler options, for measurements and fault tests:%n";

    @Option(
            names = "--launch-delay",
            paramLabel = "DURATION",
            description = "Delay each job, as a production queue does.")
    private Duration launchDelay = Duration.ZERO;

    @Option(
            names = "--kill-workers",
            paramLabel = "FRACTION",
            description = "Kill this fraction of the worker processes in each interval.")
    private double killFraction;

    @Option(names = "--kill-interval", paramLabel = "DURATION", description = "Default: 10s.")
    private Duration killInterval = SchedulerOptions.DEFAULT.workerKillInterval();

    @Option(names = "--duplicate-attempts", description = "Run every task twice and compare the outputs.")
    private boolean duplicateAttempts;

    @Option(
            names = "--disable-feature",
            paramLabel = "FEATURE",
            split = ",",
            description = "One of ${COMPLETION-CANDIDATES}.")
    private List<Feature> disabledFeatures = new ArrayList<>();

    public SchedulerOptions toSchedulerOptions() {
        SchedulerOptions options = SchedulerOptions.DEFAULT
                .withLaunchDelay(launchDelay)
                .withFeature(Feature.DUPLICATE_ATTEMPTS, duplicateAttempts);
        for (Feature feature : disabledFeatures) {
            options = options.withFeature(feature, false);
        }
        try {
            return options.withWorkerKills(killFraction, killInterval);
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--kill-workers: " + e.getMessage(), e);
        }
    }
}
