package io.roundpack.batch.cluster.local;

import com.google.common.net.HostAndPort;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.protocol.LocalWorkerConfiguration;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Rpc;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The main method of a worker process of a {@link LocalCluster}. */
public final class LocalWorkerProcess {
    private LocalWorkerProcess() {}

    /**
     * Runs a worker until standard input ends, and then halts the JVM. The kernel closes that pipe however the parent
     * ends, so no worker outlives it, even after SIGKILL.
     */
    public static void runWorker(Supplier<TaskFunction> functionFactory) throws IOException {
        // Class loading dominates the start-up, so it overlaps with the parent's start of its server. A channel
        // without a call loads the transport and never connects.
        CompletableFuture<TaskFunction> function = CompletableFuture.supplyAsync(functionFactory);
        Rpc.openChannel(LocalCluster.ANY_LOOPBACK_PORT, Credentials.ofEphemeralToken(""))
                .shutdown();

        LocalWorkerConfiguration configuration = LocalWorkerConfiguration.parseDelimitedFrom(System.in);
        if (configuration != null) {
            Worker.start(
                    new WorkerOptions(
                            configuration.getName(),
                            List.of(HostAndPort.fromString(configuration.getMasterAddress())),
                            configuration.getSlotCount(),
                            Optional.empty()),
                    Credentials.ofEphemeralToken(configuration.getToken()),
                    function.join(),
                    Worker::haltProcess);
            System.in.transferTo(OutputStream.nullOutputStream());
        }
        Runtime.getRuntime().halt(0);
    }
}
