package io.roundpack.service.master;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.roundpack.service.client.DeadlineSemaphore;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.Collection;

/**
 * Lets the steps of one driver take turns with all others at the cores. With a hundred of them runnable at once, the
 * threads of the network and of the store would wait for a core at each stage of a commit. One thread at a time may call it.
 */
final class StepPermit {
    private static final int COUNT =
            Integer.getInteger("permits", Runtime.getRuntime().availableProcessors());
    private static final DeadlineSemaphore PERMITS = new DeadlineSemaphore(COUNT);
    /** A step then goes ahead without a permit, since the step of a very large run can take seconds. */
    private static final long TIMEOUT_MILLIS = 1000;

    private final Deadline dueTime;
    private boolean isHeld;

    private interface StoreCall<T> {
        T run() throws IOException;
    }

    /** @param dueTime of the steps that wait, that with the earliest goes first */
    StepPermit(Deadline dueTime) {
        this.dueTime = dueTime;
    }

    void acquire() {
        Deadline timeout = Deadline.after(TIMEOUT_MILLIS, MILLISECONDS);
        try {
            isHeld = PERMITS.tryAcquire(1, dueTime, () -> timeout);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Does nothing if no permit is held. */
    void release() {
        if (isHeld) {
            isHeld = false;
            PERMITS.release(1);
        }
    }

    /** Returns a view of {@code store} that releases the permit while it waits for other masters. */
    RunStore wrapStore(RunStore store) {
        return new RunStore() {
            @Override
            public long acquireEpoch() throws IOException {
                return callWithoutPermit(store::acquireEpoch);
            }

            @Override
            public int countCommits() throws IOException {
                return callWithoutPermit(store::countCommits);
            }

            @Override
            public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
                release();
                store.putBlobs(epoch, blobs);
            }

            @Override
            public void commitRound(long epoch, Commit commit) throws IOException {
                release();
                store.commitRound(epoch, commit);
            }

            @Override
            public void commitRound(long epoch, Commit commit, Collection<Blob> blobs) throws IOException {
                release();
                store.commitRound(epoch, commit, blobs);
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

    private <T> T callWithoutPermit(StoreCall<T> call) throws IOException {
        release();
        T result = call.run();
        acquire();
        return result;
    }
}
