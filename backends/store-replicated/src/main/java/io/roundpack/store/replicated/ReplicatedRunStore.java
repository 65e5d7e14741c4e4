package io.roundpack.store.replicated;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.Commit;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.CrashPoints.Point;
import io.roundpack.store.PackDirectory;
import io.roundpack.store.PackId;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.proto.CommitRecord;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.CommittedRound;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A run's store on the leader. A commit enters the Raft log only after its packs are on a majority of the masters. */
final class ReplicatedRunStore implements RunStore {
    private final long runNumber;
    private final RaftSupervisor supervisor;
    private final PackReplicator replicator;
    private final CrashPoints crashPoints;
    /** Uncommitted packs that are known to be on a majority. A local file alone does not show that. */
    private final Set<PackId> replicatedPacks = ConcurrentHashMap.newKeySet();

    ReplicatedRunStore(long runNumber, RaftSupervisor supervisor, PackReplicator replicator, CrashPoints crashPoints) {
        this.runNumber = runNumber;
        this.supervisor = supervisor;
        this.replicator = replicator;
        this.crashPoints = crashPoints;
    }

    @Override
    public long acquireEpoch() throws IOException {
        crashPoints.reachPoint(Point.EPOCH_BEFORE_PUBLISH);
        Command command = Command.newBuilder()
                .setRunNumber(runNumber)
                .setAcquireEpoch(Command.AcquireEpoch.getDefaultInstance())
                .build();
        long epoch = supervisor.getLeaderNode().submitCommand(command).getEpoch();
        crashPoints.reachPoint(Point.EPOCH_DURABLE);
        return epoch;
    }

    @Override
    public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
        RaftNode leader = getLeaderForWrite(epoch);
        crashPoints.reachPoint(Point.BLOBS_BEFORE_WRITE);
        List<PackId> packIds = replicator.replicateBlobs(leader, runNumber, epoch, blobs);
        crashPoints.reachPoint(Point.BLOBS_WRITTEN);
        replicatedPacks.addAll(packIds);
        crashPoints.reachPoint(Point.BLOBS_DURABLE);
    }

    @Override
    public void commitRound(long epoch, Commit commit) throws IOException {
        RaftNode leader = getLeaderForWrite(epoch);
        List<PackId> packIds =
                new ArrayList<>(selectPacks(epoch, commit, leader.getState().listRetainedPacks(runNumber)));
        CommitRecord record = commit.toRecord();
        Blob recordBlob = Blob.of(record.toByteString());
        packIds.addAll(replicator.replicateBlobs(leader, runNumber, epoch, List.of(recordBlob)));
        Command.CommitRound.Builder command = Command.CommitRound.newBuilder()
                .setEpoch(epoch)
                .setRound(commit.round())
                .setParentManifestId(record.getParentManifestId())
                .setContent(CommittedRound.newBuilder()
                        .setManifestId(record.getManifestId())
                        .setCommitRecordId(recordBlob.id().bytes())
                        .addAllPackNames(Lists.transform(packIds, PackId::toString)));
        crashPoints.reachPoint(Point.COMMIT_BEFORE_PUBLISH);
        leader.submitCommand(Command.newBuilder()
                .setRunNumber(runNumber)
                .setCommitRound(command)
                .build());
        crashPoints.reachPoint(Point.COMMIT_PUBLISHED);
        packIds.forEach(replicatedPacks::remove);
        crashPoints.reachPoint(Point.COMMIT_DURABLE);
    }

    @Override
    public int countCommits() throws IOException {
        return supervisor.readCurrentState().countCommits(runNumber);
    }

    @Override
    public Commit readCommit(int round) throws IOException {
        CommittedRound committed = supervisor.getLeaderNode().getState().getRound(runNumber, round);
        return Commit.fromRecord(CommitRecord.parseFrom(readBlob(new BlobId(committed.getCommitRecordId()))));
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        return replicator.readBlob(runNumber, id);
    }

    private Set<PackId> selectPacks(long epoch, Commit commit, Set<PackId> retainedPacks) throws IOException {
        PackDirectory packs = replicator.getLocalPacks(runNumber);
        try {
            return packs.selectPacks(epoch, commit, retainedPacks, replicatedPacks::contains);
        } catch (WriteRejectedException rejection) {
            // The commit may name a blob of an earlier round that this master lacks. A read restores it.
            try {
                readBlobs(commit.blobIds());
            } catch (BlobUnavailableException e) {
                rejection.addSuppressed(e);
                throw rejection;
            }
            return packs.selectPacks(epoch, commit, retainedPacks, replicatedPacks::contains);
        }
    }

    /** Rejects a stale driver before it uploads anything. The log repeats the check when it applies a commit. */
    private RaftNode getLeaderForWrite(long epoch) throws IOException {
        RaftNode leader = supervisor.getLeaderNode();
        leader.getState().checkWriter(runNumber, epoch);
        return leader;
    }
}
