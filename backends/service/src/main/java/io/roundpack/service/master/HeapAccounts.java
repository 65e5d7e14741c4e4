package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.ThreadMXBean;
import io.grpc.Deadline;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which run is exhausting the master's heap, since any thread may get the {@link OutOfMemoryError}. It is the
 * run whose driver has allocated the most in its current or previous round. See journal/driver-memory.md.
 */
final class HeapAccounts implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapAccounts.class);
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

    private final ScheduledExecutorService watchdog =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("heap-watchdog")
                    .setDaemon(true)
                    .build());
    private Deadline incidentEnd = Deadline.after(0, SECONDS);

    HeapAccounts() {
        var unused = watchdog.scheduleWithFixedDelay(this::checkHeap, POLL_MILLIS, POLL_MILLIS, MILLISECONDS);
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
        watchdog.shutdownNow();
    }

    /**
     * Fails a run before the heap is exhausted. From then on the garbage collector's pauses would cost this master its
     * leadership, and the next leader would start the run again.
     */
    private void checkHeap() {
        Runtime runtime = Runtime.getRuntime();
        BooleanSupplier isNearlyFull =
                () -> runtime.totalMemory() - runtime.freeMemory() > MAX_LIVE_FRACTION * (double) runtime.maxMemory();
        try {
            if (isNearlyFull.getAsBoolean() && takeUncheckedAllocation(runtime.maxMemory() / CHECKS_PER_HEAP)) {
                // Only a full collection tells live data from garbage.
                System.gc();
                if (isNearlyFull.getAsBoolean()) {
                    handleOutOfMemory();
                }
            }
        } catch (OutOfMemoryError e) {
            LOGGER.error("The heap is exhausted", e);
        }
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
