package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.ThreadMXBean;
import io.grpc.Deadline;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which run is exhausting the master's heap, since any thread may get the {@link OutOfMemoryError}. It is the
 * run whose driver has allocated the most in its current or previous round. See journal/driver-memory.md.
 */
final class HeapAccounts implements Closeable {
    private static final long POLL_MILLIS = 20;
    /** Above the half that a trial allows one run, and below where collections follow each other without a gap. */
    private static final double MAX_LIVE_FRACTION = 0.65;
    /** A driver causes a full collection only by allocating this fraction of the heap within one round. */
    private static final int CHECKS_PER_HEAP = 4;
    /** The errors that follow within this time have the same cause. */
    private static final long INCIDENT_SECONDS = 5;

    private final Set<Account> accounts = new HashSet<>();
    /** Outlives the drivers, because the garbage collector's pauses may cost this master its leadership. */
    private final Set<String> exhaustedRunIds = new HashSet<>();

    private final Thread watchdog = new Thread(this::watchHeap, "heap-watchdog");
    private Deadline incidentEnd = Deadline.after(0, SECONDS);

    HeapAccounts() {
        watchdog.setDaemon(true);
        watchdog.start();
    }

    /** The allocations of one driver thread. */
    final class Account implements AutoCloseable {
        private final String runId;
        private final Runnable failureHandler;

        @SuppressWarnings("deprecation") // Its replacement needs Java 19.
        private final long threadId = Thread.currentThread().getId();

        private volatile long roundStartBytes;
        private volatile long previousRoundBytes;
        // Guarded by HeapAccounts.this.
        private long checkedBytes;
        private boolean blamed;

        private Account(String runId, Runnable failureHandler) {
            this.runId = runId;
            this.failureHandler = failureHandler;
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

    /** Opens the account of the calling thread. {@code failureHandler} closes its run, on any thread. */
    synchronized Account openAccount(String runId, Runnable failureHandler) {
        Account account = new Account(runId, failureHandler);
        accounts.add(account);
        return account;
    }

    /** Fails the run that is responsible, unless it has already been failed. */
    void handleOutOfMemory() {
        blameLargestAccount().ifPresent(account -> account.failureHandler.run());
    }

    synchronized boolean hasExhaustedHeap(String runId) {
        return exhaustedRunIds.contains(runId);
    }

    /** Lets a run that has been closed be resumed. */
    synchronized void clearRun(String runId) {
        exhaustedRunIds.remove(runId);
    }

    @Override
    public void close() {
        watchdog.interrupt();
    }

    /**
     * Ends with an uncaught error once any thread has run out of heap, so that the node exits. Libraries swallow that
     * error, and may be left deadlocked.
     */
    private void watchHeap() {
        // The JVM clears a soft reference that is in use only just before it throws OutOfMemoryError.
        SoftReference<Object> sentinel = new SoftReference<>(new Object());
        try {
            while (sentinel.get() != null) {
                checkHeap();
                Thread.sleep(POLL_MILLIS);
            }
        } catch (InterruptedException e) {
            return;
        }
        throw new OutOfMemoryError("The master's heap has been exhausted");
    }

    /**
     * Fails a run before the heap is exhausted. From then on the garbage collector's pauses would cost this master its
     * leadership, and the next leader would start the run again.
     */
    private void checkHeap() {
        if (isNearlyFull() && takeUncheckedAllocation(Runtime.getRuntime().maxMemory() / CHECKS_PER_HEAP)) {
            // Only a full collection tells live data from garbage.
            System.gc();
            if (isNearlyFull()) {
                handleOutOfMemory();
            }
        }
    }

    private static boolean isNearlyFull() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory() > MAX_LIVE_FRACTION * (double) runtime.maxMemory();
    }

    /** Returns whether a driver has allocated {@code minBytes} in its current round and since it was last checked. */
    private synchronized boolean takeUncheckedAllocation(long minBytes) {
        for (Account account : accounts) {
            long allocatedBytes = account.readAllocatedBytes();
            if (!account.blamed
                    && allocatedBytes - Math.max(account.roundStartBytes, account.checkedBytes) >= minBytes) {
                account.checkedBytes = allocatedBytes;
                return true;
            }
        }
        return false;
    }

    private synchronized Optional<Account> blameLargestAccount() {
        Optional<Account> largest = accounts.stream()
                .max(Comparator.comparingLong(Account::getRecentBytes))
                .filter(account -> !account.blamed && incidentEnd.isExpired());
        largest.ifPresent(account -> {
            account.blamed = true;
            exhaustedRunIds.add(account.runId);
            incidentEnd = Deadline.after(INCIDENT_SECONDS, SECONDS);
        });
        return largest;
    }
}
