package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Deadline;
import java.io.Closeable;
import java.lang.ref.SoftReference;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which run is exhausting the master's heap, since any thread may get the {@link OutOfMemoryError}. A driver is judged by
 * the memory that unloading it frees. One in a long step cannot be unloaded, and is judged by what that step has allocated.
 * See journal/driver-memory.md.
 */
final class HeapAccounts implements Closeable {
    private static final long POLL_MILLIS = 20;
    /** Above the half that a trial allows one run, and below where collections follow each other without a gap. */
    private static final double MAX_LIVE_FRACTION = 0.65;
    /** A run is responsible for a short heap only if it holds this fraction of it, which is the memory for all drivers. */
    private static final double MIN_CULPRIT_FRACTION = 0.25;
    /** While the old generation is nearly full, a driver causes a full collection by allocating this fraction of the heap. */
    private static final double TENURED_CHECK_FRACTION = 1.0 / 16;
    /** The errors that follow within this time have the same cause. */
    private static final long INCIDENT_SECONDS = 5;

    /** A step that lasts longer may be filling the heap. */
    private static final long UNLOAD_TIMEOUT_MILLIS = 200;

    /** A resume reopens a run, and so gives it another chance. */
    record RunKey(String runId, int reopenCount) {}

    /** What an account can do to its run, on any thread. */
    interface Driver {
        boolean isWaitingForJob();

        /** Makes the driver cancel its job and queue its run, at the end of the step that it may be in. */
        void requestUnload();

        boolean isUnloaded();

        void failRun();
    }

    private final HeapMeter meter;
    private final Set<Account> accounts = new LinkedHashSet<>();
    /** Outlives the drivers, because the garbage collector's pauses may cost this master its leadership. */
    private final Set<RunKey> exhaustedRuns = new HashSet<>();

    private final Thread watchdog = new Thread(this::watchHeap, "heap-watchdog");
    /** Held while a culprit is sought. It is taken before the lock of this object. */
    private final Object incidentLock = new Object();

    private Deadline incidentEnd = Deadline.after(0, SECONDS);
    /** As of the last {@link #checkHeap}. */
    private volatile long tenuredBytes;

    HeapAccounts() {
        this(new HeapMeter());
        watchdog.setDaemon(true);
        watchdog.start();
    }

    /** The caller calls {@link #checkHeap}. */
    HeapAccounts(HeapMeter meter) {
        this.meter = meter;
    }

    /** The allocations of one step of a driver, on the thread that created this. */
    final class Usage implements AutoCloseable {
        @SuppressWarnings("deprecation") // Its replacement needs Java 19.
        private final long threadId = Thread.currentThread().getId();

        private final long startBytes = meter.readAllocatedBytes(threadId);
        private final long startTenuredBytes = tenuredBytes;
        private volatile long finalBytes = -1;

        @Override
        public void close() {
            finalBytes = getBytes();
        }

        private long getBytes() {
            return finalBytes >= 0 ? finalBytes : meter.readAllocatedBytes(threadId) - startBytes;
        }
    }

    /** The allocations of one driver since it loaded its run. */
    final class Account implements AutoCloseable {
        private final RunKey run;
        private final Driver driver;

        private volatile Usage usage = new Usage();
        private volatile long earlierStepBytes;
        /** The total at the last full collection. Only the watchdog uses it. */
        private long checkedBytes;

        private Account(RunKey run, Driver driver) {
            this.run = run;
            this.driver = driver;
        }

        /** Charges the allocations of the calling thread to this account until the result is closed. */
        synchronized Usage startStep() {
            earlierStepBytes += usage.getBytes();
            usage = new Usage();
            return usage;
        }

        @Override
        public void close() {
            synchronized (HeapAccounts.this) {
                accounts.remove(this);
            }
        }

        private synchronized long getTotalBytes() {
            return earlierStepBytes + usage.getBytes();
        }
    }

    synchronized Account openAccount(RunKey run, Driver driver) {
        Account account = new Account(run, driver);
        accounts.add(account);
        return account;
    }

    /** Fails the run that is responsible, unless one has just been failed. */
    void handleOutOfMemory() {
        failCulprit(meter.measureLiveBytes(), /* minStepBytes= */ 0);
    }

