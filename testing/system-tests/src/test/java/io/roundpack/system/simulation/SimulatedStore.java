package io.roundpack.system.simulation;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.engine.state.Blobs;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.FrontierSegment;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The store of a simulated run. Without a planted bug it only delegates. */
final class SimulatedStore implements RunStore {
    private static final int ROUND_OF_DROPPED_SUBTREE = 2;

    private final InMemoryRunStore disk;
    private final PlantedBug bug;
    private final Map<BlobId, Blob> writeCache = new LinkedHashMap<>();
    private final List<Blob> unflushedCommittedBlobs = new ArrayList<>();

    SimulatedStore(InMemoryRunStore disk, PlantedBug bug) {
        this.disk = disk;
        this.bug = bug;
    }

    void losePower() {
        writeCache.clear();
        unflushedCommittedBlobs.clear();
        disk.losePower();
    }

    @Override
    public long acquireEpoch() throws IOException {
        return disk.acquireEpoch();
    }

    @Override
    public void putBlobs(long epoch, Collection<Blob> blobs) throws IOException {
        if (bug == PlantedBug.COMMIT_BEFORE_BLOBS_ARE_DURABLE) {
            blobs.forEach(blob -> writeCache.put(blob.id(), blob));
        } else {
            disk.putBlobs(epoch, blobs);
        }
    }

    @Override
    public void commitRound(long epoch, Commit commit) throws IOException {
        if (bug == PlantedBug.COMMIT_BEFORE_BLOBS_ARE_DURABLE) {
            List<Blob> earlierBlobs = List.copyOf(unflushedCommittedBlobs);
            commit.blobIds().forEach(id -> unflushedCommittedBlobs.add(writeCache.get(id)));
            commitInstead(epoch, commit, writeCache.get(commit.manifestId()), earlierBlobs);
            unflushedCommittedBlobs.removeAll(earlierBlobs);
        } else if (bug == PlantedBug.SUBTREE_DROPPED_FROM_FRONTIER && commit.round() == ROUND_OF_DROPPED_SUBTREE) {
            commitWithoutFirstSubtree(epoch, commit);
        } else {
            disk.commitRound(epoch, commit);
        }
    }

    private void commitWithoutFirstSubtree(long epoch, Commit commit) throws IOException {
        Manifest.Builder manifest = Manifest.parseFrom(readBlob(commit.manifestId())).toBuilder();
        List<Blob> segments = new ArrayList<>();
        if (manifest.getFrontierCount() > 0) {
            FrontierSegment.Builder segment =
                    FrontierSegment.parseFrom(Blobs.readContent(this, manifest.getFrontier(0))).toBuilder();
            List<OpenRange> ranges = TreeRecords.decodeOpenRanges(segment.getTrees(0));
            if (ranges.size() > 1) {
                segment.setTrees(0, TreeRecords.encodeOpenRanges(ranges.subList(1, ranges.size())));
                segments.add(Blob.of(segment.build().toByteString()));
                manifest.setFrontier(0, Blobs.createReference(segments.get(0)))
                        .setOpenSubtreeCount(manifest.getOpenSubtreeCount() - 1);
            }
        }
        commitInstead(epoch, commit, Blob.of(manifest.build().toByteString()), segments);
        // The next driver continues from the stored frontier.
        throw new FaultSchedule.CrashException();
    }

    private void commitInstead(long epoch, Commit commit, Blob manifest, List<Blob> blobs) throws IOException {
        disk.putBlobs(epoch, Stream.concat(blobs.stream(), Stream.of(manifest)).toList());
        disk.commitRound(
                epoch,
                new Commit(commit.round(), commit.parentManifestId(), manifest.id(), Lists.transform(blobs, Blob::id)));
    }

    @Override
    public int countCommits() {
        return disk.countCommits();
    }

    @Override
    public Commit readCommit(int round) {
        return disk.readCommit(round);
    }

    @Override
    public ByteString readBlob(BlobId id) throws IOException {
        return writeCache.containsKey(id) ? writeCache.get(id).content() : disk.readBlob(id);
    }
}
