package io.roundpack.service.master;

import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the steps of one driver under {@link StepPermits}. A step holds its permit only while it computes. */
final class DriverPermit {
    /** The load of a night of 200 VMs is due after 0.8 s, and one of 1,000 after 4 s. */
    private static final long DELAY_NANOS_PER_SPEC_BYTE = 100_000;
    /** The largest nights are the slowest, so they do not wait for a whole burst of small ones. */
    private static final long MAX_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int REMAINING_TIME_DIVISOR = 4;

    /** A step may start the next one before it ends, so each thread has its own. */
    private static final ThreadLocal<StepPermits.Permit> HELD_PERMIT = new ThreadLocal<>();

    private final StepPermits permits;
    private final Ticker ticker;
    private final Executor threads;
    /** That of the last step that was started. */
    private volatile long dueNanos;

    DriverPermit(StepPermits permits, Ticker ticker, Executor threads) {
        this.permits = permits;
        this.ticker = ticker;
        this.threads = threads;
    }

    /** As {@link #startStep}, but due later for a larger spec, so that small runs and those that have begun pass it. */
    void startLoad(int specBytes, long deadlineNanos, Runnable step) {
        long maxDelayNanos =
                Longs.constrainToRange((deadlineNanos - ticker.read()) / REMAINING_TIME_DIVISOR, 0, MAX_DELAY_NANOS);
        startStep(Math.min(maxDelayNanos, DELAY_NANOS_PER_SPEC_BYTE * specBytes), step);
    }

    /** Runs {@code step} on a driver thread once it has a permit. It occupies no thread until then. */
    void startStep(Runnable step) {
        startStep(0, step);
    }

    private void startStep(long delayNanos, Runnable step) {
        dueNanos = ticker.read() + delayNanos;
        requestThread(step, new AtomicBoolean());
    }

    /** An executor that fails may have queued the step or not, so a later permit repeats it unless it {@code isStarted}. */
    private void requestThread(Runnable step, AtomicBoolean isStarted) {
        var unused = permits.requestPermit(dueNanos).thenAccept(permit -> {
            try {
                threads.execute(() -> {
                    HELD_PERMIT.set(permit);
                    try {
                        if (!isStarted.getAndSet(true)) {
                            step.run();
                        }
                    } finally {
                        releasePermit();
                    }
                });
            } catch (OutOfMemoryError e) {
                // The permit is kept until its lease expires, which limits the rate of the attempts.
                requestThread(step, isStarted);
            }
        });
    }

    /** Releases the permit of the calling thread's step, if it has one. */
    void releasePermit() {
        StepPermits.Permit permit = HELD_PERMIT.get();
        if (permit != null) {
            HELD_PERMIT.remove();
            permit.release();
        }
    }

    /** Returns a view of {@code store} that releases the permit before it waits for other masters. A commit ends a step's work. */
    RunStore wrapStore(RunStore store) {
        return new RunStore() {
            @Override
            public long acquireEpoch() throws IOException {
                releasePermit();
                long epoch = store.acquireEpoch();
                HELD_PERMIT.set(permits.requestPermit(dueNanos).join());
                return epoch;
            }

            @Override
            public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
                releasePermit();
                store.putBlobs(epoch, blobs);
            }

            @Override
            public void commitRound(long epoch, Commit commit) throws IOException {
                releasePermit();
                store.commitRound(epoch, commit);
            }

            @Override
            public void commitRound(long epoch, Commit commit, Collection<Blob> blobs) throws IOException {
                releasePermit();
                store.commitRound(epoch, commit, blobs);
            }

            @Override
            public int countCommits() throws IOException {
                return store.countCommits();
            }

            @Override
            public Commit readCommit(int round) throws IOException {
                return store.readCommit(round);
            }

            @Override
            public ByteString readBlob(BlobId id) throws IOException {
                return store.readBlob(id);
            }
        };
    }
}
