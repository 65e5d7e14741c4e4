package io.roundpack.batch.cluster.worker;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.cache.RemovalNotification;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.roundpack.batch.cluster.protocol.BlobChunk;
import io.roundpack.batch.cluster.protocol.BlobSource;
import io.roundpack.batch.cluster.protocol.BlobTransferGrpc;
import io.roundpack.rpc.Credentials;
import io.roundpack.rpc.Role;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a blob from the first of its sources that supplies it. */
final class BlobFetcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlobFetcher.class);

    private static final Duration MASTER_CHUNK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PEER_CHUNK_TIMEOUT = Duration.ofSeconds(1);
    /** The last source of a summary gets longer, because the alternative is to repeat the task. */
    private static final Duration LAST_PEER_CHUNK_TIMEOUT = Duration.ofSeconds(3);
    /** Added for each upstream peer, so that only the children of a stalled relay time out, not all its descendants. */
    private static final Duration TIMEOUT_PER_UPSTREAM_PEER = Duration.ofMillis(250);

    private static final int MAX_PEER_CHANNEL_COUNT = 128;

    /** The channels of the open sessions, by master id. */
    final Map<Long, Channel> masterChannels = new ConcurrentHashMap<>();

    private final LoadingCache<String, ManagedChannel> peerChannels;

    BlobFetcher(Credentials credentials) {
        peerChannels = CacheBuilder.newBuilder()
                .maximumSize(MAX_PEER_CHANNEL_COUNT)
                .removalListener((RemovalNotification<String, ManagedChannel> removal) ->
                        Objects.requireNonNull(removal.getValue()).shutdown())
                .build(CacheLoader.from(
                        address -> Rpc.openChannel(HostAndPort.fromString(address), credentials, Role.WORKER)));
    }

    /** Passes the chunks to {@code download} and returns the verified content, or null if every source failed. */
    @Nullable
    ByteString fetchBlob(BlobSource source, BlobDownload download) throws InterruptedException {
        List<String> peers = source.getPeerAddressesList();
        for (int index = 0; index < peers.size(); index++) {
            List<String> upstreamPeers = peers.subList(index + 1, peers.size());
            BlobSource request = source.toBuilder()
                    .clearPeerAddresses()
                    .addAllPeerAddresses(upstreamPeers)
                    .build();
            Duration timeout = upstreamPeers.isEmpty() && source.getMasterId() == 0
                    ? LAST_PEER_CHUNK_TIMEOUT
                    : PEER_CHUNK_TIMEOUT.plus(TIMEOUT_PER_UPSTREAM_PEER.multipliedBy(upstreamPeers.size()));
            ManagedChannel channel = peerChannels.getUnchecked(peers.get(index));
            ByteString content = readBlob(channel, peers.get(index), request, timeout, download);
            if (content != null) {
                return content;
            }
            // A channel in reconnect backoff would keep failing after the peer has restarted.
            peerChannels.invalidate(peers.get(index));
        }
        Channel masterChannel = masterChannels.get(source.getMasterId());
        return masterChannel == null
                ? null
                : readBlob(masterChannel, "the master", source, MASTER_CHUNK_TIMEOUT, download);
    }

    private static @Nullable ByteString readBlob(
            Channel channel, String sourceName, BlobSource request, Duration chunkTimeout, BlobDownload download)
            throws InterruptedException {
        BlobId id = new BlobId(request.getBlobId());
        BlockingClientCall<?, BlobChunk> call =
                BlobTransferGrpc.newBlockingV2Stub(channel).readBlob(request);
        try {
            int chunkIndex = 0;
            BlobChunk chunk;
            while ((chunk = call.read(chunkTimeout.toNanos(), TimeUnit.NANOSECONDS)) != null) {
                download.addChunk(chunkIndex++, chunk);
            }
            return Blob.verifyContent(id, download.joinChunks(), sourceName).content();
        } catch (BlobUnavailableException e) {
            LOGGER.warn(e.getMessage());
            download.discardChunks();
            return null;
        } catch (StatusException | TimeoutException e) {
            LOGGER.info("Cannot read blob {} from {}: {}", id, sourceName, e.toString());
            return null;
        } finally {
            call.cancel("The read has ended.", null);
        }
    }

    @Override
    public void close() {
        peerChannels.invalidateAll();
    }
}
