package io.roundpack.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.roundpack.store.proto.CommitRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round in a run's commit log.
 *
 * @param round the index in the log, starting at 0
 * @param parentManifestId the manifest of the previous round; null exactly in round 0
 * @param blobIds the blobs that the manifest names, directly or indirectly, which the store keeps until the run is
 *     deleted. Blobs that an earlier commit named may be left out. The constructor adds {@code manifestId}, sorts
 *     the ids and removes duplicates.
 */
public record Commit(int round, @Nullable BlobId parentManifestId, BlobId manifestId, List<BlobId> blobIds) {
    public Commit {
        checkArgument(
                round >= 0 && (round == 0) == (parentManifestId == null),
                "round (%s) does not match parentManifestId (%s): only round 0 has no parent",
                round,
                parentManifestId);
        blobIds = Stream.concat(blobIds.stream(), Stream.of(manifestId))
                .sorted()
                .distinct()
                .toList();
    }

    public static Commit fromRecord(CommitRecord record) {
        return new Commit(
                record.getRound(),
                record.getParentManifestId().isEmpty() ? null : new BlobId(record.getParentManifestId()),
                new BlobId(record.getManifestId()),
                record.getBlobIdsList().stream().map(BlobId::new).toList());
    }

    public CommitRecord toRecord() {
        return CommitRecord.newBuilder()
                .setRound(round)
                .setParentManifestId(parentManifestId == null ? ByteString.EMPTY : parentManifestId.bytes())
                .setManifestId(manifestId.bytes())
                .addAllBlobIds(blobIds.stream().map(BlobId::bytes).toList())
                .build();
    }
}
