package io.roundpack.batch.cluster.master;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.roundpack.batch.Job;
import io.roundpack.batch.cluster.protocol.BlobChunk;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.batch.cluster.protocol.ChunkSender;
import io.roundpack.batch.cluster.protocol.Protocol;
import io.roundpack.store.Blob;
import java.util.Collection;
import java.util.Optional;

/** Serves the shared inputs of the running jobs. */
final class SharedInputService extends BlobTransferGrpc.BlobTransferImplBase {
    private final Collection<Job> runningJobs;
    private final LoadCounters counters;

    SharedInputService(Collection<Job> runningJobs, LoadCounters counters) {
        this.runningJobs = runningJobs;
        this.counters = counters;
    }

    @Override
    public void readBlob(BlobSource request, StreamObserver<BlobChunk> responses) {
        Optional<Blob> blob = runningJobs.stream()
                .flatMap(job -> job.sharedInputs().stream())
                .filter(input -> input.id().bytes().equals(request.getBlobId()))
                .findAny();
        if (blob.isEmpty()) {
            responses.onError(Status.NOT_FOUND.asException());
            return;
        }
        counters.sentBytes.add(blob.get().content().size());
        ChunkSender sender = ChunkSender.attachTo(responses);
        Protocol.splitIntoChunks(blob.get().content()).forEach(sender::addChunk);
        sender.endStream(Status.OK);
    }
}
