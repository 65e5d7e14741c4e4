package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;

/** Wakes the calls that wait for a run to commit or stop. */
final class ChangeSignal {
    private long version;

    /** Read it before the state that is waited on, so that no change is missed. */
    synchronized long getVersion() {
        return version;
    }

    synchronized void signalChange() {
        version++;
        notifyAll();
    }

    synchronized void awaitChange(long knownVersion, Deadline deadline) throws InterruptedException {
        while (version == knownVersion && !deadline.isExpired()) {
            NANOSECONDS.timedWait(this, deadline.timeRemaining(NANOSECONDS));
        }
    }
}
