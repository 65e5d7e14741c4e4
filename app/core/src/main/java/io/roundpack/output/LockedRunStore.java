package io.roundpack.output;

import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The store of an output directory, usable only while its lock is held. A thread that outlives its run, or a run whose
 * directory was moved, therefore never touches the log of another command.
 */
record LockedRunStore(RunStore store, DirectoryLock lock) implements RunStore {
    @Override
    public long acquireEpoch() throws IOException {
        AtomicLong epoch = new AtomicLong();
        lock.runWrite(() -> epoch.set(store.acquireEpoch()));
        return epoch.get();
    }

    @Override
    public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
        lock.runWrite(() -> store.putBlobs(epoch, blobs));
    }

    @Override
    public void commitRound(long epoch, Commit commit) throws IOException {
        lock.runWrite(() -> store.commitRound(epoch, commit));
    }

    @Override
    public void commitRounds(long epoch, List<Commit> commits) throws IOException {
        lock.runWrite(() -> store.commitRounds(epoch, commits));
    }

    @Override
    public void replaceInitialRound(long epoch, Commit commit) throws IOException {
        lock.runWrite(() -> store.replaceInitialRound(epoch, commit));
    }

    @Override
    public int countCommits() throws IOException {
        lock.checkHeld();
        return store.countCommits();
    }

    @Override
    public Commit readCommit(int round) throws IOException {
        lock.checkHeld();
        return store.readCommit(round);
    }

    /** Needs no lock, because the content is checked against {@code id}. */
    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        try {
            return store.readBlob(id);
        } catch (IOException e) {
            lock.checkHeld();
            throw e;
        }
    }
}
