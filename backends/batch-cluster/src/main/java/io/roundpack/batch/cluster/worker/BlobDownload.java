package io.roundpack.batch.cluster.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.roundpack.batch.cluster.protocol.BlobChunk;
import io.roundpack.batch.cluster.protocol.ChunkSender;
import io.roundpack.batch.cluster.protocol.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** A blob that is arriving or complete. Peers receive each chunk on arrival and verify the whole blob themselves. */
final class BlobDownload {
    private final CountDownLatch ended = new CountDownLatch(1);
    private final List<BlobChunk> chunks = new ArrayList<>();
    private final List<ChunkSender> subscribers = new ArrayList<>();
    private volatile @Nullable ByteString content;

    static BlobDownload ofContent(ByteString content) {
        BlobDownload download = new BlobDownload();
        download.endDownload(content);
        return download;
    }

    /** Returns the verified content, or empty if no source supplied it. */
    Optional<ByteString> awaitContent() throws InterruptedException {
        ended.await();
        return Optional.ofNullable(content);
    }

    synchronized void addSubscriber(ChunkSender subscriber) {
        if (content != null) {
            Protocol.splitIntoChunks(content).forEach(subscriber::addChunk);
            subscriber.endStream(Status.OK);
        } else if (ended.getCount() == 0) {
            subscriber.endStream(Status.NOT_FOUND);
        } else {
            chunks.forEach(subscriber::addChunk);
            subscribers.add(subscriber);
        }
    }

    /** Ignores a chunk that an earlier source has already supplied. All sources split a blob identically. */
    synchronized void addChunk(int chunkIndex, BlobChunk chunk) {
        if (chunkIndex == chunks.size()) {
            chunks.add(chunk);
            subscribers.forEach(subscriber -> subscriber.addChunk(chunk));
        }
    }

    /** Returns the chunks so far in one array, which parses faster than a concatenation. */
    synchronized ByteString joinChunks() {
        return UnsafeByteOperations.unsafeWrap(
                ByteString.copyFrom(chunks.stream().map(BlobChunk::getContent).toList())
                        .toByteArray());
    }

    /** Discards chunks that failed verification. The subscribers continue with their own next source. */
    synchronized void discardChunks() {
        releaseSubscribers(Status.DATA_LOSS);
    }

    synchronized void endDownload(@Nullable ByteString verifiedContent) {
        content = verifiedContent;
        releaseSubscribers(verifiedContent == null ? Status.NOT_FOUND : Status.OK);
        ended.countDown();
    }

    private void releaseSubscribers(Status status) {
        subscribers.forEach(subscriber -> subscriber.endStream(status));
        subscribers.clear();
        chunks.clear();
    }
}
