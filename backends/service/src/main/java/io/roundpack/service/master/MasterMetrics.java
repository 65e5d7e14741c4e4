package io.roundpack.service.master;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaStatus;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The metrics of a master's replica and runs. No label holds a run id or any input. Every series exists from the
 * start, because an alert on an increase cannot see the first value of a new one.
 */
final class MasterMetrics {
    private static final Set<StopReason> CLIENT_REASONS =
            EnumSet.of(StopReason.CLUSTER_UNREACHABLE, StopReason.DETACHED);

    private final MeterRegistry registry;
    private final Replica replica;
    private final Counter driverStarts;
    private final Map<StopReason, Counter> runStops;
    private final Map<Boolean, Timer> roundTimeByCutShort;
    private final Timer commitTime;
    private final DistributionSummary utilization;
    private final DistributionSummary frontierBytes;

    MasterMetrics(MeterRegistry registry, Replica replica) {
        this.registry = registry;
        this.replica = replica;
        bindReplica();
        driverStarts = Counter.builder("roundpack.driver.starts")
                .description("Starts and restarts of drivers on this master")
                .register(registry);
        runStops = Maps.toMap(
                Sets.complementOf(CLIENT_REASONS),
                reason -> Counter.builder("roundpack.runs.stopped")
                        .description("Runs that this master has closed")
                        .tag("reason", Ascii.toLowerCase(reason.name()))
                        .register(registry));
        roundTimeByCutShort = Maps.toMap(
                Set.of(false, true),
                cutShort -> Timer.builder("roundpack.round")
                        .description("Wall time of the committed rounds")
                        .tag("cut_short", cutShort.toString())
                        .register(registry));
        commitTime = Timer.builder("roundpack.round.commit")
                .description("Time for which a round waited for the previous commit")
                .register(registry);
        utilization = DistributionSummary.builder("roundpack.round.utilization")
                .description("Share of a round's slot time in attempts whose output was used")
                .register(registry);
        frontierBytes = DistributionSummary.builder("roundpack.round.frontier.bytes")
                .description("Size of the frontier after a round")
                .register(registry);
    }

    void bindRunCounts(Supplier<Number> activeRunCount, Supplier<Number> queuedRunCount) {
        Gauge.builder("roundpack.runs.active", activeRunCount)
                .description("Open runs of this leader, including the queued ones")
                .register(registry);
        Gauge.builder("roundpack.runs.queued", queuedRunCount)
                .description("Open runs that wait for a driver")
                .register(registry);
    }

    void recordDriverStart() {
        driverStarts.increment();
    }

    void recordRunStop(StopReason reason) {
        Objects.requireNonNull(runStops.get(reason)).increment();
    }

    void recordRound(RoundReport round) {
        Objects.requireNonNull(roundTimeByCutShort.get(round.cutShort())).record(round.getWallTime());
        commitTime.record(round.phases().commit());
        utilization.record(round.getUtilization());
        frontierBytes.record((double) round.frontierBytes());
    }

    private void bindReplica() {
        for (ReplicaStatus.Role role : ReplicaStatus.Role.values()) {
            buildGauge("role", "1 for this master's current role", status -> status.role() == role ? 1 : 0)
                    .tag("role", Ascii.toLowerCase(role.name()))
                    .register(registry);
        }
        buildGauge("term", "Current Raft term", ReplicaStatus::term).register(registry);
        buildGauge("applied.index", "Index of the last applied log entry", ReplicaStatus::appliedIndex)
                .register(registry);
        buildGauge("disk.free.bytes", "Free space on the disk of the data directory", ReplicaStatus::freeBytes)
                .register(registry);
        buildGauge("disk.full", "1 if the disk has no space for rounds", status -> status.diskFull() ? 1 : 0)
                .register(registry);
        FunctionCounter.builder("roundpack.master.fetched.packs", replica, source ->
                        (double) source.getStatus().fetchedPackCount())
                .description("Packs fetched from other masters to catch up or to repair a file")
                .register(registry);
    }

    private Gauge.Builder<?> buildGauge(String name, String description, Function<ReplicaStatus, Number> value) {
        return Gauge.builder("roundpack.master." + name, () -> value.apply(replica.getStatus()))
                .description(description);
    }
}
