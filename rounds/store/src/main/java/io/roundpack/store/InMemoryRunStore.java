package io.roundpack.store;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.store.CrashPoints.Point;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A deterministic store for simulations. It keeps only what {@link RunStore} promises: blobs that no commit names
 * disappear when their epoch ends, and {@link #losePower} drops every write that a crash point interrupted.
 */
public final class InMemoryRunStore implements RunStore {
    private static final String LOCATION = "the in-memory store";

    private final CrashPoints crashPoints;
    private final Map<BlobId, ByteString> contents = new HashMap<>();
    private final Set<BlobId> pinnedBlobs = new HashSet<>();
    private final Set<BlobId> committedBlobs = new HashSet<>();
    private final List<Commit> commits = new ArrayList<>();
    private int durableCommitCount;
    private long currentEpoch;

    public InMemoryRunStore() {
        this(CrashPoints.NONE);
    }

    public InMemoryRunStore(CrashPoints crashPoints) {
        this.crashPoints = crashPoints;
    }

    @Override
    public synchronized long acquireEpoch() throws IOException {
        crashPoints.reachPoint(Point.EPOCH_BEFORE_PUBLISH);
        long epoch = ++currentEpoch;
        syncCommits();
        pinnedBlobs.clear();
        dropUnreferencedBlobs();
        crashPoints.reachPoint(Point.EPOCH_DURABLE);
        return epoch;
    }

    @Override
    public synchronized void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
        crashPoints.reachPoint(Point.BLOBS_BEFORE_WRITE);
        CommitRules.checkEpoch(epoch, currentEpoch);
        blobs.forEach(blob -> contents.put(blob.id(), blob.content()));
        crashPoints.reachPoint(Point.BLOBS_WRITTEN);
        CommitRules.checkEpoch(epoch, currentEpoch);
        blobs.forEach(blob -> pinnedBlobs.add(blob.id()));
        crashPoints.reachPoint(Point.BLOBS_DURABLE);
    }

    @Override
    public synchronized void commitRound(long epoch, Commit commit) throws IOException {
        CommitRules.checkEpoch(epoch, currentEpoch);
        if (CommitRules.extendsLog(commit, Lists.transform(commits, Commit::manifestId))) {
            syncCommits();
            for (BlobId id : commit.blobIds()) {
                if (!isReferenced(id)) {
                    throw CommitRules.rejectMissingBlob(commit, id, epoch);
                }
            }
            crashPoints.reachPoint(Point.COMMIT_BEFORE_PUBLISH);
            // The hook may have let another driver run.
            CommitRules.checkEpoch(epoch, currentEpoch);
            commits.add(commit);
        }
        crashPoints.reachPoint(Point.COMMIT_PUBLISHED);
        syncCommits();
        crashPoints.reachPoint(Point.COMMIT_DURABLE);
    }

    @Override
    public synchronized int countCommits() {
        return commits.size();
    }

    @Override
    public synchronized Commit readCommit(int round) {
        return commits.get(round);
    }

    @Override
    public synchronized ByteString readBlob(BlobId id) throws BlobUnavailableException {
        ByteString content = contents.get(id);
        if (content == null) {
            throw BlobUnavailableException.forMissingBlob(id, LOCATION);
        }
        return Blob.verifyContent(id, content, LOCATION).content();
    }

    /** Drops the blobs and the commit that were visible but not yet durable. */
    public synchronized void losePower() {
        commits.subList(durableCommitCount, commits.size()).clear();
        dropUnreferencedBlobs();
    }

    /** Makes reads of {@code id} fail their checksum until the blob is put again. */
    public synchronized void damageBlob(BlobId id) {
        contents.computeIfPresent(id, (key, content) -> content.concat(ByteString.copyFrom(new byte[1])));
    }

    private void syncCommits() {
        while (durableCommitCount < commits.size()) {
            committedBlobs.addAll(commits.get(durableCommitCount++).blobIds());
        }
    }

    private void dropUnreferencedBlobs() {
        contents.keySet().removeIf(id -> !isReferenced(id));
    }

    private boolean isReferenced(BlobId id) {
        return pinnedBlobs.contains(id) || committedBlobs.contains(id);
    }
}