    synchronized boolean hasExhaustedHeap(RunKey run) {
        return exhaustedRuns.contains(run);
    }

    /** Forgets a run that has been closed. */
    synchronized void clearRun(RunKey run) {
        exhaustedRuns.remove(run);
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
    void checkHeap() {
        tenuredBytes = meter.readTenuredBytes();
        if (!isNearlyFull(meter.readUsedBytes())) {
            return;
        }
        List<Account> suspects = listAccounts();
        if (suspects.stream().anyMatch(this::needsCheck)) {
            suspects.forEach(account -> account.checkedBytes = account.getTotalBytes());
            long liveBytes = meter.measureLiveBytes();
            if (isNearlyFull(liveBytes)) {
                failCulprit(liveBytes, getMinCulpritBytes());
            }
        }
    }

    /** A driver can fill the heap in one step, or over many rounds. */
    private boolean needsCheck(Account account) {
        long totalBytes = account.getTotalBytes();
        long uncheckedBytes = totalBytes - account.checkedBytes;
        return Math.min(uncheckedBytes, account.usage.getBytes()) >= getMinCulpritBytes()
                || (isNearlyFull(tenuredBytes)
                        && totalBytes >= getMinCulpritBytes()
                        && uncheckedBytes >= TENURED_CHECK_FRACTION * (double) meter.getMaxBytes());
    }

    private boolean isNearlyFull(long byteCount) {
        return byteCount > MAX_LIVE_FRACTION * (double) meter.getMaxBytes();
    }

    private long getMinCulpritBytes() {
        return (long) (MIN_CULPRIT_FRACTION * (double) meter.getMaxBytes());
    }

    /** Returns the accounts of the runs that have not been failed. */
    private synchronized List<Account> listAccounts() {
        return accounts.stream()
                .filter(account -> !exhaustedRuns.contains(account.run))
                .toList();
    }

    /** @param minStepBytes a driver in a step is not failed unless that has allocated this much */
    private void failCulprit(long liveBytes, long minStepBytes) {
        Optional<Account> culprit;
        synchronized (incidentLock) {
            if (!incidentEnd.isExpired()) {
                return;
            }
            List<Account> suspects = listAccounts();
            Optional<Account> running = suspects.stream()
                    .filter(account -> !account.driver.isWaitingForJob() && account.usage.getBytes() >= minStepBytes)
                    .max(Comparator.comparingLong(account -> account.usage.getBytes()));
            // A step that is filling the heap leaves no time for further collections.
            culprit = running.filter(
                            account -> Math.min(account.usage.getBytes(), liveBytes - account.usage.startTenuredBytes)
                                    >= getMinCulpritBytes())
                    .or(() -> findRetainingAccount(suspects, liveBytes))
                    .or(() -> running.filter(account -> !account.driver.isUnloaded()));
            if (culprit.isPresent()) {
                incidentEnd = Deadline.after(INCIDENT_SECONDS, SECONDS);
                synchronized (this) {
                    exhaustedRuns.add(culprit.get().run);
                }
            }
        }
        culprit.ifPresent(account -> account.driver.failRun());
    }

    /** Unloads the drivers that may be responsible, one at a time, and returns the one that held the most. The others lose a round. */
    private Optional<Account> findRetainingAccount(List<Account> suspects, long liveBytes) {
        Optional<Account> culprit = Optional.empty();
        long minBytes = getMinCulpritBytes();
        long remainingBytes = liveBytes;
        for (Account account : suspects) {
            if (Math.min(remainingBytes, account.getTotalBytes()) >= minBytes && unloadDriver(account.driver)) {
                long freedBytes = remainingBytes - meter.measureLiveBytes();
                remainingBytes -= freedBytes;
                if (freedBytes >= minBytes) {
                    minBytes = freedBytes;
                    culprit = Optional.of(account);
                }
            }
        }
        return culprit;
    }

    private static boolean unloadDriver(Driver driver) {
        driver.requestUnload();
        Deadline timeout = Deadline.after(UNLOAD_TIMEOUT_MILLIS, MILLISECONDS);
        while (!driver.isUnloaded() && !timeout.isExpired()) {
            Uninterruptibles.sleepUninterruptibly(1, MILLISECONDS);
        }
        return driver.isUnloaded();
    }
}
