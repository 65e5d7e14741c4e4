package io.roundpack.store.replicated.catalog;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.Commit;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.CrashPoints.Point;
import io.roundpack.store.PackId;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.proto.CommitRecord;
import io.roundpack.store.replicated.clock.ClusterClock;
import io.roundpack.store.replicated.pack.PackFetcher;
import io.roundpack.store.replicated.pack.PackReplicator;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.pack.ReadWatchdog;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.CommittedRound;
import io.roundpack.store.replicated.raft.Leadership;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** A run's store on the leader. A commit enters the Raft log only after its packs are on a majority of the masters. */
final class ReplicatedRunStore implements RunStore {
    private final long runNumber;
    private final CatalogLog log;
    private final PackStore store;
    private final PackReplicator replicator;
    private final PackFetcher fetcher;
    private final ClusterClock clock;
    private final CrashPoints crashPoints;
    private final boolean confirmsLeadership;
    /** Uncommitted packs that are on a majority of that version of the members. A local file alone does not show that. */
    private final Map<PackId, Long> listVersionByPack = new ConcurrentHashMap<>();

    ReplicatedRunStore(
            long runNumber,
            CatalogLog log,
            PackStore store,
            PackReplicator replicator,
            PackFetcher fetcher,
            ClusterClock clock,
            CrashPoints crashPoints,
            boolean confirmsLeadership) {
        this.runNumber = runNumber;
        this.log = log;
        this.store = store;
        this.fetcher = fetcher;
        this.replicator = replicator;
        this.clock = clock;
        this.crashPoints = crashPoints;
        this.confirmsLeadership = confirmsLeadership;
    }

    @Override
    public long acquireEpoch() throws IOException {
        crashPoints.reachPoint(Point.EPOCH_BEFORE_PUBLISH);
        Command command = Command.newBuilder()
                .setRunNumber(runNumber)
                .setAcquireEpoch(Command.AcquireEpoch.getDefaultInstance())
                .build();
        long epoch = log.submitCommand(command).getEpoch();
        crashPoints.reachPoint(Point.EPOCH_DURABLE);
        return epoch;
    }

    @Override
    public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
        Leadership leader = getLeadershipForWrite(epoch);
        long listVersion = replicator.getListVersion();
        replicateBlobs(leader, epoch, blobs).forEach(id -> listVersionByPack.put(id, listVersion));
    }

    @Override
    public void commitRound(long epoch, Commit commit) throws IOException {
        commitRound(epoch, commit, List.of());
    }

    /** Writes {@code blobs} and the commit's record together. If they are all that is new, any view can do so. */
    @Override
    public void commitRound(long epoch, Commit commit, Collection<Blob> blobs) throws IOException {
        Leadership leader = getLeadershipForWrite(epoch);
        try (PackReplicator.PendingWrite unused = replicator.beginWrite()) {
            writeRound(leader, epoch, commit, blobs);
        }
    }

    private void writeRound(Leadership leader, long epoch, Commit commit, Collection<Blob> blobs) throws IOException {
        Set<BlobId> newIds = blobs.stream().map(Blob::id).collect(Collectors.toSet());
        List<BlobId> storedIds =
                commit.blobIds().stream().filter(id -> !newIds.contains(id)).toList();
        List<PackId> packIds = new ArrayList<>();
        if (!storedIds.isEmpty()) {
            packIds.addAll(selectPacks(
                    epoch,
                    commit,
                    storedIds,
                    leader.getState().getRun(runNumber).listRetainedPacks()));
        }
        long listVersion = replicator.getListVersion();
        for (PackId id : packIds) {
            if (listVersionByPack.getOrDefault(id, listVersion) != listVersion) {
                replicator.replicateStoredPack(leader, runNumber, id);
            }
        }
        CommitRecord record = commit.toRecord();
        Blob recordBlob = Blob.of(record.toByteString());
        List<Blob> newBlobs = new ArrayList<>(blobs);
        newBlobs.add(recordBlob);
        packIds.addAll(replicateBlobs(leader, epoch, newBlobs));
        Command.CommitRound.Builder command = Command.CommitRound.newBuilder()
                .setEpoch(epoch)
                .setRound(commit.round())
                .setParentManifestId(record.getParentManifestId())
                .setContent(CommittedRound.newBuilder()
                        .setManifestId(record.getManifestId())
                        .setCommitRecordId(recordBlob.id().bytes())
                        .addAllPackNames(Lists.transform(packIds, PackId::toString)));
        clock.findMillis().ifPresent(command::setNowMillis);
        crashPoints.reachPoint(Point.COMMIT_BEFORE_PUBLISH);
        log.submitCommand(Command.newBuilder()
                .setRunNumber(runNumber)
                .setCommitRound(command)
                .build());
        crashPoints.reachPoint(Point.COMMIT_PUBLISHED);
        packIds.forEach(listVersionByPack::remove);
        crashPoints.reachPoint(Point.COMMIT_DURABLE);
    }

    @Override
    public int countCommits() throws IOException {
        CatalogState state = confirmsLeadership
                ? log.readCurrentState()
                : log.getLeadership().getState();
        return state.getRun(runNumber).rounds().size();
    }

    @Override
    public Commit readCommit(int round) throws IOException {
        CommittedRound committed =
                log.getLeadership().getState().getRun(runNumber).rounds().get(round);
        return Commit.fromRecord(CommitRecord.parseFrom(readBlob(new BlobId(committed.getCommitRecordId()))));
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        return fetcher.readBlob(runNumber, id);
    }

    private List<PackId> replicateBlobs(Leadership leader, long epoch, Collection<Blob> blobs) throws IOException {
        crashPoints.reachPoint(Point.BLOBS_BEFORE_WRITE);
        List<PackId> packIds = replicator.replicateBlobs(leader, runNumber, epoch, blobs);
        crashPoints.reachPoint(Point.BLOBS_WRITTEN);
        crashPoints.reachPoint(Point.BLOBS_DURABLE);
        return packIds;
    }

    private Set<PackId> selectPacks(long epoch, Commit commit, List<BlobId> blobIds, Set<PackId> retainedPacks)
            throws IOException {
        ReadWatchdog.Operation<Set<PackId>> selection = () -> store.getBlobs(runNumber)
                .selectPacks(epoch, commit, blobIds, retainedPacks, listVersionByPack::containsKey);
        try {
            return store.getReadWatchdog().watchReads(selection);
        } catch (WriteRejectedException rejection) {
            // The commit may name a blob of an earlier round that this master lacks.
            try {
                for (BlobId id : blobIds) {
                    fetcher.restoreBlob(runNumber, id);
                }
            } catch (BlobUnavailableException e) {
                rejection.addSuppressed(e);
                throw rejection;
            }
            return store.getReadWatchdog().watchReads(selection);
        }
    }

    /** Rejects a stale driver before it uploads anything. The log repeats the check when it applies a commit. */
    private Leadership getLeadershipForWrite(long epoch) throws IOException {
        Leadership leader = log.getLeadership();
        leader.getState().getRun(runNumber).checkWriter(epoch);
        return leader;
    }
}
