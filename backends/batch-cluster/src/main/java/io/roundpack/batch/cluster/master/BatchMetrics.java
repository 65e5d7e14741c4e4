package io.roundpack.batch.cluster.master;

import com.google.common.base.Suppliers;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.JobStatus;
import java.time.Duration;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** The metrics of a batch master. No label holds an owner or any content of a task. */
public final class BatchMetrics implements MeterBinder {
    private static final String PREFIX = "roundpack.batch.";

    private final BatchMaster master;
    /** One snapshot serves all meters of a scrape. */
    private final Supplier<ClusterStatus> status;

    public BatchMetrics(BatchMaster master) {
        this.master = master;
        status = Suppliers.memoizeWithExpiration(master::getStatus, Duration.ofMillis(100));
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        for (ClusterStatus.WorkerHealth health : ClusterStatus.WorkerHealth.values()) {
            Gauge.builder(PREFIX + "slots", () -> status.get().countSlots(health))
                    .description("Task slots of the connected workers")
                    .tag("health", formatLabel(health))
                    .register(registry);
        }
        Gauge.builder(PREFIX + "active.attempts", () -> sumOverJobs(JobStatus::attemptCount))
                .description("Attempts that are assigned to a worker")
                .register(registry);
        Gauge.builder(PREFIX + "pending.tasks", () -> sumOverJobs(JobStatus::pendingTaskCount))
                .description("Tasks that wait for a slot")
                .register(registry);
        for (Attempt.Outcome outcome : Attempt.Outcome.values()) {
            buildCounter(
                            "attempts",
                            "Attempts that have ended",
                            () -> status.get()
                                    .attemptCounts()
                                    .getOrDefault(outcome, 0L)
                                    .doubleValue())
                    .tag("outcome", formatLabel(outcome))
                    .register(registry);
        }
        for (JobResult.Status jobStatus : JobResult.Status.values()) {
            buildCounter(
                            "jobs",
                            "Jobs that have ended",
                            () -> status.get()
                                    .jobCounts()
                                    .getOrDefault(jobStatus, 0L)
                                    .doubleValue())
                    .tag("status", formatLabel(jobStatus))
                    .register(registry);
        }
        LoadCounters counters = master.getLoadCounters();
        buildCounter("received", "Bytes received from workers", counters.receivedBytes::doubleValue)
                .baseUnit("bytes")
                .register(registry);
        buildCounter("sent", "Bytes sent to workers", counters.sentBytes::doubleValue)
                .baseUnit("bytes")
                .register(registry);
        buildCounter(
                        "scheduler.busy",
                        "Time in which the scheduler thread was working",
                        () -> counters.schedulerNanos.doubleValue() / 1e9)
                .baseUnit("seconds")
                .register(registry);
    }

    private FunctionCounter.Builder<BatchMaster> buildCounter(String name, String description, DoubleSupplier value) {
        return FunctionCounter.builder(PREFIX + name, master, unused -> value.getAsDouble())
                .description(description);
    }

    private int sumOverJobs(ToIntFunction<JobStatus> value) {
        return status.get().jobs().stream().mapToInt(value).sum();
    }

    private static String formatLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
