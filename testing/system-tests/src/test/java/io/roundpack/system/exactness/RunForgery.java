package io.roundpack.system.exactness;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.FrontierSegment;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunReader;
import io.roundpack.store.RunStore;
import io.roundpack.verifier.ledger.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** An editable copy of the first rounds of a run. Writing it recomputes every hash, size and subtree count. */
final class RunForgery {
    final List<Round> rounds = new ArrayList<>();
    private final RecordReader records;

    record Round(
            Manifest.Builder manifest,
            RoundLedger.Builder ledger,
            List<TreeSubtrees.Builder> frontier,
            PlacementRecord.Builder incumbent) {}

    RunForgery(RunReader run, int roundCount) throws IOException {
        records = new RecordReader(run);
        for (int round = 0; round < roundCount; round++) {
            Manifest manifest =
                    Manifest.parseFrom(run.readBlob(run.readCommit(round).manifestId()));
            List<TreeSubtrees.Builder> frontier = new ArrayList<>();
            for (BlobReference segment : manifest.getFrontierList()) {
                frontier.addAll(records.readMessage(segment, FrontierSegment.parser()).toBuilder()
                        .getTreesBuilderList());
            }
            rounds.add(new Round(
                    manifest.toBuilder(),
                    records.readMessage(manifest.getLedger(), RoundLedger.parser()).toBuilder(),
                    frontier,
                    records.readMessage(manifest.getIncumbent(), PlacementRecord.parser()).toBuilder()));
        }
    }

    Round getRound(int round) {
        return rounds.get(round);
    }

    Round getLastRound() {
        return rounds.get(rounds.size() - 1);
    }

    RunReader writeRun(RunStore store) throws IOException {
        long epoch = store.acquireEpoch();
        BlobId parentId = null;
        for (Round round : rounds) {
            List<Blob> blobs = new ArrayList<>();
            Manifest.Builder manifest = round.manifest
                    .clone()
                    .clearFrontier()
                    .clearOpenSubtreeCount()
                    .setParentSha256(parentId == null ? ByteString.EMPTY : parentId.bytes())
                    .setLedger(addBlob(round.ledger.build().toByteString(), blobs))
                    .setIncumbent(addBlob(round.incumbent.build().toByteString(), blobs));
            for (BlobReference unchanged : List.of(
                    manifest.getSpec(),
                    manifest.getHints(),
                    manifest.getRootCertificate(),
                    manifest.getRefinement().getContent())) {
                blobs.add(Blob.of(records.readBytes(unchanged)));
            }
            Hasher digest = Hashing.sha256().newHasher();
            digest.putInt(manifest.getIncumbentObjective()).putInt(manifest.getLowerBound());
            digest.putLong(manifest.getMainNodeCount()).putLong(manifest.getBoundNodeCount());
            digest.putBytes(manifest.getIncumbent().getSha256().asReadOnlyByteBuffer());
            for (TreeSubtrees.Builder open : round.frontier) {
                BlobReference segment = addBlob(
                        FrontierSegment.newBuilder().addTrees(open).build().toByteString(), blobs);
                manifest.addFrontier(segment)
                        .setOpenSubtreeCount(manifest.getOpenSubtreeCount()
                                + open.getSubtrees().getSiblingCountsCount());
                digest.putBytes(segment.getSha256().asReadOnlyByteBuffer());
            }
            digest.putBytes(manifest.getRefinement().getContent().getSha256().asReadOnlyByteBuffer());
            manifest.setStateDigest(ByteString.copyFrom(digest.hash().asBytes()));
            BlobId manifestId =
                    new BlobId(addBlob(manifest.build().toByteString(), blobs).getSha256());
            store.putBlobs(epoch, blobs);
            store.commitRound(
                    epoch,
                    new Commit(
                            manifest.getRound(),
                            parentId,
                            manifestId,
                            blobs.stream().map(Blob::id).toList()));
            parentId = manifestId;
        }
        return store;
    }

    private static BlobReference addBlob(ByteString content, List<Blob> blobs) {
        Blob blob = Blob.of(content);
        blobs.add(blob);
        return BlobReference.newBuilder()
                .setSha256(blob.id().bytes())
                .setSize(content.size())
                .build();
    }
}
