package io.roundpack.cli.node;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.roundpack.runtime.TaskCode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's Prometheus endpoint. */
final class MetricsOptions {
    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Serve Prometheus metrics at http://HOST:PORT/metrics. They hold no run data.")
    private @Nullable HostAndPort address;

    /** Starts the endpoint for the life of the process. Without an address, the registry discards all values. */
    MeterRegistry startEndpoint() throws IOException {
        if (address == null) {
            return new CompositeMeterRegistry();
        }
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        Gauge.builder("roundpack.build", () -> 1)
                .description("1 for the code version of this node")
                .tag("code_version", TaskCode.getVersion())
                .register(registry);
        HTTPServer.builder()
                .hostname(address.getHost())
                .port(address.getPort())
                .registry(registry.getPrometheusRegistry())
                .buildAndStart();
        return registry;
    }
}
