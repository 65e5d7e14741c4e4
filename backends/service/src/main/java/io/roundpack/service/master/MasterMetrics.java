package io.roundpack.service.master;

import com.google.common.base.Ascii;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.roundpack.engine.RoundReport;
import io.roundpack.store.replicated.Replica;
import io.roundpack.store.replicated.ReplicaStatus;
import java.util.function.Supplier;

/** The metrics of a master's replica and runs. No label holds a run id or any input. */
final class MasterMetrics {
    private final MeterRegistry registry;

    MasterMetrics(MeterRegistry registry, Replica replica) {
        this.registry = registry;
        for (ReplicaStatus.Role role : ReplicaStatus.Role.values()) {
            Gauge.builder("roundpack.master.role", () -> replica.getStatus().role() == role ? 1 : 0)
                    .tag("role", Ascii.toLowerCase(role.name()))
                    .register(registry);
        }
        Gauge.builder("roundpack.master.term", () -> replica.getStatus().term()).register(registry);
        Gauge.builder(
                        "roundpack.master.applied.index",
                        () -> replica.getStatus().appliedIndex())
                .register(registry);
        FunctionCounter.builder("roundpack.master.fetched.packs", replica, source ->
                        (double) source.getStatus().fetchedPackCount())
                .register(registry);
    }

    void bindActiveRuns(Supplier<Number> activeRunCount) {
        Gauge.builder("roundpack.runs.active", activeRunCount).register(registry);
    }

    void recordDriverStart() {
        registry.counter("roundpack.driver.starts").increment();
    }

    void recordRunStop(CloseReason reason) {
        registry.counter(
                        "roundpack.runs.stopped",
                        "reason",
                        Ascii.toLowerCase(reason.reason().name()))
                .increment();
    }

    void recordRound(RoundReport round) {
        registry.timer("roundpack.round", "cut_short", Boolean.toString(round.cutShort()))
                .record(round.getWallTime());
        registry.timer("roundpack.round.commit").record(round.phases().commit());
        registry.summary("roundpack.round.utilization").record(round.getUtilization());
        registry.summary("roundpack.round.frontier.bytes").record((double) round.frontierBytes());
    }
}
