package io.roundpack.batch.cluster.scheduler;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;

/**
 * The configuration of a scheduler.
 *
 * @param launchDelay how long each job waits before its first dispatch. Zero by default because it only costs time;
 *     set it to measure how a workload would behave in a production queue. See journal/stragglers.md.
 * @param workerKillFraction the probability that a worker process is killed in each {@code workerKillInterval}. Zero by
 *     default because it discards work; set it to rehearse failures. See journal/stragglers.md.
 */
public record SchedulerOptions(
        Set<Feature> features, Duration launchDelay, double workerKillFraction, Duration workerKillInterval) {
    public static final SchedulerOptions DEFAULT = new SchedulerOptions(
            EnumSet.complementOf(EnumSet.of(Feature.DUPLICATE_ATTEMPTS)), Duration.ZERO, 0, Duration.ofSeconds(10));

    public SchedulerOptions {
        features = Sets.immutableEnumSet(features);
        checkArgument(!launchDelay.isNegative(), "launchDelay (%s) must not be negative.", launchDelay);
        checkArgument(
                workerKillFraction >= 0 && workerKillFraction <= 1,
                "workerKillFraction (%s) must be in [0, 1].",
                workerKillFraction);
        checkArgument(
                workerKillInterval.toNanos() > 0, "workerKillInterval (%s) must be positive.", workerKillInterval);
    }

    public boolean isEnabled(Feature feature) {
        return features.contains(feature);
    }

    public SchedulerOptions withFeature(Feature feature, boolean enabled) {
        Set<Feature> changed =
                enabled ? Sets.union(features, Set.of(feature)) : Sets.difference(features, Set.of(feature));
        return new SchedulerOptions(changed, launchDelay, workerKillFraction, workerKillInterval);
    }

    public SchedulerOptions withLaunchDelay(Duration delay) {
        return new SchedulerOptions(features, delay, workerKillFraction, workerKillInterval);
    }

    public SchedulerOptions withWorkerKills(double fraction, Duration interval) {
        return new SchedulerOptions(features, launchDelay, fraction, interval);
    }
}
