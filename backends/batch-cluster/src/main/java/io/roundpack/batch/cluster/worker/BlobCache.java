package io.roundpack.batch.cluster.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.roundpack.batch.cluster.protocol.BlobChunk;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.batch.cluster.protocol.ChunkSender;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A worker's shared inputs and summaries, in memory. Concurrent readers of a blob, local or remote, share a download. */
final class BlobCache extends BlobTransferGrpc.BlobTransferImplBase {
    private static final long MAX_CACHE_BYTES =
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8);

    /** Includes the master, so that a new leader's job never waits on a download from the failed one. */
    private record DownloadKey(BlobId blobId, long masterId) {}

    private final Cache<BlobId, ByteString> contents = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((BlobId id, ByteString content) -> content.size())
            .build();
    private final Map<DownloadKey, BlobDownload> downloads = new HashMap<>();
    private final BlobFetcher fetcher;
    private final Executor executor;

    BlobCache(BlobFetcher fetcher, Executor executor) {
        this.fetcher = fetcher;
        this.executor = executor;
    }

    void putBlob(Blob blob) {
        contents.put(blob.id(), blob.content());
    }

    /** Returns the cached blob or its running download, or else starts a download. */
    synchronized BlobDownload requestBlob(BlobSource source) {
        BlobId id = new BlobId(source.getBlobId());
        ByteString content = contents.getIfPresent(id);
        if (content == null
                && !source.getContent().isEmpty()
                && BlobId.hashContent(source.getContent()).equals(id)) {
            content = source.getContent();
            contents.put(id, content);
        }
        if (content != null) {
            return BlobDownload.ofContent(content);
        }
        return downloads.computeIfAbsent(new DownloadKey(id, source.getMasterId()), key -> {
            BlobDownload download = new BlobDownload();
            executor.execute(() -> runDownload(key, source, download));
            return download;
        });
    }

    private void runDownload(DownloadKey key, BlobSource source, BlobDownload download) {
        ByteString content = null;
        try {
            content = fetcher.fetchBlob(source, download);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            removeDownload(key, content);
            download.endDownload(content);
        }
    }

    private synchronized void removeDownload(DownloadKey key, @Nullable ByteString content) {
        downloads.remove(key);
        if (content != null) {
            contents.put(key.blobId(), content);
        }
    }

    /** Serves a peer. Only shared inputs are relayed; for a summary the peer tries the other holders itself. */
    @Override
    public void readBlob(BlobSource request, StreamObserver<BlobChunk> responses) {
        BlobSource source = request.getMasterId() == 0
                ? request.toBuilder().clearPeerAddresses().build()
                : request;
        requestBlob(source).addSubscriber(ChunkSender.attachTo(responses));
    }
}
