package io.roundpack.batch.cluster.worker;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.grpc.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a session with one master open: each one that ends is replaced at the next heartbeat. */
final class MasterConnection implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MasterConnection.class);

    private final WorkerContext context;
    private final HostAndPort address;
    private MasterSession session;
    private Status.Code lastLoggedCode = Status.Code.OK;
    private boolean closed;

    MasterConnection(WorkerContext context, HostAndPort address) {
        this.context = context;
        this.address = address;
        session = openSession();
    }

    synchronized void maintainConnection() {
        try {
            if (!closed) {
                session.maintainSession().ifPresent(this::replaceSession);
            }
        } catch (RuntimeException e) {
            // An exception would cancel the periodic task, and with it the heartbeats to every master.
            LOGGER.error("Cannot open a session with master {}", address, e);
        }
    }

    synchronized boolean isConnected() {
        return session.wasAccepted();
    }

    private void replaceSession(Status endStatus) {
        // A master that stays down is logged once, not twice a second.
        if (session.wasAccepted() || endStatus.getCode() != lastLoggedCode) {
            lastLoggedCode = endStatus.getCode();
            LOGGER.warn(
                    "No session with master {}, retrying: {}",
                    address,
                    Throwables.getRootCause(endStatus.asException()).getMessage());
        }
        session = openSession();
    }

    private MasterSession openSession() {
        MasterSession newSession = new MasterSession(context, address);
        newSession.openSession();
        return newSession;
    }

    @Override
    public synchronized void close() {
        closed = true;
        session.endSession(Status.CANCELLED);
    }
}
