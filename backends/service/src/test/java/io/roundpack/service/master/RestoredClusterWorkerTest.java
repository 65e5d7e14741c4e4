package io.roundpack.service.master;

import static io.roundpack.service.master.MasterFixture.TIMEOUT;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.batch.cluster.worker.WorkerOptions;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.MasterDiscovery;
import io.roundpack.store.replicated.ReplicaOptions;
import io.roundpack.store.replicated.ReplicaOptions.StartMode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredClusterWorkerTest {
    private final Credentials credentials = Credentials.createEphemeral();

    @AutoClose
    private final Closer resources = Closer.create();

    @TempDir
    private Path root;

    /** Like a restored cluster, a new one has version 0 of its list. It starts between two requests of the worker. */
    @Test
    void workerJoinsEveryMasterOfALargerClusterAtItsMastersAddress() throws IOException {
        List<HostAndPort> masters = List.of(reserveAddress(), reserveAddress(), reserveAddress());
        List<HostAndPort> first = masters.subList(0, 1);
        try (MasterNode unused = startMaster("old", first, 0)) {
            Worker worker = Worker.start(
                    new WorkerOptions("worker", first, 1, Optional.empty(), "worker"),
                    credentials,
                    MasterFixture.createFunction(),
                    () -> {});
            resources.register(worker::close);
            resources.register(new MasterDiscovery(worker, first, credentials)::close);
            await().atMost(TIMEOUT).during(Duration.ofSeconds(3)).until(worker::isConnectedToAllMasters);
        }

        for (int index = 0; index < masters.size(); index++) {
            resources.register(startMaster("new-" + index, masters, index));
        }

        try (ClusterClient client = new ClusterClient(masters, credentials, TIMEOUT)) {
            await().atMost(TIMEOUT)
                    .until(() -> client.getSnapshot().masters().values().stream()
                            .allMatch(status -> status.getWorkerGroupsCount() > 0));
        }
    }

    private MasterNode startMaster(String name, List<HostAndPort> masters, int index) throws IOException {
        ReplicaOptions replica = new ReplicaOptions(root.resolve(name), masters, index, StartMode.CREATE);
        return MasterNode.start(
                new MasterNode.Options(masters.get(index), replica, SchedulerOptions.DEFAULT, RunPolicy.DEFAULT),
                credentials,
                MasterFixture.createFunction(),
                new SimpleMeterRegistry());
    }

    private HostAndPort reserveAddress() throws IOException {
        Socket socket = resources.register(new Socket());
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return HostAndPort.fromParts("127.0.0.1", socket.getLocalPort());
    }
}
