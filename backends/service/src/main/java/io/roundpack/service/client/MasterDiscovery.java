package io.roundpack.service.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.Deadline;
import io.roundpack.batch.cluster.worker.Worker;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.DaemonThreads;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a worker the addresses that it lacks. It asks the masters until one has responded, and later only while the worker
 * lacks a session with one, after a new session, or after a master has announced a change.
 */
public final class MasterDiscovery implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MasterDiscovery.class);
    private static final long TICK_MILLIS = 100;
    private static final long INITIAL_DELAY_SECONDS = 2;
    private static final long INTERVAL_SECONDS = 5;

    private final Worker worker;
    private final Credentials credentials;
    private final ScheduledExecutorService timer = DaemonThreads.createPool("master-discovery", 1);
    /** Only the timer's thread uses it. */
    private List<HostAndPort> masters;

    /** Until then, {@code masters} may be a part of a larger cluster. */
    private boolean hasResponse;

    private long masterChangeCount;
    private final Deadline firstRequestTime = Deadline.after(INITIAL_DELAY_SECONDS, SECONDS);
    private Deadline nextRequestTime = firstRequestTime;

    public MasterDiscovery(Worker worker, List<HostAndPort> masters, Credentials credentials) {
        this.worker = worker;
        this.masters = masters;
        this.credentials = credentials;
        var unused = timer.scheduleWithFixedDelay(this::updateMasters, TICK_MILLIS, TICK_MILLIS, MILLISECONDS);
    }

    private void updateMasters() {
        long changeCount = worker.getMasterChangeCount();
        // Each new session announces the addresses. The first request covers those of the start.
        if (changeCount != masterChangeCount && firstRequestTime.isExpired()) {
            masterChangeCount = changeCount;
            hasResponse = false;
        } else if (!nextRequestTime.isExpired() || (hasResponse && worker.isConnectedToAllMasters())) {
            return;
        }
        try (ClusterClient client = new ClusterClient(masters, credentials, ClusterClient.DEFAULT_TIMEOUT)) {
            ClusterSnapshot snapshot = client.getSnapshot();
            hasResponse |= snapshot.masters().values().stream()
                    .anyMatch(master -> !master.getRole().equals(ClusterSnapshot.UNREACHABLE_ROLE));
            List<HostAndPort> found = List.copyOf(snapshot.masters().keySet());
            if (!found.equals(masters)) {
                LOGGER.info("The masters are at {}", found);
                worker.setMasters(found);
                masters = found;
            }
        } catch (RuntimeException e) {
            // An exception would cancel the periodic task.
            LOGGER.warn("Cannot ask the masters for their addresses", e);
        }
        nextRequestTime = Deadline.after(INTERVAL_SECONDS, SECONDS);
    }

    @Override
    public void close() {
        timer.shutdown();
    }
}
