package io.roundpack.bench.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** The calls that an easy night of 1,000 VMs makes to the store, for its driver and for its attached client. */
record NightCalls(RunCatalog catalog, int definitionBytes) {
    private static final int COMMIT_COUNT = 3;
    private static final int SPEC_BYTES = 15_000;
    private static final int BLOB_BYTES = 400;

    void runNight() throws IOException {
        RunInfo run = createRun();
        driveRun(run, COMMIT_COUNT);
        catalog.closeRun(run.runId(), "optimal");
        checkState(catalog.findRun(run.runId()).isPresent());
    }

    RunInfo createRun() throws IOException {
        return catalog.createRun(
                UUID.randomUUID().toString(),
                ByteString.EMPTY,
                List.of(createBlob(definitionBytes)),
                Duration.ofHours(1));
    }

    /** Claims the run and adds {@code commitCount} rounds, each of which the client then reads. */
    void driveRun(RunInfo run, int commitCount) throws IOException {
        RunStore store = catalog.openStore(run.runId());
        store.readBlobs(run.attachmentIds());
        long epoch = store.acquireEpoch();
        int firstRound = store.countCommits();
        BlobId parentId =
                firstRound == 0 ? null : store.readCommit(firstRound - 1).manifestId();
        for (int round = firstRound; round < firstRound + commitCount; round++) {
            List<Blob> blobs = List.of(
                    createBlob(BLOB_BYTES), createBlob(BLOB_BYTES), createBlob(round == 0 ? SPEC_BYTES : BLOB_BYTES));
            Commit commit = new Commit(round, parentId, blobs.get(0).id(), Lists.transform(blobs, Blob::id));
            store.commitRound(epoch, commit, blobs);
            parentId = commit.manifestId();

            checkState(catalog.findRun(run.runId()).isPresent());
            RunStore clientView = catalog.openStore(run.runId());
            clientView.readBlobs(clientView.readCommit(round).blobIds());
        }
    }

    /** The store neither compresses nor deduplicates, so only the first bytes need to be random. */
    private static Blob createBlob(int byteCount) {
        byte[] content = new byte[byteCount];
        ByteBuffer.wrap(content).putLong(ThreadLocalRandom.current().nextLong());
        return Blob.of(UnsafeByteOperations.unsafeWrap(content));
    }
}
