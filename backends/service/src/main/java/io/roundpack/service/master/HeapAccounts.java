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
 * run whose driver has allocated the most in its current or previous step. See journal/driver-memory.md.
 */
final class HeapAccounts implements Closeable {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long POLL_MILLIS = 20;
    /** Above the half that a trial allows one run, and below where collections follow each other without a gap. */
    private static final double MAX_LIVE_FRACTION = 0.65;
    /** A driver causes a full collection only by allocating this fraction of the heap within one step. */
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

    /** The allocations of one step of a driver, on the thread that created this. */
    static final class Usage implements AutoCloseable {
        @SuppressWarnings("deprecation") // Its replacement needs Java 19.
        private final long threadId = Thread.currentThread().getId();

        private final long startBytes = readAllocatedBytes();
        private volatile long finalBytes = -1;
        // Guarded by the HeapAccounts.
        private long checkedBytes;

        @Override
        public void close() {
            finalBytes = getBytes();
        }

        private long getBytes() {
            return finalBytes >= 0 ? finalBytes : readAllocatedBytes() - startBytes;
        }

        private long readAllocatedBytes() {
            return THREADS.getThreadAllocatedBytes(threadId);
        }
    }

    /** The allocations of one driver. */
    final class Account implements AutoCloseable {
        private final String runId;
        private final Runnable failureHandler;

        private volatile Usage usage = new Usage();
        private volatile long previousStepBytes;
        // Guarded by HeapAccounts.this.
        private boolean blamed;

        private Account(String runId, Runnable failureHandler) {
            this.runId = runId;
            this.failureHandler = failureHandler;
        }

        /** Charges the allocations of the calling thread to this account until the result is closed. */
        Usage startStep() {
            previousStepBytes = usage.getBytes();
            usage = new Usage();
            return usage;
        }

        @Override
        public void close() {
            synchronized (HeapAccounts.this) {
                accounts.remove(this);
            }
        }

        private long getRecentBytes() {
            return Math.max(previousStepBytes, usage.getBytes());
        }
    }

    /** Opens the account of a driver. {@code failureHandler} closes its run, on any thread. */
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

    /** Returns whether a driver has allocated {@code minBytes} in its current step and since it was last checked. */
    private synchronized boolean takeUncheckedAllocation(long minBytes) {
        for (Account account : accounts) {
            Usage usage = account.usage;
            long allocatedBytes = usage.getBytes();
            if (!account.blamed && allocatedBytes - usage.checkedBytes >= minBytes) {
                usage.checkedBytes = allocatedBytes;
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
