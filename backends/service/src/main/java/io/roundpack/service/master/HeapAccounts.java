package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.ThreadMXBean;
import io.grpc.Deadline;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides which run has exhausted the master's heap, since any thread may get the {@link OutOfMemoryError}. It is the
 * run whose driver has allocated the most in its current or previous round. See journal/driver-memory.md.
 */
final class HeapAccounts {
    /** The errors that follow within this time have the same cause. */
    private static final long INCIDENT_SECONDS = 5;

    private final Set<Account> accounts = new HashSet<>();
    /** Outlives the drivers, because the garbage collector's pauses may cost this master its leadership. */
    private final Set<String> exhaustedRunIds = new HashSet<>();

    private Deadline incidentEnd = Deadline.after(0, SECONDS);

    /** The allocations of one driver thread. */
    final class Account implements AutoCloseable {
        private final String runId;
        private final Runnable canceller;

        @SuppressWarnings("deprecation") // Its replacement needs Java 19.
        private final long threadId = Thread.currentThread().getId();

        private volatile long roundStartBytes;
        private volatile long previousRoundBytes;

        private Account(String runId, Runnable canceller) {
            this.runId = runId;
            this.canceller = canceller;
        }

        void startRound() {
            long allocatedBytes = readAllocatedBytes();
            previousRoundBytes = allocatedBytes - roundStartBytes;
            roundStartBytes = allocatedBytes;
        }

        @Override
        public void close() {
            synchronized (HeapAccounts.this) {
                accounts.remove(this);
            }
        }

        private long getRecentBytes() {
            return Math.max(previousRoundBytes, readAllocatedBytes() - roundStartBytes);
        }

        private long readAllocatedBytes() {
            return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getThreadAllocatedBytes(threadId);
        }
    }

    /** Opens the account of the calling thread. {@code canceller} makes its driver return. */
    synchronized Account openAccount(String runId, Runnable canceller) {
        Account account = new Account(runId, canceller);
        accounts.add(account);
        return account;
    }

    /** Marks and cancels the run that is responsible. The caller has an open account. */
    synchronized void handleOutOfMemory() {
        if (incidentEnd.isExpired()) {
            Account largest = Collections.max(accounts, Comparator.comparingLong(Account::getRecentBytes));
            exhaustedRunIds.add(largest.runId);
            incidentEnd = Deadline.after(INCIDENT_SECONDS, SECONDS);
            largest.canceller.run();
        }
    }

    synchronized boolean hasExhaustedHeap(String runId) {
        return exhaustedRunIds.contains(runId);
    }

    /** Lets a run that has been closed be resumed. */
    synchronized void clearRun(String runId) {
        exhaustedRunIds.remove(runId);
    }
}
