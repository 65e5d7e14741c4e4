package io.roundpack.batch.cluster.worker;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.Server;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.batch.cluster.protocol.Registration;
import io.roundpack.rpc.AccessRules;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Role;
import io.roundpack.rpc.Rpc;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs attempts for the masters of a cluster until it is closed. It keeps a session with every master, so it does not
 * need to know the leader: only the leader has jobs, and an {@link EpochFence} stops those of its predecessor.
 */
public final class Worker implements AutoCloseable {
    private static final int KILLED_EXIT_STATUS = 137;
    private static final ThreadFactory THREAD_FACTORY = new ThreadFactoryBuilder()
            .setNameFormat("batch-worker-%d")
            .setDaemon(true)
            .build();

    private final WorkerContext context;
    private final @Nullable Server peerServer;
    private final Map<HostAndPort, MasterConnection> connections = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(THREAD_FACTORY);
    private final Future<?> heartbeats;

    private Worker(WorkerContext context, List<HostAndPort> masters, @Nullable Server peerServer) {
        this.context = context;
        this.peerServer = peerServer;
        masters.forEach(address -> connections.put(address, new MasterConnection(context, address)));
        long intervalNanos = Protocol.HEARTBEAT_INTERVAL.toNanos();
        heartbeats = timer.scheduleWithFixedDelay(
                () -> connections.values().forEach(MasterConnection::maintainConnection),
                intervalNanos,
                intervalNanos,
                TimeUnit.NANOSECONDS);
    }

    /**
     * Starts a worker on daemon threads. The masters need not be running yet.
     *
     * @param killAction runs when a master kills the worker; a worker process passes {@link #haltProcess}
     */
    public static Worker start(
            WorkerOptions options, Credentials credentials, TaskFunction function, Runnable killAction)
            throws IOException {
        ExecutorService threadPool = Executors.newCachedThreadPool(THREAD_FACTORY);
        BlobFetcher fetcher = new BlobFetcher(credentials);
        BlobCache cache = new BlobCache(fetcher, threadPool);
        Registration.Builder registration = Registration.newBuilder()
                .setName(options.name())
                .setMachineId(options.machineId())
                .setCodeVersion(function.getCodeVersion())
                .setSlotCount(options.slotCount());
        Server peerServer = null;
        if (options.peerAddress().isPresent()) {
            WorkerOptions.PeerAddress peerAddress = options.peerAddress().get();
            peerServer = Rpc.startServer(
                    peerAddress.bindAddress(),
                    credentials,
                    List.of(cache),
                    AccessRules.AUTHORITY_ONLY.allowCalls(BlobTransferGrpc.SERVICE_NAME, Role.WORKER),
                    builder -> {});
            registration.setPeerAddress(HostAndPort.fromParts(peerAddress.advertisedHost(), peerServer.getPort())
                    .toString());
        }
        WorkerContext context = new WorkerContext(
                registration.build(),
                credentials,
                new AttemptExecutor(function, cache::putBlob),
                cache,
                fetcher,
                new EpochFence(),
                threadPool,
                killAction,
                new AtomicLong());
        return new Worker(context, options.masters(), peerServer);
    }

    public boolean isConnectedToAllMasters() {
        return connections.values().stream().allMatch(MasterConnection::isConnected);
    }

    /** Returns a number that grows whenever a master announces other addresses than before. */
    public long getMasterChangeCount() {
        return context.masterChangeCount().get();
    }

    /** Replaces the addresses of the masters, and keeps the sessions with those that remain. */
    public synchronized void setMasters(Collection<HostAndPort> masters) {
        if (timer.isShutdown()) {
            return;
        }
        connections.forEach((address, connection) -> {
            if (!masters.contains(address)) {
                connections.remove(address);
                connection.close();
            }
        });
        masters.forEach(address -> connections.computeIfAbsent(address, key -> new MasterConnection(context, key)));
    }

    /** Exits as SIGKILL would, for a supervisor to restart the process. */
    public static void haltProcess() {
        Runtime.getRuntime().halt(KILLED_EXIT_STATUS);
    }

    /** Ends the sessions and interrupts the attempts, which the masters repeat elsewhere. */
    @Override
    public synchronized void close() {
        heartbeats.cancel(false);
        timer.shutdown();
        connections.values().forEach(MasterConnection::close);
        if (peerServer != null) {
            peerServer.shutdownNow();
        }
        context.threadPool().shutdownNow();
        context.fetcher().close();
    }
}
