package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.grpc.Deadline;

/** Wakes the calls that wait for one run to commit or stop. */
final class ChangeSignal {
    private long version;

    /** The signals of the runs that a call is waiting for. With one signal for all, each commit would wake every call. */
    static final class Registry {
        private final LoadingCache<String, ChangeSignal> signals =
                CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(ChangeSignal::new));

        /** The caller must keep the signal for as long as it waits. */
        ChangeSignal getSignal(String runId) {
            return signals.getUnchecked(runId);
        }

        void signalChange(String runId) {
            getSignal(runId).signalChange();
        }

        void signalAllRuns() {
            signals.asMap().values().forEach(ChangeSignal::signalChange);
        }
    }

    /** Read it before the state that is waited on, so that no change is missed. */
    synchronized long getVersion() {
        return version;
    }

    private synchronized void signalChange() {
        version++;
        notifyAll();
    }

    synchronized void awaitChange(long knownVersion, Deadline deadline) throws InterruptedException {
        while (version == knownVersion && !deadline.isExpired()) {
            NANOSECONDS.timedWait(this, deadline.timeRemaining(NANOSECONDS));
        }
    }
}
