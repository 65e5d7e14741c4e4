package io.roundpack.cli.node;

import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.batch.cluster.worker.WorkerOptions.PeerAddress;
import io.roundpack.cli.ClusterOptions;
import io.roundpack.model.BadInputException;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Role;
import io.roundpack.runtime.IdleWarmUp;
import io.roundpack.runtime.WorkerHeap;
import io.roundpack.runtime.WorkerTaskFunction;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.MasterDiscovery;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "worker",
        description = "Run one worker of a cluster. It stores nothing, and its log goes to stderr.",
        footer = {"  roundpack worker", "  roundpack worker --cluster m1:7400,m2:7400,m3:7400 --slots 16"})
public final class WorkerCommand implements Callable<Integer> {
    /** A list of this size is probably complete, so the start waits for no master. {@link MasterDiscovery} adds the rest. */
    private static final int MIN_REPLICATED_MASTER_COUNT = 3;

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--slots",
            paramLabel = "N",
            description = "The tasks to run at once. Default: the cores, up to one per GiB of heap.")
    private int slotCount = WorkerHeap.countDefaultSlots(Runtime.getRuntime().maxMemory());

    @Option(names = "--name", description = "The name in the masters' logs. Default: address and process id.")
    private @Nullable String name;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where to serve inputs to other workers. Default: a free port at the --advertise address.")
    private @Nullable HostAndPort bindAddress;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "How other workers reach this one. Default: the address of the route to the masters.")
    private @Nullable String advertisedHost;

    @Mixin
    private MetricsOptions metrics;

    private final TaskFunction function;

    public WorkerCommand() {
        this(new WorkerTaskFunction());
    }

    /** For benchmarks that run other task code. */
    public WorkerCommand(TaskFunction function) {
        this.function = function;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (slotCount < 1) {
            throw new BadInputException("--slots (" + slotCount + ") must be at least 1.");
        }
        Backend.Cluster cluster = clusterOptions.getCluster();
        String host = advertisedHost == null ? findOwnAddress(cluster.masters()) : advertisedHost;
        WorkerOptions options = new WorkerOptions(
                Objects.requireNonNullElse(
                        name, host + "-" + ProcessHandle.current().pid()),
                findAllMasters(cluster),
                slotCount,
                Optional.of(new PeerAddress(
                        Objects.requireNonNullElse(bindAddress, HostAndPort.fromParts(host, 0)), host)));
        NodeLifecycle lifecycle = new NodeLifecycle();
        metrics.startEndpoint();
        Credentials credentials = Credentials.readFiles(cluster.credentialsDirectory());
        credentials.requireRole(Role.WORKER);
        try (Worker worker = Worker.start(options, credentials, IdleWarmUp.start(function), Worker::haltProcess);
                MasterDiscovery unused = new MasterDiscovery(worker, options.masters(), credentials)) {
            lifecycle.awaitStopRequest();
        }
        return ExitCode.OK;
    }

    /** A worker that lacks the address of a master would be idle while that one leads. */
    private static List<HostAndPort> findAllMasters(Backend.Cluster cluster) throws IOException {
        if (cluster.masters().size() >= MIN_REPLICATED_MASTER_COUNT) {
            return cluster.masters();
        }
        try (ClusterClient client = cluster.openClient()) {
            return List.copyOf(client.getSnapshot().masters().keySet());
        }
    }

    private String findOwnAddress(List<HostAndPort> masters) throws IOException {
        if (bindAddress != null && !InetAddress.getByName(bindAddress.getHost()).isAnyLocalAddress()) {
            return bindAddress.getHost();
        }
        IOException failure = new IOException("There is no route to any of " + masters + ". Pass --advertise.");
        List<InetAddress> addresses = new ArrayList<>();
        for (HostAndPort master : masters) {
            // Connecting a datagram socket selects a route and sends nothing.
            try (DatagramSocket socket = new DatagramSocket()) {
                socket.connect(new InetSocketAddress(master.getHost(), master.getPort()));
                addresses.add(socket.getLocalAddress());
            } catch (SocketException e) {
                failure.addSuppressed(e);
            }
        }
        // The route to a master on this machine may be a loopback address, which no other machine can use.
        return addresses.stream()
                .min(Comparator.comparing(InetAddress::isLoopbackAddress))
                .orElseThrow(() -> failure)
                .getHostAddress();
    }
}
