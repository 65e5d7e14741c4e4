package io.roundpack.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Copies a run into another store, round by round. After any failure the target holds a prefix of the run. */
public final class RunMirror {
    private final RunStore target;
    private final long epoch;
    /** The blobs of the last copied commit. The next one often names them again, and they are not fetched twice. */
    private volatile Set<BlobId> previousBlobIds = Set.of();

    private volatile Set<BlobId> stagedBlobIds = Set.of();

    /** Becomes the only writer of {@code target}. */
    public RunMirror(RunStore target) throws IOException {
        this.target = target;
        this.epoch = target.acquireEpoch();
    }

    /** Copies the commits of {@code source} that the target lacks, and returns them. */
    public synchronized List<Commit> copyNewCommits(RunReader source) throws IOException {
        List<Commit> commits = source.listCommits(target.countCommits());
        for (Commit commit : commits) {
            copyCommit(commit, source);
        }
        return commits;
    }

    /** Stores {@code blobs} in one write, so that the next commits need none of their own for them. */
    public void stageBlobs(Collection<Blob> blobs) throws IOException {
        target.putBlobs(epoch, blobs);
        stagedBlobIds = Set.copyOf(blobs.stream().map(Blob::id).toList());
    }

    /** Copies round 0, {@code commit}, also if the target holds only another round 0. */
    public void replaceInitialRound(Commit commit, BlobReader source) throws IOException {
        target.putBlobs(epoch, source.readBlobs(commit.blobIds()));
        target.replaceInitialRound(epoch, commit);
        previousBlobIds = Set.copyOf(commit.blobIds());
    }

    /** Copies {@code commit}, with its blobs. It must be the target's next round or one that it holds. A slow {@code source} blocks no other call. */
    public void copyCommit(Commit commit, BlobReader source) throws IOException {
        List<BlobId> newBlobIds = new ArrayList<>(commit.blobIds());
        newBlobIds.removeAll(previousBlobIds);
        newBlobIds.removeAll(stagedBlobIds);
        target.commitRound(epoch, commit, source.readBlobs(newBlobIds));
        previousBlobIds = Set.copyOf(commit.blobIds());
    }
}
