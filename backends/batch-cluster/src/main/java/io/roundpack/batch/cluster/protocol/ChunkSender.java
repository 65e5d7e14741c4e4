package io.roundpack.batch.cluster.protocol;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Streams a blob under flow control. Queued chunks are shared with other readers, whereas gRPC copies each chunk that
 * it is given: without flow control, 1,000 readers of a 3 MB blob would take 3 GB.
 */
public final class ChunkSender {
    private final ServerCallStreamObserver<BlobChunk> responses;
    private final Queue<BlobChunk> chunks = new ArrayDeque<>();
    private @Nullable Status unsentStatus;

    private ChunkSender(ServerCallStreamObserver<BlobChunk> responses) {
        this.responses = responses;
    }

    /** Must be called before the service method returns. */
    public static ChunkSender attachTo(StreamObserver<BlobChunk> responses) {
        ChunkSender sender = new ChunkSender((ServerCallStreamObserver<BlobChunk>) responses);
        sender.responses.setOnReadyThreshold(4 * Protocol.CHUNK_BYTES);
        sender.responses.setOnReadyHandler(sender::sendChunks);
        // With a handler, gRPC discards messages to a cancelled call and does not throw.
        sender.responses.setOnCancelHandler(() -> {});
        return sender;
    }

    public synchronized void addChunk(BlobChunk chunk) {
        chunks.add(chunk);
        sendChunks();
    }

    /** Ends the call after the queued chunks. */
    public synchronized void endStream(Status status) {
        unsentStatus = status;
        sendChunks();
    }

    private synchronized void sendChunks() {
        while (!chunks.isEmpty() && responses.isReady()) {
            responses.onNext(chunks.remove());
        }
        if (chunks.isEmpty() && unsentStatus != null) {
            if (unsentStatus.isOk()) {
                responses.onCompleted();
            } else {
                responses.onError(unsentStatus.asException());
            }
            unsentStatus = null;
        }
    }
}
