package io.roundpack.system.harness;

import com.google.common.net.HostAndPort;
import io.roundpack.api.Backend;
import io.roundpack.rpc.Credentials;
import io.roundpack.service.client.ClusterClient;
import io.roundpack.service.client.ClusterSnapshot;
import io.roundpack.service.proto.WorkerGroup;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Masters and workers as separate processes on loopback. The {@link ProcessHarness} kills them. */
public final class TestCluster implements AutoCloseable {
    /** Open until this process exits. */
    private static final Queue<Closeable> PORT_RESERVATIONS = new ConcurrentLinkedQueue<>();

    private static final int FIRST_RANGE_PORT = 21_000;
    private static final int END_RANGE_PORT = 27_000;
    private static final int RANGE_PORT_COUNT = 16;

    private final ProcessHarness harness;
    private final Backend.Cluster backend;
    private final ClusterClient client;
    private final Map<Integer, RoundpackProcess> masters = new HashMap<>();

    /** Assigns the addresses and generates the default credentials. Starts no process. */
    public TestCluster(ProcessHarness harness, int masterCount) throws IOException {
        this.harness = harness;
        List<HostAndPort> addresses = new ArrayList<>();
        while (addresses.size() < masterCount) {
            addresses.add(reserveAddress());
        }
        backend = new Backend.Cluster(addresses, harness.resolvePath("home/credentials"));
        Credentials.generateFiles(backend.credentialsDirectory());
        client = backend.openClient();
    }

    /**
     * Binds a socket that does not listen. A server can still use its port, and can restart on it, but the kernel assigns
     * it to no other process.
     */
    public static HostAndPort reserveAddress() {
        Socket reservation = new Socket();
        PORT_RESERVATIONS.add(reservation);
        try {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress("127.0.0.1", 0));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HostAndPort.fromParts("127.0.0.1", reservation.getLocalPort());
    }

    /**
     * Returns the first of the consecutive ports that {@code cluster start} and {@code add-master} may take. They are below the
     * ports that the kernel assigns, and a socket on the port before them keeps other tests away.
     */
    public static HostAndPort reserveAddressRange() {
        for (int port = FIRST_RANGE_PORT; port < END_RANGE_PORT; port += RANGE_PORT_COUNT) {
            try {
                PORT_RESERVATIONS.add(new ServerSocket(port));
                return HostAndPort.fromParts("127.0.0.1", port + 1);
            } catch (BindException e) {
                // Another test has this range.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        throw new IllegalStateException("No range of ports from " + FIRST_RANGE_PORT + " is free.");
    }

    /** Starts every master with additional {@code arguments}. */
    public void startMasters(Object... arguments) {
        for (int index = 0; index < backend.masters().size(); index++) {
            startMaster(index, arguments);
        }
    }

    /** Starts or restarts one master. */
    public RoundpackProcess startMaster(int index, Object... arguments) {
        masters.put(index, harness.startCommand(getMasterArguments(index), Arrays.asList(arguments)));
        return getMaster(index);
    }

    public List<?> getMasterArguments(int index) {
        return List.of(
                "master",
                "--create-cluster",
                getClusterOption(),
                "--address=" + backend.masters().get(index),
                "--data=" + getDataDirectory(index));
    }

    public RoundpackProcess startWorker(int slotCount) {
        return harness.startCommand("worker", getClusterOption(), "--slots", slotCount);
    }

    /** Returns the last process that was started for a master, to kill, pause or continue it. */
    public RoundpackProcess getMaster(int index) {
        return masters.get(index);
    }

    public Path getDataDirectory(int masterIndex) {
        return harness.resolvePath("master-" + masterIndex);
    }

    public String getClusterOption() {
        return "--cluster=" + backend.formatMasters();
    }

    public Backend.Cluster getBackend() {
        return backend;
    }

    public ClusterClient getClient() {
        return client;
    }

    /** Returns the leader's index. */
    public int waitForLeader() {
        AtomicInteger leaderIndex = new AtomicInteger(-1);
        Conditions.waitUntil("a leader", () -> {
            client.getSnapshot().findLeader().map(backend.masters()::indexOf).ifPresent(leaderIndex::set);
            return leaderIndex.get() >= 0;
        });
        return leaderIndex.get();
    }

    /** Waits until every master has caught up and the leader has {@code workerProcessCount} workers. */
    public void waitUntilHealthy(int workerProcessCount) {
        Conditions.waitUntil(() -> "a healthy cluster:\n" + masters, () -> {
            ClusterSnapshot snapshot = client.getSnapshot();
            int processCount = snapshot.getWorkerGroups().stream()
                    .mapToInt(WorkerGroup::getProcessCount)
                    .sum();
            return snapshot.getHealth() == ClusterSnapshot.Health.HEALTHY && processCount == workerProcessCount;
        });
    }

    @Override
    public void close() {
        client.close();
    }
}
